package directory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// checkValue returns an error unless value is the one that write signs.
func checkValue(write *protocol.Write, value []byte) error {
	if len(value) > protocol.MaxValueBytes {
		return protocol.Errorf(protocol.CodeTooLarge, "value of key %q has %d bytes; the limit is %d", write.Key, len(value), protocol.MaxValueBytes)
	}
	return (&protocol.WriteWithValue{Write: *write, Value: value}).CheckValue()
}

// putValue returns the stored form of a checked value, after putting a large one in blobs.
func putValue(blobs values.BlobStore, write *protocol.Write, value []byte) (storedValue, error) {
	stored := storedValue{length: uint64(len(value))}
	if !stored.isBlob() {
		stored.inline = value
	} else if err := blobs.Put(write.ValueHash, value); err != nil {
		return stored, fmt.Errorf("store the value of key %q: %w", write.Key, err)
	}
	return stored, nil
}

// loadValue returns the value that write signs, checked against its hash.
func loadValue(blobs values.BlobStore, write *protocol.Write, stored storedValue) ([]byte, error) {
	value := stored.inline
	if stored.isBlob() {
		var err error
		if value, err = blobs.Get(write.ValueHash); err != nil {
			if err = fmt.Errorf("load the value of key %q version %d: %w", write.Key, write.Version, err); errors.Is(err, fs.ErrNotExist) {
				err = &DamagedBlobError{write.ValueHash, err}
			}
			return nil, err
		}
	}
	if err := checkValue(write, value); err != nil && stored.isBlob() {
		return nil, &DamagedBlobError{write.ValueHash, corruptf("%s", err.Error())}
	} else if err != nil {
		return nil, corruptf("%s", err.Error())
	}
	return value, nil
}

// loadHeldValue is loadValue for a resolved value. It starts the repair of a blob that it cannot load.
func (s *Store) loadHeldValue(blobs values.BlobStore, write *protocol.Write, stored storedValue) (value []byte, err error) {
	if !stored.isAbsent(write) {
		if value, err = loadValue(blobs, write, stored); err != nil && stored.isBlob() {
			s.inventory.AddSuspect(write.ValueHash)
		}
		if !s.options.MayLackValues || !errors.As(err, new(*DamagedBlobError)) {
			return value, err
		}
	}
	code := protocol.CodeNotFound
	if use, _ := s.FindUse(&values.Missing{KeyHash: protocol.HashKey(write.Key), Version: write.Version}); use.ReplacedSize > 0 && !s.inventory.IsMissing(write.ValueHash) {
		code = protocol.CodePruned
	}
	return nil, protocol.Errorf(code, "this node does not have the value of key %q version %d", write.Key, write.Version)
}

// loadUnsharedBlob returns a checked blob for another replica, or else the location of the shared storage that has it.
// It returns neither for a missing or damaged blob, which the other replica's verification finds and fetches elsewhere.
func (s *Store) loadUnsharedBlob(hash protocol.Hash) (blob []byte, location string, err error) {
	if shared, isShared := s.blobs.(values.SharedBlobStore); isShared {
		if _, err := shared.GetLocal(hash); errors.Is(err, fs.ErrNotExist) {
			return nil, shared.GetLocation(), nil
		}
	}
	blob, err = loadValue(s.blobs, &protocol.Write{ValueHash: hash}, storedValue{length: protocol.MaxValueBytes})
	if errors.As(err, new(*DamagedBlobError)) {
		s.inventory.AddSuspect(hash)
		return nil, "", nil
	}
	return blob, "", err
}

// putRecord adds record to changes, with the reference that keeps its blob.
func (k keyspace) putRecord(changes *batch, keyHash *protocol.Hash, record *storedRecord) {
	changes.set(k.makeHashKey(kindRecord, keyHash), record)
	if record.value.isBlob() {
		k.putBlobReference(changes, keyHash, record)
	}
}

func (k keyspace) putBlobReference(changes *batch, keyHash *protocol.Hash, record *storedRecord) {
	key := append(k.makeHashKey(kindBlobReference, &record.write.ValueHash), keyHash[:]...)
	changes.set(binary.BigEndian.AppendUint64(key, record.write.Version), &record.links)
}
