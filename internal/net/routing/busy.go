package routing

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// A node that names retry times is alive, and the others probably have the same problem. So its client dials none of them, for a bounded time.
const (
	// One retry time defers a dial for slowDialDelay, which covers the pause for it. An edge's sign of life defers that of a server for edgeSilence.
	edgeSilence = 5 * time.Second
	// An edge that names only retry times defers the dial of another edge for a random time from minEdgeBusyLimit to three times that.
	minEdgeBusyLimit = 20 * time.Second
	// All edges together defer the dial of a server for maxFallbackBusyLimit, less a random quarter. The servers cannot take all their clients at once.
	maxFallbackBusyLimit = time.Minute
	// A client that no node has answered dials a server after firstFallbackBusyLimit, which is within the timeout of its first call.
	firstFallbackBusyLimit = 6 * time.Second
	// A node's busy time restarts with its next answer, or after busyMemory without a retry time.
	busyMemory = 2 * fallbackDuration
)

// liveness is what the latest calls have shown of one node. Its times are uptimes.
type liveness struct {
	// aliveAt is the time of the latest answer or retry time, or 0 after another error. isBusy says that it was a retry time.
	aliveAt time.Duration
	isBusy  bool
	// Every sign of life from busySince to busyAt was a retry time. That defers dials for busyLimit. busyAt is 0 after an answer.
	busySince, busyAt, busyLimit time.Duration
	// isFirstContact says that the client's first sign of life from any node was a retry time of this one, and that it has not answered since.
	isFirstContact bool
	// unreachableAt is the time of the latest attempt if that got no TCP connection, and otherwise 0.
	unreachableAt time.Duration
}

// edgeBusyPeriod is a time in which the edges have answered nothing, and have named retry times. The zero value is none. Its times are uptimes.
type edgeBusyPeriod struct {
	// They defer the dial of a server until fallbackAt. latestAt is the time of the latest retry time.
	fallbackAt, latestAt time.Duration
	// isFirstContact says that the period began with the client's first sign of life, and that no server has named a retry time too.
	isFirstContact bool
}

func isBusy(err error) bool {
	return err != nil && getErrorCode(err) == protocol.CodeOverloaded && getRetryAfter(err) > 0
}

func (l *liveness) recordOutcome(now time.Duration, isEdge bool, err error) {
	switch {
	case err == nil:
		l.aliveAt, l.isBusy, l.busyAt, l.isFirstContact = now, false, 0, false
	case isBusy(err):
		if l.busyAt == 0 || now-l.busyAt > busyMemory {
			if l.busySince, l.busyLimit = now, maxOverloadWait; isEdge {
				l.busyLimit = minEdgeBusyLimit + applyJitter(2*minEdgeBusyLimit, 1)
			}
		}
		l.aliveAt, l.isBusy, l.busyAt = now, true, now
	case getErrorCode(err) != 0: // A canceled call shows nothing.
		l.aliveAt = 0
	}
}

// isFirstContact reports whether the client knows nothing of the provider yet. One that has found every node down
// expects the others to be busy too, and all clients that start in such an outage would dial them. The caller holds the mutex.
func (b *Balancer) isFirstContact() bool { return b.budget.aliveAt == 0 && !b.isEveryNodeDown() }

// recordFirstContact takes a retry time of the node at index. A process that ends after one call would never reach an edge's busyLimit, so a
// new client tries one other node within its timeout. If that is busy too, the first connection is closed. The caller holds the mutex.
func (b *Balancer) recordFirstContact(index int) {
	if b.isFirstContact() {
		b.loads[index].isFirstContact = true
	}
	for other, edge := range b.servers[:b.options.EdgeCount] {
		if other != index && b.loads[other].isFirstContact {
			edge.CloseIfUnused(0)
		}
	}
}

// recordEdgeBusyPeriod takes the outcome of a call to the node at index, before recordDialOutcome does. The caller holds the mutex.
func (b *Balancer) recordEdgeBusyPeriod(index int, now time.Duration, err error) {
	switch period, isEdge := &b.edgeBusyPeriod, index < b.options.EdgeCount; {
	case err == nil && isEdge:
		*period = edgeBusyPeriod{}
	case !isBusy(err):
	case !isEdge && period.isFirstContact: // The outage is not that of the edges, so the client waits at one of them.
		period.fallbackAt, period.isFirstContact = now+applyJitter(maxFallbackBusyLimit, 4), false
		if b.options.EdgeCount > 1 {
			b.servers[index].CloseIfUnused(0)
		}
	case !isEdge:
	case b.isFirstContact():
		*period = edgeBusyPeriod{now + firstFallbackBusyLimit, now, true}
	case period.latestAt == 0 || now-period.latestAt > busyMemory:
		*period = edgeBusyPeriod{now + applyJitter(maxFallbackBusyLimit, 4), now, false}
	default:
		if period.latestAt = now; period.isFirstContact && b.budget.node == b.servers[index] { // The second edge's interval would outlast the call.
			b.refundDial(index)
		}
	}
}

// findLiveNode returns the node that defers a dial of the one at dialIndex, or -1, and until when. That is a node that
// is busy, or for a server also an edge that has answered since the uptime startedAt. The caller holds the mutex.
func (b *Balancer) findLiveNode(request *Request, dialIndex int, startedAt, now time.Duration) (liveIndex int, silentAt time.Duration) {
	liveIndex = -1
	for index := range b.loads {
		load, isEdgeOfFallback := &b.loads[index], index < b.options.EdgeCount && b.isFallback(dialIndex)
		end := load.aliveAt + edgeSilence
		switch {
		case load.aliveAt == 0 || index == dialIndex || b.isFallback(index) && !b.isFallback(dialIndex):
			continue
		case load.isBusy && load.isFirstContact && (!isEdgeOfFallback || b.options.EdgeCount == 1):
			end = min(end, load.busySince+maxOverloadWait)
		case load.isBusy && isEdgeOfFallback:
			end = min(end, b.edgeBusyPeriod.fallbackAt)
		case load.isBusy:
			end = min(load.aliveAt+slowDialDelay, load.busySince+load.busyLimit)
		case !isEdgeOfFallback || load.aliveAt <= startedAt:
			continue
		}
		if end > max(now, silentAt) && !request.avoids(b.servers[index]) {
			liveIndex, silentAt = index, end
		}
	}
	return liveIndex, silentAt
}
