package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tallyrod/tallyrod/protocol"
)

// Paths in an exported tree that are not keys.
const (
	metadataDirectory = ".tallyrod"
	// manifestPath is written last, so a tree without it is incomplete.
	manifestPath = metadataDirectory + "/export.json"
	// escapedDirectory has HASH with the value and HASH.key with the name of each key that is not a usable path.
	escapedDirectory = metadataDirectory + "/escaped"
	keyNameSuffix    = ".key"
)

// Manifest describes a complete export.
type Manifest struct {
	FormatVersion uint64        `json:"format_version"`
	Log           protocol.Hash `json:"log"`
	// Head is the audited prefix of the log whose state, StateRoot, was exported.
	Head      protocol.TreeHead `json:"head"`
	StateRoot protocol.Hash     `json:"state_root"`
	// KeyCount counts the live keys, of which EscapedCount are in the escaped directory.
	KeyCount     int64 `json:"key_count"`
	EscapedCount int64 `json:"escaped_count"`
	ValueBytes   int64 `json:"value_bytes"`
}

// checkManifest accepts a tree without a metadata directory, and a complete export of a known format.
func checkManifest(root *os.Root) error {
	if _, err := root.Lstat(metadataDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	content, err := readRegularFile(root, manifestPath)
	if err != nil {
		return fmt.Errorf("%s has %s but is not a complete export: %w", root.Name(), metadataDirectory, err)
	}
	if err := protocol.DecodeVersionedJSON(content, new(Manifest)); err != nil {
		return fmt.Errorf("%s: %w", manifestPath, err)
	}
	return nil
}
