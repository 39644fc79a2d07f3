package routing

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxHedgingCalls bounds the calls that try several replicas at once. Without
	// it, a stall of the whole cluster sends each waiting call to every replica.
	maxHedgingCalls = 256
	// replicationTimePerByte is what the servers may take to replicate a request: 4 MB/s.
	replicationTimePerByte = 250 * time.Nanosecond
	// maxWriteResponseBytes exceeds the largest response to a write.
	maxWriteResponseBytes = 512 << 10
	// maxRecordBytes exceeds what one key without its value adds to the response to a read.
	maxRecordBytes = 10 << 10
	// outageDelay is how long a failover may last before the Balancer reports an outage.
	outageDelay = 1500 * time.Millisecond
)

// Affinity keeps one client on one replica, and so on one connection. It is safe for concurrent use.
type Affinity struct {
	// Seed orders the nodes for this client. A client that stores it returns to the same replica, and can resume its TLS session.
	Seed uint32
	// current answered the client's latest request, and rejected gave its latest invalid response.
	current, rejected atomic.Pointer[Node]
	// fallbackUntil is the uptime until which the client may stay with a server although there are edges.
	fallbackUntil atomic.Int64
}

// Reject moves the client away from a replica whose response failed verification.
func (a *Affinity) Reject(replica *Node) { a.rejected.Store(replica) }

// Request is a read or a write for any replica of a log.
type Request struct {
	Route    string
	Body     []byte
	IsWrite  bool
	Affinity *Affinity
	// ServesWrite marks a read for which a write waits. The client never sheds it.
	ServesWrite bool
	// RecordCount is the number of keys of a read that asks for no value, and otherwise 0.
	RecordCount int
	// AvoidedURLs names replicas to try last.
	AvoidedURLs []string
	// ExcludedURLs names replicas that get no attempt, not even a hedge, unless it names all.
	ExcludedURLs []string
	// Closed, unless it is nil, is closed with the client. That ends the call with clienterror.ErrClosed.
	Closed <-chan struct{}
}

func (r *Request) avoids(replica *Node) bool {
	return r.Affinity.rejected.Load() == replica || r.excludes(replica) || (len(r.AvoidedURLs) > 0 && slices.Contains(r.AvoidedURLs, replica.Endpoint().URL))
}

func (r *Request) excludes(replica *Node) bool {
	return len(r.ExcludedURLs) > 0 && slices.Contains(r.ExcludedURLs, replica.Endpoint().URL)
}

// Response is the answer to a Request.
type Response struct {
	Body    []byte
	Replica *Node
}

// Call returns the first response of any replica. It returns a refusal only if most replicas refuse and none answers.
func (b *Balancer) Call(ctx context.Context, request Request) (Response, error) {
	class := &b.reads
	if request.IsWrite {
		class = &b.writes
	} else if request.ServesWrite {
		class = &b.lookups
	}
	if err := class.limiter.Acquire(ctx, nil); err != nil {
		return Response{}, err
	}
	// The usual request is answered on an open connection before any hedge is due. It then needs no goroutine, timer or context (journal/client-routing.md).
	startedAt := ReadUptime()
	replica := b.selectServer(&request, startedAt)
	b.startCall(slices.Index(b.servers, replica))
	pending := replica.Start(ctx, request.Route, request.Body)
	if body, isComplete := pending.Await(limitWait(ctx, b.options.RoundTrip.getHedgeDelay())); isComplete {
		latency := ReadUptime() - startedAt
		class.latency.AddSample(latency)
		class.limiter.finishCall(false, latency)
		b.recordAttempt(ctx, request.Affinity, replica, startedAt, nil)
		return Response{Body: body, Replica: replica}, nil
	}
	return (&replicaCall{Request: request, balancer: b, class: class, hasLimiterSlot: true}).finishWithFailover(ctx, replica, pending, startedAt)
}

func (b *Balancer) recordAttempt(ctx context.Context, affinity *Affinity, replica *Node, startedAt time.Duration, err error) {
	replica.recordOutcome(err)
	index, now := slices.Index(b.servers, replica), ReadUptime()
	if b.finishCall(index, startedAt, now, err); err == nil && ctx.Err() == nil {
		b.setCurrent(affinity, index, now)
	}
}

// GetCurrentServer returns the replica to which the client with affinity has a connection, or will have.
// It prefers a suspended one to a dial, because a call to it is outside the budget.
func (b *Balancer) GetCurrentServer(affinity *Affinity) *Node {
	preferred, now := b.getPreferredServer(affinity), ReadUptime()
	if !preferred.needsDial(now) {
		return preferred
	}
	b.mutex.Lock()
	dialed := b.budget.node
	b.mutex.Unlock()
	for _, other := range [...]*Node{dialed, affinity.current.Load()} {
		if other != nil && other.suspendedUntil.Load() != 0 && slices.Contains(b.servers, other) && other.HasConnection() {
			return other
		}
	}
	if b.isFallback(slices.Index(b.servers, preferred)) && preferred != affinity.current.Load() {
		return SelectEdges(b.servers[:b.options.EdgeCount], affinity.Seed)[0]
	}
	return preferred
}

func (b *Balancer) getPreferredServer(affinity *Affinity) *Node {
	if current := affinity.current.Load(); current != nil && current.suspendedUntil.Load() == 0 && b.canKeepConnection(affinity, current, ReadUptime()) {
		return current
	}
	return b.selectFirstServer(affinity.Seed)
}

