package directory

import (
	"cmp"

	"github.com/tallyrod/tallyrod/protocol"
)

// A listing fills in the values of the log's current records that were written below the journal.
// The log says which records those are, so a source can neither omit nor forge one.

// StartListing restarts the journal at index start, if it ends below. The entries below start must be saved.
func (v *ValueStore) StartListing(start uint64) error {
	for v.GetStatus().Size < start {
		if err := v.Compact(start, start); err != nil {
			return err
		}
		if err := v.skipJournal(start); err != nil {
			return err
		}
	}
	return v.Sync()
}

// skipJournal moves the journal to start if it is empty and below start.
func (v *ValueStore) skipJournal(start uint64) error {
	v.deferred.storeMutex.Lock()
	defer v.deferred.storeMutex.Unlock()
	return v.update(func(_ *batch, next *valueState) error {
		if next.FirstIndex < next.Size || next.Size >= start {
			return nil
		}
		next.ValueStatus = ValueStatus{FirstIndex: start, Size: start, IsListing: true}
		return v.deferred.load(start, start)
	})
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

// canListValuesBelow reports whether the links of the records show which were written below firstIndex.
// A loaded record has no link, so the journal must start at or after the load.
func (s *state) canListValuesBelow(firstIndex uint64) bool {
	return firstIndex <= s.Head.Size && (s.FirstIndex == 0 || firstIndex > s.base.Size)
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
	switch {
	case !listed.state.Load().canListValuesBelow(next.FirstIndex):
		return nil
	case next.FirstIndex == 0 && s.log.options.Log.InitialStateRoot.IsZero():
		next.IsListing = false
		return nil
	}
	isComplete, recordCount := true, 0
	err := listed.scanRecords(&next.ListedThrough, func(keyHash *protocol.Hash, record storedRecord) (err error) {
		if isComplete = recordCount < protocol.MaxPageItems; isComplete {
			isComplete, err = s.addRecord(keyHash, &record)
		}
		if err != nil || !isComplete {
			return cmp.Or(err, errStopScan)
		}
		next.ListedThrough, recordCount = *keyHash, recordCount+1
		return nil
	})
	// A Loader that finishes deletes the records and entries under the scan.
	return s.log.runReader(func(current *dataset) error {
		if next.IsListing = !isComplete || current != listed; current != listed {
			return nil
		}
		return err
	})
}

// addRecord reports whether the value of record is stored, is among s.values, or is left to the journal.
func (s *listingStep) addRecord(keyHash *protocol.Hash, record *storedRecord) (isDone bool, err error) {
	if write := &record.write; record.links.entry <= s.next.FirstIndex {
		if stored, err := s.readRecord(keyHash); err != nil || stored.write.Version >= write.Version {
			return true, err
		}
		if value, found := s.values[write.ValueHash]; found || write.Tombstone {
			stored, err := s.putValue(s.changes, write, value, 0)
			s.changes.set(valueKeyspace.makeHashKey(kindRecord, keyHash), &storedRecord{write: *write, value: stored})
			s.byteCount += listedRecordBytes + len(value)
			return true, err
		}
	}
	err = s.log.runReader(func(current *dataset) error {
		leaf := current.trie.Find(keyHash)
		if isDone = leaf != nil && leaf.EntryLink.Get() > s.next.FirstIndex; isDone && leaf.Version > 1 {
			s.next.FirstCompleteSize = max(s.next.FirstCompleteSize, leaf.EntryLink.Get())
		}
		return nil
	})
	return isDone, err
}
