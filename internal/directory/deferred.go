package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A write's entry holds all of its record, so the record reaches the database
// later: sorted, and once for all the writes of its key meanwhile. The partitions
// of the key hashes are stored in rotation, which keeps each commit short. After
// a restart, the entries from state.recordsSize on restore what was not stored.
// See journal/directory-storage.md.

const (
	// partitionCount partitions are selected by the first byte of the key hash.
	partitionCount = 256
	// partitionStepBytes of appended entries and values advance the rotation by one partition.
	// A rotation, 32 MiB, bounds both the deferred records and the entries that Open reads.
	partitionStepBytes = 128 << 10
)

// deferredRecords holds the records that are newer than the database's. Its owner's stateMutex guards it.
type deferredRecords struct {
	partitions [partitionCount]partition
	// next is the partition that has waited longest.
	next int
	// appendedBytes have not advanced the rotation yet.
	appendedBytes int
	// scratch is the argument of the encoder, which would otherwise be allocated for each record.
	scratch storedRecord
}

type partition struct {
	// data holds a key hash and an encoded storedRecord for each of spans, oldest first.
	data  []byte
	spans []recordSpan
	// storedSize is the log size at which the partition was last stored.
	storedSize uint64
}

type recordSpan struct {
	keyPrefix  uint64
	begin, end int
}

func (p *partition) getKeyHash(span recordSpan) *protocol.Hash {
	return (*protocol.Hash)(p.data[span.begin:])
}

func (p *partition) getRecord(span recordSpan) []byte {
	return p.data[span.begin+len(protocol.Hash{}) : span.end]
}

func (d *deferredRecords) add(keyHash *protocol.Hash, record storedRecord) {
	target := &d.partitions[keyHash[0]]
	begin := len(target.data)
	d.scratch = record
	target.data = wire.Append(append(target.data, keyHash[:]...), &d.scratch)
	target.spans = append(target.spans, recordSpan{binary.BigEndian.Uint64(keyHash[:]), begin, len(target.data)})
}

// find returns the latest encoded record of keyHash, or nil.
func (d *deferredRecords) find(keyHash *protocol.Hash) []byte {
	source, keyPrefix := &d.partitions[keyHash[0]], binary.BigEndian.Uint64(keyHash[:])
	for _, span := range slices.Backward(source.spans) {
		if span.keyPrefix == keyPrefix && *source.getKeyHash(span) == *keyHash {
			return source.getRecord(span)
		}
	}
	return nil
}

// advance moves to changes the partitions that are due after byteCount more bytes of entries.
func (d *deferredRecords) advance(changes *batch, next *state, byteCount int) {
	d.appendedBytes += byteCount
	d.moveToBatch(changes, next, min(partitionCount, d.appendedBytes/partitionStepBytes))
	d.appendedBytes %= partitionStepBytes
}

// moveToBatch moves count partitions to changes, and sets next.recordsSize. next is the state that changes will commit.
func (d *deferredRecords) moveToBatch(changes *batch, next *state, count int) {
	for range count {
		d.partitions[d.next].moveToBatch(changes, next)
		d.next = (d.next + 1) % partitionCount
	}
	next.recordsSize = d.partitions[d.next].storedSize
}

func (p *partition) moveToBatch(changes *batch, next *state) {
	slices.SortFunc(p.spans, func(left, right recordSpan) int {
		if left.keyPrefix != right.keyPrefix {
			return cmp.Compare(left.keyPrefix, right.keyPrefix)
		}
		return cmp.Or(bytes.Compare(p.getKeyHash(left)[:], p.getKeyHash(right)[:]), right.begin-left.begin)
	})
	var key []byte
	for index, span := range p.spans {
		if keyHash := p.getKeyHash(span); index == 0 || *keyHash != *p.getKeyHash(p.spans[index-1]) {
			key = append(append(key[:0], byte(next.keyspace), kindRecord), keyHash[:]...)
			changes.setBytes(key, p.getRecord(span))
		}
	}
	if p.data, p.spans, p.storedSize = p.data[:0], p.spans[:0], next.Head.Size; cap(p.data) > 2*partitionStepBytes {
		p.data, p.spans = nil, nil // A hot key made it larger than its share.
	}
}

// storeRecords brings every record in the database up to date. The caller is the writer.
func (s *Store) storeRecords(current *dataset) error {
	next := *current.state.Load()
	if next.recordsSize == next.Head.Size {
		return nil
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	changes := s.database.newBatch()
	current.deferred.moveToBatch(changes, &next, partitionCount)
	s.unusable = current.commit(changes, &next, false)
	return s.unusable
}

// recoverRecords stores the records of the entries from stored.recordsSize on. loadRecords then verifies them with the others.
func (s *Store) recoverRecords(loaded *dataset, stored *state) error {
	err := loaded.scanEntries(stored.recordsSize, stored.Head.Size, func(index uint64, found *storedEntry) error {
		entry, err := decodeEntry(index, found)
		if err == nil && entry.Write != nil {
			position := found.previous.advance(index, entry.Write.Version)
			loaded.deferred.add(new(protocol.HashKey(entry.Write.Key)), storedRecord{*entry.Write, position, found.value})
		}
		return err
	})
	if err != nil {
		return corruptf("entries from index %d, which hold the latest records: %w", stored.recordsSize, err)
	}
	changes := s.database.newBatch()
	loaded.deferred.moveToBatch(changes, stored, partitionCount)
	return s.database.commit(changes, false)
}
