package follow

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// leavesPerProof leaf hashes are in a range proof that has a cut at every odd index among them.
	leavesPerProof = 3 * directory.TileWidth
	// proofsPerPage proofs are requested at once.
	proofsPerPage = 16
	// groupsPerPage groups of hashes are requested at once.
	groupsPerPage = 4
)

// bulkTiming paces the transfers that no cosignature waits for.
var bulkTiming = Timing{PollMillis: 50, HedgeMillis: 200}

func (f *Follower) getHashDemand() Demand {
	if f.store.GetStatus().FirstHashIndex > 0 && !f.auditor.GetProgress().PausesHashes {
		return DemandMissing
	}
	return DemandNone
}

// fetchHashes copies the log hashes that a listing skipped, from the newest to the oldest. It takes whole groups, or else proofs up to the next one.
func (f *Follower) fetchHashes(_ context.Context, attempt *Attempt) error {
	for end := f.store.GetStatus().FirstHashIndex; end > 0 && f.getHashDemand() != DemandNone; end = f.store.GetStatus().FirstHashIndex {
		pages := attempt.Source.fetchHashGroups(end)
		if len(pages) == 0 {
			head, err := f.store.HeadAt(end)
			if protocol.HasCode(err, protocol.CodePruned) {
				return nil // Another listing has replaced the log.
			} else if err != nil {
				return err
			}
			page, err := attempt.Source.fetchProvenHashes(head)
			if err != nil {
				return SourceError{err}
			}
			pages = append(pages, page)
		}
		byteCount := 0
		for _, page := range pages {
			if err := f.store.PrependHashes(page.Start, page.Leaves); err != nil {
				return err
			}
			byteCount += len(page.Leaves) * len(protocol.Hash{})
		}
		if !attempt.Report(byteCount, pages[len(pages)-1].Start.Size > 0) {
			return nil
		}
	}
	return nil
}

// fetchHashGroups returns the unverified groups that end at index end, the last one first, as far as source provides them.
func (source Source) fetchHashGroups(end uint64) []api.HashGroup {
	if end%api.HashGroupEntries != 0 {
		return nil
	}
	groupCount := end / api.HashGroupEntries
	groups := make([]api.HashGroup, min(groupCount, groupsPerPage))
	var calls sync.WaitGroup
	for index := range groups {
		calls.Go(func() {
			request, group := &api.HashGroupRequest{Group: groupCount - 1 - uint64(index)}, &groups[index]
			if source(api.RouteHashGroup, request, group) != nil || group.Start.Size != request.Group*api.HashGroupEntries {
				group.Leaves = nil
			}
		})
	}
	calls.Wait()
	if index := slices.IndexFunc(groups, func(group api.HashGroup) bool { return len(group.Leaves) != api.HashGroupEntries }); index >= 0 {
		return groups[:index]
	}
	return groups
}

// FetchLastHashGroup returns the unverified leaf hashes of the group with which head ends.
// It takes them from proofs if source refuses the whole group, as behind a proxy that terminates TLS.
func (source Source) FetchLastHashGroup(head protocol.TreeHead) ([]protocol.Hash, error) {
	var group api.HashGroup
	if source(api.RouteHashGroup, &api.HashGroupRequest{Group: head.Size/api.HashGroupEntries - 1}, &group) == nil {
		return group.Leaves, nil
	}
	leaves := make([]protocol.Hash, api.HashGroupEntries)
	var calls errgroup.Group
	calls.SetLimit(proofsPerPage)
	for offset := 0; offset < len(leaves); offset += leavesPerProof {
		calls.Go(func() error {
			_, err := source.fetchLeaves(head, head.Size-api.HashGroupEntries+uint64(offset), leaves[offset:min(len(leaves), offset+leavesPerProof)])
			return err
		})
	}
	return leaves, calls.Wait()
}

// fetchProvenHashes returns the last leaf hashes of head, which are all of one group.
func (source Source) fetchProvenHashes(head protocol.TreeHead) (api.HashGroup, error) {
	groupBegin := (head.Size - 1) / api.HashGroupEntries * api.HashGroupEntries
	proofCount := (head.Size - groupBegin + leavesPerProof - 1) / leavesPerProof
	begin := groupBegin + (proofCount-min(proofCount, proofsPerPage))*leavesPerProof
	leaves, starts := make([]protocol.Hash, head.Size-begin), make([]protocol.Frontier, min(proofCount, proofsPerPage))
	var calls errgroup.Group
	for index := range starts {
		calls.Go(func() (err error) {
			offset := index * leavesPerProof
			starts[index], err = source.fetchLeaves(head, begin+uint64(offset), leaves[offset:min(len(leaves), offset+leavesPerProof)])
			return err
		})
	}
	err := calls.Wait()
	return api.HashGroup{Start: starts[0], Leaves: leaves}, err
}

// fetchLeaves fills leaves with the proven leaf hashes of head from the even index begin on. It returns the frontier at begin.
func (source Source) fetchLeaves(head protocol.TreeHead, begin uint64, leaves []protocol.Hash) (start protocol.Frontier, err error) {
	request, nodes := &protocol.ProofRequest{Size: head.Size}, protocol.PartialTree{}
	for offset := 1; offset < len(leaves); offset += 2 {
		request.Positions = append(request.Positions, begin+uint64(offset))
	}
	var response protocol.ProofResponse
	if err := source(protocol.RouteProof, request, &response); err != nil {
		return start, err
	}
	proven, err := response.Proof.Verify(head)
	if err != nil {
		return start, err
	}
	nodes.AddProof(proven)
	for offset := range leaves {
		if leaves[offset], err = nodes.ReadNode(protocol.NodeID{Index: begin + uint64(offset)}); err != nil {
			return start, err
		}
	}
	return readFrontier(nodes, begin)
}
