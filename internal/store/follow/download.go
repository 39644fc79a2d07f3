package follow

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Hedged requests fetch the same page. On a slow link the copies would share the bandwidth, so a Transfer cancels the redundant ones.

const (
	// A download below minDownloadBytesPerSecond falls behind its timeout.
	minDownloadBytesPerSecond = 8 << 10
	// A download is compared with the others after comparisonDelay. If it is canceled, its source is skipped for redundantBackoffMillis.
	comparisonDelay        = 2 * time.Second
	redundantBackoffMillis = 15_000
)

var errRedundant = errors.New("another source is further with the page")

// download is a running call of an Attempt. Only an HTTP call counts its bytes.
type download struct {
	endpoint  protocol.Endpoint
	startTime time.Time
	byteCount atomic.Int64
	cancel    context.CancelCauseFunc
}

func (d *download) getBytesPerSecond() float64 {
	return float64(d.byteCount.Load()) / time.Since(d.startTime).Seconds()
}

// isAheadOf reports whether d is receiving a large page, and other is not expected to overtake it.
func (d *download) isAheadOf(other *download) bool {
	const minByteCount = 32 << 10
	return d.byteCount.Load() > max(minByteCount, other.byteCount.Load()) && 2*d.getBytesPerSecond() > other.getBytesPerSecond()
}

// callSource sends one request, whose timeout the bytes of its response extend.
func (t *Transfer) callSource(ctx context.Context, timeout time.Duration, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
	running := &download{endpoint: endpoint, startTime: time.Now()}
	ctx, running.cancel = context.WithCancelCause(ctx)
	defer running.cancel(nil)
	ctx = transport.WithProgress(ctx, func(byteCount int) { running.byteCount.Add(int64(byteCount)) })
	ctx, cancel := transport.WithProgressTimeout(ctx, timeout, minDownloadBytesPerSecond)
	defer cancel()
	t.downloads.Store(running, nil)
	defer t.downloads.Delete(running)
	if err := t.Call(ctx, endpoint, route, request, response); err != nil {
		return SourceError{cmp.Or(context.Cause(ctx), err)}
	}
	return nil
}

// cancelRedundantDownloads counts a source's unverified bytes only against those that have failed at least as often, as all do on a congested link.
// The caller holds mutex.
func (t *Transfer) cancelRedundantDownloads() {
	for key := range t.downloads.Range {
		for otherKey := range t.downloads.Range {
			ahead, other := key.(*download), otherKey.(*download)
			if ahead.endpoint != other.endpoint && !t.selector.hasFailedMore(ahead.endpoint, other.endpoint) && time.Since(other.startTime) > comparisonDelay && ahead.isAheadOf(other) {
				other.cancel(errRedundant)
				t.downloads.Delete(other)
			}
		}
	}
}
