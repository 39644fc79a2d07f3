package routing

import (
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A dial that brings no answer uses the budget for an interval in this range. Edges fail over by themselves, so with them it is the longest.
	minDialInterval, maxDialInterval = 1500 * time.Millisecond, 4 * time.Second
	// For slowMemory after a replica has proved slow and not dead, a call dials another only after slowDialDelay of silence.
	slowMemory, slowDialDelay = 30 * time.Second, 3 * time.Second
	// budgetPollInterval is how often a waiting call looks for a refund, or for a connection that another call has opened.
	budgetPollInterval = 50 * time.Millisecond
)

// dialBudget lets a client have one unanswered dial to a further replica at a time. A handshake costs a node as much as
// twenty calls, so those of every client with every replica would turn a stall into an overload (journal/retry-budget.md).
// The Balancer's mutex guards it.
type dialBudget struct {
	// The dial to node has the budget until the uptime spentUntil. node is nil after a refund.
	node                            *Node
	spentUntil, interval, slowUntil time.Duration
}

// spendDial doubles the interval while the previous dial is unanswered too. The caller holds the mutex.
func (b *Balancer) spendDial(node *Node, now time.Duration) {
	d, interval := &b.budget, minDialInterval
	if b.options.EdgeCount > 0 {
		interval = maxDialInterval
	} else if d.node != nil && b.loads[slices.Index(b.servers, d.node)].callCount > 0 {
		interval = min(2*d.interval, maxDialInterval)
	}
	d.node, d.spentUntil, d.interval = node, now+interval, interval
}

// recordSlowAnswer notes that a late attempt was answered after all.
func (b *Balancer) recordSlowAnswer(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.budget.slowUntil = now + slowMemory
}

// getDialTime returns when a call that began at startedAt may dial. An older call comes first, because it has passed more nodes.
func (d *dialBudget) getDialTime(startedAt time.Duration, isHedge bool) (dialAt time.Duration) {
	if d.node != nil {
		dialAt = d.spentUntil + max(min(startedAt, d.spentUntil)-(d.spentUntil-2*d.interval), 0)/100
	}
	if isHedge && startedAt < d.slowUntil {
		return max(dialAt, startedAt+slowDialDelay)
	}
	return dialAt
}

// recordOutcome refunds the dial if node has served the call, or has cost nothing because it is down.
func (d *dialBudget) recordOutcome(node *Node, err error) {
	if node != d.node {
		return
	}
	code := getErrorCode(err)
	if err == nil || transport.IsUnreachable(err) || code != 0 && code != protocol.CodeOverloaded && code != protocol.CodeUnavailable {
		d.node = nil
	}
}

// needsDial is false for an owner that stays connected to every server. The caller holds the mutex.
func (b *Balancer) needsDial(index int, now time.Duration) bool {
	return !b.options.AvoidsSlowServers && b.loads[index].callCount == 0 && b.servers[index].needsDial(now)
}

// admitFirstAttempt returns index, or a server that needs no dial if the budget has none for it. The caller holds the mutex.
func (b *Balancer) admitFirstAttempt(index int, now time.Duration) int {
	if b.callCount == 0 || b.options.AvoidsSlowServers || !b.servers[index].needsDial(now) {
		return index
	}
	if b.needsDial(index, now) && now >= b.budget.getDialTime(now, true) {
		b.spendDial(b.servers[index], now)
		return index
	}
	// A call does not wait for another's dial while a connection is open, because an overloaded node serves handshakes last.
	connectedIndex := index
	for other := range b.servers {
		if !b.servers[other].needsDial(now) && (connectedIndex == index || b.isAvailable(other, now)) {
			connectedIndex = other
		}
	}
	return connectedIndex
}

// getSlowHedgeTime returns when c is hedged although its replica is only slow. An unsent call waits while that replica answers.
func (c *replicaCall) getSlowHedgeTime() time.Duration {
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
	if b.isFallback(slices.Index(b.servers, next.node)) && next.node.needsDial(now) {
		if liveIndex, silentAt := b.findLiveEdge(&c.Request, c.startedAt, now); liveIndex >= 0 {
			return silentAt
		}
	}
	// A hedge adds to an overload even on an open connection, and keeps another call's dial from being abandoned.
	if hedgeAt := c.getSlowHedgeTime(); now < hedgeAt && (isOverloaded || (isHedge && now < b.budget.slowUntil && next.node.answeredAt.Load() == 0)) {
		return hedgeAt
	}
	if !next.isSecondAttempt && !b.needsDial(slices.Index(b.servers, next.node), now) {
		return 0
	}
	if dialAt := b.budget.getDialTime(c.startedAt, isHedge); now < dialAt {
		return dialAt
	}
	if isStarting {
		b.spendDial(next.node, now)
	}
	return 0
}
