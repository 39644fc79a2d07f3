package relay

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

// The aggregators work in order of arrival, also on the batches that have timed out.
func TestFloodedBatcherKeepsTheGoodputOfTheAggregators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, seconds = 4000, 20
		b := newBatcher[int](fullAttestationCount, maxPendingAttestations)
		var mutex sync.Mutex
		idleTime, measurementStart, answeredCount := time.Now(), time.Now().Add(seconds/2*time.Second), 0
		t.Cleanup(func() { time.Sleep(attestationInterval) })
		go b.run(t.Context(), attestationInterval, func(ctx context.Context, batch []int) {
			mutex.Lock()
			delay := max(0, time.Until(idleTime)) + time.Duration(len(batch))*time.Second/capacity
			idleTime = time.Now().Add(delay)
			mutex.Unlock()
			if wait.Sleep(ctx, delay) == nil && time.Now().After(measurementStart) {
				mutex.Lock()
				answeredCount += len(batch)
				mutex.Unlock()
			}
		})
		for range seconds * 100 {
			for range 3 * capacity / 100 {
				b.add(0)
			}
			time.Sleep(10 * time.Millisecond)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if rate := answeredCount / (seconds / 2); rate < capacity*9/10 {
			t.Errorf("%d requests a second are answered; expected 90%% of %d", rate, capacity)
		}
	})
}

// Clients repeat each request until it is answered, and the aggregators work also on the batches that have timed out.
func TestBatcherDrainsTheBacklogOfAStall(t *testing.T) {
	for _, capacity := range []int{400, 40_000} {
		synctest.Test(t, func(t *testing.T) {
			const stallDuration, tick = 4 * time.Second, 10 * time.Millisecond
			b, backlogCount := newBatcher[*bool](fullAttestationCount, maxPendingAttestations), 0
			b.hasFailed = func(batch []*bool) bool { return !*batch[0] }
			var mutex sync.Mutex
			idleTime := time.Now().Add(stallDuration)
			t.Cleanup(func() { time.Sleep(attestationInterval) })
			go b.run(t.Context(), attestationInterval, func(ctx context.Context, batch []*bool) {
				mutex.Lock()
				delay := max(0, time.Until(idleTime)) + time.Duration(len(batch))*time.Second/time.Duration(capacity)
				idleTime = time.Now().Add(delay)
				mutex.Unlock()
				if *batch[0] = wait.Sleep(ctx, delay) == nil; !*batch[0] {
					mutex.Lock()
					backlogCount += len(batch)
					mutex.Unlock()
				}
			})
			// At a quarter of the capacity, the backlog needs a third of the stall's duration.
			for range 3 * stallDuration / tick {
				time.Sleep(tick)
				mutex.Lock()
				for backlogCount += capacity / 400; backlogCount > 0 && b.add(new(bool)); {
					backlogCount--
				}
				mutex.Unlock()
			}
			mutex.Lock()
			defer mutex.Unlock()
			if delay := time.Until(idleTime); backlogCount > 0 || delay > slowBatchDuration {
				t.Errorf("at a capacity of %d, %d requests are refused and the aggregators are %s behind; expected neither", capacity, backlogCount, delay)
			}
		})
	}
}

func TestBatcherRecoversWhileOthersSlowTheAggregators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, outageEnd := newBatcher[int](fullAttestationCount, maxPendingAttestations), time.Now().Add(3*time.Second)
		b.hasFailed = func([]int) bool { return time.Now().Before(outageEnd) }
		t.Cleanup(func() { time.Sleep(attestationInterval) })
		go b.run(t.Context(), attestationInterval, func(ctx context.Context, _ []int) { _ = wait.Sleep(ctx, 400*time.Millisecond) })
		refusedCount := 0
		for ; time.Since(outageEnd) < 6*time.Second; time.Sleep(2 * time.Millisecond) {
			if !b.add(0) && time.Since(outageEnd) > 4*time.Second {
				refusedCount++
			}
		}
		if refusedCount > 0 {
			t.Errorf("%d of 500 requests a second are refused over 4 s after the outage; expected 0", refusedCount)
		}
	})
}

func TestBatchSizeFollowsTheRate(t *testing.T) {
	for gap, expectedSize := range map[time.Duration]int{100 * time.Microsecond: fullAttestationCount, 600 * time.Microsecond: 2 * fullAttestationCount, 3 * time.Millisecond: 33} {
		synctest.Test(t, func(t *testing.T) {
			b, sizes := newBatcher[int](fullAttestationCount, maxPendingAttestations), make(chan int, 3)
			t.Cleanup(func() { time.Sleep(2 * attestationInterval) })
			go b.run(t.Context(), attestationInterval, func(_ context.Context, batch []int) { sizes <- len(batch) })
			for ; len(sizes) < 2; time.Sleep(gap) {
				b.add(0)
			}
			if first, second := <-sizes, <-sizes; first != 1 || second != expectedSize {
				t.Errorf("at one request per %s, the batches have %d and %d; expected 1 and %d", gap, first, second, expectedSize)
			}
		})
	}
}
