package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A blob may be stored before its write is ordered, so that no batch waits for its bytes. A pin keeps it
// for as long as Sequence accepts a reference to it. Both end at a log size, so no clock takes part.

// A pin lasts for pinSeconds of the log's recent growth, but from minPinEntries to pinEntries, which is 10 s at 100,000 writes a second.
const (
	pinSeconds    = 60
	minPinEntries = 4096
	pinEntries    = 1 << 20
)

// maxPinnedBytes bounds the values of refused or lost writes, whose pins last long on a quiet log.
const maxPinnedBytes = 1 << 30

// pinPrefix, a value hash, an optional write ID and an expiry size form the database key of a pin. Pins outlast a dataset.
// The database value is the length of the pinned value as a varint, or empty if an earlier release wrote it.
const pinPrefix = "\x00p"

// pinWriteIDBytes is the size of a key hash and a version.
const pinWriteIDBytes = len(protocol.Hash{}) + 8

// Pin says that a store keeps the value with ValueHash until its log has ExpirySize entries.
type Pin struct {
	ValueHash  protocol.Hash
	ExpirySize uint64
}

// Code implements wire.Message.
func (p *Pin) Code(c *wire.Codec) {
	p.ValueHash.Code(c)
	c.Uint(&p.ExpirySize)
}

// IsUsableAt reports whether a reference that is submitted at logSize has at least half of a pin's least lifetime to be ordered.
func (p *Pin) IsUsableAt(logSize uint64) bool { return p.ExpirySize >= logSize+minPinEntries/2 }

func (p *Pin) makeKey(writeID []byte) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte(pinPrefix), p.ValueHash[:], writeID), p.ExpirySize)
}

func makePinWriteID(write *protocol.Write) []byte {
	keyHash := protocol.HashKey(write.Key)
	return binary.BigEndian.AppendUint64(keyHash[:], write.Version)
}

// PinRenewal asks a store to keep the pinned value of Write at least until its log has ExpirySize entries.
type PinRenewal struct {
	Write      protocol.Write
	ExpirySize uint64
}

// Code implements wire.Message.
func (r *PinRenewal) Code(c *wire.Codec) {
	r.Write.Code(c)
	c.Uint(&r.ExpirySize)
}

// runningPins counts the running calls of PinValue and RenewPin by value hash.
type runningPins struct {
	mutex  sync.Mutex
	counts map[protocol.Hash]int
}

func (p *runningPins) addCount(hash protocol.Hash, delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.counts[hash] += delta; p.counts[hash] == 0 {
		delete(p.counts, hash)
	}
}

// PinValue durably stores the value of write as a blob. It does not block the writer.
// The pin also ends once the version of write is taken, after which Sequence refuses every reference of that write.
func (s *Store) PinValue(write *protocol.WriteWithValue) (Pin, error) {
	value := write.Value
	if err := s.reservePinnedBytes(uint64(len(value))); err != nil {
		return Pin{}, err
	}
	pin, writeID := Pin{ValueHash: protocol.HashBytes(value)}, makePinWriteID(&write.Write)
	s.runningPins.addCount(pin.ValueHash, 1)
	defer s.runningPins.addCount(pin.ValueHash, -1)
	if err := s.blobs.Put(pin.ValueHash, value); err != nil {
		return pin, err
	}
	pin.ExpirySize = s.GetPinExpirySize()
	changes := s.database.newBatch()
	changes.setBytes(pin.makeKey(writeID), binary.AppendUvarint(nil, uint64(len(value))))
	return pin, s.database.commit(changes, true)
}

