package directory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/staging"
	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// pinPrefix, a staging.PinID and an expiry index form the database key of a pin. Pins outlast a dataset.
// The database value is the length of the pinned value as a varint, and then the publisher. Earlier releases omit one or both.
const pinPrefix = "\x00p"

// pinSet has the pins of a Store. Its mutex is taken after any other of the store's.
type pinSet struct {
	mutex     sync.Mutex
	inventory *staging.Inventory
}

func (p *pinSet) runLocked(action func(*staging.Inventory)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	action(p.inventory)
}

func makePinKey(id staging.PinID, expiryIndex uint64) []byte {
	key := slices.Concat([]byte(pinPrefix), id.ValueHash[:])
	if id.Version > 0 {
		key = binary.BigEndian.AppendUint64(append(key, id.KeyHash[:]...), id.Version)
	}
	return binary.BigEndian.AppendUint64(key, expiryIndex)
}

func (s *Store) loadPins() error {
	const hashBytes = len(protocol.Hash{})
	var pins []staging.Pin
	err := s.database.scan([]byte(pinPrefix), []byte{pinPrefix[0], pinPrefix[1] + 1}, func(key, value []byte) error {
		var pin staging.Pin
		fields := key[len(pinPrefix):]
		if len(fields) == 2*(hashBytes+8) {
			pin.KeyHash, pin.Version = protocol.Hash(fields[hashBytes:]), binary.BigEndian.Uint64(fields[2*hashBytes:])
		} else if len(fields) != hashBytes+8 {
			return corruptf("pin has database key %x", key)
		}
		valueBytes, lengthBytes := binary.Uvarint(value)
		pin.ValueHash, pin.ExpiryIndex = protocol.Hash(fields), binary.BigEndian.Uint64(fields[len(fields)-8:])
		pin.ValueBytes, pin.Publisher = valueBytes, string(value[max(lengthBytes, 0):])
		pins = append(pins, pin)
		return nil
	})
	s.pins.inventory = staging.NewInventory(staging.QuotaBytes, pins)
	return err
}

// StageValue durably keeps the value of request under its terms. isStaged is false if request
// has no value and the store needs it. It does not block the writer.
func (s *Store) StageValue(request *api.StageRequest) (isStaged bool, err error) {
	var record, registration Lookup
	if key, isDelegable := protocol.GetRegistrationKey(request.Write.Key); isDelegable {
		err = s.Read(key, &registration)
	}
	if err := cmp.Or(err, s.Read(request.Write.Key, &record)); err != nil {
		return false, err
	}
	log, err := s.GetActiveLog()
	if err != nil {
		return false, err
	}
	pin, err := staging.CheckRequest(log, request, staging.NodeState{
		LogSize: record.Size, MinLifetime: staging.MinLifetime, Version: record.Proof.Record.GetVersion(), Registration: registration.Proof.Record,
	})
	if err != nil {
		return false, err
	}
	if isReserved, err := s.reservePin(pin, len(request.Value) > 0); !isReserved {
		return false, err
	}
	err = s.storePin(pin, request.Value)
	s.pins.runLocked(func(inventory *staging.Inventory) { inventory.Finish(pin.PinID, err == nil) })
	return err == nil, err
}

// reservePin refuses pin for the quota only after the writes that have been applied since ReleasePins are refunded.
func (s *Store) reservePin(pin staging.Pin, hasValue bool) (isReserved bool, err error) {
	reserve := func(inventory *staging.Inventory) { isReserved, err = inventory.Reserve(pin, hasValue) }
	if s.pins.runLocked(reserve); protocol.HasCode(err, protocol.CodeOverloaded) {
		if err = s.updatePinnedKeys(); err == nil {
			s.pins.runLocked(reserve)
		}
	}
	return isReserved, err
}

// storePin adds a database key for each expiry index, so concurrent calls cannot shorten a pin.
func (s *Store) storePin(pin staging.Pin, value []byte) error {
	if len(value) > 0 {
		if err := s.blobs.Put(pin.ValueHash, value); err != nil {
			return err
		}
	}
	changes := s.database.newBatch()
	changes.setBytes(makePinKey(pin.PinID, pin.ExpiryIndex), append(binary.AppendUvarint(nil, pin.ValueBytes), pin.Publisher...))
	return s.database.commit(changes, true)
}

// updatePinnedKeys gives the inventory the current state of its keys.
func (s *Store) updatePinnedKeys() error {
	var keyHashes []protocol.Hash
	s.pins.runLocked(func(inventory *staging.Inventory) { keyHashes = inventory.ListKeyHashes() })
	states := make(map[protocol.Hash]staging.KeyState, len(keyHashes))
	for _, keyHash := range keyHashes {
		if err := s.runReader(func(current *dataset) error {
			if leaf := current.trie.Find(&keyHash); leaf != nil {
				states[keyHash] = staging.KeyState{Version: leaf.Version, LogSize: leaf.EntryLink.Get()}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	s.pins.runLocked(func(inventory *staging.Inventory) { inventory.SetKeyStates(states) })
	return nil
}

// GetStagedBytes returns the size of the staged values whose versions were still free at the last ReleasePins, and of later ones.
func (s *Store) GetStagedBytes() (byteCount uint64) {
	s.pins.runLocked(func(inventory *staging.Inventory) { byteCount = inventory.GetChargedBytes() })
	return byteCount
}

// ReleasePins performs staging.Inventory.ReleasePins, and deletes the blobs that only those pins have kept, unless a server's shared
// storage takes them. It does nothing during a snapshot's transfer, when no blob is deleted. Calls must not be concurrent.
func (s *Store) ReleasePins(finalSize uint64) error {
	var isTransferring bool
	if err := s.runWriter(func(*dataset) error {
		isTransferring = s.isStaging || s.snapshotCount > 0
		return nil
	}); err != nil || isTransferring {
		return err
	}
	if err := s.updatePinnedKeys(); err != nil {
		return err
	}
	hashes, err := s.deletePins(finalSize)
	if _, isShared := s.blobs.(values.SharedBlobStore); err != nil || len(hashes) == 0 || (isShared && !s.options.MayLackValues) {
		return err
	}
	if err := s.database.sync(); err != nil { // No stored pin may outlast its blob.
		return err
	}
	return s.deleteUnusedBlobs(hashes)
}

// deletePins returns the value hashes of the released pins. It holds the mutex until the commit, so that it deletes no key of a new pin.
func (s *Store) deletePins(finalSize uint64) (hashes []protocol.Hash, err error) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	changes := s.database.newBatch()
	for _, pin := range s.pins.inventory.ReleasePins(finalSize) {
		hashes = append(hashes, pin.ValueHash)
		begin := makePinKey(pin.PinID, 0)
		err = errors.Join(err, s.database.scan(begin, makePinKey(pin.PinID, pin.ExpiryIndex+1), func(key, _ []byte) error {
			if len(key) == len(begin) {
				changes.delete(key)
			}
			return nil
		}))
	}
	if err != nil || len(hashes) == 0 {
		return nil, err
	}
	return hashes, s.database.commit(changes, false)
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

// ReadBlob returns the value of write for another node.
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
	case reference.HasExpired(entryIndex):
		return protocol.Errorf(protocol.CodeUnavailable, "the stored value expired at log size %d; send the write again", reference.ExpirySize)
	}
	return nil
}
