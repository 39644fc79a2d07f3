package transport

import (
	"context"
	"net"
)

// progressChunkBytes is how much of a large request is written between two reports.
const progressChunkBytes = 64 << 10

type progressContextKey struct{}

// WithProgress returns a context under which an HTTP call reports each part of its request
// that the socket has accepted and each part of its response. onProgress must not block.
func WithProgress(ctx context.Context, onProgress func(byteCount int)) context.Context {
	return context.WithValue(ctx, progressContextKey{}, onProgress)
}

// getProgressCallback returns nil without WithProgress.
func getProgressCallback(ctx context.Context) func(byteCount int) {
	onProgress, _ := ctx.Value(progressContextKey{}).(func(int))
	return onProgress
}

func reportProgress(ctx context.Context, byteCount int) {
	if onProgress := getProgressCallback(ctx); onProgress != nil {
		onProgress(byteCount)
	}
}

type sentContextKey struct{}

// WithSentCallback returns a context under which a call runs onSent each time that no later call can precede its request on a connection.
// onSent must not block.
func WithSentCallback(ctx context.Context, onSent func()) context.Context {
	return context.WithValue(ctx, sentContextKey{}, onSent)
}

func reportSent(ctx context.Context) {
	if onSent, found := ctx.Value(sentContextKey{}).(func()); found {
		onSent()
	}
}

// progressConn reports the transfers of the call that holds the connection.
type progressConn struct {
	net.Conn
	onProgress func(byteCount int) // nil between calls
	// onLargeResponse is called when responseBytes, which each call resets, reaches maxBlockingBytes.
	onLargeResponse func()
	responseBytes   int
}

func (c *progressConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.responseBytes += count; c.responseBytes >= maxBlockingBytes && c.responseBytes-count < maxBlockingBytes {
		c.onLargeResponse()
	}
	if count > 0 && c.onProgress != nil {
		c.onProgress(count)
	}
	return count, err
}

func (c *progressConn) Write(data []byte) (written int, err error) {
	if c.onProgress == nil {
		return c.Conn.Write(data)
	}
	for written < len(data) && err == nil {
		var count int
		count, err = c.Conn.Write(data[written:min(len(data), written+progressChunkBytes)])
		written += count
		c.onProgress(count)
	}
	return written, err
}
