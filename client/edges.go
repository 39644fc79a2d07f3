package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	edgesKey = "edges"
	// An active Network asks for the edges every edgeRefreshInterval, and every edgeRetryInterval while none of them answers.
	edgeRefreshInterval = time.Minute
	edgeRetryInterval   = 5 * time.Second
	// One in sessionsPerEdgeRefresh returning sessions asks at its start, so that short sessions learn of new edges too.
	sessionsPerEdgeRefresh = 16
)

// provider is the set of nodes that take a log's reads and writes: its known edges, then its servers.
type provider struct {
	*routing.Balancer
	// edgesDigest is that of the whole list, of which edges may be a part. It is zero until a list is known.
	edgesDigest protocol.Hash
	endpoints   []protocol.Endpoint
	edges       []*routing.Node
	// storedSpare is the second of the stored edges until it has answered, which may mean that the first was removed.
	storedSpare atomic.Pointer[routing.Node]
	// sweepTime is the uptime of the next closeSpareConnections.
	sweepTime atomic.Int64
}

// storedEdges lets a returning session connect to its edge at once.
type storedEdges struct {
	Log, Digest protocol.Hash
	Preferred   protocol.EdgeList
}

// Code implements wire.Message.
func (s *storedEdges) Code(c *wire.Codec) {
	s.Log.Code(c)
	s.Digest.Code(c)
	s.Preferred.Code(c)
}

// isProvider reports whether node is a server or an edge.
func (r *nodeSet) isProvider(node *routing.Node) bool {
	return slices.Contains(r.servers, node) || slices.Contains(r.provider.Load().edges, node)
}

// usesEdges is false if the application has chosen its own path to a server.
func (n *Network) usesEdges(nodes *nodeSet) bool {
	return !slices.ContainsFunc(nodes.getServers(), func(server protocol.Endpoint) bool { return n.options.EndpointOverrides[server.URL] != "" })
}

func (l *auditedLog) setEdges(nodes *nodeSet, digest protocol.Hash, endpoints protocol.EdgeList) (err error) {
	if err := endpoints.Validate(nodes.getServers()[0].URL); err != nil {
		return err
	}
	edges := make([]*routing.Node, len(endpoints))
	for index, endpoint := range endpoints {
		if edges[index], err = l.network.getNodeByKey(nodeKey{endpoint, kindEdge}); err != nil {
			return err
		}
	}
	previous := nodes.provider.Swap(&provider{Balancer: l.newBalancer(nodes, edges, nodes.servers), edgesDigest: digest, endpoints: endpoints, edges: edges})
	for _, endpoint := range previous.endpoints {
		if !slices.Contains(endpoints, endpoint) {
			l.network.releaseEdge(endpoint)
		}
	}
	return nil
}

// releaseEdge closes the connections to an edge. Their calls fail over.
func (n *Network) releaseEdge(endpoint protocol.Endpoint) {
	n.nodesMutex.Lock()
	defer n.nodesMutex.Unlock()
	if edge := n.nodes[nodeKey{endpoint, kindEdge}]; edge != nil {
		delete(n.nodes, nodeKey{endpoint, kindEdge})
		n.tickets.Delete(edge.Endpoint())
		edge.Close()
	}
}

// restoreEdges gives the stored edges to the Network, unless that has a list.
func (c *Client) restoreEdges() error {
	var stored storedEdges
	found, err := loadMessage(c.options.Store, edgesKey, &stored)
	log := c.network.current.Load()
	nodes := log.nodeSet.Load()
	if err != nil || !nodes.provider.Load().edgesDigest.IsZero() || !c.network.usesEdges(nodes) {
		return err
	}
	if found && stored.Log == log.ID && log.setEdges(nodes, stored.Digest, stored.Preferred) == nil && rand.N(sessionsPerEdgeRefresh) > 0 {
		nodes.edgeRefreshTime.Store(int64(routing.ReadUptime() + edgeRefreshInterval - edgeRetryInterval))
	} else {
		nodes.edgeRefreshTime.Store(0)
	}
	if restored := nodes.provider.Load(); len(restored.edges) > 1 {
		restored.storedSpare.Store(restored.edges[1])
	}
	return nil
}

// saveEdges adds what restoreEdges reads to the next commit. The caller holds the mutex.
func (c *Client) saveEdges() {
	known := c.log.nodeSet.Load().provider.Load()
	if known.edgesDigest.IsZero() {
		return
	}
	stored := &storedEdges{Log: c.log.ID, Digest: known.edgesDigest}
	for _, edge := range routing.SelectEdges(known.edges, c.affinity.Seed) {
		stored.Preferred = append(stored.Preferred, known.endpoints[slices.Index(known.edges, edge)])
	}
	c.journal.putMessage(func() string { return edgesKey }, stored)
}

// refreshEdgesIfDue asks source, which has just given a valid response, for the edges. It does not block.
func (c *Client) refreshEdgesIfDue(log *auditedLog, source *routing.Node) {
	nodes, now := log.nodeSet.Load(), routing.ReadUptime()
	known, refreshTime := nodes.provider.Load(), nodes.edgeRefreshTime.Load()
	dueTime, isFallback := time.Duration(refreshTime), len(known.edges) > 0 && slices.Contains(nodes.servers, source)
	if isFallback {
		dueTime -= edgeRefreshInterval - edgeRetryInterval
	}
	if known.storedSpare.Load() == source {
		known.storedSpare.Store(nil)
		dueTime = 0
	}
	if now < dueTime || !nodes.isProvider(source) || !nodes.edgeRefreshTime.CompareAndSwap(refreshTime, int64(now+edgeRefreshInterval)) || !c.network.usesEdges(nodes) {
		return
	}
	digest := known.edgesDigest
	if isFallback && len(known.edges) == routing.PreferredEdgeCount {
		digest = protocol.Hash{} // These may be only the stored ones.
	}
	// The request is sent now, so that it precedes the attestation of a session that closes at once.
	pending := source.Start(c.network.ctx, protocol.RouteEdges, digest[:])
	go func() {
		ctx, cancel := context.WithTimeout(c.network.ctx, edgeRetryInterval)
		defer cancel()
		var response protocol.EdgesResponse
		encoded, err := pending.Finish(ctx)
		if err != nil || wire.Decode(encoded, &response) != nil || response.Edges == nil || log.setEdges(nodes, response.Edges.ComputeDigest(), *response.Edges) != nil {
			return // The known nodes stay in use.
		}
		c.mutex.Lock()
		c.saveEdges()
		c.mutex.Unlock()
		_ = c.persist() // The next operation repeats a failed commit and reports its error.
	}()
}
