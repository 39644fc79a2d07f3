package inbound

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// The inline path serves the common HTTP request, a small POST that arrives
// whole on a persistent connection, on the poller's goroutine with shared
// buffers. The connection's own goroutine takes over for any other request, and to
// send a large response or an error other than an overload. Until that first happens, it has none.

const (
	inlineResponsePrefix = "HTTP/1.1 200 OK\r\n" + framing.AllowOriginHeader + ": *\r\nContent-Type: " + framing.ContentTypeBinary + "\r\nContent-Length: "
	inlineOverloadPrefix = "HTTP/1.1 429 Too Many Requests\r\n" + framing.AllowOriginHeader + ": *\r\nContent-Type: " + contentTypeText +
		"\r\nX-Content-Type-Options: nosniff\r\n" + framing.RefusalHeader + ": 1\r\nContent-Length: "
)

// inlineState belongs to the poller from enqueue until it sends on released or starts a call.
type inlineState struct {
	socket *polledConn
	// active says that a response must go through the poller.
	active   bool
	released chan error
	// isParked says that the connection has no goroutine.
	isParked atomic.Bool
	// unparsed holds bytes that the poller read and the general server has not.
	unparsed []byte
	pipeline pipeline
}

// inlineOutbox holds the connections that return to a poller, each with a response, which may be empty.
type inlineOutbox struct {
	responses []inlineResponse
	data      []byte
	// isAnnounced says that the poller has been woken for responses.
	isAnnounced bool
}

type inlineResponse struct {
	conn *serverConn
	end  int // in inlineOutbox.data
}

func (o inlineOutbox) reset() inlineOutbox {
	clear(o.responses)
	return inlineOutbox{responses: o.responses[:0], data: o.data[:0]}
}

type inlineScratch struct {
	buffer [framing.SmallMessageBytes]byte
	source bytes.Reader
	reader *bufio.Reader
	header fasthttp.RequestHeader
}

// scratchPool serves the goroutines other than a poller's.
var scratchPool = sync.Pool{New: func() any { return new(inlineScratch) }}

// enqueueResponse hands conn to the poller, which sends body and then awaits the next request.
func (p *poller) enqueueResponse(conn *serverConn, prefix string, body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outbox.data = p.appendResponse(p.outbox.data, prefix, body)
	p.enqueueLocked(conn, true)
}

// enqueue hands conn to the poller, which awaits its next request. A pausing poller is woken only if isUrgent.
func (p *poller) enqueue(conn *serverConn, isUrgent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.enqueueLocked(conn, isUrgent)
}

func (p *poller) enqueueLocked(conn *serverConn, isUrgent bool) {
	p.outbox.responses = append(p.outbox.responses, inlineResponse{conn, len(p.outbox.data)})
	if p.blocked || isUrgent && !p.outbox.isAnnounced {
		p.outbox.isAnnounced = true
		p.wakeLocked()
	}
}

func (p *poller) appendResponse(data []byte, prefix string, body []byte) []byte {
	data = strconv.AppendInt(append(data, prefix...), int64(len(body)), 10)
	return append(append(data, *p.headerSuffix.Load()...), body...)
}

// setDate sets the Date field of inline responses.
func (p *poller) setDate(now time.Time) {
	p.headerSuffix.Store(new("\r\nDate: " + string(fasthttp.AppendHTTPDate(nil, now)) + "\r\n\r\n"))
}

// getInlinePrefix returns "" for a response that the connection's goroutine must send.
func getInlinePrefix(status uint16, body []byte) string {
	switch {
	case status == uint16(protocol.CodeOverloaded):
		return inlineOverloadPrefix
	case status == framing.StatusOK && len(body) <= framing.SmallMessageBytes:
		return inlineResponsePrefix
	}
	return ""
}

// respondInline ends the head of the pipeline, and reports whether it has taken the response.
func (c *serverConn) respondInline(status uint16, body []byte) bool {
	if c.inline == nil || !c.inline.active {
		return false
	}
	hasBacklog, socket := c.inline.pipeline.setHeadRunning(false), c.inline.socket
	prefix := getInlinePrefix(status, body)
	if prefix == "" {
		return false
	}
	if !c.server.writesDirectly {
		socket.poller.enqueueResponse(c, prefix, body)
		return true
	}
	scratch := scratchPool.Get().(*inlineScratch)
	defer scratchPool.Put(scratch)
	if c.writeInline(socket.poller.appendResponse(scratch.buffer[:0], prefix, body), time.Now()) {
		socket.poller.enqueue(c, hasBacklog)
	}
	return true
}

