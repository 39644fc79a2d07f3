package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A call is held after heldCallDelay and its round trip, which adds at most as much.
const heldCallDelay = 250 * time.Millisecond

// extendRelayTimeout allows for a connection that is busy or closed. It adds at most
// session.RelayTimeout, because the provider can inflate the round trip to make an attestation miss its window, or a read its fallback.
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
	server := l.nodeSet.Load().provider.Load().GetCurrentServer(affinity)
	defer l.network.watchRelayedCall(server)()
	return relayNode{server}.callWire(ctx, route, request, response)
}

// watchRelayedCall keeps a call to server from waiting behind one of another client, until stop. A Network with one client
// leaves a second connection to its dial budget, because in a stall each of many such sessions would open one.
func (n *Network) watchRelayedCall(server *routing.Node) (stop func() bool) {
	if n.clientCount.Load() < 2 {
		return func() bool { return false }
	}
	roundTrip, _ := n.roundTrip.Get()
	return time.AfterFunc(min(roundTrip, heldCallDelay)+heldCallDelay, server.BypassHeldCall).Stop
}

// listMembers returns group in the order in which a session asks it. Members that are connected or being dialed
// come first, so that reports, status checks, boundary queries and attestations share one connection.
func (n *Network) listMembers(group protocol.AggregatorGroup, seed uint32) ([]*routing.Node, error) {
	members, err := n.getNodes(group)
	if err != nil {
		return nil, err
	}
	var connected, others []*routing.Node
	for _, member := range routing.OrderNodes(members, seed) {
		if member.HasConnection() {
			connected = append(connected, member)
		} else {
			others = append(others, member)
		}
	}
	return append(connected, others...), nil
}

// hasMemberConnection reports whether the first of listMembers for group 0 of l needs no further dial.
func (l *auditedLog) hasMemberConnection() bool {
	members, _ := l.network.getNodes(l.status.Load().GetCosigners().Group) // A closed Network has none.
	return slices.ContainsFunc(members, func(member *routing.Node) bool { return member.HasConnection() })
}

// isRelayBusy reports whether a relay that has failed with err is reachable, and may answer a repeated request.
func isRelayBusy(err error) bool {
	return (protocol.HasCode(err, protocol.CodeOverloaded) || protocol.HasCode(err, protocol.CodeUnavailable)) &&
		!transport.IsUnreachable(err) && !errors.Is(err, transport.ErrKeyMismatch)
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
