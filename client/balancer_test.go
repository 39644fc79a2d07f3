package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func newTestBalancer(serverCount int) *balancer {
	servers := make([]*node, serverCount)
	for index := range servers {
		servers[index] = new(node)
	}
	return newBalancer(servers)
}

// simulateCalls starts a call every 40 µs of a fake clock, and returns the server of each.
func simulateCalls(t *testing.T, b *balancer, callCount int, getLatency func(index, callNumber int) time.Duration) (indexes []int) {
	synctest.Test(t, func(*testing.T) {
		var calls sync.WaitGroup
		origin := time.Now()
		for number := range callCount {
			startedAt := time.Since(origin)
			index := b.startCall(uint32(number), false, startedAt)
			latency := getLatency(index, number)
			indexes = append(indexes, index)
			calls.Go(func() { time.Sleep(latency); b.finishCall(index, startedAt, startedAt+latency, nil) })
			time.Sleep(40 * time.Microsecond)
		}
		calls.Wait()
	})
	return indexes
}

func TestSlowAndStalledServersReceiveFewCalls(t *testing.T) {
	const serverCount, slowIndex, stalledIndex, callCount, stallNumber = 12, 3, 5, 30_000, 10_000
	indexes := simulateCalls(t, newTestBalancer(serverCount), callCount, func(index, callNumber int) time.Duration {
		switch {
		case index == slowIndex:
			return 100 * time.Millisecond
		case index == stalledIndex && callNumber >= stallNumber:
			return time.Minute
		}
		return 20 * time.Millisecond
	})[stallNumber:]
	callCounts := make([]int, serverCount)
	for _, index := range indexes {
		callCounts[index]++
	}
	for index, count := range callCounts {
		isImpaired := index == slowIndex || index == stalledIndex
		if isImpaired && count > 3*maxRunLength || !isImpaired && count < len(indexes)/serverCount || count == 0 {
			t.Fatalf("the servers received %v calls; expected 1 to %d at servers %d and %d, and equal shares elsewhere", callCounts, 3*maxRunLength, slowIndex, stalledIndex)
		}
	}
	if runCount := len(slices.Compact(indexes)); runCount > 2*len(indexes)/maxRunLength {
		t.Fatalf("%d calls form %d runs; expected runs of about %d calls", len(indexes), runCount, maxRunLength)
	}
}

func TestRetriesReachEveryServer(t *testing.T) {
	b, reached := newTestBalancer(12), map[int]bool{}
	for attempt := range b.servers {
		now := time.Duration(attempt) * maxBackoff
		index := b.startCall(0, true, now)
		b.finishCall(index, now, now, protocol.Errorf(protocol.CodeOverloaded, "overloaded"))
		reached[index] = true
	}
	if len(reached) != len(b.servers) {
		t.Fatalf("the retries reached servers %v; expected all %d", reached, len(b.servers))
	}
}

func TestLimiterQueuesCallsAfterARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l limiter
		deadline, started := time.Now().Add(time.Second), make(chan string, 2)
		acquire := func(refusal error) error { return l.acquire(t.Context(), deadline, refusal) }
		for range minCallLimit + 1 {
			if err := acquire(nil); err != nil {
				t.Fatal(err)
			}
		}
		l.release(true)
		var timeoutErr error
		go func() { timeoutErr = acquire(nil); started <- "new call" }()
		synctest.Wait()
		go func() { _ = acquire(protocol.Errorf(protocol.CodeOverloaded, "overloaded")); started <- "retry" }()
		synctest.Wait()
		l.release(false)
		if first, _ := <-started, <-started; first != "retry" || !errors.Is(timeoutErr, context.DeadlineExceeded) {
			t.Fatalf("the %s started first and the new call returned %v; expected the retry and a timeout", first, timeoutErr)
		}
		if l.callCount != minCallLimit || l.waiters.Len() != 0 {
			t.Fatalf("%d calls run and %d wait; expected %d and 0", l.callCount, l.waiters.Len(), minCallLimit)
		}
	})
}

func TestLimiterKeepsItsMaximumWithoutARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, deadline := limiter{maxCallCount: 1}, time.Now().Add(time.Second)
		if first, second := l.acquire(t.Context(), deadline, nil), l.acquire(t.Context(), deadline, nil); first != nil || !errors.Is(second, ErrUnavailable) {
			t.Fatalf("two calls returned %v and %v; expected nil and %v", first, second, ErrUnavailable)
		}
	})
}

func TestWriteHedgeDelayFollowsWriteLatency(t *testing.T) {
	b := newTestBalancer(3)
	for _, step := range []struct{ latency, expectedDelay time.Duration }{
		{500 * time.Millisecond, time.Second}, {time.Minute, maxBusyWait}, {10 * time.Millisecond, hedgeDelay},
	} {
		for range 100 {
			b.noteSuccess(protocol.RouteWrite, step.latency)
			b.noteSuccess(protocol.RouteRead, time.Hour)
		}
		write, read := b.getHedgeDelay(protocol.RouteWrite).Round(time.Millisecond), b.getHedgeDelay(protocol.RouteRead)
		if write != step.expectedDelay || read != hedgeDelay {
			t.Errorf("after writes of %v, writes hedge after %v and reads after %v; expected %v and %v", step.latency, write, read, step.expectedDelay, hedgeDelay)
		}
	}
}
