package node

import (
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

// TrafficFilter refuses calls and messages by returning an error. key is the other node's, or zero for a caller
// of the public port. It never sees a control route or a monitoring path.
type TrafficFilter interface {
	FilterInbound(key protocol.PublicKey, route string) error
	FilterOutbound(key protocol.PublicKey, route string) error
}

// SetTrafficFilter gives a node with a control key the filter that newFilter returns. Any other node ignores it.
func (c *Config) SetTrafficFilter(newFilter func(*Node) TrafficFilter) { c.newFilter = newFilter }

// FormatDeletionRoute returns the route under which a TrafficFilter sees each deletion of key, however it arrives.
func FormatDeletionRoute(key string) string { return "deletion of " + key }

// FilterWrite returns the refusal of write by the TrafficFilter, or nil.
func (n *Node) FilterWrite(write *protocol.Write) error {
	if n.filter == nil || !write.Tombstone {
		return nil
	}
	return n.filter.FilterInbound(protocol.PublicKey{}, FormatDeletionRoute(write.Key))
}

func (n *Node) filterPublicCall(key protocol.PublicKey, route string) error {
	if n.filter == nil || route == HealthPath || route == ReadinessPath {
		return nil
	}
	return n.filter.FilterInbound(key, route)
}

// filterPeerCall reserves the control routes for the control key, and keeps
// that key from acting as a peer.
func (n *Node) filterPeerCall(key protocol.PublicKey, route string) error {
	isControlRoute := strings.HasPrefix(route, controlRoutePrefix)
	if isControlRoute != (key == n.Config.ControlKey) {
		return protocol.Errorf(protocol.CodeForbidden, "key %s may not call route %s", key, route)
	}
	if isControlRoute || n.filter == nil {
		return nil
	}
	return n.filter.FilterInbound(key, route)
}

func (n *Node) newOutboundFilter(key protocol.PublicKey) func(route string) error {
	if n.filter == nil {
		return nil
	}
	return func(route string) error { return n.filter.FilterOutbound(key, route) }
}
