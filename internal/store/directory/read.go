package directory

import (
	"cmp"
	"iter"
	"runtime"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

// Lookup is the result of Read. Reusing one avoids every allocation, but each
// Read overwrites everything that the previous result points to.
type Lookup struct {
	// Size is the log size at which Proof holds: it hashes to the state root of entry Size-1.
	Size  uint64
	Proof protocol.StateProof
	// Endorsement is set if Proof.Record is signed by a publisher.
	Endorsement *protocol.Endorsement
	// Value is the record's value. It is empty for a tombstone, an absent key, and a blob until LoadBlob.
	Value []byte
	// BlobBytes is the length of a value that LoadBlob has yet to load, otherwise 0.
	BlobBytes int

	record      protocol.Write
	neighbor    protocol.TrieLeaf
	endorsement protocol.Endorsement
}

// Read fills lookup with the current record of key, or its absence. It reads
// the database on a cache miss, and never the blob store.
func (s *Store) Read(key string, lookup *Lookup) error {
	keyHash := protocol.HashKey(key)
	return s.runReader(func(current *dataset) error { return s.read(current, key, &keyHash, lookup) })
}

// Prefetch makes the next Read of each key faster. It has no other effect.
func (s *Store) Prefetch(keyHashes []protocol.Hash) {
	_ = s.runReader(func(current *dataset) error { // Read reports the same error.
		current.prefetch(keyHashes, true)
		return nil
	})
}

// prefetch loads the keys' paths and cached records into the processor's cache.
func (d *dataset) prefetch(keyHashes []protocol.Hash, withHashes bool) {
	var sum uint32
	d.trie.Prefetch(keyHashes, withHashes, func(leaf *trie.Leaf) {
		if cached, _ := d.cache.findSlot(leaf.CacheOffset); cached != nil {
			sum += uint32(cached.valueHash[0]) + cached.valueLength
		}
	})
	runtime.KeepAlive(sum)
}

func (s *Store) read(current *dataset, key string, keyHash *protocol.Hash, lookup *Lookup) error {
	if lookup.Proof.Siblings == nil {
		lookup.Proof.Siblings = make([]protocol.Hash, 0, 28)
	}
	siblings, leaf := current.trie.Prove(keyHash, lookup.Proof.Siblings[:0])
	lookup.Size, lookup.Proof = current.state.Load().Head.Size, protocol.StateProof{Siblings: siblings}
	lookup.Endorsement, lookup.Value, lookup.BlobBytes = nil, lookup.Value[:0], 0
	if leaf == nil {
		return nil
	}
	if leaf.KeyHash != *keyHash {
		lookup.neighbor, lookup.Proof.Neighbor = leaf.TrieLeaf, &lookup.neighbor
		return nil
	}
	value, found := current.cache.get(leaf, &lookup.record)
	if !found {
		record, err := s.readRecord(current, leaf)
		if err != nil {
			return err
		}
		current.cache.queue(record)
		lookup.record, value = record.write, record.value
	}
	lookup.record.Key, lookup.Proof.Record = key, &lookup.record
	if s.options.MayLackValues {
		if err := current.resolveValue(&lookup.record, &value); err != nil {
			return err
		}
	}
	if value.isBlob() {
		lookup.BlobBytes = int(value.length)
	} else {
		lookup.Value = append(lookup.Value, value.inline...)
	}
	if registration := current.registry.findRegistration(&lookup.record); registration != nil {
		lookup.endorsement = s.options.Log.NewEndorsement(registration)
		lookup.Endorsement = &lookup.endorsement
	}
	return nil
}

func (s *Store) readRecord(current *dataset, leaf *trie.Leaf) (record *storedRecord, err error) {
	position := leaf.Position
	if leaf.EntryLink.Get() <= current.state.Load().recordsSize {
		position = 0 // An old file is unlikely to be open or in the page cache.
	}
	record = new(storedRecord)
	err = (&recordEncoder{deferredRecords: current.deferred}).visitPair(&deferredWrite{leaf.KeyHash, position}, func(key, value []byte) error {
		return decodeStored(key, value, record)
	})
	if err != nil {
		return nil, err
	}
	if record.write.Hash() != leaf.RecordHash {
		return nil, corruptf("record of key hash %s does not match the state trie", leaf.KeyHash)
	}
	return record, cmp.Or(s.checkInlineValue(record), s.checkRegistration(current, &record.write))
}

// LoadBlob sets lookup.Value if Read left it in the blob store. It takes no
// lock, so it may run while later batches are appended.
func (s *Store) LoadBlob(lookup *Lookup) error {
	if lookup.BlobBytes == 0 {
		return nil
	}
	value, err := s.loadHeldValue(s.blobs, &lookup.record, storedValue{length: uint64(lookup.BlobBytes)})
	if err == nil {
		lookup.Value, lookup.BlobBytes = value, 0
	}
	return err
}

// ComputeStateRoot returns the state root that the store would have with records in place of their keys' current ones. It changes nothing.
func (s *Store) ComputeStateRoot(records iter.Seq[*protocol.Write]) (root protocol.Hash, err error) {
	var leaves []trie.Leaf
	for record := range records {
		leaves = append(leaves, makeLeaf(record))
	}
	err = s.runWriter(func(current *dataset) error {
		s.stateMutex.Lock()
		defer s.stateMutex.Unlock()
		current.trie.Apply(leaves)
		root = current.trie.Root()
		current.trie.Undo()
		return nil
	})
	return root, err
}

// makeLeaf returns the hashed part of the leaf of record.
func makeLeaf(record *protocol.Write) trie.Leaf {
	return trie.Leaf{TrieLeaf: protocol.TrieLeaf{KeyHash: protocol.HashKey(record.Key), RecordHash: record.Hash()}}
}
