package inbound

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakeQueueAlternatesSourcesAndServesTheNewestFirst(t *testing.T) {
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
		if queue.releaseSlot(); !slices.Equal(order, []int{4, 1, 3}) || len(expired) != 2 || queue.freeSlots != 1 || len(queue.sources) != 0 {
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
		if time.Sleep(handshakeQueueTimeout * 3 / 4); queue.admitsSource(stranger) || !queue.admitsSource(node) {
			t.Error("a slow rotation must admit only the node")
		}
		startHandshake(node)
		if queue.releaseSlot(); <-served != node {
			t.Error("the node is not served first")
		}
	})
}
