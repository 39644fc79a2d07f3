package transport

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// WithProgressTimeout returns a context for HTTP calls that ends once their transfer is timeout behind
// minBytesPerSecond, or has paused for timeout. Its [context.Cause] then matches [context.DeadlineExceeded].
func WithProgressTimeout(ctx context.Context, timeout time.Duration, minBytesPerSecond int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var mutex sync.Mutex // guards deadline
	deadline := time.Now().Add(timeout)
	timer := time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("no response, or one slower than %d bytes per second: %w", minBytesPerSecond, context.DeadlineExceeded))
	})
	onProgress := getProgressCallback(ctx)
	return WithProgress(ctx, func(byteCount int) {
		if onProgress != nil {
			onProgress(byteCount)
		}
		mutex.Lock()
		defer mutex.Unlock()
		remaining := min(timeout, time.Until(deadline)+time.Duration(byteCount)*time.Second/time.Duration(minBytesPerSecond))
		deadline = time.Now().Add(remaining)
		timer.Reset(remaining)
	}), func() { timer.Stop(); cancel(nil) }
}
