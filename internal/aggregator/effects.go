package aggregator

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxBackgroundCalls bounds the calls in flight of one callClass. The core repeats what is dropped.
	maxBackgroundCalls    = 512
	backgroundCallTimeout = 3 * time.Second
)

// callClass separates background calls, so that a node that stalls its own cannot block the calls to the others.
type callClass struct{ route, url string }

func (a *aggregator) sendEffects(effects *audit.Effects) {
	for _, transaction := range effects.Transactions {
		a.startCall(callClass{route: protocol.RouteSubmit}, func(ctx context.Context) error { return a.ledger.Submit(ctx, transaction) })
	}
	if !effects.Gossip.IsEmpty() {
		a.sendGossip(&effects.Gossip, a.core.ListPeers())
	}
	for _, view := range effects.Probes {
		a.startCall(callClass{route: protocol.RouteRead}, func(ctx context.Context) error { return a.probeServer(ctx, view) })
	}
	for _, request := range effects.ProofRequests {
		a.requestProof(request)
	}
	if len(effects.Offer) > 0 {
		a.offerCosignatures(effects.Offer)
	}
	if effects.UnconfirmedView != nil {
		a.requestConfirmation(effects.UnconfirmedView)
	}
	if effects.NeedsCommitment {
		a.requestCommitment()
	}
}

// startCall runs call in the background with a timeout, unless too many of its class are running.
func (a *aggregator) startCall(class callClass, call func(context.Context) error) {
	stored, _ := a.callCounts.LoadOrStore(class, new(atomic.Int64))
	count := stored.(*atomic.Int64)
	if count.Add(1) > maxBackgroundCalls {
		count.Add(-1)
		return
	}
	a.goroutines.Go(func() {
		defer count.Add(-1)
		ctx, cancel := context.WithTimeout(a.ctx, backgroundCallTimeout)
		defer cancel()
		if err := call(ctx); err != nil {
			a.node.Logger.Debug("background call failed", "route", class.route, "error", err)
		}
	})
}
