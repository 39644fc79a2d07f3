// Package queue hands items from many goroutines to one, in batches.
package queue

import (
	"context"
	"sync"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

// Queue is a first-in, first-out list whose Add never blocks. It has no limit
// of its own: each user bounds what it adds.
type Queue[T any] struct {
	wakeup chan struct{}
	mutex  sync.Mutex
	items  []T
	// taken is the result of the previous Take, whose memory the next one reuses.
	taken []T
}

// New returns an empty queue.
func New[T any]() *Queue[T] { return &Queue[T]{wakeup: make(chan struct{}, 1)} }

// Add appends item.
func (q *Queue[T]) Add(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	wasEmpty := len(q.items) == 1
	q.mutex.Unlock()
	if wasEmpty {
		wait.Notify(q.wakeup)
	}
}

// IsEmpty reports whether Take would return no item.
func (q *Queue[T]) IsEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items) == 0
}

// Ready receives a value when Take may have items.
func (q *Queue[T]) Ready() <-chan struct{} { return q.wakeup }

// Take removes all items. The result is valid until the next call.
func (q *Queue[T]) Take() []T {
	clear(q.taken)
	select {
	case <-q.wakeup: // It announces items that this call takes.
	default:
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.taken, q.items = q.items, q.taken[:0]
	return q.taken
}

// Consume passes the items to handle until ctx ends or handle fails.
func (q *Queue[T]) Consume(ctx context.Context, handle func([]T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.wakeup:
		}
		if items := q.Take(); len(items) > 0 {
			if err := handle(items); err != nil {
				return err
			}
			clear(items)
		}
	}
}
