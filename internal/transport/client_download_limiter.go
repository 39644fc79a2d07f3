package transport

import (
	"bufio"
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/transport/framing"
)

// DownloadLimiter bounds the concurrent operations whose HTTP responses may be large. One that waits long for
// its response, as in the outage of a bucket, holds no memory, so it lets another start meanwhile.
type DownloadLimiter struct {
	startSlots, responseSlots *semaphore.Weighted
	stallDelay                time.Duration
}

// NewDownloadLimiter admits maxCount operations, besides those that have had no large response within stallDelay. At most maxCount of all receive one.
func NewDownloadLimiter(maxCount int64, stallDelay time.Duration) *DownloadLimiter {
	return &DownloadLimiter{semaphore.NewWeighted(maxCount), semaphore.NewWeighted(maxCount), stallDelay}
}

type downloadContextKey struct{}

// download is one admitted operation. Its hedges and retries share one response slot.
type download struct {
	limiter    *DownloadLimiter
	stallTimer *time.Timer

	mutex                       sync.Mutex
	hasResponseSlot, isReleased bool
}

// Acquire waits until an operation may start, and returns the context of its calls. release must follow unless it fails.
func (l *DownloadLimiter) Acquire(ctx context.Context) (_ context.Context, release func(), _ error) {
	if err := l.startSlots.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	releaseStartSlot := sync.OnceFunc(func() { l.startSlots.Release(1) })
	d := &download{limiter: l, stallTimer: time.AfterFunc(l.stallDelay, releaseStartSlot)}
	return context.WithValue(ctx, downloadContextKey{}, d), func() {
		d.stallTimer.Stop()
		releaseStartSlot()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.isReleased = true; d.hasResponseSlot {
			l.responseSlots.Release(1)
		}
	}, nil
}

// admitResponse waits until the response that has begun in reader may be read.
func admitResponse(ctx context.Context, reader *bufio.Reader) error {
	d, isLimited := ctx.Value(downloadContextKey{}).(*download)
	if !isLimited || hasSmallBody(reader) {
		return nil
	}
	d.stallTimer.Stop()
	d.mutex.Lock()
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
