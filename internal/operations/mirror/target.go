package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
)

// A copy has no as_of until it has caught up. Until then, targetFileName tells an export what the copy must hold at least.
const targetFileName = "target.json"

type targetFile struct {
	FormatVersion uint64 `json:"format_version"`
	// SavedSize is that of the log when the copy was last opened with the ledger.
	SavedSize uint64 `json:"saved_size"`
}

func (m *Mirror) storeTarget(savedSize uint64) error {
	if !m.GetAsOf().IsZero() {
		return nil
	}
	content, err := json.Marshal(targetFile{protocol.FormatVersion, savedSize})
	if err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(m.primary.path, targetFileName), content, 0o600)
}

// checkTarget returns ErrIncomplete if the mirror has no as_of and has not reached its target. A copy of an earlier release has no target.
func (m *Mirror) checkTarget() error {
	var target targetFile
	path := filepath.Join(m.primary.path, targetFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || !m.GetAsOf().IsZero() {
		return nil
	} else if err == nil {
		err = protocol.DecodeVersionedJSON(content, &target)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	} else if size := m.GetHead().Size; size < target.SavedSize {
		return fmt.Errorf("%w: it never caught up, and has %d of the %d that were saved when it started", ErrIncomplete, size, target.SavedSize)
	}
	return nil
}
