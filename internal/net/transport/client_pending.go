package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// maxStartedBytes is the largest request that fits an idle socket's buffer, so that sending it cannot block.
const maxStartedBytes = 8 << 10

// PendingCall is [Client.Call] in steps. The usual call then needs no context,
// timer or goroutine of its own, and one goroutine can have several in flight.
// Its methods must not run concurrently.
type PendingCall struct {
	client  *Client
	route   string
	request []byte
	// conn carries the request from Start until the response is read.
	conn     *httpConn
	writeErr error
	// streamCall does the same if its stream is not nil.
	streamCall streamCall
	// body is not nil once Await has read the response.
	body []byte
}

// Start sends request if it can without blocking, and otherwise leaves that to
// Finish. The caller must call Finish unless Await returns the response, and
// must not modify request until then.
func (c *Client) Start(ctx context.Context, route string, request []byte) PendingCall {
	call := PendingCall{client: c, route: route, request: request}
	if cmp.Or(ctx.Err(), framing.CheckRequest(route, len(request)), c.filterCall(route)) != nil {
		return call
	}
	switch pool := c.pool.(type) {
	case *streamPool:
		reportSent(ctx) // No call of a stream waits for the response to another.
		call.streamCall = pool.selectStream().startCall(route, request)
	case *httpPool:
		if len(request) > maxStartedBytes {
			break
		}
		if call.conn = pool.takeIdleConn(); call.conn != nil {
			call.writeErr = pool.writeRequest(ctx, call.conn, route, request)
		}
	}
	return call
}

// IsSent reports whether the request is on its way and unanswered.
func (p *PendingCall) IsSent() bool { return p.conn != nil || p.streamCall.stream != nil }

// Await returns the response if it is a success, over HTTP a small one, that arrives before deadline and the end of ctx.
// In any other case it returns false, possibly at once, and the outcome is left to Finish.
func (p *PendingCall) Await(ctx context.Context, deadline time.Time) (response []byte, isComplete bool) {
	if p.streamCall.stream != nil {
		p.awaitStream(ctx, deadline)
	} else if p.conn != nil && p.writeErr == nil {
		p.awaitHTTP(ctx, deadline)
	}
	if p.body == nil || p.client.filterCall(p.route) != nil {
		return nil, false
	}
	return p.body, true
}

func (p *PendingCall) awaitHTTP(ctx context.Context, deadline time.Time) {
	conn, pool := p.conn, p.client.pool.(*httpPool)
	_ = conn.socket.SetReadDeadline(deadline) // fails only if the socket is closed, and then so does the read
	stopInterruption := conn.interruptWhenDone(ctx)
	p.body = takeSmallResponse(conn.reader, pool.maxResponseBytes)
	if stopInterruption() {
		_ = conn.socket.SetReadDeadline(time.Time{})
	} else {
		_ = conn.socket.SetDeadline(time.Time{})
	}
	if p.body != nil {
		pool.releaseConn(conn, true)
		p.conn = nil
	}
}

var awaitTimers = sync.Pool{New: func() any { return time.NewTimer(time.Hour) }}

func (p *PendingCall) awaitStream(ctx context.Context, deadline time.Time) {
	timer := awaitTimers.Get().(*time.Timer)
	timer.Reset(time.Until(deadline))
	hasResult := p.streamCall.await(ctx, timer.C)
	timer.Stop()
	awaitTimers.Put(timer)
	if result := p.streamCall.result; hasResult && result.err == nil && result.response.status == framing.StatusOK {
		p.body, p.streamCall = result.response.body, streamCall{}
	}
}

// Finish returns what [Client.Call] would. After an error, calling it again repeats the request.
func (p *PendingCall) Finish(ctx context.Context) ([]byte, error) {
	conn, body, started := p.conn, p.body, p.streamCall
	p.conn, p.body, p.streamCall = nil, nil, streamCall{}
	switch {
	case body != nil:
		return p.client.convertResult(ctx, p.route, response{status: framing.StatusOK, body: body}, nil)
	case started.stream != nil:
		result, err := started.finish(ctx)
		return p.client.convertResult(ctx, p.route, result, err)
	case conn == nil:
		return p.client.Call(ctx, p.route, p.request)
	}
	pool := p.client.pool.(*httpPool)
	result, err := pool.exchange(ctx, conn, p.route, func() error { return p.writeErr })
	if pool.shouldRetry(ctx, err) {
		result, err = pool.roundTrip(ctx, p.route, p.request)
	}
	return p.client.convertResult(ctx, p.route, result, err)
}

// takeSmallResponse returns the body of a response with status 200 that fits
// reader's buffer and keeps the connection open. For anything else, errors
// included, it returns nil and consumes nothing.
func takeSmallResponse(reader *bufio.Reader, maxBodyBytes int) []byte {
	if _, err := reader.Peek(1); err != nil {
		return nil
	}
	buffered, _ := reader.Peek(reader.Buffered())
	headerBytes, bodyBytes := parsePlainHeader(buffered)
	if headerBytes == 0 || bodyBytes > min(maxBodyBytes, reader.Size()-headerBytes) {
		return nil
	}
	message, err := reader.Peek(headerBytes + bodyBytes)
	if err != nil {
		return nil
	}
	body := allocateBody(bodyBytes)
	copy(body, message[headerBytes:])
	_, _ = reader.Discard(len(message)) // cannot fail after Peek
	return body
}

// parsePlainHeader returns the lengths of a status 200 header and of its body.
// It returns zeros unless Content-Length is the only field that affects the framing.
func parsePlainHeader(data []byte) (headerBytes, bodyBytes int) {
	rest, isOK := bytes.CutPrefix(data, []byte("HTTP/1.1 200 OK\r\n"))
	for lengthCount := 0; isOK; {
		var line []byte
		if line, rest, isOK = bytes.Cut(rest, []byte("\r\n")); isOK && len(line) == 0 && lengthCount == 1 {
			return len(data) - len(rest), bodyBytes
		}
		switch name, value, _ := bytes.Cut(line, []byte(": ")); string(name) {
		case "Content-Length":
			length, err := strconv.ParseUint(string(value), 10, 16)
			bodyBytes, lengthCount, isOK = int(length), lengthCount+1, isOK && err == nil
		case "Content-Type", "Date", "Server", framing.AllowOriginHeader:
			isOK = isOK && bytes.IndexByte(value, '\n') < 0
		default:
			isOK = false
		}
	}
	return 0, 0
}
