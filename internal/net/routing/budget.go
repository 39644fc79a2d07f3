package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A dial that brings no answer uses the budget for an interval in this range. Edges fail over by themselves, so with them it is the longest.
	minDialInterval, maxDialInterval = 1500 * time.Millisecond, 4 * time.Second
	// While its handshake is pending, it does so for up to maxPendingDialWait. A further handshake would probably wait as long.
	maxPendingDialWait = 6 * time.Second
	// After promptRefusalCount dials that were refused at once, the intervals let a call reach all other replicas in refusalSweepTime.
	promptRefusalCount, refusalSweepTime = 2, 6 * time.Second
	// With edges, each dial of a server that brings no answer doubles the time until the next, up to maxFallbackInterval.
	maxFallbackInterval = 16 * time.Second
	// With edges, only maxRefundCount dials in a row are refunded for getting no TCP connection. The further ones use the budget for an
	// interval that doubles from minRedialInterval to maxDialInterval, less a random half. That spreads the handshakes after an outage.
	maxRefundCount, minRedialInterval = 4, time.Second
	// The pools of the nodes that are down then start no dial of their own until redialMargin after that interval. It exceeds the waiting calls' ranks.
	redialMargin = 500 * time.Millisecond
	// For slowMemory after a replica has proved slow and not dead, a call dials another only after slowDialDelay of silence.
	slowMemory, slowDialDelay = 30 * time.Second, 3 * time.Second
	// budgetPollInterval is how often a waiting call looks for a refund, or for a connection that another call has opened.
	budgetPollInterval = 50 * time.Millisecond
)

// dialBudget covers every dial to the provider that a late or failed call causes: hedges, second attempts and failover. A handshake costs a node
// as much as twenty calls, so those of every client with every replica would turn a stall into an overload (journal/provider-dial-budget.md).
// The Balancer's mutex guards it. Its times are uptimes.
type dialBudget struct {
	// The dial to node has the budget until spentUntil, or until pendingUntil while it is not complete. node is nil after a refund.
	node                               *Node
	spentUntil, pendingUntil, interval time.Duration
	// isSpeculative says that silence alone has caused that dial.
	isSpeculative bool
	// isUnresolved is false once that dial has got no TCP connection, so that the other calls that waited for it do not count.
	isUnresolved bool
	// refusalCount counts the dials since the latest success that were followed by another without a call in flight.
	refusalCount int
	// unreachableCount counts the dials that got no TCP connection since the latest sign of life.
	unreachableCount int
	// A client with edges dials no server before fallbackAt.
	fallbackAt, fallbackInterval time.Duration
	// aliveAt is the time of the latest answer or retry time of any node.
	aliveAt, slowUntil time.Duration
	// abandonedAt is when a speculative dial last proved needless, or 0.
	abandonedAt time.Duration
}

// applyJitter returns duration less a random part of up to 1/divisor.
func applyJitter(duration, divisor time.Duration) time.Duration {
	return duration - rand.N(duration/divisor+1)
}

// spendDial doubles the interval while the previous dial is unanswered too. The caller holds the mutex.
func (b *Balancer) spendDial(index int, now time.Duration, isHedge bool) {
	d, interval := &b.budget, minDialInterval
	switch {
	case b.options.EdgeCount > 0:
		interval = maxDialInterval
	case d.node == nil:
	case b.loads[slices.Index(b.servers, d.node)].callCount > 0:
		interval = min(max(2*d.interval, minDialInterval), maxDialInterval)
	default:
		if d.refusalCount++; d.refusalCount >= promptRefusalCount {
			interval = min(interval, refusalSweepTime/time.Duration(len(b.servers)))
		}
	}
	if b.isEveryNodeDown() {
		b.servers[index].SetDialBackoff(0)
	}
	d.node, d.interval, d.isSpeculative = b.servers[index], interval, isHedge && now-d.aliveAt > minHedgeMargin
	d.spentUntil, d.pendingUntil, d.isUnresolved = now+applyJitter(interval, 8), now+applyJitter(maxPendingDialWait, 5), true
	if b.isFallback(index) {
		d.fallbackInterval = min(max(2*d.fallbackInterval, maxDialInterval), maxFallbackInterval)
		d.fallbackAt = now + applyJitter(d.fallbackInterval, 2)
	}
}

