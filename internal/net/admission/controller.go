package admission

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// What a cluster can take without delaying its light clients depends on its machines. So the share rate has a
// factor, which rises while a flow waits and ticks are answered in their usual time, and falls with each late tick.
// Up to a factor of 1, the first late tick of a series does not count.
const (
	minShareFactor = 1.0 / 8
	maxShareFactor = 64
	// The logarithm of the factor rises by factorStep for a tick that is not late. It falls by latePenalty
	// such steps for a late one, times the ratio of its latency to the threshold, up to maxLateRatio.
	factorStep   = 0.01
	latePenalty  = 12
	maxLateRatio = 3
	// A tick is late after one tick interval more than lateRatio times the baseline. The
	// configured rate is not spare capacity, so congestedRatio applies up to a factor of 1.
	lateRatio, congestedRatio = 1.5, 2.25
	// Each tick moves the baseline toward its latency by one part in baselineDivisor, so it follows the median.
	baselineDivisor = 32
	// Its limit rises more slowly, because the heavy flows of other replicas are unknown.
	maxBaselineDivisor = 2048
	// A queue's report of a heavy flow holds for reportDuration.
	reportDuration = 250 * time.Millisecond
)

// SubmissionKind separates submissions whose usual latencies differ.
type SubmissionKind uint8

// Kinds of submissions, from the fastest to the slowest.
const (
	KindReads SubmissionKind = iota
	KindSmallWrites
	KindLargeWrites
	submissionKindCount
)

// baseline is the latency without heavy flows. Its limit does not rise while they may be the cause of a delay.
type baseline struct{ latency, limit time.Duration }

func (b *baseline) addSample(latency time.Duration, mayRise bool) {
	if b.latency == 0 {
		*b = baseline{latency, latency}
	}
	step := b.latency / baselineDivisor
	if latency < b.latency/2 {
		step = b.latency / 4
	}
	if b.latency += min(max(latency-b.latency, -step), step); mayRise {
		b.limit += b.limit / maxBaselineDivisor
	}
	*b = baseline{min(b.latency, b.limit), min(b.limit, b.latency*5/4)}
}

// ShareController sets the rate of the ShareQueues of one node. It is safe for concurrent use.
type ShareController struct {
	rate         int
	tickInterval time.Duration

	mutex  sync.Mutex
	factor float64
	// wasLate is that of the previous tick.
	wasLate   bool
	baselines [submissionKindCount]baseline
	// These follow the last flow that was heavy, that was so beside light clients, and that had to wait.
	heavyExpiry, sharingExpiry, limitingExpiry time.Duration
}

// NewShareController returns a controller whose factor is 1. A rate of 0 selects DefaultShareRate.
func NewShareController(rate int, tickInterval time.Duration) *ShareController {
	return &ShareController{rate: cmp.Or(rate, DefaultShareRate), tickInterval: tickInterval, factor: 1}
}

// GetFactor returns the multiple of the share rate that a flow now gets.
func (c *ShareController) GetFactor() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.factor
}

// GetTickCost returns the Demand.Cost that a flow now gets in one tick interval.
func (c *ShareController) GetTickCost() int {
	return int(float64(c.rate) * c.GetFactor() * c.tickInterval.Seconds())
}

// RecordLatency takes the time from a tick's fastest submission to its answer.
func (c *ShareController) RecordLatency(now time.Duration, kind SubmissionKind, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isLimiting := now < c.limitingExpiry
	c.baselines[kind].addSample(latency, now >= c.heavyExpiry || (isLimiting && c.factor == minShareFactor))
	allowedRatio := lateRatio
	if c.factor <= 1 {
		allowedRatio = congestedRatio
	}
	ratio, wasLate := float64(latency)/(allowedRatio*float64(c.baselines[kind].latency)+float64(c.tickInterval)), c.wasLate
	switch c.wasLate = ratio > 1; {
	case now >= c.heavyExpiry:
		c.factor = math.Pow(c.factor, 1-factorStep/4)
	case now >= c.sharingExpiry:
	case c.wasLate && !wasLate && c.factor <= 1: // A rate above the capacity leaves a queue, which delays the next tick too.
	case c.wasLate:
		c.factor = max(c.factor*math.Exp(-latePenalty*factorStep*min(ratio, maxLateRatio)), minShareFactor)
	case isLimiting:
		c.factor = min(c.factor*math.Exp(factorStep), maxShareFactor)
	}
}

// recordHeavyFlow says that a flow exceeds the configured rate.
func (c *ShareController) recordHeavyFlow(now time.Duration, hasLightClients, isWaiting bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.heavyExpiry = now + reportDuration; hasLightClients {
		c.sharingExpiry = c.heavyExpiry
	}
	if isWaiting {
		c.limitingExpiry = c.heavyExpiry
	}
}
