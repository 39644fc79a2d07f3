package directory

import (
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// BuildStreamPage returns a page of the entries from start, which is below the size of proposal, with their
// inline values. A larger value is represented by its certificate, if any, so the page never waits for the blob store.
func (s *Store) BuildStreamPage(start uint64, checkpoint protocol.Checkpoint, proposal protocol.Proposal) (*api.Page, error) {
	page, byteCount := &api.Page{EntriesResponse: protocol.EntriesResponse{Checkpoint: checkpoint}}, 0
	if proposal.Head != checkpoint.TreeHead {
		page.Proposal = &proposal
	}
	err := s.current.Load().scanEntries(start, min(proposal.Head.Size, start+protocol.MaxPageItems), func(_ uint64, stored *storedEntry) error {
		value := stored.value.inline
		if byteCount += len(stored.encoded) + len(value); byteCount > pageBytes {
			return errStopScan
		}
		page.Entries, page.Values = append(page.Entries, stored.encoded), append(page.Values, value)
		return nil
	})
	if err == nil {
		page.Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(proposal.Head.Size, start, start+uint64(len(page.Entries))), s.ReadNode)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}
