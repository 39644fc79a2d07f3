package mirror

import (
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

var emptyValueHash = protocol.HashBytes(nil)

func hasValue(record *protocol.Write) bool {
	return !record.Tombstone && record.ValueHash != emptyValueHash
}

// makeValueKey starts with the key hash, so that the values of a listing are written in order.
func makeValueKey(record *protocol.Write) string {
	keyHash := protocol.HashKey(record.Key)
	return string(keyHash[:]) + string(record.ValueHash[:])
}

func (m *Mirror) openFetchedValues() (err error) {
	if m.fetchedValues == nil {
		m.fetchedValues, err = kvstore.Open(filepath.Join(m.getRecoveryPath(), "values"), m.options.Logger)
	}
	return err
}

// AddValues durably stores verified values that the mirror lacks.
func (m *Mirror) AddValues(records []protocol.WriteWithValue) error {
	if len(records) == 0 {
		return nil
	}
	writes := make([]effect.Write, len(records))
	for index := range records {
		writes[index] = effect.Write{Key: makeValueKey(&records[index].Write), Value: records[index].Value}
	}
	if err := m.openFetchedValues(); err != nil {
		return err
	} else if err := m.fetchedValues.Apply(writes...); err != nil {
		return err
	}
	return m.fetchedValues.Sync()
}

// ListValues returns the writes of page that have a value, each with what page gives as that value.
func ListValues(page *protocol.EntriesResponse) (records []protocol.WriteWithValue) {
	for offset, write := range follow.DecodeWrites(page.Entries[:min(len(page.Entries), len(page.Values))]) {
		if write != nil && hasValue(write) {
			records = append(records, protocol.WriteWithValue{Write: *write, Value: page.Values[offset]})
		}
	}
	return records
}

// findValue returns the value of record from the primary store or from AddValues, or nil if it is absent or damaged in both.
func (m *Mirror) findValue(record *protocol.Write) ([]byte, error) {
	var lookup directory.Lookup
	if store := m.primary.Store; store.Read(record.Key, &lookup) == nil && store.LoadBlob(&lookup) == nil && protocol.HashBytes(lookup.Value) == record.ValueHash {
		return lookup.Value, nil
	}
	if err := m.openFetchedValues(); err != nil {
		return nil, err
	}
	value, err := m.fetchedValues.Get(makeValueKey(record))
	if err != nil || protocol.HashBytes(value) != record.ValueHash {
		return nil, err
	}
	return value, nil
}
