package directory

import "github.com/tallyrod/tallyrod/protocol"

// BuildStreamPage returns a page of the entries from start, which is below the size of checkpoint, with their
// inline values if withValues is set. Any other value is left empty, so the page never waits for the blob store.
func (s *Store) BuildStreamPage(start uint64, checkpoint protocol.Checkpoint, withValues bool) (*protocol.EntriesResponse, error) {
	page, byteCount := &protocol.EntriesResponse{Checkpoint: checkpoint}, 0
	err := s.current.Load().scanEntries(start, min(checkpoint.Size, start+protocol.MaxPageItems), func(_ uint64, stored *storedEntry) error {
		var value []byte
		if withValues {
			value = stored.value.inline
		}
		if byteCount += len(stored.encoded) + len(value); byteCount > pageBytes {
			return errStopScan
		}
		page.Entries, page.Values = append(page.Entries, stored.encoded), append(page.Values, value)
		return nil
	})
	if err == nil {
		page.Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(checkpoint.Size, start, start+uint64(len(page.Entries))), s.ReadNode)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}
