package relay

import (
	"context"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

// Requests that wait at the aggregators for longer than batchTimeout take their capacity and are never answered. So the
// limit of pending requests falls with each batch that is slow enough to be hedged (journal/connection-admission.md).
const (
	slowBatchDuration = hedgeDelay - 50*time.Millisecond
	minPendingLimit   = 512
	// Only batches that fail lower the limit further, to minFailedLimit. Clients repeat those requests, which would keep slow aggregators
	// from ever finishing a batch in time. Below minPendingLimit, every other batch raises the limit, because others' load may make it slow.
	minFailedLimit = 32
	// The limit returns to its maximum after limitLifetime without a slow batch.
	limitLifetime = 5 * time.Second
)

// batcher gathers requests, and bounds those that are queued or in a running batch.
type batcher[Request any] struct {
	queued chan Request
	// filled is signaled when queued may hold fullCount requests.
	filled    chan struct{}
	fullCount int
	// hasFailed, if set, reports whether a handled batch has cost the aggregators work in vain.
	hasFailed func([]Request) bool

	// mutex guards the fields below.
	mutex                      sync.Mutex
	pendingCount, pendingLimit int
	slowBatchTime              time.Time
}

func newBatcher[Request any](fullCount, maxPendingCount int) *batcher[Request] {
	return &batcher[Request]{queued: make(chan Request, maxPendingCount), filled: make(chan struct{}, 1), fullCount: fullCount}
}

// add reports whether request is admitted. It never blocks.
func (b *batcher[Request]) add(request Request) bool {
	if !b.reserveSlot() {
		return false
	}
	if b.queued <- request; len(b.queued) >= b.fullCount {
		wait.Notify(b.filled)
	}
	return true
}

func (b *batcher[Request]) reserveSlot() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pendingCount >= b.pendingLimit && time.Since(b.slowBatchTime) > limitLifetime {
		b.pendingLimit = cap(b.queued)
	}
	if b.pendingCount >= b.pendingLimit {
		return false
	}
	b.pendingCount++
	return true
}

func (b *batcher[Request]) finishBatch(requestCount int, startTime time.Time, hasFailed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	limit := b.pendingLimit + (requestCount+7)/8
	switch duration := time.Since(startTime); {
	case hasFailed:
		limit, b.slowBatchTime = max(min(b.pendingLimit, b.pendingCount)-requestCount*3/4, minFailedLimit), time.Now()
	case b.pendingLimit < minPendingLimit && duration > slowBatchDuration:
		limit = b.pendingLimit + (requestCount+1)/2
	case b.pendingLimit < minPendingLimit:
		limit = b.pendingLimit + requestCount
	case duration > slowBatchDuration:
		limit, b.slowBatchTime = max(b.pendingLimit-requestCount*3/4, minPendingLimit), time.Now()
	}
	b.pendingCount, b.pendingLimit = b.pendingCount-requestCount, min(limit, cap(b.queued))
}

// waitForCount reports whether count requests, which is at least fullCount, are queued within timeout.
func (b *batcher[Request]) waitForCount(count int, timeout time.Duration) bool {
	for expired := time.After(timeout); len(b.queued) < count; {
		select {
		case <-b.filled:
		case <-expired:
			return false
		}
	}
	return true
}

// waitUntilFull returns after interval at the latest. A burst gets small batches for their
// latency, and steady traffic larger ones for their cost (journal/confirmation-cost.md).
func (b *batcher[Request]) waitUntilFull(interval time.Duration) {
	if !b.waitForCount(b.fullCount, interval/4) {
		b.waitForCount(2*b.fullCount, interval*3/4)
	}
}

// run starts handle for the queued requests until ctx ends: at once after a pause or for a full batch, and otherwise every interval.
func (b *batcher[Request]) run(ctx context.Context, interval time.Duration, handle func(context.Context, []Request)) {
	var batches sync.WaitGroup
	defer batches.Wait()
	for ; ctx.Err() == nil; b.waitUntilFull(interval) {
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
			startTime := time.Now()
			ctx, cancel := context.WithTimeout(ctx, batchTimeout)
			defer cancel()
			handle(ctx, batch)
			b.finishBatch(len(batch), startTime, b.hasFailed != nil && b.hasFailed(batch))
		})
	}
}
