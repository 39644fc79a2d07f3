package inbound

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakeQueueAlternatesSourcesAndServesTheOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, busySource, otherSource := newHandshakeQueue(0), netip.MustParsePrefix("192.0.2.1/32"), netip.MustParsePrefix("192.0.2.2/32")
		served, expired := make(chan int, 5), make(chan int, 5)
		for index, source := range []netip.Prefix{busySource, otherSource, busySource, busySource, busySource} {
			go func() {
				if queue.acquireSlot(t.Context(), source) == nil {
					served <- index
				} else {
					expired <- index
				}
			}()
			synctest.Wait()
		}
		var order []int
		for range 3 {
			queue.releaseSlot()
			order = append(order, <-served)
		}
		time.Sleep(2 * handshakeQueueTimeout)
		if queue.releaseSlot(); !slices.Equal(order, []int{0, 1, 2}) || len(expired) != 2 || queue.freeSlots != 1 || len(queue.sources) != 0 {
			t.Fatalf("served %v; %d expired; %d free slots; %d sources", order, len(expired), queue.freeSlots, len(queue.sources))
		}
	})
}

func TestRegisteredNodePassesAFloodFromManySources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, node, stranger := newHandshakeQueue(0), netip.MustParsePrefix("198.51.100.1/32"), netip.MustParsePrefix("198.51.100.2/32")
		served := make(chan netip.Prefix, 1)
		startHandshake := func(source netip.Prefix) {
			go func() {
				if queue.acquireSlot(t.Context(), source) == nil {
					served <- source
				}
			}()
			synctest.Wait()
		}
		queue.addNodeSource(node)
		for index := range byte(minFloodSources) {
			startHandshake(netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, index}), 32))
		}
		if !queue.admitsSource(stranger) {
			t.Error("a burst that has just arrived excludes a client")
		}
		if time.Sleep(handshakeQueueTimeout * 7 / 8); queue.admitsSource(stranger) || !queue.admitsSource(node) {
			t.Error("a slow rotation must admit only the node")
		}
		startHandshake(node)
		if queue.releaseSlot(); <-served != node {
			t.Error("the node is not served first")
		}
	})
}

// Four aggregators of 6 cores each get a quarter of 108,000 sessions within 2 s, and complete 4,000 handshakes a second.
func TestBurstOfEverySessionGetsNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionCount, scale = 2700, 10
		queue := newHandshakeQueue(1)
		var sessions sync.WaitGroup
		var refusalCount atomic.Int64
		for index := range sessionCount {
			source := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 32)
			sessions.Go(func() {
				if !queue.admitsSource(source) || queue.acquireSlot(t.Context(), source) != nil {
					refusalCount.Add(1)
					return
				}
				time.Sleep(scale * time.Second / 4000)
				queue.releaseSlot()
			})
			time.Sleep(2 * time.Second / sessionCount)
		}
		if sessions.Wait(); refusalCount.Load() != 0 {
			t.Errorf("%d of %d dials are refused; expected 0", refusalCount.Load(), sessionCount)
		}
	})
}
