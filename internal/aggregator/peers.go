package aggregator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Routes between aggregators. They are on the public port, because the ledger's
// configuration has no other address; signatures authenticate the request
// and, through node.Node.CallSigned, the response.
const (
	RouteGossip  = "/v4/aggregator/gossip"  // peerRequest with audit.Gossip, empty
	RouteSummary = "/v4/aggregator/summary" // peerRequest with a flag that asks for all views, audit.Summary
)

const (
	maxGossipBytes = 4 << 20
	// peerBytesPerSecond bounds the core's time that a faulty peer can take. Each request costs peerRequestCostBytes more.
	peerBytesPerSecond   = 2 << 20
	peerRequestCostBytes = 2 << 10
	// summaryInterval is the period of polling a peer, and recoveryInterval that during recovery or a handover.
	summaryInterval  = time.Second
	recoveryInterval = 100 * time.Millisecond
)

// peerRoute selects a budget. Gossip, whose volume the server can raise, does not use that of the summaries.
type peerRoute struct {
	peer  protocol.PublicKey
	route string
}

// peerRequest is a payload signed by an aggregator for one route.
type peerRequest struct {
	sender    protocol.PublicKey
	payload   []byte
	signature protocol.Signature
}

// Code implements wire.Message.
func (r *peerRequest) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	r.sender.Code(c)
	wire.Bytes(c, &r.payload, maxGossipBytes)
	r.signature.Code(c)
}

func makePeerStatement(logID protocol.Hash, route string, payload []byte) []byte {
	digest := protocol.HashBytes(payload)
	return protocol.Statement("peer"+route, &logID, &digest)
}

// SealPeerRequest returns the request for a route between aggregators, signed by senderKey.
func SealPeerRequest(logID protocol.Hash, senderKey *protocol.PrivateKey, route string, message wire.Message) wire.Message {
	payload := wire.Encode(message)
	return &peerRequest{sender: senderKey.Public(), payload: payload, signature: senderKey.Sign(makePeerStatement(logID, route, payload))}
}

func (a *aggregator) openPeerRequest(route string, request *peerRequest, message wire.Message) error {
	view := a.ledgerView.Load()
	if view == nil {
		return errNoLedger
	}
	isPeer := slices.ContainsFunc(view.peers, func(peer protocol.Endpoint) bool { return peer.PublicKey == request.sender })
	if !isPeer || !a.cache.Verify(request.sender, makePeerStatement(a.identity.ID, route, request.payload), request.signature) {
		return protocol.Errorf(protocol.CodeForbidden, "request is not signed by an aggregator of this log; its sender is %s", request.sender)
	}
	budget, _ := a.peerBudgets.LoadOrStore(peerRoute{request.sender, route}, rate.NewLimiter(peerBytesPerSecond, 2*maxGossipBytes))
	if !budget.(*rate.Limiter).AllowN(time.Now(), len(request.payload)+peerRequestCostBytes) {
		return protocol.Errorf(protocol.CodeOverloaded, "peer %s exceeds %d bytes per second", request.sender, peerBytesPerSecond)
	}
	if err := protocol.DecodeRequest(request.payload, message); err != nil {
		return err
	}
	return nil
}

func (a *aggregator) callPeer(ctx context.Context, peer protocol.Endpoint, route string, request, response wire.Message) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return a.node.CallSigned(ctx, a.identity, peer, route, SealPeerRequest(a.identity.ID, a.node.Key, route, request), response)
}

func (a *aggregator) sendGossip(gossip *audit.Gossip, peers []protocol.Endpoint) {
	seal := sync.OnceValue(func() wire.Message { return SealPeerRequest(a.identity.ID, a.node.Key, RouteGossip, gossip) })
	for _, peer := range peers {
		a.startCall(callClass{RouteGossip, peer.URL}, func(ctx context.Context) error { return a.callNode(ctx, peer, RouteGossip, seal(), emptyMessage) })
	}
}

