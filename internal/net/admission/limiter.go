package admission

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// A node refuses a fraction of its anonymous calls that grows with its queue delay. A refusal costs about half as much as a
// read, so it is the retry time that removes load. Each connection's share follows its recent call count (journal/queue-delay.md).
const (
	// TargetDelay is the queue delay up to which nothing is refused. The fraction rises by 1 in each further fractionDelay.
	TargetDelay        = 50 * time.Millisecond
	fractionDelay      = 500 * time.Millisecond
	maxRefusedFraction = 0.75
	// The retry time is retryDelayRatio times the queue delay, less a random part of up to retrySpread.
	retryDelayRatio = 16
	retrySpread     = 0.95
	maxRetryTime    = 2 * time.Second
	// A call passes several queues, so it is answered in about handshakeDelayRatio times the queue delay.
	handshakeDelayRatio = 6
	maxHandshakeWait    = time.Second
	// A hedge has no TLS ticket, and starts below TargetDelay. From minHedgeDelay on, it waits for longer than the call that it would replace.
	hedgeDelayRatio             = 16
	minHedgeDelay, maxHedgeWait = 10 * time.Millisecond, 2 * time.Second
	// The queue delay is the lesser of the longest samples of two successive intervals.
	sampleInterval = 50 * time.Millisecond
	// A slow queue gives few samples, so each counts for its own duration, up to maxHoldTime.
	maxHoldTime = 500 * time.Millisecond
	// minCallsPerCore in each interval are always admitted, because other processes may cause the delay.
	minCallsPerCore = 25
	// usageDecayTime is the time constant of a Usage.
	usageDecayTime = time.Second
	// meanScoreCalls is the number of calls over which the mean score is taken.
	meanScoreCalls = 256
)

// ErrFull refuses a read for which a queue has no space, and ErrExpired one whose caller has stopped waiting.
var (
	ErrFull    = &protocol.Error{Code: protocol.CodeOverloaded, Message: "this node has too many unanswered reads", RetryAfter: 2 * TargetDelay}
	ErrExpired = protocol.Errorf(protocol.CodeUnavailable, "the caller's timeout passed while the read was queued")
)

// Priority orders the routes of a node under overload.
type Priority uint8

// Priorities. The zero value is the default.
const (
	PriorityNormal Priority = iota
	// PriorityLow is refused before any other.
	PriorityLow
	// PriorityHigh and PriorityUrgent are never refused to a connection with up to 15 and 127 such calls a second.
	PriorityHigh
	PriorityUrgent
	priorityCount
)

var usageWeights = [priorityCount]float64{PriorityLow: 16, PriorityNormal: 1, PriorityHigh: 1.0 / 16, PriorityUrgent: 1.0 / 128}

// Usage has the exponentially decaying counts of a connection's calls during an overload. Only one Limiter may access it.
type Usage struct {
	counts     [priorityCount]float64
	updateTime time.Duration
}

// addCall returns a score, to which the probability of the call's refusal is proportional.
func (u *Usage) addCall(now time.Duration, priority Priority) float64 {
	decay := math.Exp(-float64(max(now-u.updateTime, 0)) / float64(usageDecayTime))
	for index := range u.counts {
		u.counts[index] *= decay
	}
	u.counts[priority], u.updateTime = u.counts[priority]+1, now
	return max(u.counts[priority]*usageWeights[priority]-1, 0)
}

// Limiter is the admission rule of one node. Times are durations since any fixed origin. It is safe for concurrent use.
type Limiter struct {
	minCallCount int
	// These spare a node without overload the mutex. maxSample is that of the current interval.
	intervalEnd, maxSample, queueDelay atomic.Int64

	mutex sync.Mutex
	// heldSample counts until holdExpiry.
	heldSample, holdExpiry time.Duration
	callCount              int
	meanScore              float64
	random                 *rand.Rand
}

// NewLimiter returns a limiter whose queue delay is 0.
func NewLimiter(coreCount int, seed uint64) *Limiter {
	return &Limiter{minCallCount: minCallsPerCore * coreCount, random: rand.New(rand.NewPCG(seed, 0))}
}

// GetQueueDelay returns 0 if no call has arrived for a second.
func (l *Limiter) GetQueueDelay(now time.Duration) time.Duration {
	if now > time.Duration(l.intervalEnd.Load())+time.Second {
		return 0
	}
	return time.Duration(l.queueDelay.Load())
}

// GetHandshakeWait returns how long a new connection waits for its key exchange. Most of those in an overload are
// hedges, which their clients close once the open connection answers.
func (l *Limiter) GetHandshakeWait(now time.Duration) time.Duration {
	if delay := l.GetQueueDelay(now); delay > TargetDelay {
		return min(handshakeDelayRatio*delay, maxHandshakeWait)
	}
	return 0
}

// GetHedgeWait is GetHandshakeWait for a client of another edge or server. Its own node probably has the same queue, and then answers first.
func (l *Limiter) GetHedgeWait(now time.Duration) time.Duration {
	if delay := l.GetQueueDelay(now); delay > minHedgeDelay {
		return min(hedgeDelayRatio*delay, maxHedgeWait)
	}
	return 0
}

// RecordDelay takes the time for which some work has waited for the node's processors.
func (l *Limiter) RecordDelay(delay time.Duration) {
	for current := l.maxSample.Load(); int64(delay) > current && !l.maxSample.CompareAndSwap(current, int64(delay)); {
		current = l.maxSample.Load()
	}
}

// Advance must precede Admit. It reports whether an interval has started.
func (l *Limiter) Advance(now time.Duration) bool {
	end := l.intervalEnd.Load()
	if int64(now) < end || !l.intervalEnd.CompareAndSwap(end, int64(now+sampleInterval)) {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousSample := l.heldSample
	if sample := time.Duration(l.maxSample.Swap(0)); sample > l.heldSample || now >= l.holdExpiry {
		l.heldSample, l.holdExpiry = sample, now+min(sample, maxHoldTime)
	}
	l.queueDelay.Store(int64(min(l.heldSample, previousSample)))
	l.callCount = 0
	return true
}

// Admit returns 0 if it admits a call, and otherwise the time after which its caller may try again.
func (l *Limiter) Admit(now time.Duration, usage *Usage, priority Priority) (retryTime time.Duration) {
	delay := time.Duration(l.queueDelay.Load())
	if delay <= TargetDelay {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	score, fraction := usage.addCall(now, priority), min(float64(delay-TargetDelay)/float64(fractionDelay), maxRefusedFraction)
	l.meanScore += (score - l.meanScore) / meanScoreCalls
	if l.callCount++; l.callCount <= l.minCallCount || l.random.Float64()*l.meanScore >= fraction*score {
		return 0
	}
	// Without the random factor, the refused clients would leave the node idle and then return together.
	return scaleDuration(min(retryDelayRatio*delay, maxRetryTime), 1-retrySpread*l.random.Float64())
}
