package transport

import (
	"bufio"
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// stallRecheckInterval is how often an operation beyond its stall delay checks whether the transfers have ended.
const stallRecheckInterval = 10 * time.Millisecond

// DownloadLimiter bounds the concurrent operations whose HTTP responses may be large. One that waits long for
// its response, as in the outage of a bucket, holds no memory, so it lets another start meanwhile.
type DownloadLimiter struct {
	startSlots, responseSlots *semaphore.Weighted
	getStallDelay             func() time.Duration
	// transferCount counts the operations that hold a response slot.
	transferCount atomic.Int64
}

// NewDownloadLimiter admits maxCount operations, besides those that have had no large response within getStallDelay(),
// which must exceed the round trips of a new connection. At most maxResponseCount of all receive one.
func NewDownloadLimiter(maxCount, maxResponseCount int64, getStallDelay func() time.Duration) *DownloadLimiter {
	return &DownloadLimiter{startSlots: semaphore.NewWeighted(maxCount), responseSlots: semaphore.NewWeighted(maxResponseCount), getStallDelay: getStallDelay}
}

type downloadContextKey struct{}

// download is one admitted operation. Its hedges and retries share one response slot.
type download struct {
	limiter          *DownloadLimiter
	releaseStartSlot func()

	mutex                                         sync.Mutex
	stallTimer                                    *time.Timer
	hasLargeResponse, hasResponseSlot, isReleased bool
}

// Acquire waits until an operation may start, and returns the context of its calls. release must follow unless it fails.
func (l *DownloadLimiter) Acquire(ctx context.Context) (_ context.Context, release func(), _ error) {
	if err := l.startSlots.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	d := &download{limiter: l, releaseStartSlot: sync.OnceFunc(func() { l.startSlots.Release(1) })}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stallTimer = time.AfterFunc(l.getStallDelay(), d.checkStall)
	return context.WithValue(ctx, downloadContextKey{}, d), d.releaseSlots, nil
}

// checkStall releases the start slot unless a transfer is running, behind which the response may wait in the link's queue.
func (d *download) checkStall() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.hasLargeResponse || d.isReleased:
	case d.limiter.transferCount.Load() > 0:
		d.stallTimer.Reset(stallRecheckInterval)
	default:
		d.releaseStartSlot()
	}
}

func (d *download) releaseSlots() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stallTimer.Stop()
	d.releaseStartSlot()
	if d.isReleased = true; d.hasResponseSlot {
		d.limiter.transferCount.Add(-1)
		d.limiter.responseSlots.Release(1)
	}
}

// admitResponse waits until the response that has begun in reader may be read.
func admitResponse(ctx context.Context, reader *bufio.Reader) error {
	d, isLimited := ctx.Value(downloadContextKey{}).(*download)
	if !isLimited || hasSmallBody(reader) {
		return nil
	}
	d.mutex.Lock()
	d.hasLargeResponse = true
	hasSlot := d.hasResponseSlot
	if d.mutex.Unlock(); hasSlot {
		return nil
	}
	if err := d.limiter.responseSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasResponseSlot || d.isReleased {
		d.limiter.responseSlots.Release(1)
	} else {
		d.limiter.transferCount.Add(1)
	}
	d.hasResponseSlot = true
	return nil
}

// hasSmallBody consumes nothing. It returns false if the buffered bytes do not state the length.
func hasSmallBody(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered())
	var header fasthttp.ResponseHeader
	return header.Read(bufio.NewReader(bytes.NewReader(buffered))) == nil && header.ContentLength() >= 0 && header.ContentLength() <= framing.SmallMessageBytes
}
