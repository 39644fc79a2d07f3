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
