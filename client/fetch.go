package client

import (
	"context"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/status"
	"github.com/tallyrod/tallyrod/internal/net/routing"
)

// getAge is time.Since that also counts the time for which the device slept, and any step of its clock.
func getAge(start time.Time) time.Duration { return status.GetAge(time.Now(), start) }

// sharedFetch makes one request on behalf of all the clients of a Network. The zero value is ready.
type sharedFetch[T any] struct {
	mutex  sync.Mutex
	latest *fetchResult[T]
}

// fetchResult is complete when done is closed.
type fetchResult[T any] struct {
	done       chan struct{}
	finishedAt time.Time
	value      T
	err        error
}

// start returns the running fetch, or one that finished within maxAge, successful or not. Otherwise it starts fetch.
func (s *sharedFetch[T]) start(maxAge time.Duration, fetch func() (T, error)) *fetchResult[T] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest != nil && (s.latest.finishedAt.IsZero() || getAge(s.latest.finishedAt) < maxAge) {
		return s.latest
	}
	result := &fetchResult[T]{done: make(chan struct{})}
	s.latest = result
	go func() {
		result.value, result.err = fetch()
		s.mutex.Lock()
		result.finishedAt = time.Now()
		s.mutex.Unlock()
		close(result.done)
	}()
	return result
}

func (r *fetchResult[T]) wait(ctx context.Context) (zero T, err error) {
	select {
	case <-r.done:
		return r.value, r.err
	case <-ctx.Done():
		return zero, routing.NewUnavailableError(ctx, nil)
	}
}
