package routing

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newTestBalancer(serverCount int) *Balancer {
	return NewBalancer(newTestNodes(serverCount), BalancerOptions{})
}

// simulateCalls starts a call every 40 µs of a fake clock, and returns the server of each.
func simulateCalls(t *testing.T, b *Balancer, callCount int, getLatency func(index, callNumber int) time.Duration) []int {
	return simulateCallsAtInterval(t, b, callCount, 40*time.Microsecond, getLatency)
}

func simulateCallsAtInterval(t *testing.T, b *Balancer, callCount int, interval time.Duration, getLatency func(index, callNumber int) time.Duration) (indexes []int) {
	synctest.Test(t, func(*testing.T) {
		var calls sync.WaitGroup
		origin := time.Now()
		for number := range callCount {
			startedAt := time.Since(origin)
			index := slices.Index(b.servers, b.selectServer(&Request{Affinity: &Affinity{Seed: uint32(number)}}, startedAt))
			b.startCall(index)
			b.mutex.Lock()
			b.budget = dialBudget{} // These servers need no connection.
			b.mutex.Unlock()
			latency := getLatency(index, number)
			indexes = append(indexes, index)
			calls.Go(func() { time.Sleep(latency); b.finishCall(index, startedAt, startedAt+latency, nil) })
			time.Sleep(interval)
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

func TestEdgeGivesASlowServerOneBatchAtATime(t *testing.T) {
	const slowCount, tickInterval = 2000, 6 * time.Millisecond
	b := newTestBalancer(5)
	b.options.AvoidsSlowServers = true
	indexes := simulateCallsAtInterval(t, b, 5*slowCount, tickInterval, func(index, callNumber int) time.Duration {
		if index == 0 && callNumber < slowCount {
			return 500 * time.Millisecond
		}
		return 30 * time.Millisecond
	})
	countAtFirst := func(part []int) int { return len(slices.DeleteFunc(part, func(index int) bool { return index > 0 })) }
	if whileSlow, afterRecovery := countAtFirst(indexes[:slowCount]), countAtFirst(indexes[4*slowCount:]); whileSlow > slowCount/40 || afterRecovery < slowCount/7 {
		t.Errorf("of %d calls, the server got %d while it was slow and %d after its recovery", slowCount, whileSlow, afterRecovery)
	}
}
