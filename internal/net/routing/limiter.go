package routing

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// Below slowStartLimit, each call that is not refused raises the limit by one.
	slowStartLimit = 16
	// Above it, callsPerIncrease such calls do. A refusal lowers the limit
	// by one, so an overloaded cluster refuses about one call for that many answers.
	callsPerIncrease = 8
	// An overload lasts until overloadMemory after the latest retry time, or after a slow read within slowMemory of that. There is no slow start in it, and a read waits for
	// at most maxReadQueueDelay. A longer backlog would prolong the overload by the reads' whole timeout.
	overloadMemory, maxReadQueueDelay = 5 * time.Second, 2 * time.Second
	// A session has up to maxSessionCalls unanswered reads. In an overload, a retry time or a read that takes over maxSessionDelay sets its limit to 1.
	// After briefOverload, it fails new reads during each retry time, and others wait for at most maxSessionDelay (journal/flash-crowd.md).
	maxSessionCalls                = 64
	briefOverload, maxSessionDelay = maxReadQueueDelay, 500 * time.Millisecond
)

// Limiter bounds the concurrent calls of a process to what the servers have
// admitted. Further calls wait in order, which costs the servers nothing,
// whereas each retry costs a refusal (journal/separate-machines.md).
// The zero value has no limit until the first refusal.
type Limiter struct {
	// MaxCallCount, unless it is 0, applies also without a refusal.
	MaxCallCount int

	mutex     sync.Mutex
	callCount int
	// scaledLimit is the limit times callsPerIncrease, or 0 for none.
	scaledLimit int
	waiters     list.List // of *limiterWaiter
	// refusal is nil outside an overload. Its retry time ends at the uptime retryAt.
	refusal                             error
	overloadStart, overloadEnd, retryAt time.Duration
	// isLasting says that the overload of a session has exceeded briefOverload.
	isLasting bool
	// nextRetryTime, unless it is nil, is closed by the next recordRetryTime.
	nextRetryTime chan struct{}
}

type limiterWaiter struct {
	// result receives nil when the call may start.
	result chan error
	// queuedAt is an uptime.
	queuedAt time.Duration
	isRetry  bool
	// isAdmitted says that the call counts in Limiter.callCount, whose mutex guards it.
	isAdmitted bool
}

func (l *Limiter) hasCapacity() bool {
	return (l.MaxCallCount == 0 || l.callCount < l.MaxCallCount) && (l.scaledLimit == 0 || l.callCount < l.scaledLimit/callsPerIncrease)
}

// Acquire waits until a call may start; Release must follow unless it fails.
// A call with an earlier refusal precedes the other waiters.
func (l *Limiter) Acquire(ctx context.Context, refusal error) error {
	l.mutex.Lock()
	if l.isLasting && refusal == nil && ReadUptime() < l.retryAt {
		defer l.mutex.Unlock()
		return newShedError(l.refusal)
	}
	if l.hasCapacity() {
		l.callCount++
		l.mutex.Unlock()
		return nil
	}
	waiter := &limiterWaiter{result: make(chan error, 1), queuedAt: ReadUptime(), isRetry: refusal != nil}
	element := l.waiters.PushBack(waiter)
	if refusal != nil {
		l.waiters.MoveToFront(element)
	}
	l.mutex.Unlock()

	select {
	case err := <-waiter.result:
		return err
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.admitWaitersAndUnlock()
	if l.waiters.Remove(element); waiter.isAdmitted {
		l.callCount--
	}
	return NewUnavailableError(ctx, refusal)
}

// Release ends a call, and lowers the limit, to no less than slowStartLimit, if isOverloaded is set.
func (l *Limiter) Release(isOverloaded bool) { l.finishCall(isOverloaded, 0) }

func (l *Limiter) finishCall(isOverloaded bool, latency time.Duration) {
	l.mutex.Lock()
	defer l.admitWaitersAndUnlock()
	l.callCount--
	switch isSlow := l.refusal != nil && l.updateOverload(ReadUptime(), latency); {
	case isSlow:
	case isOverloaded:
		l.scaledLimit = max(l.callCount, slowStartLimit) * callsPerIncrease
	case l.scaledLimit >= slowStartLimit*callsPerIncrease || l.refusal != nil:
		l.scaledLimit++
	case l.scaledLimit > 0:
		l.scaledLimit += callsPerIncrease
	}
}

// updateOverload takes the latency of a read in an overload, and reports whether that prolongs it. The caller holds the mutex.
func (l *Limiter) updateOverload(now, latency time.Duration) (isSlow bool) {
	if isSlow = latency > maxSessionDelay && now <= l.overloadEnd && now < l.retryAt+slowMemory && l.isSession(); isSlow {
		l.extendOverload(now)
	} else if now > l.overloadEnd {
		l.refusal, l.isLasting = nil, false
	}
	if l.isLasting {
		l.shedWaiters(now)
	}
	return isSlow
}

func (l *Limiter) isSession() bool { return l.callCount+l.waiters.Len() <= maxSessionCalls }

// extendOverload records that the node is overloaded until the uptime until. The caller holds the mutex.
func (l *Limiter) extendOverload(until time.Duration) {
	if l.isSession() {
		l.scaledLimit = callsPerIncrease
	}
	l.overloadEnd, l.isLasting = max(l.overloadEnd, until+overloadMemory), l.isSession() && until-l.overloadStart > briefOverload
}

// recordRefusal lowers the limit while the refused call keeps its slot, so that new calls wait for its retry time too.
func (l *Limiter) recordRefusal() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := l.callCount
	if l.scaledLimit > 0 {
		limit = min(limit, l.scaledLimit/callsPerIncrease)
	}
	l.scaledLimit = max(limit-1, 1) * callsPerIncrease
}

