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
}

func newBatcher[Request any](maxPendingCount int) *batcher[Request] {
	return &batcher[Request]{queued: make(chan Request, maxPendingCount)}
}

// add reports whether request is admitted. It never blocks.
func (b *batcher[Request]) add(request Request) bool {
	if b.pendingCount.Add(1) > int64(cap(b.queued)) {
		b.pendingCount.Add(-1)
		return false
	}
	b.queued <- request
	return true
}

// run starts handle for the queued requests, at once after a pause and otherwise every interval, until ctx ends.
func (b *batcher[Request]) run(ctx context.Context, interval time.Duration, handle func(context.Context, []Request)) {
	var batches sync.WaitGroup
	defer batches.Wait()
	for ; ; _ = wait.Sleep(ctx, interval) {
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
