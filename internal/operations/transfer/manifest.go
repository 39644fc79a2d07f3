package transfer

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Format versions of an export. Version 1 has only the live keys and their values.
const (
	unversionedFormat = 1
	exportFormat      = 2
)

// Paths in an exported tree that are not keys.
const (
	metadataDirectory = ".tallyrod"
	manifestPath      = metadataDirectory + "/export.json"
	// recordsPath has the line of each key, without its value.
	recordsPath = metadataDirectory + "/records.jsonl"
	// escapedDirectory has HASH with the value and HASH.key with the name of each key that is not a usable path.
	escapedDirectory = metadataDirectory + "/escaped"
	keyNameSuffix    = ".key"
)

// Manifest describes a complete export.
type Manifest struct {
	FormatVersion uint64        `json:"format_version"`
	Log           protocol.Hash `json:"log"`
	// Head is the saved prefix of the log whose state, StateRoot, was exported.
	Head      protocol.TreeHead `json:"head"`
	StateRoot protocol.Hash     `json:"state_root"`
	// AsOf is State.AsOf.
	AsOf time.Time `json:"as_of,omitzero"`
	// OmittedCount is State.OmittedCount. A complete export lacks it, and so has the released layout.
	OmittedCount int64 `json:"omitted_count,omitzero" sample:"-"`
	Totals
	// Digest is for SourceOptions.ExpectedDigest. The export's files omit it, because whoever can change them could change it too.
	Digest protocol.Hash `json:"-"`
}

// Totals summarize the records of an export, whatever their order.
type Totals struct {
	// KeyCount counts the live keys, of which EscapedCount are in the escaped directory.
	KeyCount     int64 `json:"key_count"`
	EscapedCount int64 `json:"escaped_count"`
	ValueBytes   int64 `json:"value_bytes"`
	DeletedCount int64 `json:"deleted_count"`
	// Checksum is the XOR, over all records, of SHA-256(version as 8 big-endian bytes, value hash, key).
	// It detects damage. It is not signed, so it cannot detect a deliberate change.
	Checksum protocol.Hash `json:"checksum"`
}

// record is what an export states about one key. Its version is 0 in any other input.
type record struct {
	version uint64
	// valueHash is zero if isDeleted.
	valueHash protocol.Hash
	isDeleted bool
}

func (r record) computeHash(key string) protocol.Hash {
	return protocol.HashBytes(append(append(binary.BigEndian.AppendUint64(nil, r.version), r.valueHash[:]...), key...))
}

func (t *Totals) addRecord(key string, added record) {
	if added.isDeleted {
		t.DeletedCount++
	} else {
		t.KeyCount++
	}
	hash := added.computeHash(key)
	for index := range hash {
		t.Checksum[index] ^= hash[index]
	}
}

// checkRecords returns an error unless actual sums up the same records as t.
func (t *Totals) checkRecords(actual Totals) error {
	if actual.KeyCount != t.KeyCount || actual.DeletedCount != t.DeletedCount {
		return fmt.Errorf("the export is incomplete or altered: it has %d live and %d deleted keys; its manifest states %d and %d",
			actual.KeyCount, actual.DeletedCount, t.KeyCount, t.DeletedCount)
	} else if actual.Checksum != t.Checksum {
		return fmt.Errorf("the export is altered: its keys, versions and value hashes have checksum %s; its manifest states %s", actual.Checksum, t.Checksum)
	}
	return nil
}

func checkFormatVersion(version uint64) error {
	if version > exportFormat {
		return fmt.Errorf("format_version is %d; this release reads versions %d and %d", version, unversionedFormat, exportFormat)
	}
	return nil
}
