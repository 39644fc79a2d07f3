package inbound

import (
	"container/list"
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// handshakeQueueTimeout is how long a ClientHello waits for its key exchange. It outlasts one dial of every session, because
// a refused client dials again or elsewhere, and a refusal costs a fifth of a handshake (journal/handshake-order.md).
const handshakeQueueTimeout = 8 * time.Second

// reclassifyInterval is how often a waiter asks for its HandshakeClass, while that can rise.
const reclassifyInterval = 100 * time.Millisecond

// unstartedConnsPerSlot keeps a burst of connections in the accept queue, and out of the scheduler's, where it would delay every goroutine.
const unstartedConnsPerSlot = 32

// A goroutine inherits the time slice of the one that wakes it, so the waiters would keep a core from all others unless some yield.
const grantsPerYield = 8

const (
	maxNodeSources = 4096
	// A slow rotation of fewer than minFloodSources is a pause of the process.
	minFloodSources = 64
)

var errHandshakeBacklog = errors.New("the queue of TLS handshakes is too long")

// handshakeQueue bounds the key exchanges that run at once, so that open connections keep their
// share of the cores. It serves source addresses in turn, and each one's oldest handshake first. The first dials
// of all sessions then precede their further ones, which they close, and a closed connection gets no key exchange.
type handshakeQueue struct {
	mutex      sync.Mutex
	freeSlots  int
	grantCount atomic.Uint64
	// unstarted has a token for each accepted connection whose goroutine has yet to run.
	unstarted chan struct{}
	// rotations holds each *handshakeSource of sources under its lane, the next to be served first. The lanes take turns.
	rotations [laneCount]list.List
	sources   map[sourceKey]*handshakeSource
	lastLane  int
	// nodeSources has the addresses from which registered nodes have connected. They join the rotation at its front.
	nodeSources *simplelru.LRU[netip.Prefix, struct{}]
}

// handshakeSource has at least one waiter.
type handshakeSource struct {
	element      *list.Element // in rotation
	rotationTime time.Time     // when it joined the rotation or was last served
	waiters      list.List     // of *handshakeWaiter, oldest first
}

type sourceKey struct {
	prefix netip.Prefix
	lane   int
}

type handshakeWaiter struct {
	sourceKey
	granted chan struct{}
	element *list.Element // in handshakeSource.waiters
}

// HandshakeOrdinary and HandshakeUndecided share ordinaryLane, and each higher class has its own.
const ordinaryLane, laneCount = 0, int(HandshakeUrgent)

func getLane(class HandshakeClass) int { return max(int(class)-int(HandshakeUndecided), ordinaryLane) }

func newHandshakeQueue(slotCount int) *handshakeQueue {
	nodeSources, _ := simplelru.NewLRU[netip.Prefix, struct{}](maxNodeSources, nil) // It fails only for a size below 1.
	return &handshakeQueue{
		nodeSources: nodeSources,
		freeSlots:   slotCount, unstarted: make(chan struct{}, slotCount*unstartedConnsPerSlot),
		sources: map[sourceKey]*handshakeSource{},
	}
}

// getSourcePrefix returns an IPv4 address, or the /64 network that one IPv6 subscriber controls.
func getSourcePrefix(address net.Addr) netip.Prefix {
	ip := address.(*net.TCPAddr).AddrPort().Addr().Unmap()
	return netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked()
}

func (q *handshakeQueue) addNodeSource(prefix netip.Prefix) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.nodeSources.Add(prefix, struct{}{})
}

func (q *handshakeQueue) isNodeSource(prefix netip.Prefix) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.nodeSources.Contains(prefix)
}

// admitsSource reports whether a new connection is worth reading. While one rotation takes
// over three quarters of the timeout, closing it at once costs less and lets its client fail over sooner.
func (q *handshakeQueue) admitsSource(prefix netip.Prefix) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.rotations[ordinaryLane].Len() < minFloodSources || q.nodeSources.Contains(prefix) ||
		time.Since(q.rotations[ordinaryLane].Front().Value.(*handshakeSource).rotationTime) <= handshakeQueueTimeout*3/4
}

