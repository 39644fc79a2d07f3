package directory

import (
	"encoding/binary"

	"github.com/tallyrod/tallyrod/protocol"
)

// A node keeps the records and values at the saved head, because after a conviction, or without aggregators, no later state can be verified.

// findVersionAt returns the version and the links of a key at log size size. position has its links at version.
func (d *dataset) findVersionAt(version uint64, position links, size uint64) (uint64, links, error) {
	for position.entry > size {
		link := position.entry
		if position.skip > size {
			link = position.skip
		}
		entry, stored, err := d.readEntry(link - 1)
		if err != nil {
			return 0, links{}, err
		} else if entry.Write == nil {
			return 0, links{}, corruptf("entry %d is a tick; expected a write", link-1)
		}
		version, position = entry.Write.GetPreviousVersion(), stored.previous
	}
	return version, position, nil
}

// revertRecord replaces record with that of its key at log size size, if that exists. It returns CodePruned if that is not retained.
func (d *dataset) revertRecord(record *storedRecord, size uint64) (exists bool, err error) {
	version, position, err := d.findVersionAt(record.write.Version, record.links, size)
	if err != nil || version == 0 || version == record.write.Version {
		return version > 0, err
	}
	if position.entry > d.state.Load().FirstIndex {
		entry, stored, err := d.readEntry(position.entry - 1)
		if err == nil && entry.Write != nil {
			*record = storedRecord{*entry.Write, position, stored.value}
		}
		return true, err
	}
	key, keyHash := record.write.Key, new(protocol.HashKey(record.write.Key))
	*record = storedRecord{}
	if _, err := d.database.get(d.keyspace.makeHashKey(kindRecord, keyHash), record); err != nil || record.write.Version == version {
		return true, err
	}
	var late lateValue
	if _, err := d.database.get(d.keyspace.makeLateValueKey(keyHash, version), &late); err != nil {
		return false, err
	} else if late.write == nil {
		return false, protocol.Errorf(protocol.CodePruned, "version %d of key %q is not retained", version, key)
	}
	*record = storedRecord{*late.write, position, late.value}
	return true, nil
}

// AnswerRecordsAt answers RouteRecordsAt. It may return CodePruned for a size below that of Options.GetAgreedSize.
func (s *Store) AnswerRecordsAt(request *protocol.RecordsAtRequest) (*protocol.RecordsResponse, error) {
	if status := s.GetStatus(); request.Size < status.FirstIndex || request.Size > status.Head.Size || s.NeedsInitialState() {
		return nil, protocol.Errorf(protocol.CodeNotFound, "this node does not have the records at log size %d", request.Size)
	}
	return s.buildRecordsPage(&request.RecordsRequest, request.Size)
}

// isReplacedAt reports whether one of the first size entries has replaced version of the key with keyHash.
func (s *Store) isReplacedAt(scanned *dataset, keyHash *protocol.Hash, version, size uint64) (bool, error) {
	var latestVersion uint64
	var position links
	if err := s.runReader(func(current *dataset) error {
		if leaf := current.trie.Find(keyHash); current == scanned && leaf != nil {
			latestVersion, position = leaf.Version, links{leaf.EntryLink.Get(), leaf.SkipLink.Get()}
		}
		return nil
	}); err != nil || latestVersion <= version {
		return false, err
	}
	versionAtSize, _, err := scanned.findVersionAt(latestVersion, position, max(size, scanned.state.Load().FirstIndex))
	if protocol.HasCode(err, protocol.CodePruned) { // A Loader has replaced the entries.
		return false, nil
	}
	return versionAtSize > version, err
}

// DeleteReplacedValues deletes the blobs and late values that the first size entries have replaced. Other values stay with their entries until Prune.
func (s *Store) DeleteReplacedValues(size uint64) error {
	scanned, changes := s.current.Load(), s.database.newBatch()
	begin, end := scanned.keyspace.getKindBounds(kindLateValue)
	err := s.database.scan(begin, end, func(key, _ []byte) error {
		if len(key) != lateValueKeyBytes {
			return corruptf("late value has database key %x", key)
		}
		isReplaced, err := s.isReplacedAt(scanned, (*protocol.Hash)(key[2:]), binary.BigEndian.Uint64(key[2+32:]), size)
		if isReplaced {
			changes.delete(key)
		}
		return err
	})
	if err != nil {
		return err
	}
	released, err := s.deleteBlobReferences(scanned, changes, size, size)
	if err != nil {
		return err
	}
	return s.deleteUnusedBlobs(released)
}
