package directory

import "github.com/tallyrod/tallyrod/protocol"

// A store with Options.MayLackValues records a saved log size at which it has verified every value. After a start,
// it counts for later sizes once it has examined what follows that one (journal/bug-restart-stops-saved-and-verdicts.md).

func (k keyspace) makeCompleteSizeKey() []byte { return []byte{byte(k), kindCompleteSize} }

// loadCompleteSize returns 0 if there is no such size, or if entries after it are pruned.
func (d *dataset) loadCompleteSize() (size uint64, err error) {
	_, err = d.database.get(d.keyspace.makeCompleteSizeKey(), codeUint(&size))
	if held := d.state.Load(); err != nil || size < held.FirstIndex || size > held.Head.Size {
		return 0, err
	}
	return size, nil
}

// SaveCompleteSize implements values.Store.
func (s *Store) SaveCompleteSize(savedSize uint64) error {
	return s.runWriter(func(current *dataset) error {
		size, isKnown := s.inventory.FindSizeBeforeMissing(min(savedSize, current.state.Load().Head.Size))
		if !isKnown || !s.options.MayLackValues {
			return nil
		}
		var storedSize uint64
		if _, err := s.database.get(current.keyspace.makeCompleteSizeKey(), codeUint(&storedSize)); err != nil || size == storedSize {
			return err
		}
		changes := s.database.newBatch()
		changes.set(current.keyspace.makeCompleteSizeKey(), codeUint(&size))
		return s.database.commit(changes, false)
	})
}

// ListChangedBlobs implements values.Store.
func (s *Store) ListChangedBlobs() (hashes []protocol.Hash, hasCompleteSize bool, err error) {
	scanned := s.current.Load()
	size, err := scanned.loadCompleteSize()
	if size == 0 {
		return nil, false, err
	}
	hasFile := func(protocol.Hash) bool { return true }
	if s.options.ShareBlobs == nil {
		listed, err := s.files.List()
		if err != nil {
			return nil, false, err
		}
		isListed := make(map[protocol.Hash]bool, len(listed))
		for _, hash := range listed {
			isListed[hash] = true
		}
		hasFile = func(hash protocol.Hash) bool { return isListed[hash] }
	}
	err = s.scanBlobReferences(scanned, nil, func(reference blobReference, position links) error {
		if hash := reference.getValueHash(); (position.entry > size || !hasFile(hash)) && (len(hashes) == 0 || hash != hashes[len(hashes)-1]) {
			hashes = append(hashes, hash)
		}
		return nil
	})
	return hashes, true, err
}
