package verdicts

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/verify"
)

// BuildFile returns the verdict file of entry, which verify.Check has accepted.
func (r *Reader) BuildFile(ctx context.Context, entry *Entry) ([]byte, error) {
	proof, err := r.ledger.GetRecordProof(ctx, entry.Index)
	var cause *protocol.RecordProof
	if err == nil && entry.Verdict != nil && entry.Verdict.Outcome == protocol.Convicted {
		cause, err = r.ledger.GetRecordProof(ctx, entry.Verdict.ConvictionIndex)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the proof of %s: %w", entry.ID, err)
	}
	file, err := verify.NewFile(proof, cause)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", entry.ID, err)
	}
	content, err := json.MarshalIndent(file, "", "  ")
	if err == nil {
		_, err = verify.Check(r.genesis, content)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", entry.ID, err)
	}
	return append(content, '\n'), nil
}

// WriteFiles writes directory/ID.json for each of entries, replacing earlier
// files of those names, and returns the paths.
func (r *Reader) WriteFiles(ctx context.Context, directory string, entries ...*Entry) (paths []string, err error) {
	for _, entry := range entries {
		content, err := r.BuildFile(ctx, entry)
		if err != nil {
			return paths, err
		}
		path := filepath.Join(directory, entry.ID+".json")
		if err := durable.ReplaceFile(path, content, 0o644); err != nil {
			return paths, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}
