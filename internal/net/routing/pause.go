package routing

import (
	"context"
	"sync"
	"time"
)

type pauseContextKey struct{}

// Pause measures time that does not count against a default timeout, because the client spends it outside the service. Its zero value is ready.
type Pause struct {
	mutex    sync.Mutex
	duration time.Duration
	// startedAt is zero unless Run is running.
	startedAt time.Time
}

// WithPause returns a context under which pause postpones the result of WithDefaultTimeout.
func WithPause(ctx context.Context, pause *Pause) context.Context {
	return context.WithValue(ctx, pauseContextKey{}, pause)
}

// Run counts the time that function takes. Calls must not overlap.
func (p *Pause) Run(function func()) {
	p.mutex.Lock()
	p.startedAt = time.Now()
	p.mutex.Unlock()
	function()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.duration, p.startedAt = p.duration+time.Since(p.startedAt), time.Time{}
}

// GetDuration returns the time so far, including that of a running call. It returns 0 if p is nil.
func (p *Pause) GetDuration() time.Duration {
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startedAt.IsZero() {
		return p.duration
	}
	return p.duration + time.Since(p.startedAt)
}
