package client

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// Below minBalancedCalls unanswered calls, their counts say nothing about load, and each client uses its own replica.
	minBalancedCalls = 32
	// Up to maxRunLength consecutive calls go to one replica, so that they and their responses share packets.
	maxRunLength = 32
	// overloadPenalty is how long a replica that refused a call is passed over.
	overloadPenalty = 50 * time.Millisecond
	// A replica's latency is a moving average of about latencySampleCount calls, which expires after latencyLifetime.
	latencySampleCount = 128
	latencyLifetime    = 100 * time.Millisecond
	// maxFailovers bounds the calls that try several replicas at once. Without
	// it, a stall of the whole cluster sends each waiting call to every replica.
	maxFailovers = 256
	// writeSampleCount is about how many writes the hedge delay of the next one follows.
	writeSampleCount = 4
)

// balancer spreads the calls of a process over the replicas of a log. It is safe for concurrent use.
type balancer struct {
	servers []*node
	// Writes have their own limit because the servers refuse them first.
	readLimiter, writeLimiter limiter
	failovers                 *semaphore.Weighted
	// writeLatency is a moving average of successful writes, failover included.
	writeLatency atomic.Int64

	mutex sync.Mutex
	// loads is indexed like servers.
	loads     []serverLoad
	callCount int
	// The next runLength calls go to the server at runIndex.
	runIndex, runLength int
}

type serverLoad struct {
	callCount int
	latency   time.Duration
	// answeredAt and overloadedUntil are uptimes.
	answeredAt, overloadedUntil time.Duration
}

func newBalancer(servers []*node) *balancer {
	return &balancer{servers: servers, loads: make([]serverLoad, len(servers)), failovers: semaphore.NewWeighted(maxFailovers)}
}

func isWriteRoute(route string) bool {
	return route == protocol.RouteWrite || route == protocol.RouteConfirmedWrite
}

func (b *balancer) getLimiter(route string) *limiter {
	if isWriteRoute(route) {
		return &b.writeLimiter
	}
	return &b.readLimiter
}

// getHedgeDelay returns how long a call to route waits before it is sent to another replica too. The cluster
// replicates each copy of a write, so a fixed delay would multiply the writes just when they are slow.
func (b *balancer) getHedgeDelay(route string) time.Duration {
	if !isWriteRoute(route) {
		return hedgeDelay
	}
	return min(max(hedgeDelay, 2*time.Duration(b.writeLatency.Load())), maxBusyWait)
}

// noteSuccess records the duration of a successful call to route. Concurrent calls may lose a sample.
func (b *balancer) noteSuccess(route string, duration time.Duration) {
	if isWriteRoute(route) {
		average := b.writeLatency.Load()
		b.writeLatency.Store(average + (int64(duration)-average)/writeSampleCount)
	}
}

// startCall returns the index of the server for a call of the client with seed at uptime now. finishCall must follow.
func (b *balancer) startCall(seed uint32, isRetry bool, now time.Duration) (index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isBalanced := isRetry || b.callCount >= minBalancedCalls
	if !isBalanced {
		index = slices.Index(b.servers, selectNode(b.servers, seed))
	}
	if isBalanced || now < b.loads[index].overloadedUntil {
		index = b.selectLeastLoaded(now)
	}
	b.callCount++
	b.loads[index].callCount++
	return index
}

// selectLeastLoaded continues the run, or starts one at the available server with the least cost.
func (b *balancer) selectLeastLoaded(now time.Duration) int {
	if b.runLength > 0 && b.isAvailable(b.runIndex, now) {
		b.runLength--
		return b.runIndex
	}
	previousIndex, leastCost := b.runIndex, math.Inf(1)
	b.runIndex = (previousIndex + 1) % len(b.servers) // if no server is available
	for offset := range b.servers {
		index := (previousIndex + 1 + offset) % len(b.servers)
		load := &b.loads[index]
		isStale := load.callCount == 0 && (load.latency == 0 || now-load.answeredAt > latencyLifetime)
		switch {
		case !b.isAvailable(index, now) || isStale:
			if now >= load.overloadedUntil && b.servers[index].admitCall() {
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

func (b *balancer) isAvailable(index int, now time.Duration) bool {
	return now >= b.loads[index].overloadedUntil && b.servers[index].suspendedUntil.Load() == 0
}

// finishCall ends a call that lasted from uptime startedAt to now and returned err.
func (b *balancer) finishCall(index int, startedAt, now time.Duration, err error) {
	latency, load := now-startedAt, &b.loads[index]
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.callCount--
	load.callCount--
	switch {
	case protocol.HasCode(err, protocol.CodeOverloaded):
		load.overloadedUntil = now + overloadPenalty
	case err != nil:
	case load.latency == 0 || now-load.answeredAt > latencyLifetime:
		load.latency, load.answeredAt = latency, now
	default:
		load.latency, load.answeredAt = load.latency+(latency-load.latency)/latencySampleCount, now
	}
}
