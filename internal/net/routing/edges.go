package routing

import (
	"slices"
	"time"
)

const (
	// PreferredEdgeCount edges are tried before the servers.
	PreferredEdgeCount = 2
	// edgeHedgeMargin outlasts an election. An edge fails over by itself, and one that has died refuses the
	// connection, so an earlier hedge would mostly add a handshake for each waiting client (journal/edges.md).
	edgeHedgeMargin = time.Second
	// The margin is edgeVariationFactor times the round trip's variation if that is more, so it outgrows the latency at the start of an overload.
	edgeVariationFactor = 16
	// fallbackDuration is how long a client that no edge has answered stays with a server.
	fallbackDuration = 30 * time.Second
)

// SelectEdges returns the edges that seed prefers, whatever their health.
func SelectEdges(edges []*Node, seed uint32) []*Node {
	return slices.SortedFunc(slices.Values(edges), compareByPreference(seed))[:min(len(edges), PreferredEdgeCount)]
}

// orderServers returns PreferredEdgeCount healthy edges, then the servers. If too few edges are healthy, suspended ones come last.
func (b *Balancer) orderServers(seed uint32) []*Node {
	var healthy, suspended []*Node
	for _, edge := range slices.SortedFunc(slices.Values(b.servers[:b.options.EdgeCount]), compareByPreference(seed)) {
		if !edge.admitCall() {
			suspended = append(suspended, edge)
		} else if healthy = append(healthy, edge); len(healthy) == PreferredEdgeCount {
			break
		}
	}
	return slices.Concat(healthy, OrderNodes(b.servers[b.options.EdgeCount:], seed), suspended[:min(len(suspended), PreferredEdgeCount-len(healthy))])
}

// selectFirstServer returns the first of orderServers, and leaves the probes of the later edges to the failover.
func (b *Balancer) selectFirstServer(seed uint32) *Node {
	for _, edge := range slices.SortedFunc(slices.Values(b.servers[:b.options.EdgeCount]), compareByPreference(seed)) {
		if edge.admitCall() {
			return edge
		}
	}
	return OrderNodes(b.servers[b.options.EdgeCount:], seed)[0]
}

// canKeepConnection reports whether the client with affinity may keep its connection to current at uptime now.
func (b *Balancer) canKeepConnection(affinity *Affinity, current *Node, now time.Duration) bool {
	index := slices.Index(b.servers, current)
	return index >= 0 && (!b.isFallback(index) || int64(now) < affinity.fallbackUntil.Load())
}

func (b *Balancer) getEdgeHedgeDelay() time.Duration {
	roundTrip, isMeasured := b.options.RoundTrip.Get()
	if b.options.EdgeCount == 0 || !isMeasured { // The initial estimate is long enough.
		return 0
	}
	return roundTrip + min(max(edgeVariationFactor*time.Duration(b.options.RoundTrip.variation.Load()), edgeHedgeMargin), slowDialDelay)
}

func (b *Balancer) isFallback(index int) bool {
	return b.options.EdgeCount > 0 && index >= b.options.EdgeCount
}

// setCurrent records that the node at index has answered the client with affinity at uptime now.
func (b *Balancer) setCurrent(affinity *Affinity, index int, now time.Duration) {
	if affinity.current.Load() != b.servers[index] {
		affinity.current.Store(b.servers[index])
	}
	if b.isFallback(index) && int64(now) >= affinity.fallbackUntil.Load() {
		affinity.fallbackUntil.Store(int64(now + fallbackDuration))
	}
}

// countBalanced returns how many of the first nodes share the calls of a busy process: the edges, if one is available.
// The caller holds the mutex.
func (b *Balancer) countBalanced(now time.Duration) int {
	for index := range b.options.EdgeCount {
		if b.isAvailable(index, now) {
			return b.options.EdgeCount
		}
	}
	return len(b.servers)
}