// RenewPin durably replaces the pins of renewal.Write with one that ends no earlier. Without any, it returns the zero Pin.
func (s *Store) RenewPin(renewal *PinRenewal) (Pin, error) {
	pin, writeID := Pin{renewal.Write.ValueHash, max(renewal.ExpirySize, s.GetPinExpirySize())}, makePinWriteID(&renewal.Write)
	s.runningPins.addCount(pin.ValueHash, 1) // This keeps the blob if the pin that is found expires meanwhile.
	defer s.runningPins.addCount(pin.ValueHash, -1)
	var valueLength []byte
	changes := s.database.newBatch()
	err := s.database.scan((&Pin{pin.ValueHash, 0}).makeKey(writeID), (&Pin{pin.ValueHash, math.MaxUint64}).makeKey(writeID), func(key, value []byte) error {
		pin.ExpirySize, valueLength = max(pin.ExpirySize, binary.BigEndian.Uint64(key[len(key)-8:])), slices.Clone(value)
		changes.delete(key)
		return nil
	})
	if err != nil || changes.pebble.Empty() {
		return Pin{}, err
	}
	changes.setBytes(pin.makeKey(writeID), valueLength)
	return pin, s.database.commit(changes, true)
}

// GetPinExpirySize returns the Pin.ExpirySize of a value that is pinned now.
func (s *Store) GetPinExpirySize() uint64 { return s.Size() + max(minPinEntries, s.pinLifetime.Load()) }

// AdaptPinLifetime takes, once a second, the number of entries that the log has gained.
func (s *Store) AdaptPinLifetime(entryCount uint64) {
	s.pinLifetime.Store(min(pinEntries, max(pinSeconds*entryCount, s.pinLifetime.Load()*9/10)))
}

// HasPins reports whether DeleteExpiredPins has kept a pin, or one was added since.
func (s *Store) HasPins() bool { return s.pinnedBytes.Load() > 0 }

func (s *Store) reservePinnedBytes(byteCount uint64) error {
	if s.pinnedBytes.Add(byteCount) <= s.options.maxPinnedBytes {
		return nil
	}
	if err := s.deletePins(s.Size()); err != nil {
		return err
	}
	if total := s.pinnedBytes.Add(byteCount); total > s.options.maxPinnedBytes {
		return protocol.Errorf(protocol.CodeOverloaded, "the values of unapplied writes would have %d bytes; the limit is %d", total, s.options.maxPinnedBytes)
	}
	return nil
}

func (s *Store) scanPins(hash protocol.Hash, visit func(key, value []byte) error) error {
	return s.database.scan((&Pin{hash, 0}).makeKey(nil), (&Pin{hash, math.MaxUint64}).makeKey(bytes.Repeat([]byte{0xff}, pinWriteIDBytes)), visit)
}

// hasPinEnded reports whether Sequence refuses every reference to the pin with database key key, from log size size on.
func (s *Store) hasPinEnded(key []byte, size uint64) bool {
	return binary.BigEndian.Uint64(key[len(key)-8:]) <= size || s.isVersionTaken(key[len(pinPrefix)+len(protocol.Hash{}):len(key)-8])
}

func (s *Store) hasPin(hash protocol.Hash) (found bool, err error) {
	err = s.scanPins(hash, func(_, _ []byte) error {
		found = true
		return errStopScan
	})
	return found, err
}

// DeleteExpiredPins also deletes the blobs that only those pins have kept, unless shared storage takes them.
// It does nothing during a snapshot's transfer, when no blob is deleted.
func (s *Store) DeleteExpiredPins() error {
	var isTransferring bool
	if err := s.runWriter(func(*dataset) error {
		isTransferring = s.isStaging || s.snapshotCount > 0
		return nil
	}); err != nil || isTransferring {
		return err
	}
	return s.deletePins(s.Size())
}

func (s *Store) deletePins(size uint64) error {
	changes := s.database.newBatch()
	var keptBytes uint64
	var released []protocol.Hash
	err := s.database.scan([]byte(pinPrefix), []byte{pinPrefix[0], pinPrefix[1] + 1}, func(key, value []byte) error {
		if byteCount, _ := binary.Uvarint(value); s.hasPinEnded(key, size) {
			changes.delete(key)
			released = append(released, protocol.Hash(key[len(pinPrefix):]))
		} else {
			keptBytes += byteCount
		}
		return nil
	})
	if s.pinnedBytes.Store(keptBytes); err != nil || changes.pebble.Empty() {
		return err
	}
	err = s.database.commit(changes, true) // The sync also makes size and those versions durable.
	if _, isShared := s.blobs.(values.SharedBlobStore); err != nil || isShared {
		return err
	}
	return s.deleteUnusedBlobs(released)
}

