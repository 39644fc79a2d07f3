package node

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

// Peer returns the client of the peer with key, or nil if there is no such peer.
func (n *Node) Peer(key protocol.PublicKey) *transport.Peer {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.peers[key]
}

// PeerKeys returns the sorted keys of all peers, without this node's own.
func (n *Node) PeerKeys() []protocol.PublicKey {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return slices.SortedFunc(maps.Keys(n.peers), func(a, b protocol.PublicKey) int { return bytes.Compare(a[:], b[:]) })
}

// FlushPeers sends what [transport.Peer.Queue] has accepted for any peer.
func (n *Node) FlushPeers() {
	n.mutex.RLock()
	peers := n.peers // SetPeers replaces the map and never changes it.
	n.mutex.RUnlock()
	for _, peer := range peers {
		peer.Flush()
	}
}

// SetPeers replaces the peers and the allow-list of the peer port. A peer whose
// address is unchanged keeps its client; the other old clients are closed.
func (n *Node) SetPeers(configs []PeerConfig) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	peers := map[protocol.PublicKey]*transport.Peer{}
	for index, config := range configs {
		if config.PublicKey == n.Key.Public() {
			continue
		}
		if peers[config.PublicKey] != nil {
			return fmt.Errorf("peers[%d]: duplicate public_key %s", index, config.PublicKey)
		}
		peer, err := transport.NewPeer(n.Key, config.PublicKey, config.Address, transport.ClientOptions{Filter: n.newOutboundFilter(config.PublicKey)})
		if err != nil {
			return fmt.Errorf("peers[%d]: %w", index, err)
		}
		if old := n.peers[config.PublicKey]; old != nil && old.Endpoint() == peer.Endpoint() {
			peer = old
		}
		peers[config.PublicKey] = peer
	}
	for key, old := range n.peers {
		if peers[key] != old {
			old.Close()
		}
	}
	n.peers = peers
	allowedKeys := slices.Collect(maps.Keys(peers))
	if n.isControlEnabled() {
		allowedKeys = append(allowedKeys, n.Config.ControlKey)
	}
	n.PeerServer.SetAllowedPeers(allowedKeys)
	return nil
}

// Dial returns the client of another node's public endpoint, without
// connecting. The client uses one stream, obeys devnet faults by
// endpoint.PublicKey, and is shared by all callers; only [Node.Close] closes it.
func (n *Node) Dial(endpoint protocol.Endpoint) (*transport.Client, error) {
	return n.dial(&n.clients, endpoint, transport.ClientOptions{Stream: true, MaxConnections: 1})
}

// DialHTTP is Dial for large responses. Each call has its own connection, so it delays no other call.
func (n *Node) DialHTTP(endpoint protocol.Endpoint) (*transport.Client, error) {
	return n.dial(&n.httpClients, endpoint, transport.ClientOptions{MaxConnections: 4})
}

// DialForUploads is Dial for large requests, which have a stream of their own. Its heartbeats tell a slow link from a dead one.
func (n *Node) DialForUploads(endpoint protocol.Endpoint) (*transport.Client, error) {
	return n.dial(&n.uploadClients, endpoint, transport.ClientOptions{Stream: true, MaxConnections: 1})
}

func (n *Node) dial(clients *[]*transport.Client, endpoint protocol.Endpoint, options transport.ClientOptions) (*transport.Client, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, client := range *clients {
		if client.Endpoint() == endpoint {
			return client, nil
		}
	}
	options.Key, options.Filter = n.Key, n.newOutboundFilter(endpoint.PublicKey)
	client, err := transport.NewClient(endpoint, options)
	if err != nil {
		return nil, err
	}
	*clients = append(*clients, client)
	return client, nil
}

// ReserveCapacity makes the public port reserve capacity for the validators and for the servers
// and aggregators of configurations, in place of those of an earlier call.
func (n *Node) ReserveCapacity(configurations ...protocol.LogConfiguration) {
	endpoints := n.Genesis.Validators
	for _, configuration := range configurations {
		endpoints = slices.Concat(endpoints, configuration.Servers, slices.Concat(configuration.AggregatorGroups...))
	}
	keys := make([]protocol.PublicKey, len(endpoints))
	for index, endpoint := range endpoints {
		keys[index] = endpoint.PublicKey
	}
	n.PublicServer.SetRegisteredNodes(keys)
}
