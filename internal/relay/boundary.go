package relay

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// boundaryInterval is long because no call of an application waits for a boundary.
	boundaryInterval     = 100 * time.Millisecond
	maxPendingBoundaries = 8 << 10
)

func (r *Relay) admitBoundaryQuery(call *inbound.Call) {
	if err := protocol.DecodeRequest(call.Request, new(protocol.Hash)); err != nil {
		call.Fail(err)
	} else if !r.boundaries.add(call) {
		r.finishCall(protocol.RouteRelayBoundary, call, nil, errOverloaded)
	}
}

// relayBoundaryQueries asks each aggregator for one signature on the root of all nonces.
func (r *Relay) relayBoundaryQueries(ctx context.Context, calls []*inbound.Call) {
	leaves := make([]protocol.Hash, len(calls))
	for index, call := range calls {
		leaves[index] = protocol.HashBoundaryLeaf(protocol.Hash(call.Request))
	}
	tree := protocol.NewBatchTree(leaves)
	boundaries, err := r.collectBoundaries(ctx, tree.Root())
	for index, call := range calls {
		response := protocol.RelayedBoundaries{Boundaries: boundaries}
		tree.ExtendPath(&response.Path, index)
		r.finishCall(protocol.RouteRelayBoundary, call, &response, err)
	}
}

// collectBoundaries returns the first quorum of valid answers.
func (r *Relay) collectBoundaries(ctx context.Context, nonceRoot protocol.Hash) (boundaries []protocol.SignedBoundary, err error) {
	cosigners := protocol.NewCosigners(r.ledgerID, r.log, r.configuration.Load())
	answers := make(chan *protocol.SignedBoundary, len(cosigners.Group))
	for member, aggregator := range cosigners.Group {
		go func() {
			answer := new(protocol.SignedBoundary)
			if r.callNode(ctx, aggregator, protocol.RouteBoundary, nonceRoot[:], answer) != nil ||
				answer.Member != uint64(member) || cosigners.VerifyBoundary(nonceRoot, answer) != nil {
				answer = nil
			}
			answers <- answer
		}()
	}
	for range cosigners.Group {
		if answer := <-answers; answer != nil {
			if boundaries = append(boundaries, *answer); len(boundaries) == cosigners.Group.Quorum() {
				return boundaries, nil
			}
		}
	}
	return nil, errNoQuorum
}