func (s *Store) isVersionTaken(writeID []byte) (isTaken bool) {
	return len(writeID) == pinWriteIDBytes && s.runReader(func(current *dataset) error {
		leaf := current.trie.Find((*protocol.Hash)(writeID))
		isTaken = leaf != nil && leaf.Version >= binary.BigEndian.Uint64(writeID[len(protocol.Hash{}):])
		return nil
	}) == nil && isTaken
}

// CheckNextWrite returns the refusal that the version or the quota would cause if write were the next one to be sequenced.
func (s *Store) CheckNextWrite(write *protocol.WriteWithValue) error {
	return s.runReader(func(current *dataset) error {
		leaf := cmp.Or(current.trie.Find(new(protocol.HashKey(write.Write.Key))), new(trie.Leaf))
		if write.Write.Version != leaf.Version+1 {
			return protocol.Errorf(protocol.CodeConflict, "write of key %q has version %d; expected %d", write.Write.Key, write.Write.Version, leaf.Version+1)
		}
		return current.state.Load().checkQuota(&write.Write, storedValue{uint64(len(write.Value)), write.Value}, leaf)
	})
}

// deleteBlobIfUnused must be called by the writer.
func (s *Store) deleteBlobIfUnused(current *dataset, hash protocol.Hash) error {
	s.runningPins.mutex.Lock()
	defer s.runningPins.mutex.Unlock()
	if isPinned, err := s.hasPin(hash); err != nil || isPinned || s.runningPins.counts[hash] > 0 {
		return err
	}
	return current.keyspace.deleteBlobIfUnreferenced(s.database, s.blobs, hash)
}

// ReadBlob returns the value of write for the Batch.FetchValue of another replica.
// Its error is CodePruned if the store has pruned the write and its superseded value.
func (s *Store) ReadBlob(write *protocol.Write) ([]byte, error) {
	value, err := loadValue(s.blobs, write, storedValue{length: protocol.MaxValueBytes})
	if errors.Is(err, fs.ErrNotExist) {
		if _, findErr := s.FindWrite(write.Key, write.Version); protocol.HasCode(findErr, protocol.CodePruned) && s.isSuperseded(write) {
			return nil, findErr
		}
	}
	return value, err
}

func (s *Store) isSuperseded(write *protocol.Write) bool {
	var current Lookup
	return s.Read(write.Key, &current) == nil && current.Proof.Record != nil && current.Proof.Record.Version > write.Version
}

// checkReference returns the refusal of a write that would get the log index entryIndex, or nil.
func checkReference(reference *valueref.Reference, entryIndex uint64) error {
	switch {
	case reference.ValueBytes <= MaxInlineValueBytes || reference.ValueBytes > protocol.MaxValueBytes:
		return protocol.Errorf(protocol.CodeInvalid, "referenced value has %d bytes; expected over %d and at most %d", reference.ValueBytes, MaxInlineValueBytes, protocol.MaxValueBytes)
	case entryIndex >= reference.ExpirySize:
		return protocol.Errorf(protocol.CodeUnavailable, "the stored value expired at log size %d; send the write again", reference.ExpirySize)
	}
	return nil
}

// ensureBlob fetches the referenced value of write unless it is pinned.
func (s *Store) ensureBlob(write *protocol.Write, fetchValue func(*protocol.Write) ([]byte, error)) error {
	if isPinned, err := s.hasPin(write.ValueHash); err != nil || isPinned {
		return err
	}
	value, err := fetchValue(write)
	if protocol.HasCode(err, protocol.CodePruned) {
		return nil
	} else if err := cmp.Or(err, checkValue(write, value)); err != nil {
		return err
	}
	return s.blobs.Put(write.ValueHash, value)
}
