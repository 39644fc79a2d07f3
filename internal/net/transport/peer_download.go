package transport

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

const (
	minDownloadBytesPerSecond = 16 << 10
	// maxDownloadDuration ends a call that gets no answer while the peer sends large responses to others.
	maxDownloadDuration = framing.MaxMessageBytes / minDownloadBytesPerSecond * time.Second
	// downloadPartBytes is how much of a larger response on a stream is read between two reports.
	downloadPartBytes = 16 << 10
)

// Download is Call for a large response. It ends once the large responses from this peer, which
// share one connection, are timeout behind minDownloadBytesPerSecond or have paused for timeout.
func (p *Peer) Download(ctx context.Context, route string, request []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, maxDownloadDuration)
	defer cancel()
	ctx, stopTimer := WithProgressTimeout(ctx, timeout, minDownloadBytesPerSecond)
	defer stopTimer()
	downloads := &p.pool.(*streamPool).downloads
	downloads.Store(ctx, nil)
	defer downloads.Delete(ctx)
	return p.callWithTimeoutCause(ctx, route, request)
}

// callWithTimeoutCause is Call for a context of WithProgressTimeout, whose own error is only context.Canceled.
func (p *Peer) callWithTimeoutCause(ctx context.Context, route string, request []byte) ([]byte, error) {
	response, err := p.Call(ctx, route, request)
	if err != nil && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		err = context.Cause(ctx)
	}
	return response, err
}

// readBody fills body from reader, and reports the parts of a large one to each Download.
func (p *streamPool) readBody(reader io.Reader, body []byte) error {
	for part := range slices.Chunk(body, downloadPartBytes) {
		if _, err := io.ReadFull(reader, part); err != nil {
			return err
		} else if len(body) > downloadPartBytes {
			for ctx := range p.downloads.Range {
				reportProgress(ctx.(context.Context), len(part))
			}
		}
	}
	return nil
}
