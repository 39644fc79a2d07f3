package routing

import (
	"container/list"
	"context"
	"sync"
)

const (
	minCallLimit = 16
	// callsPerIncrease calls that are not refused raise the limit by one. A refusal lowers
	// it by one, so an overloaded cluster refuses about one call for that many answers.
	callsPerIncrease = 8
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
	// waiters holds a channel for each waiting call, which is closed when the call may start.
	waiters list.List
}

func (l *Limiter) hasCapacity() bool {
	return (l.MaxCallCount == 0 || l.callCount < l.MaxCallCount) && (l.scaledLimit == 0 || l.callCount < l.scaledLimit/callsPerIncrease)
}

// Acquire waits until a call may start; Release must follow unless it fails.
// A call with an earlier refusal precedes the other waiters.
func (l *Limiter) Acquire(ctx context.Context, refusal error) error {
	l.mutex.Lock()
	if l.hasCapacity() {
		l.callCount++
		l.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	waiter := l.waiters.PushBack(granted)
	if refusal != nil {
		l.waiters.MoveToFront(waiter)
	}
	l.mutex.Unlock()

	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-granted:
		l.callCount--
		l.admitWaiters()
	default:
		l.waiters.Remove(waiter)
	}
	return NewUnavailableError(ctx, refusal)
}

// Release ends a call, which a server refused as overloaded if isOverloaded is set.
func (l *Limiter) Release(isOverloaded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount--
	if isOverloaded {
		l.scaledLimit = max(l.callCount, minCallLimit) * callsPerIncrease
	} else if l.scaledLimit > 0 {
		l.scaledLimit++
	}
	l.admitWaiters()
}

func (l *Limiter) admitWaiters() {
	for l.waiters.Len() > 0 && l.hasCapacity() {
		l.callCount++
		close(l.waiters.Remove(l.waiters.Front()).(chan struct{}))
	}
}
