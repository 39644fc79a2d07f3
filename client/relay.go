package client

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxAggregatorRelayMargin is low, because the provider can inflate the round trip.
const maxAggregatorRelayMargin = 700 * time.Millisecond

// extendRelayTimeout allows for a connection that is busy or closed. It adds at most
// session.RelayTimeout, because the provider can inflate the round trip to make an attestation miss its window.
func (n *Network) extendRelayTimeout(timeout time.Duration) time.Duration {
	return min(n.roundTrip.ExtendTimeout(timeout), timeout+session.RelayTimeout)
}

// callRelay makes one call over the connection that the client already has, and waits for timeout besides the round trips.
// If it fails, the caller goes to the aggregators itself.
func (l *auditedLog) callRelay(ctx context.Context, timeout time.Duration, affinity *routing.Affinity, route string, request []byte, response wire.Message) error {
	if _, isMeasured := l.network.roundTrip.Get(); isMeasured {
		timeout = l.network.extendRelayTimeout(timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return relayNode{l.nodeSet.Load().provider.Load().GetCurrentServer(affinity)}.callWire(ctx, route, request, response)
}

// callAggregatorRelay is callRelay to the member of group that the client asks first about its views.
// It needs an open connection: a new one to a slow member would cost more than the relay saves.
func (n *Network) callAggregatorRelay(ctx context.Context, timeout time.Duration, group protocol.AggregatorGroup, seed uint32, route string, request []byte, response wire.Message) error {
	members, err := n.getNodes(group)
	if err != nil {
		return err
	}
	aggregator := routing.OrderNodes(members, seed)[0]
	if !aggregator.HasConnection() {
		return errors.ErrUnsupported
	}
	ctx, cancel := context.WithTimeout(ctx, limitTimeout(ctx, min(n.roundTrip.ExtendTimeout(timeout), timeout+maxAggregatorRelayMargin), 1.0/3))
	defer cancel()
	if err = (relayNode{aggregator}).callWire(ctx, route, request, response); ctx.Err() != nil {
		aggregator.MarkSlow()
	}
	return err
}

// relayNode is a server whose calls leave its health alone, because a failure is usually that of the aggregators.
type relayNode struct{ server *routing.Node }

func (r relayNode) callWire(ctx context.Context, route string, request []byte, response wire.Message) error {
	encoded, err := r.server.Client.Call(ctx, route, request)
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}

// limitTimeout returns timeout, or the given share of the time that ctx has left if that is less.
func limitTimeout(ctx context.Context, timeout time.Duration, share float64) time.Duration {
	if deadline, found := ctx.Deadline(); found {
		return min(timeout, time.Duration(share*float64(time.Until(deadline))))
	}
	return timeout
}