// recordSlowAnswer notes that a late attempt was answered after all.
func (b *Balancer) recordSlowAnswer(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.budget.slowUntil = now + slowMemory
}

// recordLateHandshake notes that node has taken a request for which it was late, and so is alive.
func (b *Balancer) recordLateHandshake(node *Node, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.budget.slowUntil = now + slowMemory
	b.budget.recordSignOfLife(node, now)
}

// recordSignOfLife abandons a speculative dial to another node.
func (d *dialBudget) recordSignOfLife(node *Node, now time.Duration) {
	if d.isSpeculative && d.node != nil && d.node != node {
		d.abandonedAt = now
		d.node.AbandonDial()
	}
	d.aliveAt, d.isSpeculative = now, false
}

// getDialTime returns when a call that began at startedAt may dial the node at index. The caller holds the mutex.
func (b *Balancer) getDialTime(request *Request, index int, startedAt, now time.Duration, isHedge bool) (dialAt time.Duration) {
	d := &b.budget
	if d.node != nil { // An older call comes first, because it has passed more nodes.
		dialAt = d.spentUntil + max(min(startedAt, d.spentUntil)-(d.spentUntil-2*d.interval), 0)/100
		if unreachableAt := b.loads[index].unreachableAt; unreachableAt > 0 { // The nodes that are down take turns.
			dialAt += max(unreachableAt-(d.spentUntil-time.Minute), 0) / 200
		}
		if now < d.pendingUntil && d.node.IsDialing() {
			dialAt = max(dialAt, d.pendingUntil)
		}
	}
	if b.isFallback(index) {
		dialAt = max(dialAt, d.fallbackAt)
	}
	if liveIndex, silentAt := b.findLiveNode(request, index, startedAt, now); liveIndex >= 0 {
		dialAt = max(dialAt, silentAt)
	}
	if isHedge {
		dialAt = max(dialAt, b.getHedgeDialTime(startedAt, now))
	}
	return dialAt
}

// getHedgeDialTime returns until when the silence of a call that began at startedAt is more likely a queue than a dead node. The caller holds the mutex.
func (b *Balancer) getHedgeDialTime(startedAt, now time.Duration) (dialAt time.Duration) {
	d, latestAt := &b.budget, startedAt+2*slowDialDelay
	if startedAt < d.slowUntil {
		dialAt = min(max(startedAt, d.aliveAt)+slowDialDelay, latestAt)
	}
	// Each hedge costs an edge as much as three reads even if it is abandoned, and an overloaded one makes every new session wait.
	for index, edge := range b.servers[:b.options.EdgeCount] {
		if b.loads[index].callCount == 0 {
			continue
		}
		if age, isWaiting := edge.GetHandshakeAge(); isWaiting {
			dialAt = max(dialAt, min(now-age+slowDialDelay, latestAt))
		}
		if d.abandonedAt > 0 && startedAt < d.abandonedAt+slowMemory {
			return latestAt
		}
	}
	return dialAt
}

// recordDialOutcome refunds the dial if the node at index has served the call, or has cost nothing because it is down.
// The caller holds the mutex.
func (b *Balancer) recordDialOutcome(index int, now time.Duration, err error) {
	d, node, load, code := &b.budget, b.servers[index], &b.loads[index], getErrorCode(err)
	if err == nil || isBusy(err) {
		d.recordSignOfLife(node, now)
	}
	if err == nil {
		d.refusalCount, d.fallbackAt, d.fallbackInterval = 0, 0, 0
	}
	switch wasUnreachable := load.unreachableAt > 0; {
	case err != nil && transport.IsUnreachable(err):
		if load.unreachableAt = now; node == d.node && d.isUnresolved {
			d.isUnresolved = false
			b.refundUnreachableDial(index, now, wasUnreachable)
		}
	case err == nil || code != 0: // A canceled call shows nothing.
		if load.unreachableAt = 0; err == nil || isBusy(err) {
			d.unreachableCount = 0
		}
		if node == d.node && code != protocol.CodeOverloaded && code != protocol.CodeUnavailable {
			b.refundDial(index)
		}
	}
}

// The caller of refundDial holds the mutex.
func (b *Balancer) refundDial(index int) {
	if b.budget.node = nil; b.isFallback(index) {
		b.budget.fallbackAt, b.budget.fallbackInterval = 0, b.budget.fallbackInterval/2
	}
}

