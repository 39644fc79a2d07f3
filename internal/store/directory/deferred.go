package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/store/commitlog"
	"github.com/tallyrod/tallyrod/protocol"
)

// A write's entry holds all of its record, so the record reaches Pebble much later: sorted, and once for
// all the writes of its key meanwhile (rotation.go). Until then it is read from the commit log.

// partitionCount partitions are selected by the first byte of the key hash.
const partitionCount = 256

// deferredRecords is an index of the writes that are newer than the stored records. It reads them from the log, so appending does not change it.
type deferredRecords struct {
	database     *database
	keyspace     keyspace
	scanEntries  entryScanner
	minStepBytes uint64

	// isRotating and unscannedBytes belong to Store.advanceRotation.
	isRotating     atomic.Bool
	unscannedBytes uint64
	// storeMutex serializes the steps of the rotation.
	storeMutex sync.Mutex

	// mutex guards the fields below.
	mutex    sync.Mutex
	rotation rotation
	// partitions have the writes from their stored size up to scannedSize.
	partitions  [partitionCount]partition
	scannedSize uint64
	// stepBytes is the size of the entries and values that were scanned since the latest step.
	stepBytes uint64
	// listing is the result of getListingIndex since the latest step, or nil.
	listing *deferredRecords
}

// deferredWrite has the position of a write's entry in the commit log. Positions ascend with the entries' indexes.
type deferredWrite struct {
	keyHash  protocol.Hash
	position uint64
}

// compareWrites orders by key hash, and then the latest write first.
func compareWrites(left, right deferredWrite) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(left.keyHash[:]), binary.BigEndian.Uint64(right.keyHash[:])); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(left.keyHash[:], right.keyHash[:]), cmp.Compare(right.position, left.position))
}

// partition shares its slices with clones and readers, so their elements never change.
type partition struct {
	// sorted has the latest write of each key, apart from those in recent.
	sorted, recent []deferredWrite
}

// sortWrites returns the latest write of each key, in the order of the key hashes.
func (p *partition) sortWrites() []deferredWrite {
	if len(p.recent) == 0 {
		return p.sorted
	}
	// The merge fills merged from its start, and never overtakes the unread part of recent.
	merged, older := slices.Concat(p.sorted, p.recent), p.sorted
	recent := merged[len(older):]
	slices.SortFunc(recent, compareWrites)
	for index := 0; len(older) > 0; index++ {
		if len(recent) > 0 && compareWrites(recent[0], older[0]) < 0 {
			merged[index], recent = recent[0], recent[1:]
		} else {
			merged[index], older = older[0], older[1:]
		}
	}
	*p = partition{sorted: slices.CompactFunc(merged, func(left, right deferredWrite) bool { return left.keyHash == right.keyHash })}
	return p.sorted
}

// clone returns a copy that reads further entries with scanEntries. The caller holds mutex.
func (d *deferredRecords) clone(scanEntries entryScanner) *deferredRecords {
	copied := &deferredRecords{database: d.database, keyspace: d.keyspace, scanEntries: scanEntries, rotation: d.rotation, scannedSize: d.scannedSize}
	for index, source := range &d.partitions {
		copied.partitions[index] = partition{source.sorted, slices.Clip(source.recent)}
	}
	return copied
}

// getListingIndex returns a copy of d for listings. They extend it to the end of the log, and a step stores all that its index has.
func (d *deferredRecords) getListingIndex() *deferredRecords {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.listing == nil {
		d.listing = d.clone(d.scanEntries)
	}
	return d.listing
}

// extend adds the entries below size, until isDone, which may be nil, returns true. The caller holds mutex.
func (d *deferredRecords) extend(size uint64, isDone func() bool) error {
	stepSize := slices.Max(d.rotation[:])
	return d.scanEntries(d.scannedSize, size, func(index uint64, stored *storedEntry) error {
		if isDone != nil && isDone() {
			return errStopScan
		}
		if d.scannedSize = index + 1; index >= stepSize {
			d.stepBytes += uint64(len(stored.encoded)) + stored.value.length
		}
		write, key := stored.splitWrite()
		if write == nil {
			return nil
		}
		if keyHash := protocol.HashKey(string(key)); index >= d.rotation[keyHash[0]] {
			target := &d.partitions[keyHash[0]]
			target.recent = append(target.recent, deferredWrite{keyHash, stored.position})
		}
		return nil
	})
}

