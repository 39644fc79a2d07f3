package directory

import (
	"encoding/binary"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A store with Options.MayLackValues may get a write without its value, from a listing or while its node needs none.
// Entries are never rewritten, so such an absent value is later stored by itself, as a late value.

var emptyValueHash = protocol.HashBytes(nil)

// isAbsent reports whether write has a value, and v is neither that value nor its size.
func (v *storedValue) isAbsent(write *protocol.Write) bool {
	return v.length == 0 && !write.Tombstone && write.ValueHash != emptyValueHash
}

type lateValue struct {
	valueHash protocol.Hash
	value     storedValue
	// write is set for a replaced record of an earlier release, which may be stored nowhere else.
	write *protocol.Write
}

func (l *lateValue) Code(c *wire.Codec) {
	l.valueHash.Code(c)
	l.value.Code(c)
	wire.Optional(c, &l.write)
}

const lateValueKeyBytes = 2 + 32 + 8

func (k keyspace) makeLateValueKey(keyHash *protocol.Hash, version uint64) []byte {
	return binary.BigEndian.AppendUint64(k.makeHashKey(kindLateValue, keyHash), version)
}

// putLateValue adds late to changes, with the reference that keeps its blob.
func (k keyspace) putLateValue(changes *batch, keyHash *protocol.Hash, version, entryLink uint64, late *lateValue) {
	if changes.set(k.makeLateValueKey(keyHash, version), late); late.value.isBlob() {
		k.putBlobReference(changes, keyHash, &storedRecord{write: protocol.Write{Version: version, ValueHash: late.valueHash}, links: links{entry: entryLink}})
	}
}

// resolveValue replaces stored, if it is absent, with the late value of write, if there is one.
func (d *dataset) resolveValue(write *protocol.Write, stored *storedValue) error {
	if !stored.isAbsent(write) {
		return nil
	}
	var late lateValue
	_, err := d.database.get(d.keyspace.makeLateValueKey(new(protocol.HashKey(write.Key)), write.Version), &late)
	if late.valueHash == write.ValueHash {
		*stored = late.value
	}
	return err
}

// StoreAbsentValues implements values.Store.
func (s *Store) StoreAbsentValues(absent []values.Missing, byHash map[protocol.Hash][]byte) (err error) {
	stored := make([]storedValue, len(absent))
	for index, missing := range absent {
		if stored[index], err = putValue(s.blobs, &protocol.Write{ValueHash: missing.ValueHash}, byHash[missing.ValueHash]); err != nil {
			return err
		}
	}
	if err := s.runWriter(func(current *dataset) error {
		changes := s.database.newBatch()
		for index, missing := range absent {
			if !missing.HasEntry {
				missing.LogSize = 0
			}
			current.keyspace.putLateValue(changes, &missing.KeyHash, missing.Version, missing.LogSize, &lateValue{valueHash: missing.ValueHash, value: stored[index]})
		}
		return s.database.commit(changes, false)
	}); err != nil {
		return err
	}
	return s.Sync()
}

// findStoredValue returns the value of write if that is a current record, and otherwise an absent one.
func (s *Store) findStoredValue(write *protocol.Write, keyHash *protocol.Hash) (stored storedValue, err error) {
	err = s.runReader(func(current *dataset) error {
		leaf := current.trie.Find(keyHash)
		if leaf == nil || leaf.RecordHash != write.Hash() {
			return nil
		}
		record, err := s.readRecord(current, leaf)
		if err != nil {
			return err
		}
		stored = record.value
		return current.resolveValue(write, &stored)
	})
	return stored, err
}
