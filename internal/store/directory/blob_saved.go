package directory

import (
	"github.com/tallyrod/tallyrod/protocol"
)

// RunIfBlobIsSaved calls action unless the aggregators may still need the blob with hash: for an entry from index
// savedSize on, an initial record while savedSize is 0, or a write that is yet to be ordered. action blocks the writer.
func (s *Store) RunIfBlobIsSaved(hash protocol.Hash, savedSize uint64, action func() error) error {
	// The first check keeps a backlog of unsaved blobs from delaying the writer.
	if isUnsaved, err := s.isBlobUnsaved(hash, savedSize); isUnsaved || err != nil {
		return err
	}
	return s.runWriter(func(*dataset) error {
		s.pins.mutex.Lock()
		defer s.pins.mutex.Unlock()
		if isUnsaved, err := s.isBlobUnsaved(hash, savedSize); isUnsaved || err != nil || s.isStaging || s.pins.inventory.HasPin(hash) {
			return err
		}
		return action()
	})
}

func (s *Store) isBlobUnsaved(hash protocol.Hash, savedSize uint64) (isUnsaved bool, err error) {
	err = s.scanBlobReferences(s.current.Load(), hash[:], func(_ blobReference, position links) error {
		isUnsaved = isUnsaved || max(position.entry, 1) > savedSize
		return nil
	})
	return isUnsaved, err
}
