package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	lockFileName      = "node.lock"
	markerFileName    = "node.json"
	dataFormatVersion = 1
)

// marker binds a data directory to one format, role, key and ledger.
type marker struct {
	Version   int                `json:"version"`
	Role      string             `json:"role"`
	PublicKey protocol.PublicKey `json:"public_key"`
	LedgerID  string             `json:"ledger_id"`
}

// lockDataDirectory creates directory if necessary, locks it exclusively, and
// writes its marker or compares the existing one with expected.
func lockDataDirectory(directory string, expected marker) (*flock.Flock, error) {
	if err := durable.MakeDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !locked {
		return nil, errors.New("locked by another running node")
	}
	if err := checkMarker(filepath.Join(directory, markerFileName), expected); err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return lock, nil
}

func checkMarker(path string, expected marker) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if content, err = json.Marshal(expected); err != nil {
			return err
		}
		return durable.CreateFile(path, append(content, '\n'), 0o600)
	}
	if err != nil {
		return err
	}
	var actual marker
	err = json.Unmarshal(content, &actual)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", markerFileName, err)
	case actual.Version != expected.Version:
		return fmt.Errorf("has format version %d, expected %d", actual.Version, expected.Version)
	case actual.Role != expected.Role:
		return fmt.Errorf("belongs to role %q, expected %q", actual.Role, expected.Role)
	case actual.PublicKey != expected.PublicKey:
		return fmt.Errorf("belongs to key %s, but key_file holds %s", actual.PublicKey, expected.PublicKey)
	case actual.LedgerID != expected.LedgerID:
		return fmt.Errorf("genesis mismatch: it belongs to ledger %s, but genesis_file defines %s", actual.LedgerID, expected.LedgerID)
	}
	return nil
}
