package directory

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// compactionBatchBytes of the journal are moved in one commit.
const compactionBatchBytes = 8 << 20

// Compact moves the journal below savedSize to the records, and deletes the values that those writes replace.
func (v *ValueStore) Compact(savedSize uint64) error {
	end := min(savedSize, v.GetStatus().Size)
	if end <= v.GetStatus().FirstIndex {
		return nil
	}
	for v.GetStatus().FirstIndex < end {
		if err := v.update(func(changes *batch, next *valueState) error { return v.compactBatch(changes, next, end) }); err != nil {
			return err
		}
	}
	return v.deleteReplacedBlobs()
}

func (v *ValueStore) compactBatch(changes *batch, next *valueState, end uint64) error {
	begin, byteCount, records := next.FirstIndex, 0, map[protocol.Hash]*storedRecord{}
	err := v.scanJournal(begin, end, func(index uint64, stored *storedEntry) error {
		if byteCount += stored.countBytes(); byteCount > compactionBatchBytes {
			return errStopScan
		}
		entry, err := decodeEntry(index, stored)
		if next.FirstIndex = index + 1; entry.Write != nil {
			records[protocol.HashKey(entry.Write.Key)] = &storedRecord{write: *entry.Write, value: stored.value}
		}
		return err
	})
	for _, keyHash := range slices.SortedFunc(maps.Keys(records), func(left, right protocol.Hash) int { return bytes.Compare(left[:], right[:]) }) {
		changes.set(valueKeyspace.makeHashKey(kindRecord, &keyHash), records[keyHash])
	}
	if begin < next.FirstIndex {
		changes.deleteRange(valueKeyspace.makeSegmentKey(begin), valueKeyspace.makeSegmentKey(next.FirstIndex))
	}
	return err
}

// deleteReplacedBlobs drops the references of the writes that a record has replaced, and then every blob without one.
func (v *ValueStore) deleteReplacedBlobs() error {
	changes := v.database.newBatch()
	begin, end := valueKeyspace.getKindBounds(kindBlobReference)
	err := v.database.scan(begin, end, func(key, _ []byte) error {
		if len(key) != blobReferenceBytes {
			return corruptf("blob reference has database key %x", key)
		}
		record, err := v.readRecord(blobReference(key).getKeyHash())
		if record.write.Version > blobReference(key).getVersion() {
			changes.delete(key)
		}
		return err
	})
	if err != nil || changes.pebble.Empty() {
		return err
	}
	if err := v.database.commit(changes, true); err != nil {
		return err
	}
	hashes, err := v.blobs.List()
	for index := 0; index < len(hashes) && err == nil; index++ {
		v.writerMutex.Lock()
		err = valueKeyspace.deleteBlobIfUnreferenced(v.database, v.blobs, hashes[index])
		v.writerMutex.Unlock()
	}
	return err
}