func (a *aggregator) handleGossip(_ context.Context, request *peerRequest) (wire.Message, error) {
	var gossip audit.Gossip
	if err := a.openPeerRequest(RouteGossip, request, &gossip); err != nil {
		return nil, err
	}
	views, err := audit.ListUnmatchedViews(a.log, a.identity, gossip.Views)
	if err != nil && !audit.IsArchived(err) {
		return nil, err
	}
	if a.log.isDiskFull.Load() {
		views = nil // The sender keeps them.
	}
	a.step(func(core *audit.Core) { core.ReceiveGossip(&audit.Gossip{Views: views, Evidence: gossip.Evidence}) })
	for index := range gossip.Receipts {
		err := a.addReceipts(&gossip.Receipts[index], func(core *audit.Core, receipts *audit.Receipts) error {
			core.ReceiveGossip(&audit.Gossip{Receipts: []audit.Receipts{*receipts}})
			return nil
		})
		if err != nil && !errors.Is(err, audit.ErrReceiptBudget) {
			return nil, err
		}
	}
	return emptyMessage, nil
}

func codeFlag(flag *bool) wire.Message { return protocol.Layout(func(c *wire.Codec) { c.Bool(flag) }) }

func (a *aggregator) handleSummary(_ context.Context, request *peerRequest) (wire.Message, error) {
	var needsAll bool
	if err := a.openPeerRequest(RouteSummary, request, codeFlag(&needsAll)); err != nil {
		return nil, err
	}
	var summary *audit.Summary
	if !a.step(func(core *audit.Core) { summary = core.Summarize(needsAll) }) {
		return nil, errStopped
	}
	return summary, nil
}

// pollPeers keeps one goroutine polling each current peer.
func (a *aggregator) pollPeers() error {
	cancels := map[protocol.Endpoint]context.CancelFunc{}
	for {
		view, changed := a.ledgerView.Watch()
		var peers []protocol.Endpoint
		if view != nil {
			peers = view.peers
		}
		for peer, cancel := range cancels {
			if !slices.Contains(peers, peer) {
				cancel()
				delete(cancels, peer)
			}
		}
		for _, peer := range peers {
			if cancels[peer] == nil {
				var ctx context.Context
				ctx, cancels[peer] = context.WithCancel(a.ctx)
				a.goroutines.Go(func() { a.pollPeer(ctx, peer) })
			}
		}
		select {
		case <-a.ctx.Done():
			return nil
		case <-changed:
		}
	}
}

func (a *aggregator) pollPeer(ctx context.Context, peer protocol.Endpoint) {
	var needsAll bool
	for ctx.Err() == nil && a.step(func(core *audit.Core) { needsAll = core.NeedsCompleteSummary(peer.PublicKey) }) {
		var summary audit.Summary
		sequence := a.ledgerView.Load().activeSequence
		if a.callPeer(ctx, peer, RouteSummary, codeFlag(&needsAll), &summary) == nil {
			a.receiveSummary(peer.PublicKey, &summary)
		}
		if a.status.Load().IsRecovered && a.cosigning.Load().suspension != audit.SuspensionHandover {
			// Nothing is confirmed between a takeover and the next poll.
			pause, cancel := context.WithTimeout(ctx, min(summaryInterval, 2*a.node.Genesis.Ledger.BlockInterval()))
			_, _ = a.ledgerView.Until(pause, func(view *ledgerView) bool { return view.activeSequence != sequence })
			cancel()
		} else {
			a.sleep(recoveryInterval)
		}
	}
}

// receiveSummary returns after a pause that keeps a faulty peer's summaries within peerBytesPerSecond.
func (a *aggregator) receiveSummary(peer protocol.PublicKey, summary *audit.Summary) {
	const viewBytes, deletionBytes = 100, 200
	pause := time.Duration(len(summary.Views)*viewBytes+len(summary.Backlog)*deletionBytes) * time.Second / peerBytesPerSecond
	var err error
	if summary.Views, err = audit.ListUnmatchedViews(a.log, a.identity, summary.Views); err == nil {
		a.step(func(core *audit.Core) { core.ReceiveSummary(peer, summary) })
	}
	a.sleep(pause)
}
