package directory

import (
	"encoding/binary"
	"slices"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Prune drops the entries below belowIndex, the superseded values that they
// hold, and every unreferenced blob. Log hashes, current records and
// registrations stay. It blocks the writer only for single commits and
// deletions, so it may run in its own goroutine. On a disk without any room it may keep entries for a later call.
func (s *Store) Prune(belowIndex uint64) error {
	files, err := s.pruneEntries(belowIndex)
	if err != nil {
		return err
	}
	scanned := s.current.Load()
	if files.isEveryFile {
		if err := s.database.expireQuietFiles(scanned.keyspace, scanned.logKeyspace); err != nil {
			return err
		}
	}
	firstIndex, replacedSize := scanned.state.Load().FirstIndex, uint64(wire.MaxUint)
	if s.options.MayLackValues {
		replacedSize = firstIndex // A later write may not be saved yet.
	} else if s.options.GetAgreedSize != nil {
		replacedSize = s.options.GetAgreedSize()
	}
	if _, err := s.deleteBlobReferences(scanned, s.database.newBatch(), firstIndex, replacedSize); err != nil {
		return err
	}
	hashes, err := s.blobs.List()
	if err != nil {
		return err
	}
	return s.deleteUnusedBlobs(hashes)
}

// pruneEntries stores the records that the entries below belowIndex hold, and deletes those entries.
func (s *Store) pruneEntries(belowIndex uint64) (obsoleteFiles, error) {
	pruned := s.current.Load()
	held := pruned.state.Load()
	usage, err := s.database.measureDisk()
	if err != nil {
		return obsoleteFiles{}, err
	}
	if byteCount, _ := s.database.findUnstoredFiles(held.recordsSize); byteCount > getSpareBytes(usage) {
		return s.pruneInSteps(pruned, min(held.Head.Size, belowIndex))
	}
	if err := s.storeRecords(pruned, held.Head.Size, min(held.Head.Size, belowIndex)); err != nil {
		return obsoleteFiles{}, err
	}
	return s.deleteEntries(belowIndex)
}

// deleteEntries deletes the entries below belowIndex whose records are stored, and returns the files that it has removed.
func (s *Store) deleteEntries(belowIndex uint64) (files obsoleteFiles, err error) {
	if err := s.runWriter(func(current *dataset) error {
		next, changes := *current.state.Load(), s.database.newBatch()
		next.raiseFirstIndex(changes, min(belowIndex, next.recordsSize))
		if files.areRetained = s.snapshotCount > 0; !files.areRetained {
			files = s.database.listObsoleteFiles(min(next.FirstIndex, next.getFirstNeededIndex()))
		}
		return current.commit(changes, &next, false)
	}); err != nil {
		return files, err
	}
	return files, s.database.deleteFiles(files)
}

// raiseFirstIndex adds the deletion of the entries below belowIndex to changes.
func (s *state) raiseFirstIndex(changes *batch, belowIndex uint64) {
	if belowIndex <= s.FirstIndex {
		return
	}
	// The previous call kept at most one tile of entries below FirstIndex.
	begin := s.FirstIndex - min(s.FirstIndex, TileWidth)
	s.FirstIndex = min(belowIndex, s.Head.Size)
	if end := min(s.FirstIndex, s.getFirstNeededIndex()); begin < end {
		changes.deleteRange(s.logKeyspace.makeSegmentKey(begin), s.logKeyspace.makeSegmentKey(end))
	}
}

// blobReference is the database key of kindBlobReference.
type blobReference []byte

const blobReferenceBytes = 2 + 32 + 32 + 8

func (r blobReference) getValueHash() protocol.Hash { return protocol.Hash(r[2:]) }
func (r blobReference) getKeyHash() *protocol.Hash  { return (*protocol.Hash)(r[2+32:]) }
func (r blobReference) getVersion() uint64          { return binary.BigEndian.Uint64(r[2+32+32:]) }

// deleteBlobReferences commits changes with the deletion of the references of those among the first entrySize
// entries that the first replacedSize entries have replaced. It returns the hashes of their blobs.
func (s *Store) deleteBlobReferences(scanned *dataset, changes *batch, entrySize, replacedSize uint64) (released []protocol.Hash, err error) {
	err = s.scanBlobReferences(scanned, nil, func(reference blobReference, position links) error {
		if position.entry > entrySize {
			return nil
		}
		isReplaced, err := s.isReplacedAt(scanned, reference.getKeyHash(), reference.getVersion(), replacedSize)
		if isReplaced {
			changes.delete(reference)
			released = append(released, reference.getValueHash())
		}
		return err
	})
	if err != nil || changes.pebble.Empty() {
		return nil, err
	}
	// The writes that superseded these values must be durable before any blob is deleted.
	return released, s.runWriter(func(*dataset) error { return s.database.commit(changes, true) })
}

func (s *Store) deleteUnusedBlobs(hashes []protocol.Hash) error {
	for _, hash := range hashes {
		if err := s.runIfBlobIsUnused(hash, func() error { return s.blobs.Delete(hash) }); err != nil {
			return err
		}
	}
	return nil
}

// IsBlobUnused reports whether the store could delete the blob with hash, also after a power loss.
func (s *Store) IsBlobUnused(hash protocol.Hash) (isUnused bool, err error) {
	if err := s.runIfBlobIsUnused(hash, func() error { isUnused = true; return nil }); !isUnused {
		return false, err
	}
	return true, s.database.sync()
}

// IsWriteReleased reports whether the first savedSize entries have replaced write, and Prune has deleted its entry.
// It is false while the store lacks a part of its history, which may have that entry.
func (s *Store) IsWriteReleased(write *values.Missing, savedSize uint64) (bool, error) {
	scanned, isReferenced := s.current.Load(), false
	referencePrefix := binary.BigEndian.AppendUint64(slices.Concat(write.ValueHash[:], write.KeyHash[:]), write.Version)
	err := s.scanBlobReferences(scanned, referencePrefix, func(blobReference, links) error {
		isReferenced = true
		return errStopScan
	})
	if held := scanned.state.Load(); err != nil || isReferenced || held.MissingCount > 0 || held.FirstIndex > savedSize {
		return false, err
	}
	return s.isReplacedAt(scanned, &write.KeyHash, write.Version, savedSize)
}

// runIfBlobIsUnused calls action unless a record, an entry, a pin or a transfer needs the blob with hash. action blocks the writer.
func (s *Store) runIfBlobIsUnused(hash protocol.Hash, action func() error) error {
	return s.runWriter(func(current *dataset) error {
		isUsed := s.isStaging || s.snapshotCount > 0 || s.inventory.IsMissing(hash) // The blob of an absent value precedes its reference.
		s.pins.mutex.Lock()
		defer s.pins.mutex.Unlock()
		if isUsed || s.pins.inventory.HasPin(hash) {
			return nil
		}
		err := s.scanBlobReferences(current, hash[:], func(blobReference, links) error {
			isUsed = true
			return errStopScan
		})
		if err != nil || isUsed {
			return err
		}
		return action()
	})
}
