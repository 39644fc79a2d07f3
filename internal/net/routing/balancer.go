package routing

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// Below minBalancedCalls unanswered calls, their counts say nothing about load, and each client uses its own replica.
	minBalancedCalls = 32
	// Up to maxRunLength consecutive calls go to one replica, so that they and their responses share packets.
	maxRunLength = 32
	// refusalPenalty is how long a replica that refused a call is passed over.
	refusalPenalty = 50 * time.Millisecond
	// A replica's latency is a moving average of about latencySampleCount calls, which expires after latencyLifetime.
	latencySampleCount = 128
	latencyLifetime    = 100 * time.Millisecond
	// A server is slow if another is slowLatencyFactor times faster.
	slowLatencyFactor = 2
	// minReadLimit is the least result of computeReadLimit. It exceeds the calls that a few connections pipeline.
	minReadLimit = 256
)

// BalancerOptions connects a Balancer to its owner. RoundTrip and the functions are required.
type BalancerOptions struct {
	// EdgeCount says how many of the first servers are edges.
	EdgeCount int
	// MaxConnections, unless it is 0, is the number of calls that the connections to one server carry at a time.
	MaxConnections int
	// AvoidsSlowServers gives a slow server one call at a time. It suits an owner that is connected to all of them.
	AvoidsSlowServers bool
	RoundTrip         *RoundTrip
	// CheckConfiguration runs before each attempt. Its error, once the servers are replaced, ends the call.
	CheckConfiguration func() error
	// Replaced is closed once CheckConfiguration fails. It ends the calls that silent servers hold.
	Replaced <-chan struct{}
	// OnOutage is called when no server has answered a call for a while. It must not block.
	OnOutage func(callEnded <-chan struct{})
}

// Balancer spreads the calls of a process over the replicas of a log. It is safe for concurrent use.
type Balancer struct {
	servers []*Node
	options BalancerOptions
	// Writes have their own limit because the servers refuse them first, and their own latency because they are replicated.
	reads, writes requestClass
	// lookups are the reads with Request.ServesWrite.
	lookups    requestClass
	hedgeSlots chan struct{}

	mutex sync.Mutex
	// loads is indexed like servers.
	loads     []serverLoad
	callCount int
	// The next runLength calls go to the server at runIndex.
	runIndex, runLength int
	budget              dialBudget
	edgeBusyPeriod      edgeBusyPeriod
}

// requestClass is what the requests of one kind share.
type requestClass struct {
	limiter Limiter
	latency *RoundTrip
	// answeredAt is the uptime of the latest success of a call that was late or had to wait for a connection.
	answeredAt atomic.Int64
}

type serverLoad struct {
	callCount int
	latency   time.Duration
	// These are uptimes.
	answeredAt, refusedUntil time.Duration
	movesAfterRefusal        bool
	liveness
}

// NewBalancer returns a Balancer for at least one server.
func NewBalancer(servers []*Node, options BalancerOptions) *Balancer {
	return &Balancer{
		servers: servers, options: options, writes: requestClass{latency: new(RoundTrip)},
		lookups: requestClass{latency: options.RoundTrip},
		reads:   requestClass{limiter: Limiter{MaxCallCount: computeReadLimit(len(servers), &options)}, latency: options.RoundTrip},
		loads:   make([]serverLoad, len(servers)), hedgeSlots: make(chan struct{}, maxHedgingCalls),
	}
}

// computeReadLimit gives the reads three quarters of the connections. A backlog then waits in the Limiter, where a call has no goroutine
// or timer, and each admitted call finds an idle connection, as do the writes and attestations (journal/shared-connection-limit.md).
func computeReadLimit(serverCount int, options *BalancerOptions) int {
	if options.MaxConnections == 0 {
		return 0
	}
	return max(minReadLimit, cmp.Or(options.EdgeCount, serverCount)*min(options.MaxConnections, math.MaxUint16)*3/4)
}

// selectServer returns the server for the first attempt of request at uptime now.
func (b *Balancer) selectServer(request *Request, now time.Duration) *Node {
	b.mutex.Lock()
	index := -1
	if b.callCount < minBalancedCalls {
		index = slices.Index(b.servers, b.getPreferredServer(request.Affinity))
	}
	// A client with one connection stays with a node that has named a retry time.
	if index < 0 || now < b.loads[index].refusedUntil && b.loads[index].movesAfterRefusal || b.options.AvoidsSlowServers && b.isSlowAndBusy(index) {
		index = b.selectLeastLoaded(now)
	}
	index = b.admitFirstAttempt(request, index, now)
	b.mutex.Unlock()
	if request.avoids(b.servers[index]) {
		return b.listAlternatives(request, nil, now)[0]
	}
	return b.servers[index]
}

