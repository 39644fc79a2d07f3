package edge

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// An edge that no server answers cannot tell their outage from its own loss of them. So it reads through other edges.
const (
	maxProbedEdges                      = 3
	edgeProbeInterval, edgeProbeTimeout = 250 * time.Millisecond, time.Second
	// minLocalOutage is for how long another edge must serve while this one does not. It exceeds the spread of their recoveries.
	minLocalOutage = 2 * time.Second
	// A server takes maxFallbackClients further handshakes in well under a second.
	maxFallbackClients = 512
)

// outageScope says whom an outage affects. A greater value overrides a lesser one.
type outageScope int32

const (
	// scopeUnknown says that no other edge is reachable, or that clients may find out themselves.
	scopeUnknown outageScope = iota
	// scopeShared says that those that are reachable cannot serve either.
	scopeShared
	// scopeLocal says that another edge serves.
	scopeLocal
)

// scopeTracker combines successive probes. The zero value has seen none.
type scopeTracker struct {
	scope outageScope
	// localSince is the time of the first of the consecutive probes that another edge has served, or zero.
	localSince time.Time
}

func (t *scopeTracker) addProbe(now time.Time, probed outageScope) outageScope {
	switch {
	case probed != scopeLocal:
		*t = scopeTracker{scope: probed}
	case t.localSince.IsZero():
		t.localSince = now
	case now.Sub(t.localSince) >= minLocalOutage:
		t.scope = scopeLocal
	}
	return t.scope
}

// trackOutageScope probes other edges while this one fails.
func (e *edge) trackOutageScope(ctx context.Context) error {
	var tracker scopeTracker
	return wait.Repeat(ctx, edgeProbeInterval, func() error {
		probed := scopeUnknown
		if e.outage.isStalled.Load() || e.outage.isCutOff.Load() || e.needsProbe.Load() {
			probed = e.probeOtherEdges(ctx)
		}
		if probed == scopeShared && canServersTakeClients(int(e.node.PublicServer.Stats().Connections), len(*e.edgeList.Load()), len(e.upstream.Load().endpoints)) {
			probed = scopeUnknown
		}
		e.outage.scope.Store(int32(tracker.addProbe(time.Now(), probed)))
		return nil
	})
}

// canServersTakeClients reports whether the edges have so few clients that all may dial the servers. Those may be up although no edge reaches them.
func canServersTakeClients(connectionCount, edgeCount, serverCount int) bool {
	return connectionCount*edgeCount <= maxFallbackClients*serverCount
}

// selectProbedEdges spreads its choice over the list, whose neighbors may share a zone.
func selectProbedEdges(edges protocol.EdgeList, ownKey protocol.PublicKey) (selected []protocol.Endpoint) {
	ownIndex := slices.IndexFunc(edges, func(edge protocol.Endpoint) bool { return edge.PublicKey == ownKey })
	others := slices.Concat(edges[ownIndex+1:], edges[:max(ownIndex, 0)])
	count := min(len(others), maxProbedEdges)
	for index := range count {
		selected = append(selected, others[index*len(others)/count])
	}
	return selected
}

func (e *edge) probeOtherEdges(ctx context.Context) outageScope {
	edges := e.edgeList.Load()
	if edges == nil {
		return scopeUnknown
	}
	ctx, cancel := context.WithTimeout(ctx, edgeProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	scopes, digest := [maxProbedEdges]outageScope{}, edges.ComputeDigest()
	for index, endpoint := range selectProbedEdges(*edges, e.node.Key.Public()) {
		if other, err := e.node.Dial(endpoint); err == nil {
			probes.Go(func() { scopes[index] = probeEdge(ctx, other, digest) })
		}
	}
	probes.Wait()
	return slices.Max(scopes[:])
}

// probeEdge first asks for the list of edges, which a live edge answers without a server.
func probeEdge(ctx context.Context, other transport.Caller, listDigest protocol.Hash) outageScope {
	if _, err := other.Call(ctx, protocol.RouteEdges, listDigest[:]); err != nil && !protocol.HasCode(err, protocol.CodeOverloaded) {
		return scopeUnknown
	}
	if _, err := other.Call(ctx, protocol.RouteRead, wire.Encode(newProbeRequest())); err != nil {
		return scopeShared
	}
	return scopeLocal
}

func newProbeRequest() *protocol.ReadRequest {
	return &protocol.ReadRequest{Nonce: protocol.GenerateHash(), Queries: []protocol.KeyQuery{{Key: "readiness-probe", KnownVersion: protocol.AnyVersion}}}
}