// refundUnreachableDial refunds less if every node seems to be down. The caller holds the mutex.
func (b *Balancer) refundUnreachableDial(index int, now time.Duration, wasUnreachable bool) {
	d := &b.budget
	switch d.unreachableCount++; {
	case b.isEveryNodeDown():
		d.spentUntil = now + applyJitter(min(minRedialInterval<<min(d.unreachableCount-maxRefundCount-1, 8), maxDialInterval), 2)
		for _, node := range b.servers { // First attempts and relayed calls do not ask the budget.
			node.SetDialBackoff(d.spentUntil + redialMargin - now)
		}
	case wasUnreachable: // The clients must not reach the servers as often as the edges when all return from an outage.
		d.node = nil
	default:
		b.refundDial(index)
	}
}

// The caller of isEveryNodeDown holds the mutex.
func (b *Balancer) isEveryNodeDown() bool {
	return b.options.EdgeCount > 0 && b.budget.unreachableCount > maxRefundCount
}

// needsDial is false for an owner that stays connected to every server. The caller holds the mutex.
func (b *Balancer) needsDial(index int, now time.Duration) bool {
	return !b.options.AvoidsSlowServers && b.loads[index].callCount == 0 && b.servers[index].needsDial(now)
}

// admitFirstAttempt returns index, or a server that needs no dial if the budget has none for it. The caller holds the mutex.
func (b *Balancer) admitFirstAttempt(request *Request, index int, now time.Duration) int {
	if b.options.AvoidsSlowServers || !b.servers[index].needsDial(now) {
		return index
	}
	isHedge := b.callCount > 0
	if b.needsDial(index, now) && now >= b.getDialTime(request, index, now, now, isHedge) {
		if isHedge || b.isFallback(index) || b.loads[index].unreachableAt > 0 { // The only connection of a client is free, except after an outage.
			b.spendDial(index, now, isHedge)
		}
		return index
	}
	if liveIndex, _ := b.findLiveNode(request, index, now, now); liveIndex >= 0 && !b.servers[liveIndex].needsDial(now) {
		return liveIndex
	}
	// A call does not wait for another's dial while a connection is open, because an overloaded node serves handshakes last.
	connectedIndex := index
	for other := range b.servers {
		if !b.servers[other].needsDial(now) && (connectedIndex == index || b.isAvailable(other, now)) {
			connectedIndex = other
		}
	}
	if connectedIndex == index && b.needsDial(index, now) && (b.isFallback(index) || b.isEveryNodeDown()) {
		// Each call would otherwise find another node that has no backoff yet.
		return slices.Index(b.servers, SelectEdges(b.servers[:b.options.EdgeCount], request.Affinity.Seed)[0])
	}
	return connectedIndex
}

// getSlowHedgeTime returns when c is hedged although its replica is only slow. An unsent call waits while that replica answers.
func (c *replicaCall) getSlowHedgeTime() time.Duration {
	if !c.first.isRunning { // Its retries must not postpone the hedge of another attempt.
		return c.startedAt + slowDialDelay
	}
	if c.first.byteCount == 0 {
		return max(c.startedAt, time.Duration(c.first.node.answeredAt.Load())) + slowDialDelay
	}
	return c.first.sentAt + slowDialDelay
}

// getDialTime returns the uptime before which the budget has no dial for next, or 0. With isStarting, it spends one that is due. c may be nil.
func (c *replicaCall) getDialTime(next *target, now time.Duration, isHedge, isStarting bool) time.Duration {
	if c == nil || c.balancer.options.AvoidsSlowServers {
		return 0
	}
	b, isOverloaded := c.balancer, isHedge && c.balancer.reads.limiter.isOverloaded(now)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A hedge adds to an overload even on an open connection, and keeps another call's dial from being abandoned.
	if hedgeAt := c.getSlowHedgeTime(); now < hedgeAt && (isOverloaded || (isHedge && now < b.budget.slowUntil && next.node.answeredAt.Load() == 0)) {
		return hedgeAt
	}
	index := slices.Index(b.servers, next.node)
	if !next.isSecondAttempt && !b.needsDial(index, now) {
		return 0
	}
	if dialAt := b.getDialTime(&c.Request, index, c.startedAt, now, isHedge); now < dialAt {
		return dialAt
	}
	if isStarting {
		b.spendDial(index, now, isHedge)
	}
	return 0
}