// reacquire makes a refused call wait while more calls run than the limit allows. After an error, the call has no slot.
func (l *Limiter) reacquire(ctx context.Context, refusal error) error {
	l.mutex.Lock()
	if l.callCount <= l.scaledLimit/callsPerIncrease {
		l.mutex.Unlock()
		return nil
	}
	l.callCount--
	l.mutex.Unlock()
	return l.Acquire(ctx, refusal)
}

// recordRetryTime follows recordRefusal for a read whose refusal has a retry time.
func (l *Limiter) recordRetryTime(refusal error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := ReadUptime()
	if l.refusal == nil || now > l.overloadEnd {
		l.overloadStart = now
	}
	l.refusal, l.retryAt = refusal, max(l.retryAt, now+getRetryAfter(refusal))
	l.extendOverload(l.retryAt)
	if l.shedWaiters(now); l.nextRetryTime != nil {
		close(l.nextRetryTime)
		l.nextRetryTime = nil
	}
}

// getMaxQueueDelay returns how long a read may wait unsent. The caller holds the mutex.
func (l *Limiter) getMaxQueueDelay(now time.Duration) time.Duration {
	switch {
	case l.refusal == nil || now > l.overloadEnd:
		return never
	case !l.isLasting:
		return maxReadQueueDelay
	case now < l.retryAt:
		return 0
	}
	return maxSessionDelay
}

func (l *Limiter) isOverloaded(now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getMaxQueueDelay(now) != never
}

// checkUnsentCall fails a call beyond the limit that has waited too long for a connection, or returns the signal for a session to check it again.
func (l *Limiter) checkUnsentCall(startedAt, now time.Duration) (<-chan struct{}, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now-startedAt >= l.getMaxQueueDelay(now) && l.callCount > l.scaledLimit/callsPerIncrease {
		return nil, newShedError(l.refusal)
	}
	if !l.isSession() { // Waking thousands of calls at each refusal would sustain the overload.
		return nil, nil
	}
	if l.nextRetryTime == nil {
		l.nextRetryTime = make(chan struct{})
	}
	return l.nextRetryTime, nil
}

// shedWaiters fails the calls that have waited too long. The caller holds the mutex.
func (l *Limiter) shedWaiters(now time.Duration) {
	maxDelay := l.getMaxQueueDelay(now)
	for next := l.waiters.Front(); next != nil; {
		element, waiter := next, next.Value.(*limiterWaiter)
		if next = next.Next(); now-waiter.queuedAt >= maxDelay {
			l.waiters.Remove(element)
			waiter.result <- newShedError(l.refusal)
		} else if !waiter.isRetry {
			return
		}
	}
}

// admitWaitersAndUnlock wakes the admitted calls without the mutex, because each wake-up may take a system call.
func (l *Limiter) admitWaitersAndUnlock() {
	admitted := make([]*limiterWaiter, 0, 2)
	for l.waiters.Len() > 0 && l.hasCapacity() {
		waiter := l.waiters.Remove(l.waiters.Front()).(*limiterWaiter)
		l.callCount, waiter.isAdmitted, admitted = l.callCount+1, true, append(admitted, waiter)
	}
	l.mutex.Unlock()
	for _, waiter := range admitted {
		waiter.result <- nil
	}
}
