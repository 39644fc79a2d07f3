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
	// rotation holds each *handshakeSource of sources, the next to be served first.
	rotation list.List
	sources  map[netip.Prefix]*handshakeSource
	// nodeSources has the addresses from which registered nodes have connected. They join the rotation at its front.
	nodeSources *simplelru.LRU[netip.Prefix, struct{}]
}

// handshakeSource has at least one waiter.
type handshakeSource struct {
	prefix       netip.Prefix
	element      *list.Element // in rotation
	rotationTime time.Time     // when it joined the rotation or was last served
	waiters      list.List     // of chan struct{}, oldest first
}

func newHandshakeQueue(slotCount int) *handshakeQueue {
	nodeSources, _ := simplelru.NewLRU[netip.Prefix, struct{}](maxNodeSources, nil) // It fails only for a size below 1.
	return &handshakeQueue{
		nodeSources: nodeSources,
		freeSlots:   slotCount, unstarted: make(chan struct{}, slotCount*unstartedConnsPerSlot),
		sources: map[netip.Prefix]*handshakeSource{},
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
	return len(q.sources) < minFloodSources || q.nodeSources.Contains(prefix) ||
		time.Since(q.rotation.Front().Value.(*handshakeSource).rotationTime) <= handshakeQueueTimeout*3/4
}

// acquireSlot waits for a slot, which the caller must pass to releaseSlot.
func (q *handshakeQueue) acquireSlot(ctx context.Context, prefix netip.Prefix) error {
	q.mutex.Lock()
	if q.freeSlots > 0 {
		q.freeSlots--
		q.mutex.Unlock()
		return nil
	}
	source := q.sources[prefix]
	if source == nil {
		source = &handshakeSource{prefix: prefix, rotationTime: time.Now()}
		source.element, q.sources[prefix] = q.rotation.PushBack(source), source
		if q.nodeSources.Contains(prefix) {
			q.rotation.MoveToFront(source.element)
		}
	}
	granted := make(chan struct{}, 1)
	waiter := source.waiters.PushBack(granted)
	q.mutex.Unlock()

	select {
	case <-granted:
		if q.grantCount.Add(1)%grantsPerYield == 0 {
			runtime.Gosched()
		}
		return nil
	case <-ctx.Done():
	case <-time.After(handshakeQueueTimeout):
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(granted) > 0 {
		return nil
	}
	q.removeWaiter(source, waiter)
	return errHandshakeBacklog
}

func (q *handshakeQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	next := q.rotation.Front()
	if next == nil {
		q.freeSlots++
		return
	}
	q.rotation.MoveToBack(next)
	source := next.Value.(*handshakeSource)
	source.rotationTime = time.Now()
	q.removeWaiter(source, source.waiters.Front()) <- struct{}{}
}

func (q *handshakeQueue) removeWaiter(source *handshakeSource, waiter *list.Element) (granted chan struct{}) {
	if granted = source.waiters.Remove(waiter).(chan struct{}); source.waiters.Len() == 0 {
		q.rotation.Remove(source.element)
		delete(q.sources, source.prefix)
	}
	return granted
}
