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
