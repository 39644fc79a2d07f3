package inbound

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/transport/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// The inline path serves the common HTTP request, a small POST that arrives
// whole on a persistent connection, on the poller's goroutine with shared
// buffers. The connection's own goroutine takes over for any other request, and to
// send an error or a large response. Until that first happens, it has none.

const inlineResponsePrefix = "HTTP/1.1 200 OK\r\n" + framing.AllowOriginHeader + ": *\r\nContent-Type: " + framing.ContentTypeBinary + "\r\nContent-Length: "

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
}

// inlineOutbox holds the connections that return to a poller, each with a response, which may be empty.
type inlineOutbox struct {
	responses []inlineResponse
	data      []byte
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

// enqueue hands conn to the poller, which sends body if there is a response and then awaits the next request.
func (p *poller) enqueue(conn *serverConn, hasResponse bool, body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	outbox := &p.outbox
	if hasResponse {
		outbox.data = strconv.AppendInt(append(outbox.data, inlineResponsePrefix...), int64(len(body)), 10)
		outbox.data = append(append(outbox.data, p.headerSuffix...), body...)
	}
	if outbox.responses = append(outbox.responses, inlineResponse{conn, len(outbox.data)}); len(outbox.responses) == 1 {
		p.wakeLocked()
	}
}

// setDate sets the Date field of inline responses. The caller holds p.mutex.
func (p *poller) setDate(now time.Time) {
	p.headerSuffix = append(fasthttp.AppendHTTPDate(append(p.headerSuffix[:0], "\r\nDate: "...), now), "\r\n\r\n"...)
}

func (c *serverConn) respondInline(status uint16, body []byte) bool {
	if c.inline == nil || !c.inline.active || status != framing.StatusOK || len(body) > framing.SmallMessageBytes {
		return false
	}
	c.inline.socket.poller.enqueue(c, true, body)
	return true
}

func (c *serverConn) markStream() {
	if c.inline != nil {
		c.inline.socket.isStream.Store(true)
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
	c.inline.socket.poller.enqueue(c, false, nil)
}

// park leaves a new connection to the poller, and reports whether its goroutine must end.
// That saves a stack and the general server's buffers, which most connections never need (journal/edges.md).
func (c *serverConn) park() bool {
	if c.inline == nil {
		return false
	}
	_ = c.SetReadDeadline(time.Now().Add(c.server.options.IOTimeout)) // never fails on a polledConn
	c.transferToPoller()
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
		conn, socket := response.conn, response.conn.inline.socket
		var err error
		if response.end > start {
			_, err = conn.Write(outbox.data[start:response.end])
			start, _ = response.end, socket.SetReadDeadline(now.Add(httpIdleTimeout))
		}
		if err != nil || len(socket.unsent) > 0 {
			conn.transferToGoroutine(err)
			continue
		}
		p.readInline(conn) // a request may be buffered, or its event already consumed
	}
	for _, socket := range ready {
		if socket.awaiting != nil {
			p.readInline(socket.awaiting)
		}
	}
}

// readInline starts the connection's next call, keeps waiting for one, or releases the connection.
func (p *poller) readInline(conn *serverConn) {
	inline, buffer := conn.inline, p.scratch.buffer[:]
	inline.socket.awaiting = nil
	count, err := conn.Conn.Read(buffer)
	switch {
	case count == 0 && err == unix.EAGAIN && len(inline.socket.unsent) == 0: //nolint:errorlint // polledConn returns a bare Errno
		inline.socket.awaiting = conn
	case count == 0 && !errors.Is(err, unix.EAGAIN):
		conn.transferToGoroutine(err)
	case len(inline.socket.unsent) > 0 || !p.startInlineCall(conn, buffer[:count]):
		inline.unparsed = bytes.Clone(buffer[:count])
		conn.transferToGoroutine(nil)
	}
}

// startInlineCall starts or refuses a call if data is exactly one common request.
func (p *poller) startInlineCall(conn *serverConn, data []byte) bool {
	scratch := &p.scratch
	if scratch.source.Reset(data); scratch.reader == nil {
		scratch.reader = bufio.NewReaderSize(nil, len(scratch.buffer))
	}
	scratch.reader.Reset(&scratch.source)
	header := &scratch.header
	if header.Read(scratch.reader) != nil || !header.IsPost() || !header.IsHTTP11() || header.ConnectionClose() ||
		header.ContentLength() != scratch.reader.Buffered() || len(data)-header.ContentLength() > maxHTTPHeaderBytes ||
		len(header.Peek("Expect")) > 0 || len(header.Host()) == 0 {
		return false
	}
	call, err := conn.server.startCall(conn, header.RequestURI(), header.ContentLength())
	if protocol.HasCode(err, protocol.CodeNotFound) {
		return false // the general server normalizes the path
	} else if err != nil {
		conn.sendError(0, err)
	} else if _, err := call.readRequest(scratch.reader, header.ContentLength()); err != nil {
		call.Fail(err)
	} else {
		call.route.handler(call)
	}
	return true
}
