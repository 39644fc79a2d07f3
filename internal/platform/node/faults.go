package node

import (
	"slices"
	"strings"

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
}

var errBlocked = protocol.Errorf(protocol.CodeUnavailable, "blocked by an injected network fault")

func (f *Faults) isEmpty() bool {
	return !f.Isolated && len(f.BlockedKeys)+len(f.BlockedInboundRoutes)+len(f.BlockedOutboundRoutes) == 0
}

func (n *Node) checkTraffic(faults *Faults, key protocol.PublicKey, blockedRoutes []string, route string) error {
	if faults.Isolated || slices.Contains(faults.BlockedKeys, key) || slices.Contains(blockedRoutes, route) {
		n.blockedCount.Add(1)
		return errBlocked
	}
	return nil
}

func (n *Node) filterInbound(key protocol.PublicKey, route string) error {
	if faults := n.faults.Load(); faults != nil {
		return n.checkTraffic(faults, key, faults.BlockedInboundRoutes, route)
	}
	return nil
}

func (n *Node) filterPublicCall(key protocol.PublicKey, route string) error {
	if route == HealthPath || route == ReadinessPath {
		return nil
	}
	return n.filterInbound(key, route)
}

// filterPeerCall reserves the control routes for the control key, and keeps
// that key from acting as a peer.
func (n *Node) filterPeerCall(key protocol.PublicKey, route string) error {
	isControlRoute := strings.HasPrefix(route, controlRoutePrefix)
	if isControlRoute != (key == n.Config.ControlKey) {
		return protocol.Errorf(protocol.CodeForbidden, "key %s may not call route %s", key, route)
	}
	if isControlRoute {
		return nil
	}
	return n.filterInbound(key, route)
}

func (n *Node) newOutboundFilter(key protocol.PublicKey) func(route string) error {
	if !n.isControlEnabled() {
		return nil
	}
	return func(route string) error {
		if faults := n.faults.Load(); faults != nil {
			return n.checkTraffic(faults, key, faults.BlockedOutboundRoutes, route)
		}
		return nil
	}
}
