package routing

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// maxTimePerByte is the slowest transfer that counts as progress: about 16 KiB/s.
	maxTimePerByte = 60 * time.Microsecond
	// The buffers on a path may hold maxBufferedBytes that were reported as sent, and pass them on at about 256 KiB/s.
	maxBufferedBytes = 4 << 20
	drainTimePerByte = 4 * time.Microsecond
)

// getDrainTime returns how long a transfer of byteCount bytes so far may go on without a report.
func getDrainTime(byteCount int) time.Duration {
	return time.Duration(min(byteCount, maxBufferedBytes)) * drainTimePerByte
}

type timeoutContextKey struct{}

// timeoutContext ends at a deadline that transfers postpone.
type timeoutContext struct {
	context.Context
	parent  context.Context
	timeout time.Duration
	// pause may be nil.
	pause *Pause

	mutex sync.Mutex
	timer *time.Timer
	// pauseDuration is the part of pause that the deadlines include.
	pauseDuration time.Duration
	// latestDeadline is what the bytes so far allow at maxTimePerByte.
	deadline, latestDeadline time.Time
}

// WithDefaultTimeout returns a context that ends after timeout, unless parent has a deadline.
// A large transfer of a [Call] postpones that end for as long as it makes progress, and so does the [Pause] of parent.
func WithDefaultTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, hasDeadline := parent.Deadline(); hasDeadline {
		return parent, func() {}
	}
	ctx, cancel := context.WithCancelCause(parent)
	pause, _ := parent.Value(pauseContextKey{}).(*Pause)
	deadline := time.Now().Add(timeout)
	c := &timeoutContext{Context: ctx, parent: parent, timeout: timeout, pause: pause, pauseDuration: pause.GetDuration(), deadline: deadline, latestDeadline: deadline}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timer = time.AfterFunc(timeout, func() {
		if !c.postponeTimer() {
			cancel(context.DeadlineExceeded)
		}
	})
	return c, func() { c.timer.Stop(); cancel(nil) }
}

// postponeTimer restarts the timer if the pause has moved the deadline, and reports whether it has.
func (c *timeoutContext) postponeTimer() bool {
	const minDelay = 10 * time.Millisecond
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isPostponed := c.includePause() || time.Until(c.deadline) > 0
	if isPostponed && c.Context.Err() == nil {
		c.timer.Reset(max(time.Until(c.deadline), minDelay))
	}
	return isPostponed
}

// includePause moves the deadlines by the growth of the pause, and reports whether it has grown. The caller holds the mutex.
func (c *timeoutContext) includePause() bool {
	growth := c.pause.GetDuration() - c.pauseDuration
	c.deadline, c.latestDeadline, c.pauseDuration = c.deadline.Add(growth), c.latestDeadline.Add(growth), c.pauseDuration+growth
	return growth > 0
}

func (c *timeoutContext) Deadline() (time.Time, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.includePause()
	return c.deadline, true
}

func (c *timeoutContext) Err() error { return getContextError(c.Context) }

func (c *timeoutContext) Value(key any) any {
	if key == (timeoutContextKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// recordProgress restarts the timeout after a transfer has grown by addedBytes to byteCount, as far as its rate allows.
func (c *timeoutContext) recordProgress(addedBytes, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latestDeadline = c.latestDeadline.Add(time.Duration(addedBytes) * maxTimePerByte)
	now := time.Now()
	if remaining := min(c.timeout+getDrainTime(byteCount), c.latestDeadline.Sub(now)); remaining > c.deadline.Sub(now) && c.timer.Stop() {
		c.deadline = now.Add(remaining)
		c.timer.Reset(remaining)
	}
}

// revokeDrainTime lets the timeout end as if it had just restarted, unless it ends sooner.
func (c *timeoutContext) revokeDrainTime() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Until(c.deadline) > c.timeout && c.timer.Stop() {
		c.deadline = time.Now().Add(c.timeout)
		c.timer.Reset(c.timeout)
	}
}

// limitWait returns a context and a deadline that together end a wait with ctx or after
// delay. A default timeout becomes part of the deadline, which is cheaper to watch.
func limitWait(ctx context.Context, delay time.Duration) (context.Context, time.Time) {
	now := time.Now()
	if timeout, isDefault := ctx.(*timeoutContext); isDefault {
		deadline, _ := timeout.Deadline()
		return timeout.parent, now.Add(min(delay, deadline.Sub(now)))
	}
	return ctx, now.Add(delay)
}

// getContextError is ctx.Err, but is context.DeadlineExceeded also below an expired timeoutContext.
func getContextError(ctx context.Context) error {
	err := ctx.Err()
	if err != nil && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}
