package routing

import (
	"slices"
	"time"
)

// If several replicas are silent, the cluster has probably stalled, and the handshakes of every client with every
// other node would keep it overloaded afterwards. So each further node that needs a connection waits longer.
const (
	minStalledCount = 2
	// The delay starts at minStallDelay, or with edges, which fail over by themselves, at maxStallDelay. It doubles with each silent node.
	minStallDelay, maxStallDelay = 750 * time.Millisecond, 4 * time.Second
	// connectionLifetime is how long after its last answer a node is assumed to need no handshake.
	connectionLifetime = 5 * time.Second
)

// findStall returns the uptime before which no further node gets a connection, and the index of the
// latest silent one. Both are 0 without a stall. The caller holds the mutex.
func (b *Balancer) findStall() (nextDialAt time.Duration, latestIndex int) {
	silentCount := 0
	for index := range b.loads {
		if load := &b.loads[index]; load.callCount > 0 && b.servers[index].suspendedUntil.Load() != 0 {
			if silentCount++; silentCount == 1 || load.busySince > b.loads[latestIndex].busySince {
				latestIndex = index
			}
		}
	}
	if silentCount < minStalledCount || b.options.AvoidsSlowServers {
		return 0, 0
	}
	delay := maxStallDelay
	if b.options.EdgeCount == 0 {
		delay = min(minStallDelay<<min(silentCount-minStalledCount, 8), delay)
	}
	return b.loads[latestIndex].busySince + delay, latestIndex
}

// The caller of needsConnection holds the mutex.
func (b *Balancer) needsConnection(index int, now time.Duration) bool {
	answeredAt := time.Duration(b.servers[index].answeredAt.Load())
	return b.loads[index].callCount == 0 && (answeredAt == 0 || now-answeredAt > connectionLifetime)
}

// deferConnections sets the earliest start of the targets that were not tried. The last secondAttemptCount always need a connection. c may be nil.
func (c *replicaCall) deferConnections(targets []*target, secondAttemptCount int, now time.Duration) {
	if c == nil {
		return
	}
	b := c.balancer
	b.mutex.Lock()
	defer b.mutex.Unlock()
	nextDialAt, _ := b.findStall()
	for position, next := range targets {
		if next.wasStarted {
			continue
		}
		isSecondAttempt := position >= len(targets)-secondAttemptCount
		if next.retryAt = 0; now < nextDialAt && (isSecondAttempt || b.needsConnection(slices.Index(b.servers, next.node), now)) {
			next.retryAt = nextDialAt
		}
	}
}
