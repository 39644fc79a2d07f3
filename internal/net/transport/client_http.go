package transport

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"

	"github.com/valyala/fasthttp"
)

// discardTimeout is how long the connection of a canceled call waits for its response.
// It outlasts a stall, whereas silenceTimeout is the delay after which the idle connections count as dead.
const discardTimeout, silenceTimeout = 30 * time.Second, 2 * time.Second

// httpPool sends one call per HTTP request. It keeps its own connections
// because fasthttp's clients cannot cancel a request.
type httpPool struct {
	*connPool
	maxResponseBytes int
}

func newHTTPPool(target target, options ClientOptions) *httpPool {
	p := &httpPool{newConnPool(target, cmp.Or(options.MaxConnections, 256), options.PrefersOneConnection), cmp.Or(options.MaxResponseBytes, framing.MaxMessageBytes)}
	p.connPool.discardResponse, p.hasDialBudget = p.discardResponse, options.HasDialBudget && options.PrefersOneConnection
	return p
}

func (p *httpPool) roundTrip(ctx context.Context, route string, request []byte) (response, error) {
	var encoded []byte
	if p.prefersOneConn && isShortCall(route, request) {
		encoded = append(p.appendHeader(ctx, make([]byte, 0, 256+len(request)), route, len(request)), request...)
	}
	for isRetry := false; ; isRetry = true {
		lease := p.acquireConn(ctx, encoded)
		if lease.err != nil {
			return response{}, lease.err
		}
		mayBeStale := lease.conn.isReused && !isRetry
		result, err := p.exchange(ctx, lease.conn, route, func() error {
			if lease.isSent {
				reportSent(ctx)
				return nil
			}
			return p.writeRequest(ctx, lease.conn, route, request)
		})
		if !mayBeStale || !p.shouldRetry(ctx, err) {
			return result, err
		}
	}
}

// shouldRetry reports whether the server may have closed a reused connection
// while it was idle. If so it closes the other idle ones, which are older.
func (p *httpPool) shouldRetry(ctx context.Context, err error) bool {
	if _, isUnanswered := errors.AsType[noResponseError](err); !isUnanswered || ctx.Err() != nil {
		return false
	}
	p.closeIdleConns()
	return true
}

// noResponseError is a failure before the first byte of a response.
type noResponseError struct{ error }

// exchange performs one call and then returns conn to the pool or closes it.
func (p *httpPool) exchange(ctx context.Context, conn *httpConn, route string, send func() error) (response, error) {
	stopInterruption := conn.interruptWhenDone(ctx)
	conn.stream.onProgress = getProgressCallback(ctx)
	// A server that refuses a large request responds and closes without reading
	// it, so the response is read even if the write fails.
	writeErr := send()
	result, keepAlive, err := p.readResponse(ctx, conn.reader)
	if conn.stream.onProgress = nil; !stopInterruption() {
		if _, isUnanswered := errors.AsType[noResponseError](err); isUnanswered && writeErr == nil {
			p.markDiscarding(conn, route)
			go p.discardResponse(conn)
			return result, err
		}
		keepAlive = keepAlive && conn.socket.SetDeadline(time.Time{}) == nil
	}
	p.releaseConn(conn, keepAlive && writeErr == nil)
	return result, err
}

// interruptWhenDone makes the end of ctx end a blocked read or write. A TLS connection can
// resume the read. stop returns false if that has happened, and the socket's deadline has passed.
func (c *httpConn) interruptWhenDone(ctx context.Context) (stop func() bool) {
	if ctx.Done() == nil {
		return func() bool { return true }
	}
	cancel := context.AfterFunc(ctx, func() {
		_ = c.socket.SetDeadline(time.Unix(1, 0)) // fails only if the socket is closed
		c.interrupted <- struct{}{}
	})
	return func() bool {
		isCanceled := cancel()
		if !isCanceled {
			<-c.interrupted
		}
		return isCanceled
	}
}

// discardResponse saves the connection of a canceled call. If each hedged call
// of an overload closed one, the handshakes would sustain the overload.
func (p *httpPool) discardResponse(conn *httpConn) {
	_ = conn.socket.SetDeadline(time.Now().Add(discardTimeout))
	defer time.AfterFunc(silenceTimeout, func() { p.closeIdleConnsIfSilent(silenceTimeout) }).Stop()
	_, keepAlive, _ := p.readResponse(context.Background(), conn.reader)
	p.releaseConn(conn, keepAlive && conn.socket.SetDeadline(time.Time{}) == nil)
}

func (p *httpPool) writeRequest(ctx context.Context, conn *httpConn, route string, request []byte) error {
	reportSent(ctx)
	writer := requestWriters.Get().(*bufio.Writer)
	defer requestWriters.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(&conn.stream)
	_, _ = writer.Write(p.appendHeader(ctx, writer.AvailableBuffer(), route, len(request))) // Flush reports any error
	_, _ = writer.Write(request)
	err := writer.Flush()
	if err == nil && isShortCall(route, request) {
		p.startPipeline(conn)
	}
	return err
}

var requestWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, framing.SmallMessageBytes) }}

func (p *httpPool) appendHeader(ctx context.Context, header []byte, route string, bodyBytes int) []byte {
	for _, part := range [...]string{
		"POST ", p.target.pathPrefix, route, " HTTP/1.1\r\nHost: ", p.target.hostHeader,
		"\r\nContent-Type: " + framing.ContentTypeBinary + "\r\nContent-Length: ",
	} {
		header = append(header, part...)
	}
	header = strconv.AppendInt(header, int64(bodyBytes), 10)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		header = strconv.AppendInt(append(header, "\r\n"+framing.TimeoutHeader+": "...), max(time.Until(deadline).Milliseconds(), 0)+1, 10)
	}
	return append(header, "\r\n\r\n"...)
}

func (p *httpPool) readResponse(ctx context.Context, reader *bufio.Reader) (result response, keepAlive bool, err error) {
	if _, err := reader.Peek(1); err != nil {
		return response{}, false, noResponseError{err}
	}
	if body := takeSmallResponse(reader, p.maxResponseBytes); body != nil {
		return response{status: framing.StatusOK, body: body}, true, nil
	}
	if err := admitResponse(ctx, reader); err != nil {
		return response{}, false, err
	}
	parsed := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(parsed)
	if err := parsed.ReadLimitBody(reader, p.maxResponseBytes); errors.Is(err, fasthttp.ErrBodyTooLarge) {
		return response{}, false, newResponseSizeError(p.maxResponseBytes)
	} else if err != nil {
		return response{}, false, err
	}
	lacksRefusalHeader := len(parsed.Header.Peek(framing.RefusalHeader)) == 0
	return response{status: parsed.StatusCode(), body: parsed.SwapBody(nil), lacksRefusalHeader: lacksRefusalHeader}, !parsed.ConnectionClose(), nil
}
