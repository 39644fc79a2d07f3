package load

import (
	"fmt"
	"sync/atomic"
	"time"
)

const maxWindowMillis = 1000

// latencyWindow counts latencies by the millisecond for one progress line. The report uses the history instead.
type latencyWindow [maxWindowMillis + 1]atomic.Uint32

func (w *latencyWindow) add(latency time.Duration) {
	w[min(max(latency.Milliseconds(), 0), maxWindowMillis)].Add(1)
}

// takeP99 returns the 99th percentile, rounded up, and empties the window.
func (w *latencyWindow) takeP99() string {
	var cumulativeCounts [len(w)]uint64
	var totalCount uint64
	for millis := range w {
		totalCount += uint64(w[millis].Swap(0))
		cumulativeCounts[millis] = totalCount
	}
	if totalCount == 0 {
		return "unknown"
	}
	for millis, count := range cumulativeCounts[:maxWindowMillis] {
		if 100*count >= 99*totalCount {
			return fmt.Sprintf("%d ms", millis+1)
		}
	}
	return fmt.Sprintf("over %d ms", maxWindowMillis)
}
