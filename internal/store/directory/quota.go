package directory

import (
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

// QuotaKey holds the directory owner's cap on Usage.StoredBytes, such as "500 GiB". It has no slash, so only the owner may write it.
const QuotaKey = "_max_stored_bytes"

// recordOverheadBytes is what a record costs apart from its key and its value.
const recordOverheadBytes = 256

// Usage is the size of the current records of a store with values. It depends only on the log.
type Usage struct {
	// StoredBytes counts the key, the value and recordOverheadBytes of each record, tombstones included.
	StoredBytes uint64
	// MaxStoredBytes is the value of QuotaKey, or 0 if there is no cap.
	MaxStoredBytes uint64
}

// parseQuota returns 0 for a value that is not a positive number of bytes.
func parseQuota(value []byte) uint64 {
	const maxQuotaLength = 64
	byteCount, err := humanize.ParseBytes(strings.Trim(string(value[:min(len(value), maxQuotaLength)]), "\ufeff \t\r\n"))
	if err != nil || len(value) > maxQuotaLength {
		return 0
	}
	return byteCount
}

// addWrite returns the usage after write replaces the record of previous, whose version is 0 for a new key.
func (u Usage) addWrite(write *protocol.Write, value storedValue, previous *trie.Leaf) Usage {
	if u.StoredBytes = u.StoredBytes + value.length - uint64(previous.ValueBytes); previous.Version == 0 {
		u.StoredBytes += uint64(len(write.Key)) + recordOverheadBytes
	}
	if write.Key == QuotaKey {
		u.MaxStoredBytes = parseQuota(value.inline)
	}
	return u
}

// checkQuota refuses a malformed cap, and a publisher's write that grows the directory beyond the cap.
func (u Usage) checkQuota(write *protocol.Write, value storedValue, previous *trie.Leaf) error {
	switch next := u.addWrite(write, value, previous); {
	case write.Key == QuotaKey && !write.Tombstone && next.MaxStoredBytes == 0:
		return protocol.Errorf(protocol.CodeInvalid, "value of key %q is %.40q; expected a positive size such as 500 GiB", QuotaKey, value.inline)
	case write.RegistrationVersion > 0 && u.MaxStoredBytes > 0 && next.StoredBytes > max(u.StoredBytes, u.MaxStoredBytes):
		return protocol.Errorf(protocol.CodeTooLarge, "write of key %q would raise the directory to %d stored bytes; its owner has set %s to %d",
			write.Key, next.StoredBytes, QuotaKey, u.MaxStoredBytes)
	}
	return nil
}
