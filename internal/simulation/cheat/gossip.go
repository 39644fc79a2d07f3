package cheat

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// forgeViewEvidence returns false evidence that claims to account for a genuine checkpoint.
func forgeViewEvidence(view ledgerView) audit.ViewEvidence {
	genuine := view.audit.LatestCommitment().Checkpoint
	forged := genuine
	forged.Root = protocol.GenerateHash()
	return audit.ViewEvidence{
		Evidence: protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: forged, Larger: genuine}},
		Views:    []protocol.Checkpoint{genuine},
	}
}

// handlePeerRoutes discards the peers' gossip, and tells them that it holds no view, or only forged ones.
func (l *lyingAggregator) handlePeerRoutes(server *inbound.Server) {
	server.Handle(aggregator.RouteGossip, protocol.MaxMessageBytes, func(call *inbound.Call) { call.Respond(nil) })
	node.HandleSigned(server, l.key, l.provider.log, aggregator.RouteSummary, protocol.MaxTransactionBytes, inbound.Blocking(func(ctx context.Context, _ []byte) ([]byte, error) {
		view, err := l.monitor.getView(ctx)
		if err != nil {
			return nil, err
		}
		summary := &audit.Summary{AcknowledgmentEpoch: l.genesis.Ledger.OpenEpochAt(view.height), IsComplete: true}
		if l.tellsAllLies.Load() {
			summary.AcknowledgmentEpoch += 1000
			summary.Views, summary.Evidence = []protocol.Checkpoint{forgeCheckpoint(view)}, []audit.ViewEvidence{forgeViewEvidence(view)}
		}
		return wire.Encode(summary), nil
	}))
}

// gossipForgeries sends each honest peer a forged view or false evidence at each height.
func (l *lyingAggregator) gossipForgeries(ctx context.Context) error {
	return l.monitor.runAtEachHeight(ctx, func(view ledgerView) bool {
		if !l.tellsAllLies.Load() {
			return false
		}
		gossip := &audit.Gossip{Views: []protocol.Checkpoint{forgeCheckpoint(view)}}
		if view.height%2 == 0 {
			gossip = &audit.Gossip{Evidence: []audit.ViewEvidence{forgeViewEvidence(view)}}
		}
		request := aggregator.SealPeerRequest(l.provider.log.ID, l.key, aggregator.RouteGossip, gossip)
		for _, peer := range l.aggregators[0] {
			if peer.Endpoint().PublicKey != l.key.Public() && callWire(ctx, peer, aggregator.RouteGossip, request, new(wire.Empty)) == nil {
				l.toldLies.Store(lieGossip, true)
			}
		}
		return false
	})
}
