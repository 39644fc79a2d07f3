package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

// batcher gathers requests, and bounds those that are queued or in a running batch.
type batcher[Request any] struct {
	queued       chan Request
	pendingCount atomic.Int64
	// filled is signaled when queued may hold fullCount requests.
	filled    chan struct{}
	fullCount int
}

func newBatcher[Request any](fullCount, maxPendingCount int) *batcher[Request] {
	return &batcher[Request]{queued: make(chan Request, maxPendingCount), filled: make(chan struct{}, 1), fullCount: fullCount}
}

// add reports whether request is admitted. It never blocks.
func (b *batcher[Request]) add(request Request) bool {
	if b.pendingCount.Add(1) > int64(cap(b.queued)) {
		b.pendingCount.Add(-1)
		return false
	}
	if b.queued <- request; len(b.queued) >= b.fullCount {
		wait.Notify(b.filled)
	}
	return true
}

// waitUntilFull returns when fullCount requests are queued, or after timeout.
func (b *batcher[Request]) waitUntilFull(timeout time.Duration) {
	for expired := time.After(timeout); len(b.queued) < b.fullCount; {
		select {
		case <-b.filled:
		case <-expired:
			return
		}
	}
}

// run starts handle for the queued requests until ctx ends: at once after a pause or for a full batch, and otherwise every interval.
func (b *batcher[Request]) run(ctx context.Context, interval time.Duration, handle func(context.Context, []Request)) {
	var batches sync.WaitGroup
	defer batches.Wait()
	for ; ; b.waitUntilFull(interval) {
		var batch []Request
		select {
		case <-ctx.Done():
			return
		case first := <-b.queued:
			batch = append(batch, first)
		}
		for range len(b.queued) {
			batch = append(batch, <-b.queued)
		}
		batches.Go(func() {
			defer b.pendingCount.Add(-int64(len(batch)))
			ctx, cancel := context.WithTimeout(ctx, batchTimeout)
			defer cancel()
			handle(ctx, batch)
		})
	}
}
