package edge

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// serverTimeout covers an election. A large transfer extends it while it makes progress.
	serverTimeout = 3 * time.Second
	// maxLargeCalls bounds the concurrent calls of each kind whose response may have protocol.MaxMessageBytes.
	maxLargeCalls = 16
	// A large read that has no response after stalledReadDelay and the round trips of a new connection lets another start, up to maxLargeReads.
	stalledReadDelay = 250 * time.Millisecond
	maxLargeReads    = 256
	// The public port bounds the bytes of large writes.
	maxLargeWrites = 256
	maxSmallCalls  = 16 << 10
)

var errServersReplaced = protocol.Errorf(protocol.CodeUnavailable, "the log's servers were replaced")

// upstream is the connections to the servers of one configuration.
type upstream struct {
	endpoints []protocol.Endpoint
	// batches and smallCalls share one stream to each server. The other pools use
	// an HTTP connection for each call, so that a large value delays no batch.
	batches, smallCalls, largeReads, largeWrites, pages *serverPool
	httpNodes                                           []*routing.Node
}

// serverPool runs a bounded number of calls of one kind, and fails over between the servers.
type serverPool struct {
	balancer  *routing.Balancer
	slots     *semaphore.Weighted
	seed      *atomic.Uint32
	roundTrip *routing.RoundTrip
	// downloads is nil except for large reads.
	downloads *transport.DownloadLimiter
}

func newServerPool(nodes []*routing.Node, maxCallCount int64, options routing.BalancerOptions, seed *atomic.Uint32) *serverPool {
	options.RoundTrip = new(routing.RoundTrip)
	return &serverPool{balancer: routing.NewBalancer(nodes, options), slots: semaphore.NewWeighted(maxCallCount), seed: seed, roundTrip: options.RoundTrip}
}

// newLargeReadPool takes the roundTrip of small reads, which neither a transfer nor a bucket prolongs.
func newLargeReadPool(nodes []*routing.Node, roundTrip *routing.RoundTrip, options routing.BalancerOptions, seed *atomic.Uint32) *serverPool {
	pool := newServerPool(nodes, maxLargeReads, options, seed)
	pool.downloads = transport.NewDownloadLimiter(maxLargeCalls, maxLargeCalls, func() time.Duration { return roundTrip.ExtendTimeout(stalledReadDelay) })
	return pool
}

// setServers does nothing if endpoints is unchanged.
func (e *edge) setServers(endpoints []protocol.Endpoint) error {
	previous := e.upstream.Load()
	if previous != nil && slices.Equal(previous.endpoints, endpoints) {
		return nil
	}
	next := &upstream{endpoints: endpoints}
	var streamNodes []*routing.Node
	for _, endpoint := range endpoints {
		stream, streamErr := e.node.Dial(endpoint)
		// Without the edge's key, a server limits these calls like any client's, and the streams remain registered.
		pool, err := transport.NewClient(endpoint, transport.ClientOptions{MaxConnections: maxLargeWrites + maxLargeReads + maxLargeCalls})
		if err := errors.Join(streamErr, err); err != nil {
			return err
		}
		streamNodes, next.httpNodes = append(streamNodes, routing.NewNode(stream)), append(next.httpNodes, routing.NewNode(pool))
	}
	options := routing.BalancerOptions{AvoidsSlowServers: true, OnOutage: func(<-chan struct{}) { e.metrics.outages.Inc() }, CheckConfiguration: func() error {
		if e.upstream.Load() != next {
			return errServersReplaced
		}
		return nil
	}}
	seed := &e.serverSeed
	next.batches, next.smallCalls = newServerPool(streamNodes, maxPendingKeys, options, seed), newServerPool(streamNodes, maxSmallCalls, options, seed)
	next.largeWrites, next.pages = newServerPool(next.httpNodes, maxLargeWrites, options, seed), newServerPool(next.httpNodes, maxLargeCalls, options, seed)
	next.largeReads = newLargeReadPool(next.httpNodes, next.batches.roundTrip, options, seed)
	if e.upstream.Store(next); previous != nil {
		previous.close()
	}
	return nil
}

func (u *upstream) close() {
	for _, server := range u.httpNodes {
		server.Close()
	}
}

// callServer starts at a server that changes with each tick, so that a tick's calls share packets and a few edges load the servers evenly.
func (p *serverPool) callServer(ctx context.Context, route string, request []byte) ([]byte, error) {
	ctx, cancel := routing.WithDefaultTimeout(ctx, serverTimeout)
	defer cancel()
	if p.slots.Acquire(ctx, 1) != nil {
		return nil, errOverloaded
	}
	defer p.slots.Release(1)
	if p.downloads != nil {
		limitedCtx, release, err := p.downloads.Acquire(ctx)
		if err != nil {
			return nil, errOverloaded
		}
		defer release()
		ctx = limitedCtx
	}
	response, err := p.balancer.Call(ctx, routing.Request{
		Route: route, Body: request, IsWrite: route == protocol.RouteWrite || route == protocol.RouteConfirmedWrite, Affinity: &routing.Affinity{Seed: p.seed.Load()},
	})
	return response.Body, err
}

// queryServer makes a call whose request and response are small.
func (e *edge) queryServer(ctx context.Context, route string, request, response wire.Message) error {
	encoded, err := e.upstream.Load().smallCalls.callServer(ctx, route, wire.Encode(request))
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}
