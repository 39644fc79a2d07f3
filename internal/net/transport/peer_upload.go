package transport

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

const (
	minUploadBytesPerSecond = 256 << 10
	// maxUploadDuration ends a call that gets no answer while the peer accepts other requests.
	maxUploadDuration  = framing.MaxMessageBytes / minUploadBytesPerSecond * time.Second
	uploadPollInterval = 100 * time.Millisecond
)

// Upload is Call for a large request, or one that may wait behind it. It ends once the requests to this
// peer, which share one connection, are timeout behind minUploadBytesPerSecond or have paused for timeout.
func (p *Peer) Upload(ctx context.Context, route string, request []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout+maxUploadDuration)
	defer cancel()
	ctx, stopTimer := WithProgressTimeout(ctx, timeout, minUploadBytesPerSecond)
	defer stopTimer()
	go p.pool.(*streamPool).reportSentBytes(ctx)
	return p.callWithTimeoutCause(ctx, route, request)
}

// reportSentBytes reports each decrease of the first stream's queue as progress, until ctx ends.
func (p *streamPool) reportSentBytes(ctx context.Context) {
	for previousBytes := int64(0); ctx.Err() == nil; time.Sleep(uploadPollInterval) {
		if stream := p.slots[0].Load(); stream != nil {
			queuedBytes := stream.writer.QueuedBytes.Load()
			if queuedBytes < previousBytes {
				reportProgress(ctx, int(previousBytes-queuedBytes))
			}
			previousBytes = queuedBytes
		}
	}
}
