package directory

import (
	"bytes"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// DamagedBlobError says that the local file of a blob is missing or has other content.
type DamagedBlobError struct {
	Hash  protocol.Hash
	cause error
}

func (e *DamagedBlobError) Error() string { return e.cause.Error() }

func (e *DamagedBlobError) Unwrap() error { return e.cause }

// BlobUse says why a Store needs a blob.
type BlobUse uint8

// Uses, from the least important one.
const (
	BlobUnused BlobUse = iota
	// BlobSuperseded is the value of a retained entry, but of no record.
	BlobSuperseded
	BlobCurrent
)

// ListReferencedBlobs returns the hashes of all blobs that the store may need.
func (s *Store) ListReferencedBlobs() (hashes []protocol.Hash, err error) {
	err = s.scanBlobReferences(s.current.Load(), nil, func(reference blobReference, _ links) error {
		if hash := reference.getValueHash(); len(hashes) == 0 || hash != hashes[len(hashes)-1] {
			hashes = append(hashes, hash)
		}
		return nil
	})
	return hashes, err
}

func (s *Store) scanBlobReferences(scanned *dataset, hashPrefix []byte, visit func(blobReference, links) error) error {
	begin, end := scanned.keyspace.getKindBounds(kindBlobReference)
	begin = slices.Concat(begin, hashPrefix)
	return s.database.scan(begin, end, func(key, value []byte) error {
		var position links
		if !bytes.HasPrefix(key, begin) {
			return errStopScan
		} else if len(key) != blobReferenceBytes {
			return corruptf("blob reference has database key %x", key)
		} else if err := decodeStored(key, value, &position); err != nil {
			return err
		}
		return visit(key, position)
	})
}

func (s *Store) findBlobUse(hash protocol.Hash) (use BlobUse, err error) {
	err = s.scanBlobReferences(s.current.Load(), hash[:], func(reference blobReference, position links) error {
		mayBeRetained := false
		if err := s.runReader(func(current *dataset) error {
			held, leaf := current.state.Load(), current.trie.Find(reference.getKeyHash())
			isInGap := slices.ContainsFunc(held.gaps, func(g gap) bool { return g.begin < position.entry && position.entry <= g.end })
			if mayBeRetained = position.entry > held.FirstIndex && !isInGap; leaf != nil && leaf.Version == reference.getVersion() {
				use = BlobCurrent
			}
			return nil
		}); err != nil || use != BlobUnused || !mayBeRetained {
			return err
		}
		if _, err := s.ReadEntry(position.entry - 1); !protocol.HasCode(err, protocol.CodePruned) { // No peer had the entries of a former gap.
			use = BlobSuperseded
		}
		return nil
	})
	return use, err
}

// FindBlobDamage reads the blob with hash. It returns the use of one that needs RepairBlob, and BlobUnused
// for any other. Its error is protocol.CodeUnavailable if shared storage does not answer, or a local fault.
func (s *Store) FindBlobDamage(hash protocol.Hash) (BlobUse, error) {
	if use, err := s.findBlobUse(hash); use == BlobUnused || err != nil {
		return BlobUnused, err
	}
	if isDamaged, err := isBlobDamaged(s.blobs, hash); !isDamaged {
		return BlobUnused, err
	}
	return s.findBlobUse(hash) // Prune may have deleted it meanwhile.
}

// RepairBlob durably stores value under its hash.
func (s *Store) RepairBlob(value []byte) error { return s.blobs.Put(protocol.HashBytes(value), value) }