// endPipelineHead precedes a response that the connection's goroutine sends.
func (c *serverConn) endPipelineHead() {
	if c.inline != nil && c.inline.active {
		c.inline.pipeline.setHeadRunning(false)
	}
}

// writeInline sends response, or else returns false and the connection to its goroutine.
func (c *serverConn) writeInline(response []byte, now time.Time) bool {
	_, err := c.Write(c.appendStoredResponses(slices.Clip(response)))
	if _ = c.inline.socket.SetReadDeadline(now.Add(httpIdleTimeout)); err != nil || len(c.inline.socket.unsent) > 0 {
		c.transferToGoroutine(err)
		return false
	}
	return true
}

// markStarted ends the wait of PollRequests for a new connection.
func (c *serverConn) markStarted() {
	if c.inline != nil {
		c.inline.socket.hasReader.Store(false)
		wait.Notify(c.inline.socket.idle)
	}
}

func (c *serverConn) markStream() {
	if c.inline != nil {
		c.inline.socket.hasReader.Store(true)
		c.inline.socket.isNodeStream = c.isRegistered.Load()
	}
}

func (c *serverConn) readAfterInline(buffer []byte) (int, error) {
	inline := c.inline
	for c.betweenRequests && len(inline.unparsed) == 0 {
		if c.transferToPoller(); c.waitWhileInline() != nil {
			return 0, io.EOF // the general server would answer any other error with status 400
		}
	}
	if len(inline.unparsed) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, inline.unparsed)
	inline.unparsed = inline.unparsed[count:]
	return count, nil
}

func (c *serverConn) transferToPoller() {
	c.inline.active, c.inline.socket.nonblocking = true, true
	c.inline.socket.poller.enqueue(c, true)
}

// park starts the first call of a new connection, leaves that to the poller, and reports whether its goroutine must end.
// That saves a stack and the general server's buffers, which most connections never need (journal/edges.md).
func (c *serverConn) park() bool {
	if c.inline == nil {
		return false
	}
	_ = c.SetReadDeadline(time.Now().Add(c.server.options.IOTimeout)) // never fails on a polledConn
	c.inline.active, c.inline.socket.nonblocking = true, true
	scratch := scratchPool.Get().(*inlineScratch)
	if c.readInline(scratch) {
		c.inline.socket.poller.enqueue(c, false)
	}
	scratchPool.Put(scratch)
	c.markStarted()
	if c.inline.isParked.Store(true); c.ctx.Err() != nil || len(c.inline.released)+len(c.httpResponse.ready) > 0 {
		c.unpark()
	}
	return true
}

// unpark starts the goroutine of a parked connection. It must follow each event that ends waitWhileInline.
func (c *serverConn) unpark() {
	if c.inline == nil || !c.inline.isParked.CompareAndSwap(true, false) {
		return
	}
	go func() {
		if c.waitWhileInline() == nil {
			_ = c.server.httpServer.ServeConn(c) // an error concerns this client alone
		}
		c.release()
	}()
}

// transferToGoroutine returns the connection to its goroutine, which closes it unless err is nil.
func (c *serverConn) transferToGoroutine(err error) {
	if err != nil && c.inline.isParked.CompareAndSwap(true, false) {
		c.release()
		return
	}
	c.inline.released <- err
	c.unpark()
}

