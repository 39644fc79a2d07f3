package routing

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
)

const (
	// Below slowStartLimit, each call that is not refused raises the limit by one.
	slowStartLimit = 16
	// Above it, callsPerIncrease such calls do. A refusal lowers the limit
	// by one, so an overloaded cluster refuses about one call for that many answers.
	callsPerIncrease = 8
	// maxReadQueueDelay bounds the backlog of reads, which would otherwise prolong an overload by their whole timeout.
	maxReadQueueDelay = 2 * time.Second
	// Once retry times at most overloadMemory apart span briefOverload, a client with up to maxSessionCalls unanswered reads
	// fails new ones during each. If they waited, the node would get its whole load a little later (journal/queue-delay.md).
	briefOverload, overloadMemory = maxReadQueueDelay, 5 * time.Second
	maxSessionCalls               = 64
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
	// refusal fails new calls until the uptime retryAt, unless it is nil.
	refusal                error
	overloadStart, retryAt time.Duration
}

type limiterWaiter struct {
	// result receives nil when the call may start.
	result chan error
	// queuedAt is an uptime, or never for a retry.
	queuedAt time.Duration
}

func (l *Limiter) hasCapacity() bool {
	return (l.MaxCallCount == 0 || l.callCount < l.MaxCallCount) && (l.scaledLimit == 0 || l.callCount < l.scaledLimit/callsPerIncrease)
}

// Acquire waits until a call may start; Release must follow unless it fails.
// A call with an earlier refusal precedes the other waiters.
func (l *Limiter) Acquire(ctx context.Context, refusal error) error {
	l.mutex.Lock()
	if l.refusal != nil && refusal == nil && ReadUptime() < l.retryAt {
		defer l.mutex.Unlock()
		return fmt.Errorf("%w: %w", clienterror.ErrUnavailable, l.refusal)
	}
	if l.hasCapacity() {
		l.callCount++
		l.mutex.Unlock()
		return nil
	}
	waiter := &limiterWaiter{result: make(chan error, 1), queuedAt: ReadUptime()}
	element := l.waiters.PushBack(waiter)
	if refusal != nil {
		waiter.queuedAt = never
		l.waiters.MoveToFront(element)
	}
	l.mutex.Unlock()

	select {
	case err := <-waiter.result:
		return err
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(waiter.result) == 0 {
		l.waiters.Remove(element)
	} else if <-waiter.result == nil {
		l.callCount--
		l.admitWaiters()
	}
	return NewUnavailableError(ctx, refusal)
}

// Release ends a call, and lowers the limit, to no less than slowStartLimit, if isOverloaded is set.
func (l *Limiter) Release(isOverloaded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount--
	switch {
	case isOverloaded:
		l.scaledLimit = max(l.callCount, slowStartLimit) * callsPerIncrease
	case l.scaledLimit >= slowStartLimit*callsPerIncrease:
		l.scaledLimit++
	case l.scaledLimit > 0:
		l.scaledLimit += callsPerIncrease
	}
	l.admitWaiters()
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

// shedWaiters takes a refusal with a retry time. It fails the new calls that have waited for maxReadQueueDelay, or all in a lasting overload.
func (l *Limiter) shedWaiters(refusal error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := ReadUptime()
	if l.retryAt == 0 || now > l.retryAt+overloadMemory {
		l.overloadStart = now
	}
	l.refusal, l.retryAt = nil, max(l.retryAt, now+getRetryAfter(refusal))
	if l.retryAt-l.overloadStart > briefOverload && l.callCount+l.waiters.Len() <= maxSessionCalls {
		l.refusal = refusal
	}
	for next := l.waiters.Front(); next != nil; {
		element, waiter := next, next.Value.(*limiterWaiter)
		if next = next.Next(); waiter.queuedAt == never {
			continue
		}
		if now-waiter.queuedAt < maxReadQueueDelay && l.refusal == nil {
			return
		}
		l.waiters.Remove(element)
		waiter.result <- fmt.Errorf("%w: %w", clienterror.ErrUnavailable, refusal)
	}
}

func (l *Limiter) admitWaiters() {
	for l.waiters.Len() > 0 && l.hasCapacity() {
		l.callCount++
		l.waiters.Remove(l.waiters.Front()).(*limiterWaiter).result <- nil
	}
}
