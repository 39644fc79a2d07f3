package routing

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxHedgingCalls bounds the calls that try several replicas at once. Without
	// it, a stall of the whole cluster sends each waiting call to every replica.
	maxHedgingCalls = 256
	// replicationTimePerByte is what the servers may take to replicate a request: 4 MB/s.
	replicationTimePerByte = 250 * time.Nanosecond
	// outageDelay is how long a failover may last before the Balancer reports an outage.
	outageDelay = 1500 * time.Millisecond
)

// Affinity keeps one client on one replica, and so on one connection. It is safe for concurrent use.
type Affinity struct {
	// Seed orders the nodes for this client. A client that stores it returns to the same replica, and can resume its TLS session.
	Seed uint32
	// current answered the client's latest request, and rejected gave its latest invalid response.
	current, rejected atomic.Pointer[Node]
}

// Reject moves the client away from a replica whose response failed verification.
func (a *Affinity) Reject(replica *Node) { a.rejected.Store(replica) }

// Request is a read or a write for any replica of a log.
type Request struct {
	Route    string
	Body     []byte
	IsWrite  bool
	Affinity *Affinity
	// AvoidedURLs names replicas to try last.
	AvoidedURLs []string
}

func (r *Request) avoids(replica *Node) bool {
	return r.Affinity.rejected.Load() == replica || (len(r.AvoidedURLs) > 0 && slices.Contains(r.AvoidedURLs, replica.Endpoint().URL))
}

// Response is the answer to a Request.
type Response struct {
	Body    []byte
	Replica *Node
}

// Call returns the first response of any replica. It returns a refusal only if most replicas refuse and none answers.
func (b *Balancer) Call(ctx context.Context, request Request) (Response, error) {
	call := &replicaCall{Request: request, balancer: b, limiter: &b.readLimiter, latency: b.options.RoundTrip}
	if request.IsWrite {
		// The cluster replicates each copy of a write, so the delay of reads would multiply the writes just when they are slow.
		call.limiter, call.latency, call.minHedgeDelay = &b.writeLimiter, &b.writeLatency, b.options.RoundTrip.getHedgeDelay()
		if _, isMeasured := b.writeLatency.Get(); isMeasured {
			call.minHedgeDelay = b.writeLatency.getHedgeDelay()
		}
		call.minHedgeDelay += time.Duration(len(request.Body)) * replicationTimePerByte
	}
	if err := call.acquireLimiter(ctx, nil); err != nil {
		return Response{}, err
	}
	defer call.releaseSlots()
	call.firstNode[0] = b.selectServer(&call.Request, ReadUptime())
	return Call[Response]{Nodes: call.firstNode[:], RoundTrip: b.options.RoundTrip, Attempt: call.attempt, IsFatal: isConfigurationError, replicas: call}.GetFirst(ctx)
}

// GetCurrentServer returns the replica to which the client with affinity has a connection, or will have.
func (b *Balancer) GetCurrentServer(affinity *Affinity) *Node {
	if current := affinity.current.Load(); current != nil && current.suspendedUntil.Load() == 0 && slices.Contains(b.servers, current) {
		return current
	}
	return OrderNodes(b.servers, affinity.Seed)[0]
}

// replicaCall is what a Call needs when it serves a Request.
type replicaCall struct {
	Request
	balancer      *Balancer
	limiter       *Limiter
	latency       *RoundTrip
	minHedgeDelay time.Duration
	firstNode     [1]*Node

	hasLimiterSlot, hasHedgeSlot, hasReportedOutage bool
}

type configurationError struct{ error }

func (e configurationError) Unwrap() error { return e.error }

func isConfigurationError(err error) bool {
	_, found := errors.AsType[configurationError](err)
	return found
}

func (c *replicaCall) attempt(ctx context.Context, replica *Node) (Response, error) {
	b := c.balancer
	if err := b.options.CheckConfiguration(); err != nil {
		return Response{}, configurationError{err}
	}
	index, startedAt := slices.Index(b.servers, replica), ReadUptime()
	b.startCall(index)
	body, err := replica.Call(ctx, c.Route, c.Body)
	if b.finishCall(index, startedAt, ReadUptime(), err); err == nil && ctx.Err() == nil && c.Affinity.current.Load() != replica {
		c.Affinity.current.Store(replica)
	}
	return Response{Body: body, Replica: replica}, err
}

func (c *replicaCall) acquireLimiter(ctx context.Context, refusal error) error {
	err := c.limiter.Acquire(ctx, refusal)
	c.hasLimiterSlot = err == nil
	return err
}

func (c *replicaCall) releaseLimiter(isOverloaded bool) {
	if c.hasLimiterSlot {
		c.limiter.Release(isOverloaded)
	}
}

// admitRetry makes a call that was refused as overloaded lower the limit, and wait for a slot again.
func (c *replicaCall) admitRetry(ctx context.Context, lastErr error) error {
	if getErrorCode(lastErr) != protocol.CodeOverloaded {
		return nil
	}
	c.releaseLimiter(true)
	return c.acquireLimiter(ctx, lastErr)
}

func (c *replicaCall) releaseSlots() {
	if c.releaseLimiter(false); c.hasHedgeSlot {
		<-c.balancer.hedgeSlots
	}
}

func (c *replicaCall) listAlternatives() []*Node {
	return c.balancer.listAlternatives(&c.Request, c.firstNode[0], ReadUptime())
}

// watchOutage reports an outage once the failover that began at failoverAt has lasted too long, and returns when to call it again. c may be nil.
func (c *replicaCall) watchOutage(failoverAt, now time.Duration) (wakeAt time.Duration) {
	if c == nil || c.hasReportedOutage || failoverAt == never {
		return never
	}
	if outageAt := failoverAt + c.balancer.options.RoundTrip.ExtendTimeout(outageDelay); now < outageAt {
		return outageAt
	}
	c.hasReportedOutage = true
	c.balancer.options.OnOutage()
	return never
}

// getRequiredHedgeSlots returns the semaphore that must admit next, or nil if it may start now. c may be nil.
func (c *replicaCall) getRequiredHedgeSlots(next plan) chan<- struct{} {
	if c == nil || c.hasHedgeSlot || next.target == nil || !next.isHedge {
		return nil
	}
	return c.balancer.hedgeSlots
}