// listAlternatives returns the servers other than first and the excluded ones in the client's order, except that
// the unavailable ones come later, and those that request avoids come last.
func (b *Balancer) listAlternatives(request *Request, first *Node, now time.Duration) []*Node {
	hasIncludedServer := slices.ContainsFunc(b.servers, func(server *Node) bool { return !request.excludes(server) })
	servers := slices.DeleteFunc(b.orderServers(request.Affinity.Seed), func(server *Node) bool {
		return server == first || (hasIncludedServer && request.excludes(server))
	})
	getRank := func(server *Node) int {
		switch {
		case request.avoids(server):
			return 2
		case !b.isAvailable(slices.Index(b.servers, server), now):
			return 1
		}
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	slices.SortStableFunc(servers, func(left, right *Node) int { return cmp.Compare(getRank(left), getRank(right)) })
	return servers
}

// startCall counts a call to the server at index. finishCall must follow.
func (b *Balancer) startCall(index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.callCount++
	b.loads[index].callCount++
}

// selectLeastLoaded continues the run, or starts one at the available server with the least cost.
func (b *Balancer) selectLeastLoaded(now time.Duration) int {
	if b.runLength > 0 && b.isAvailable(b.runIndex, now) {
		b.runLength--
		return b.runIndex
	}
	previousIndex, leastCost := b.runIndex, math.Inf(1)
	b.runIndex = (previousIndex + 1) % len(b.servers) // if no server is available
	balancedCount := b.countBalanced(now)
	for offset := range balancedCount {
		index := (previousIndex + 1 + offset) % balancedCount
		load := &b.loads[index]
		isStale := load.callCount == 0 && (load.latency == 0 || now-load.answeredAt > latencyLifetime)
		switch {
		case !b.isAvailable(index, now) || isStale:
			if now >= load.refusedUntil && b.servers[index].admitCall() {
				b.runIndex, b.runLength = index, 0 // a single call probes the server
				return index
			}
		case load.computeCost() < leastCost:
			b.runIndex, leastCost = index, load.computeCost()
		}
	}
	b.runLength = min(maxRunLength-1, b.callCount/max(8, len(b.servers)))
	return b.runIndex
}

// computeCost grows with the unanswered calls, so a stalled server soon receives no more. By them alone, a
// server that is 5 times slower would still get a fifth of its share, and set the tail latency.
func (l *serverLoad) computeCost() float64 {
	if l.latency == 0 {
		return math.MaxFloat64 // its first call is unanswered
	}
	return float64(l.callCount+maxRunLength) * float64(l.latency) * float64(l.latency)
}

func (b *Balancer) isSlowAndBusy(index int) bool {
	return b.loads[index].callCount > 0 && slices.ContainsFunc(b.loads, func(other serverLoad) bool {
		return other.latency > 0 && slowLatencyFactor*other.latency < b.loads[index].latency
	})
}

func (b *Balancer) isAvailable(index int, now time.Duration) bool {
	return now >= b.loads[index].refusedUntil && b.servers[index].suspendedUntil.Load() == 0
}

// finishCall ends a call that lasted from uptime startedAt to now and returned err.
func (b *Balancer) finishCall(index int, startedAt, now time.Duration, err error) {
	latency, load := now-startedAt, &b.loads[index]
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.callCount--
	load.callCount--
	if isBusy(err) {
		b.recordFirstContact(index)
	}
	b.recordEdgeBusyPeriod(index, now, err)
	b.recordDialOutcome(index, now, err)
	load.recordOutcome(now, index < b.options.EdgeCount, err)
	switch {
	case protocol.HasCode(err, protocol.CodeOverloaded) || isFinal(err):
		load.refusedUntil, load.movesAfterRefusal = now+refusalPenalty, getRetryAfter(err) == 0 || b.options.AvoidsSlowServers
		if getRetryAfter(err) > 0 {
			b.budget.slowUntil = now + slowMemory
		}
	case err != nil:
	case load.latency == 0 || now-load.answeredAt > latencyLifetime:
		load.latency, load.answeredAt = latency, now
	default:
		load.latency, load.answeredAt = load.latency+(latency-load.latency)/latencySampleCount, now
	}
}
