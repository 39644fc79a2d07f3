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

// takePercentiles describes the median and the 99th percentile, and empties the window.
func (w *latencyWindow) takePercentiles() string {
	var cumulativeCounts [len(w)]uint64
	var totalCount uint64
	for millis := range w {
		totalCount += uint64(w[millis].Swap(0))
		cumulativeCounts[millis] = totalCount
	}
	return fmt.Sprintf("p50 %s, p99 %s", formatPercentile(cumulativeCounts[:], 50), formatPercentile(cumulativeCounts[:], 99))
}

// formatPercentile rounds up.
func formatPercentile(cumulativeCounts []uint64, percent uint64) string {
	totalCount := cumulativeCounts[maxWindowMillis]
	if totalCount == 0 {
		return "unknown"
	}
	for millis, count := range cumulativeCounts[:maxWindowMillis] {
		if 100*count >= percent*totalCount {
			return fmt.Sprintf("%d ms", millis+1)
		}
	}
	return fmt.Sprintf("over %d ms", maxWindowMillis)
}