// recordEncoder reuses its buffers to turn deferred writes into database pairs.
type recordEncoder struct {
	*deferredRecords
	entry             storedEntry
	logged            loggedEntry
	input, key, value []byte
}

// visitPair passes the key and the value of the record of write to visit. It uses the stored record if the position
// is 0, or if the entry has been deleted, which happens only after its record is stored. The caller has acquired the database.
func (e *recordEncoder) visitPair(write *deferredWrite, visit func(key, value []byte) error) error {
	e.key = append(append(e.key[:0], byte(e.keyspace), kindRecord), write.keyHash[:]...)
	e.entry, e.logged.storedEntry = storedEntry{}, &e.entry
	if write.position != 0 {
		if err := e.database.readLoggedEntry(write.position, &e.input, &e.logged); err == nil {
			e.value = e.entry.appendRecord(e.value[:0], e.logged.index)
			return visit(e.key, e.value)
		} else if !errors.Is(err, commitlog.ErrMissing) {
			return err
		}
	}
	found, err := e.database.visitValue(e.key, visit)
	if err == nil && !found {
		return corruptf("record of key hash %s is missing", write.keyHash)
	}
	return err
}

// scan visits the pairs of kindRecord from the database key begin on, as if the writes below size were stored. scanStored reads those that are.
func (d *deferredRecords) scan(scanStored scanFunction, size uint64, begin []byte, visit func(key, value []byte) error) (err error) {
	encoder, first := &recordEncoder{deferredRecords: d}, 0
	if len(begin) > 2 {
		first = int(begin[2])
	}
	for index := first; index < partitionCount && err == nil; index++ {
		end := []byte{byte(d.keyspace), kindRecord, byte(index + 1)}
		if index == partitionCount-1 {
			_, end = d.keyspace.getKindBounds(kindRecord)
		}
		// A write leaves its partition only after its record is stored, so the partition is read first.
		d.mutex.Lock()
		err = d.extend(size, nil)
		writes := d.partitions[index].sortWrites()
		if d.mutex.Unlock(); err == nil {
			err, begin = encoder.mergePairs(scanStored, begin, end, writes, visit), end
		}
	}
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}

// mergePairs visits the union of the stored pairs in [begin, end) and writes, which replace them. It also returns errStopScan.
func (e *recordEncoder) mergePairs(scanStored scanFunction, begin, end []byte, writes []deferredWrite, visit func(key, value []byte) error) (err error) {
	compareKey := func(write deferredWrite, key []byte) int { return bytes.Compare(write.keyHash[:], key[2:]) }
	skippedCount, _ := slices.BinarySearchFunc(writes, begin, compareKey)
	writes = writes[skippedCount:]
	scanErr := scanStored(begin, end, func(key, value []byte) error {
		isReplaced := false
		for ; err == nil && len(writes) > 0 && compareKey(writes[0], key) <= 0; writes = writes[1:] {
			isReplaced, err = compareKey(writes[0], key) == 0, e.visitPair(&writes[0], visit)
		}
		if err == nil && !isReplaced {
			err = visit(key, value)
		}
		return err
	})
	for err = cmp.Or(scanErr, err); err == nil && len(writes) > 0; writes = writes[1:] {
		err = e.visitPair(&writes[0], visit)
	}
	return err
}

// scanRecords visits the records whose key hash is above after, in order. Each is at least as recent as the log was at the call.
func (d *dataset) scanRecords(after *protocol.Hash, visit func(keyHash *protocol.Hash, record storedRecord) error) error {
	if err := d.database.acquire(); err != nil {
		return err
	}
	defer d.database.release()
	return d.deferred.getListingIndex().scan(d.database.scan, d.state.Load().Head.Size, append(d.keyspace.makeHashKey(kindRecord, after), 0), func(key, value []byte) error {
		var record storedRecord
		if err := decodeStored(key, value, &record); err != nil {
			return err
		}
		return visit(new(protocol.HashKey(record.write.Key)), record)
	})
}
