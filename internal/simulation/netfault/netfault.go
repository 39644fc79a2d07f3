// Package netfault injects network faults into the nodes of a devnet.
package netfault

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
)

// Faults are the injected network faults of one devnet node. A blocked call
// fails at once with CodeUnavailable, as does the response to a call that was
// already in flight; a blocked one-way message is dropped. Control routes and
// monitoring endpoints are never blocked. The zero value blocks nothing.
type Faults struct {
	// BlockedKeys blocks peer traffic in both directions and this node's calls
	// to public endpoints with these keys. Callers of the public port are
	// anonymous, so a partition must be set on the nodes of both sides.
	BlockedKeys []protocol.PublicKey
	// BlockedInboundRoutes blocks these routes on both ports.
	BlockedInboundRoutes []string
	// BlockedOutboundRoutes blocks this node's calls and messages on these routes.
	BlockedOutboundRoutes []string
	// Isolated blocks all traffic, including that of clients.
	Isolated bool
	// SignsUnconfirmed makes a server sign its responses without the aggregators, as a dishonest provider would.
	SignsUnconfirmed bool
}

var errBlocked = protocol.Errorf(protocol.CodeUnavailable, "blocked by an injected network fault")

// routeFaults is a control route: Faults, the number of blocked calls.
const routeFaults = "/control/faults"

// SetFaults replaces the faults of the node behind a node.ControlClient, and returns the number
// of calls and messages that it has blocked since it started. A restart clears the faults.
func SetFaults(ctx context.Context, control transport.Caller, faults Faults) (blockedCount uint64, err error) {
	return transport.CallCBOR[uint64](ctx, control, routeFaults, faults)
}

type filter struct {
	faults       atomic.Pointer[Faults] // nil until the control key sets any
	blockedCount atomic.Uint64
}

// NewFilter is the argument of node.Config.SetTrafficFilter that lets the control key call SetFaults.
func NewFilter(n *node.Node) node.TrafficFilter { return NewServerFilter(n, new(atomic.Bool)) }

// NewServerFilter is NewFilter, and also keeps signsUnconfirmed equal to Faults.SignsUnconfirmed.
func NewServerFilter(n *node.Node, signsUnconfirmed *atomic.Bool) node.TrafficFilter {
	f := new(filter)
	n.HandleControl(routeFaults, inbound.BlockingCBOR(func(_ context.Context, faults Faults) (uint64, error) {
		signsUnconfirmed.Store(faults.SignsUnconfirmed)
		if previous := f.faults.Swap(&faults); previous != nil || !faults.isEmpty() {
			n.Logger.Warn("network faults set", "faults", faults)
		}
		return f.blockedCount.Load(), nil
	}))
	return f
}

func (f *Faults) isEmpty() bool {
	return !f.Isolated && !f.SignsUnconfirmed && len(f.BlockedKeys)+len(f.BlockedInboundRoutes)+len(f.BlockedOutboundRoutes) == 0
}

func (f *filter) checkTraffic(faults *Faults, key protocol.PublicKey, blockedRoutes []string, route string) error {
	if faults.Isolated || slices.Contains(faults.BlockedKeys, key) || slices.Contains(blockedRoutes, route) {
		f.blockedCount.Add(1)
		return errBlocked
	}
	return nil
}

func (f *filter) FilterInbound(key protocol.PublicKey, route string) error {
	if faults := f.faults.Load(); faults != nil {
		return f.checkTraffic(faults, key, faults.BlockedInboundRoutes, route)
	}
	return nil
}

func (f *filter) FilterOutbound(key protocol.PublicKey, route string) error {
	if faults := f.faults.Load(); faults != nil {
		return f.checkTraffic(faults, key, faults.BlockedOutboundRoutes, route)
	}
	return nil
}