// waitWhileInline waits until the poller needs this goroutine, and does what was needed.
func (c *serverConn) waitWhileInline() error {
	inline := c.inline
	var response *fasthttp.Response
	select {
	case <-c.ctx.Done():
		return c.ctx.Err()
	case err := <-inline.released:
		if err != nil {
			return err
		}
	case <-c.httpResponse.ready:
		response = fasthttp.AcquireResponse()
		defer fasthttp.ReleaseResponse(response)
		response.Header.Set(framing.AllowOriginHeader, "*")
		c.httpResponse.moveTo(response)
	}
	inline.active = false
	// The general server does not restart the read deadline for the first request that it sees.
	deadline := time.Now().Add(c.server.options.IOTimeout)
	if len(inline.unparsed) > 0 {
		_ = c.SetReadDeadline(deadline) // never fails on a polledConn
	}
	err := errors.Join(c.SetWriteDeadline(deadline), inline.socket.resumeBlocking())
	if err != nil || response == nil {
		return err
	}
	writer := bufio.NewWriter(c.Conn)
	if err := response.Write(writer); err != nil {
		return err
	}
	return errors.Join(writer.Flush(), c.SetReadDeadline(time.Now().Add(httpIdleTimeout)))
}

// serveInline runs one round: it reads the requests that have arrived and sends the queued responses.
func (p *poller) serveInline(ready []*polledConn, outbox inlineOutbox, now time.Time) {
	start := 0
	for _, response := range outbox.responses {
		if conn := response.conn; response.end == start || conn.writeInline(outbox.data[start:response.end], now) {
			// A request may be buffered, or its event already consumed.
			conn.inline.socket.isAwaited = conn.readInline(&p.scratch)
		}
		start = response.end
	}
	for _, socket := range ready {
		if socket.isAwaited {
			socket.isAwaited = socket.owner.readInline(&p.scratch)
		} else {
			socket.owner.readAhead(&p.scratch)
		}
	}
}

// readInline starts the connection's next call or releases the connection, unless no request has arrived.
func (c *serverConn) readInline(scratch *inlineScratch) (isIdle bool) {
	if c.advancePipeline(scratch) {
		return false
	}
	count, err := c.Conn.Read(scratch.buffer[:])
	hasUnsent := len(c.inline.socket.unsent) > 0
	switch {
	case count == 0 && err == unix.EAGAIN && !hasUnsent: //nolint:errorlint // polledConn returns a bare Errno
		return true
	case count == 0 && !errors.Is(err, unix.EAGAIN):
		c.transferToGoroutine(err)
	case hasUnsent || !c.startInlineCall(scratch, count):
		c.inline.unparsed = bytes.Clone(scratch.buffer[:count])
		c.transferToGoroutine(nil)
	}
	return false
}

// startInlineCall starts or refuses a call if the first byteCount bytes of scratch are exactly one common request.
func (c *serverConn) startInlineCall(scratch *inlineScratch, byteCount int) bool {
	request, isCommon := c.parseInlineRequest(scratch, byteCount)
	if request.err != nil {
		c.sendError(0, request.err)
	} else if isCommon {
		c.inline.pipeline.setHeadRunning(true)
		request.runHandler(scratch)
		c.readAhead(scratch)
	}
	return isCommon
}

// inlineRequest is an admitted call whose body is in an inlineScratch, or the error that refuses it.
type inlineRequest struct {
	call *Call
	err  error
}

func (c *serverConn) parseInlineRequest(scratch *inlineScratch, byteCount int) (request inlineRequest, isCommon bool) {
	if scratch.source.Reset(scratch.buffer[:byteCount]); scratch.reader == nil {
		scratch.reader = bufio.NewReaderSize(nil, len(scratch.buffer))
	}
	scratch.reader.Reset(&scratch.source)
	header := &scratch.header
	if header.Read(scratch.reader) != nil || !header.IsPost() || !header.IsHTTP11() || header.ConnectionClose() ||
		header.ContentLength() != scratch.reader.Buffered() || byteCount-header.ContentLength() > maxHTTPHeaderBytes ||
		len(header.Peek("Expect")) > 0 || len(header.Host()) == 0 {
		return request, false
	}
	call, err := c.server.startCall(c, header.RequestURI(), header.ContentLength())
	if protocol.HasCode(err, protocol.CodeNotFound) {
		return request, false // the general server normalizes the path
	}
	if err == nil {
		call.setTimeout(string(header.Peek(framing.TimeoutHeader)))
	}
	return inlineRequest{call, err}, true
}

func (r inlineRequest) runHandler(scratch *inlineScratch) {
	if _, err := r.call.readRequest(scratch.reader, scratch.header.ContentLength()); err != nil {
		r.call.Fail(err)
	} else {
		r.call.route.handler(r.call)
	}
}
