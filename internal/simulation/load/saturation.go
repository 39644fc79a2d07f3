package load

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	saturationProbeInterval = 10 * time.Millisecond
	// maxSchedulingDelay is about the latency of a healthy read. A call waits for a core several times, so
	// a longer delay fires the SDK's timers although the nodes answer in time.
	maxSchedulingDelay = 50 * time.Millisecond
	// A warning needs longer delays during 1/saturationDivisor of its interval.
	saturationDivisor = 10
)

// saturationProbe measures for how long this process lacks the cores to run its clients on time.
type saturationProbe struct {
	// delayedNanos sums the scheduling delays above maxSchedulingDelay.
	delayedNanos atomic.Int64
}

// measure runs until ctx ends.
func (p *saturationProbe) measure(ctx context.Context) {
	for started := time.Now(); wait.Sleep(ctx, saturationProbeInterval) == nil; started = time.Now() {
		runtime.Gosched() // A goroutine that a timer wakes runs ahead of the queue.
		p.recordDelay(time.Since(started) - saturationProbeInterval)
	}
}

func (p *saturationProbe) recordDelay(delay time.Duration) {
	if delay > maxSchedulingDelay {
		p.delayedNanos.Add(int64(delay))
	}
}

// takeWarning describes the interval since its last call, or returns "" if the process had enough cores.
func (p *saturationProbe) takeWarning(interval time.Duration) string {
	delayed := time.Duration(p.delayedNanos.Swap(0))
	if delayed < interval/saturationDivisor {
		return ""
	}
	return fmt.Sprintf("the load generator is the limit: for %.1f s, its goroutines waited over %s for a core", delayed.Seconds(), maxSchedulingDelay)
}
