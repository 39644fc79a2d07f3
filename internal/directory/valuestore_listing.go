package directory

import (
	"github.com/tallyrod/tallyrod/protocol"
)

// A listing fills in the values of the log's current records that were written below the journal.
// The log says which records those are, so a source can neither omit nor forge one.

// StartListing restarts the journal at index start, if it ends below. The entries below start must be saved.
func (v *ValueStore) StartListing(start uint64) error {
	for v.GetStatus().Size < start {
		if err := v.Compact(start); err != nil {
			return err
		}
		if err := v.update(func(_ *batch, next *valueState) error {
			if next.FirstIndex == next.Size && next.Size < start {
				next.ValueStatus = ValueStatus{FirstIndex: start, Size: start, IsListing: true}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return v.Sync()
}

// listedRecordBytes is the typical size of a record without its value.
const listedRecordBytes = 200

// AddListed advances the listing by at most protocol.MaxPageItems records, up to the first whose value is
// neither stored nor in records. It returns the size of the records that it stored.
func (v *ValueStore) AddListed(records []protocol.WriteWithValue) (byteCount int, err error) {
	step := &listingStep{ValueStore: v, values: map[protocol.Hash][]byte{protocol.HashBytes(nil): nil}}
	for index := range records {
		step.values[protocol.HashBytes(records[index].Value)] = records[index].Value
	}
	err = v.update(func(changes *batch, next *valueState) error {
		step.changes, step.next = changes, next
		return step.run()
	})
	return step.byteCount, err
}

// listingStep is one call of AddListed.
type listingStep struct {
	*ValueStore
	values    map[protocol.Hash][]byte
	changes   *batch
	next      *valueState
	byteCount int
}

func (s *listingStep) run() error {
	if !s.next.IsListing || s.log.NeedsInitialState() {
		return nil
	}
	listed, next := s.log.current.Load(), s.next
	switch log := listed.state.Load(); {
	case next.FirstIndex > log.Head.Size || (log.FirstIndex > 0 && next.FirstIndex <= log.base.Size):
		return nil // A loaded record has no link, so the journal must start at or after the load.
	case next.FirstIndex == 0 && s.log.options.Log.InitialStateRoot.IsZero():
		next.IsListing = false
		return nil
	case log.recordsSize < next.FirstIndex:
		if err := s.log.runWriter(s.log.storeRecords); err != nil {
			return err
		}
	}
	isComplete, recordCount := true, 0
	_, end := listed.keyspace.getKindBounds(kindRecord)
	err := s.log.database.scan(append(listed.keyspace.makeHashKey(kindRecord, &next.ListedThrough), 0), end, func(key, value []byte) (err error) {
		var record storedRecord
		if err := decodeStored(key, value, &record); err != nil {
			return err
		}
		keyHash := protocol.HashKey(record.write.Key)
		if isComplete = recordCount < protocol.MaxPageItems; isComplete {
			isComplete, err = s.addRecord(&keyHash, &record)
		}
		if err == nil && !isComplete {
			return errStopScan
		}
		next.ListedThrough, recordCount = keyHash, recordCount+1
		return err
	})
	if err != nil {
		return err
	}
	// A Loader that finishes deletes the records under the scan.
	return s.log.runReader(func(current *dataset) error {
		next.IsListing = !isComplete || current != listed
		return nil
	})
}

// addRecord reports whether the value of record is stored, is among s.values, or is left to the journal.
func (s *listingStep) addRecord(keyHash *protocol.Hash, record *storedRecord) (isDone bool, err error) {
	if write := &record.write; record.links.entry <= s.next.FirstIndex {
		if stored, err := s.readRecord(keyHash); err != nil || stored.write.Version >= write.Version {
			return true, err
		}
		if value, found := s.values[write.ValueHash]; found || write.Tombstone {
			stored, err := s.putValue(s.changes, write, value)
			s.changes.set(valueKeyspace.makeHashKey(kindRecord, keyHash), &storedRecord{write: *write, value: stored})
			s.byteCount += listedRecordBytes + len(value)
			return true, err
		}
	}
	err = s.log.runReader(func(current *dataset) error {
		leaf := current.trie.Find(keyHash)
		if isDone = leaf != nil && leaf.EntryLink > s.next.FirstIndex; isDone && leaf.Version > 1 {
			s.next.FirstCompleteSize = max(s.next.FirstCompleteSize, leaf.EntryLink)
		}
		return nil
	})
	return isDone, err
}