// acquireSlot waits for a slot, which the caller must pass to releaseSlot.
func (q *handshakeQueue) acquireSlot(ctx context.Context, prefix netip.Prefix) error {
	return q.acquireClassifiedSlot(ctx, prefix, func() HandshakeClass { return HandshakeOrdinary })
}

// acquireClassifiedSlot is acquireSlot in the queue that getClass selects. It asks again each reclassifyInterval until the class is final.
func (q *handshakeQueue) acquireClassifiedSlot(ctx context.Context, prefix netip.Prefix, getClass func() HandshakeClass) error {
	class := getClass()
	q.mutex.Lock()
	if q.freeSlots > 0 {
		q.freeSlots--
		q.mutex.Unlock()
		return nil
	}
	waiter := &handshakeWaiter{sourceKey: sourceKey{prefix: prefix}, granted: make(chan struct{}, 1)}
	q.addWaiter(waiter, class)
	q.mutex.Unlock()

	for timeout := time.After(handshakeQueueTimeout); ; {
		var reclassification <-chan time.Time
		if class == HandshakeUndecided || class == HandshakeElevated {
			reclassification = time.After(reclassifyInterval)
		}
		select {
		case <-waiter.granted:
			if class < HandshakeElevated && q.grantCount.Add(1)%grantsPerYield == 0 {
				runtime.Gosched()
			}
			return nil
		case <-reclassification:
			class = getClass()
			q.moveWaiter(waiter, class)
			continue
		case <-ctx.Done():
		case <-timeout:
		}
		return q.cancelWaiter(waiter)
	}
}

// moveWaiter keeps the position of a waiter whose queue stays the same.
func (q *handshakeQueue) moveWaiter(waiter *handshakeWaiter, class HandshakeClass) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(waiter.granted) == 0 && waiter.lane != getLane(class) {
		q.removeWaiter(waiter)
		q.addWaiter(waiter, class)
	}
}

// cancelWaiter returns nil if waiter has got its slot meanwhile.
func (q *handshakeQueue) cancelWaiter(waiter *handshakeWaiter) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(waiter.granted) > 0 {
		return nil
	}
	q.removeWaiter(waiter)
	return errHandshakeBacklog
}

func (q *handshakeQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for range q.rotations {
		q.lastLane = (q.lastLane + 1) % len(q.rotations)
		if next := q.rotations[q.lastLane].Front(); next != nil {
			q.rotations[q.lastLane].MoveToBack(next)
			source := next.Value.(*handshakeSource)
			source.rotationTime = time.Now()
			waiter := source.waiters.Front().Value.(*handshakeWaiter)
			q.removeWaiter(waiter)
			waiter.granted <- struct{}{}
			return
		}
	}
	q.freeSlots++
}

// The caller of each method below holds the mutex.

func (q *handshakeQueue) addWaiter(waiter *handshakeWaiter, class HandshakeClass) {
	waiter.lane = getLane(class)
	source := q.sources[waiter.sourceKey]
	if source == nil {
		source = &handshakeSource{rotationTime: time.Now()}
		source.element, q.sources[waiter.sourceKey] = q.rotations[waiter.lane].PushBack(source), source
		if q.nodeSources.Contains(waiter.prefix) {
			q.rotations[waiter.lane].MoveToFront(source.element)
		}
	}
	waiter.element = source.waiters.PushBack(waiter)
}

func (q *handshakeQueue) removeWaiter(waiter *handshakeWaiter) {
	source := q.sources[waiter.sourceKey]
	if source.waiters.Remove(waiter.element); source.waiters.Len() == 0 {
		q.rotations[waiter.lane].Remove(source.element)
		delete(q.sources, waiter.sourceKey)
	}
}