// replicaCall is what a Call needs when it serves a Request.
type replicaCall struct {
	Request
	balancer *Balancer
	class    *requestClass
	first    target
	// startedAt is the uptime of the first attempt. latency is that of the successful one, if that was small.
	startedAt, latency time.Duration

	hasLimiterSlot, hasHedgeSlot bool
	// ended is nil until reportOutage, and is closed when the call ends.
	ended chan struct{}
}

type configurationError struct{ error }

func (e configurationError) Unwrap() error { return e.error }

func isConfigurationError(err error) bool {
	_, found := errors.AsType[configurationError](err)
	return found
}

// finishWithFailover runs a Call whose first attempt is pending, which went to replica at uptime startedAt.
func (c *replicaCall) finishWithFailover(ctx context.Context, replica *Node, pending transport.PendingCall, startedAt time.Duration) (Response, error) {
	defer c.releaseResources()
	b := c.balancer
	c.first.node, c.startedAt = replica, startedAt
	if c.first.start(startedAt); pending.IsSent() {
		c.first.recordProgress(len(c.Route)+len(c.Body), startedAt)
	}
	response, err := Call[Response]{
		Nodes: append([]*Node{replica}, b.listAlternatives(&c.Request, replica, ReadUptime())...), RoundTrip: b.options.RoundTrip,
		Attempt: c.attempt, IsFatal: isConfigurationError, replicas: c,
		finishFirst: func(ctx context.Context, _ *Node) (Response, error) {
			body, err := pending.Finish(ctx)
			b.recordAttempt(ctx, c.Affinity, replica, startedAt, err)
			return Response{Body: body, Replica: replica}, err
		},
	}.GetFirst(ctx)
	if err == nil {
		c.class.answeredAt.Store(int64(ReadUptime()))
	}
	return response, err
}

// computeMinHedgeDelay is 0 for a read without edges. The cluster replicates each copy of a
// write, so the delay of reads would multiply the writes just when they are slow.
func (c *replicaCall) computeMinHedgeDelay() time.Duration {
	if !c.IsWrite {
		return c.balancer.getEdgeHedgeDelay()
	}
	latency := c.class.latency
	if _, isMeasured := latency.Get(); !isMeasured {
		latency = c.balancer.options.RoundTrip
	}
	return max(latency.getHedgeDelay(), c.balancer.getEdgeHedgeDelay()) + time.Duration(len(c.Body))*replicationTimePerByte
}

func (c *replicaCall) attempt(ctx context.Context, replica *Node) (Response, error) {
	b, startedAt := c.balancer, ReadUptime()
	if err := b.options.CheckConfiguration(); err != nil {
		return Response{}, configurationError{err}
	}
	b.startCall(slices.Index(b.servers, replica))
	body, err := replica.Client.Call(ctx, c.Route, c.Body)
	b.recordAttempt(ctx, c.Affinity, replica, startedAt, err)
	return Response{Body: body, Replica: replica}, err
}

// recordFailure tells the Limiter of an overload. c may be nil.
func (c *replicaCall) recordFailure(err error) {
	if c == nil || getErrorCode(err) != protocol.CodeOverloaded {
		return
	}
	if c.class.limiter.recordRefusal(); !c.IsWrite && !c.ServesWrite && getRetryAfter(err) > 0 {
		c.class.limiter.recordRetryTime(err)
	}
}

// admitRetry makes a call that was refused as overloaded wait for the lower limit.
func (c *replicaCall) admitRetry(ctx context.Context, lastErr error) error {
	if getErrorCode(lastErr) != protocol.CodeOverloaded {
		return nil
	}
	err := c.class.limiter.reacquire(ctx, lastErr)
	c.hasLimiterSlot = err == nil
	return err
}

func (c *replicaCall) releaseResources() {
	if c.hasLimiterSlot {
		c.class.limiter.finishCall(false, c.latency)
	}
	if c.hasHedgeSlot {
		<-c.balancer.hedgeSlots
	}
	if c.ended != nil {
		close(c.ended)
	}
}

// getOutageTime returns when reportOutage is due for the failover that began at failoverAt. c may be nil.
func (c *replicaCall) getOutageTime(failoverAt time.Duration) time.Duration {
	if c == nil || c.ended != nil || failoverAt == never {
		return never
	}
	if !c.IsWrite { // A backlog is no outage.
		failoverAt = max(failoverAt, time.Duration(c.class.answeredAt.Load()))
	}
	return failoverAt + c.balancer.options.RoundTrip.ExtendTimeout(outageDelay)
}

func (c *replicaCall) reportOutage() {
	c.ended = make(chan struct{})
	c.balancer.options.OnOutage(c.ended)
}

// isOversized reports whether no valid exchange has byteCount bytes. c may be nil.
func (c *replicaCall) isOversized(byteCount int) bool {
	return c != nil && (c.IsWrite || c.RecordCount > 0) && byteCount > len(c.Body)+maxWriteResponseBytes+c.RecordCount*maxRecordBytes
}

// getReplacedChannel returns BalancerOptions.Replaced. c may be nil.
func (c *replicaCall) getReplacedChannel() <-chan struct{} {
	if c == nil {
		return nil
	}
	return c.balancer.options.Replaced
}

// getClosedChannel returns Request.Closed. c may be nil.
func (c *replicaCall) getClosedChannel() <-chan struct{} {
	if c == nil {
		return nil
	}
	return c.Closed
}

// getRequiredHedgeSlots returns the semaphore that must admit next, or nil if it may start now. c may be nil.
func (c *replicaCall) getRequiredHedgeSlots(next plan) chan<- struct{} {
	if c == nil || c.hasHedgeSlot || next.target == nil || !next.isHedge {
		return nil
	}
	return c.balancer.hedgeSlots
}
