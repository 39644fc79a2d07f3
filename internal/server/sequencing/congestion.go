package sequencing

import "time"

// A small cluster cannot take even the share rate without delaying everybody. So large write requests cost more while
// this replica's submissions take over twice their shortest recent time plus congestionTicks tick intervals.
const (
	congestionTicks = 2
	maxCongestion   = 7
	// Status.Congestion rises by 1 for each timer interval of delay, and falls by 1 in each congestionDecay without any.
	congestionDecay = 250 * time.Millisecond
	// The shortest time is that of the current and the previous latencyWindow.
	latencyWindow = 10 * time.Second
)

// congestion decides Status.Congestion.
type congestion struct {
	// minLatencies are those of the previous and the current window, or 0 before the first sample.
	minLatencies [2]time.Duration
	// maxDelay is the largest excess over the threshold since the previous timer interval.
	maxDelay             time.Duration
	windowEnd, decayTime time.Duration
}

// recordLatency takes the time from the submission of this replica's requests to their batch.
func (c *Core[Requests]) recordLatency(latency time.Duration) {
	g := &c.congestion
	if g.windowEnd == 0 {
		g.minLatencies[1] = latency
	}
	if c.now >= g.windowEnd {
		g.minLatencies, g.windowEnd = [2]time.Duration{g.minLatencies[1], latency}, c.now+latencyWindow
	}
	g.minLatencies[1] = min(g.minLatencies[1], latency)
	g.maxDelay = max(g.maxDelay, latency-2*min(g.minLatencies[0], g.minLatencies[1])-congestionTicks*c.config.TickInterval)
}

func (c *Core[Requests]) updateCongestion() {
	g := &c.congestion
	switch {
	case g.maxDelay > 0:
		c.status.Congestion = min(c.status.Congestion+1+int(g.maxDelay/TimerInterval), maxCongestion)
	case c.now >= g.decayTime:
		c.status.Congestion = max(c.status.Congestion-1, 0)
	default:
		return
	}
	g.maxDelay, g.decayTime = 0, c.now+congestionDecay
}
