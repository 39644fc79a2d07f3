//go:build !linux

package wait

import (
	"context"
	"time"
)

// PreciseTimer uses the timers of the Go runtime, which only epoll rounds to milliseconds.
type PreciseTimer struct{ done <-chan struct{} }

// NewPreciseTimer returns a timer for one goroutine. The end of ctx ends all of its sleeps.
func NewPreciseTimer(ctx context.Context) (*PreciseTimer, error) {
	return &PreciseTimer{ctx.Done()}, nil
}

// Sleep waits for duration, or until the timer's context ends.
func (t *PreciseTimer) Sleep(duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-t.done:
	}
	return nil
}

// Close releases the timer.
func (*PreciseTimer) Close() {}
