package follow

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// leavesPerProof leaf hashes are in a range proof that has a cut at every odd index among them.
	leavesPerProof = 3 * directory.TileWidth
	// proofsPerPage proofs are requested at once.
	proofsPerPage = 16
)

// bulkTiming paces the transfers that no cosignature waits for.
var bulkTiming = Timing{PollMillis: 50, HedgeMillis: 200}

func (f *Follower) getHashDemand() Demand {
	if f.store.GetStatus().FirstHashIndex > 0 {
		return DemandMissing
	}
	return DemandNone
}

// fetchHashes copies the log hashes that a listing skipped, from the newest to the oldest.
func (f *Follower) fetchHashes(_ context.Context, attempt *Attempt) error {
	for end := f.store.GetStatus().FirstHashIndex; end > 0; end = f.store.GetStatus().FirstHashIndex {
		head, err := f.store.HeadAt(end)
		if protocol.HasCode(err, protocol.CodePruned) {
			return nil // Another listing has replaced the log.
		} else if err != nil {
			return err
		}
		proofCount := (end + leavesPerProof - 1) / leavesPerProof
		begin := (proofCount - min(proofCount, proofsPerPage)) * leavesPerProof
		leaves, starts := make([]protocol.Hash, end-begin), make([]protocol.Frontier, min(proofCount, proofsPerPage))
		var calls errgroup.Group
		for index := range starts {
			calls.Go(func() (err error) {
				offset := index * leavesPerProof
				starts[index], err = attempt.Source.fetchLeaves(head, begin+uint64(offset), leaves[offset:min(len(leaves), offset+leavesPerProof)])
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return SourceError{err}
		}
		if err := f.store.PrependHashes(starts[0], leaves); err != nil || !attempt.Report(len(leaves)*len(protocol.Hash{}), begin > 0) {
			return err
		}
	}
	return nil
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
