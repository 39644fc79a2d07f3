package inbound

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	httpIdleTimeout    = 2 * time.Minute
	maxHTTPHeaderBytes = 8 << 10
	contentTypeText    = "text/plain; charset=utf-8"
)

type mount struct {
	prefix      []byte
	handler     http.Handler
	fastHandler fasthttp.RequestHandler
}

// Mount serves GET and HEAD requests whose path starts with prefix. The longest
// prefix applies, and handler receives the full path.
func (s *Server) Mount(prefix string, handler http.Handler) {
	s.mounts = append(s.mounts, mount{[]byte(prefix), handler, fasthttpadaptor.NewFastHTTPHandler(handler)})
	slices.SortStableFunc(s.mounts, func(a, b mount) int { return len(b.prefix) - len(a.prefix) })
}

func (s *Server) newHTTPServer() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:      s.serveHTTP,
		Concurrency:  math.MaxInt32, // admitConn bounds it
		ReadTimeout:  s.options.IOTimeout,
		WriteTimeout: s.options.IOTimeout,
		IdleTimeout:  httpIdleTimeout,
		// A streamed body is admitted against the limits before it is read.
		StreamRequestBody:            true,
		MaxRequestBodySize:           framing.SmallMessageBytes,
		DisablePreParseMultipartForm: true,
		ReadBufferSize:               maxHTTPHeaderBytes,
		WriteBufferSize:              8 << 10,
		NoDefaultServerHeader:        true,
		Logger:                       log.New(io.Discard, "", 0),
		ConnState: func(conn net.Conn, state fasthttp.ConnState) {
			conn.(*serverConn).betweenRequests = state == fasthttp.StateNew || state == fasthttp.StateIdle
		},
	}
}

func (s *Server) serveHTTP(request *fasthttp.RequestCtx) {
	conn := request.Conn().(*serverConn)
	header := &request.Response.Header
	header.Set(framing.AllowOriginHeader, "*")
	var err error
	switch {
	case request.IsPost():
		err = conn.servePost(request)
	case request.IsOptions():
		setPreflightHeaders(header.Set)
		request.SetStatusCode(http.StatusNoContent)
	case !request.IsGet() && !request.IsHead(), request.Request.Header.ContentLength() > 0, request.Request.Header.ContentLength() == -1:
		err = protocol.Errorf(protocol.CodeInvalid, "unsupported %q request: expected POST, or GET without a body", request.Method())
	case string(request.Path()) == framing.StreamPath:
		err = conn.serveUpgrade(request)
	default:
		var found *mount
		if found, err = conn.findMount(request.Path()); err == nil {
			err = conn.serveMount(found, request)
		}
	}
	if err != nil {
		status, body := encodeError(err)
		setHTTPStatus(header, status)
		request.SetBody(body)
	}
}

func setPreflightHeaders(setHeader func(name, value string)) {
	setHeader("Access-Control-Allow-Methods", "GET, POST")
	setHeader("Access-Control-Allow-Headers", "Content-Type, "+framing.TimeoutHeader)
	setHeader("Access-Control-Max-Age", "86400")
}

func setHTTPStatus(header *fasthttp.ResponseHeader, status uint16) {
	header.SetStatusCode(int(status))
	setContentType(header.Set, status)
}

func setContentType(setHeader func(name, value string), status uint16) {
	if status == framing.StatusOK {
		setHeader("Content-Type", framing.ContentTypeBinary)
		return
	}
	setHeader("Content-Type", contentTypeText)
	setHeader("X-Content-Type-Options", "nosniff")
	setHeader(framing.RefusalHeader, "1")
}

func (c *serverConn) serveUpgrade(request *fasthttp.RequestCtx) error {
	if offered := request.Request.Header.Peek("Upgrade"); string(offered) != framing.StreamProtocol {
		return protocol.Errorf(protocol.CodeInvalid, "unsupported Upgrade header %q: expected %q", offered, framing.StreamProtocol)
	}
	c.serveStream()
	_ = c.Close() // no HTTP response may follow the frames
	request.SetConnectionClose()
	return nil
}

func (c *serverConn) findMount(path []byte) (*mount, error) {
	for index := range c.server.mounts {
		if found := &c.server.mounts[index]; bytes.HasPrefix(path, found.prefix) {
			return found, c.server.filterCall(c.peer, string(found.prefix))
		}
	}
	return nil, cmp.Or(c.server.unknownRouteErr, protocol.Errorf(protocol.CodeNotFound, "unknown path %q", path))
}

// serveMount counts the response like that of a call.
func (c *serverConn) serveMount(found *mount, request *fasthttp.RequestCtx) error {
	if found.fastHandler(request); len(request.Response.Body()) <= framing.SmallMessageBytes {
		return nil
	}
	body := request.Response.SwapBody(nil)
	if err := c.admitMountResponse(len(body), request.Response.Header.Set); err != nil {
		return err
	}
	request.Response.SetBodyStream(c.newCountedBody(body), len(body))
	return nil
}

func (c *serverConn) admitMountResponse(size int, setHeader func(name, value string)) error {
	err := c.admitToMemory(size)
	if err != nil {
		setHeader("Cache-Control", "no-store") // The handler may have declared its response immutable.
		setHeader("Retry-After", "1")
	}
	return err
}

func (c *serverConn) servePost(request *fasthttp.RequestCtx) error {
	call, err := c.server.startCall(c, request.Path(), request.Request.Header.ContentLength())
	if err != nil {
		return err
	}
	call.setTimeout(string(request.Request.Header.Peek(framing.TimeoutHeader)))
	if body := request.RequestBodyStream(); body != nil {
		if isTruncated, err := call.readHTTPBody(c.newProgressReader(body, c.SetReadDeadline), request.Request.Header.ContentLength()); err != nil {
			if call.finish(); isTruncated {
				request.SetConnectionClose()
			}
			return err
		}
	}
	call.route.handler(call)
	select {
	case <-c.httpResponse.ready:
		c.httpResponse.moveTo(&request.Response)
		return nil
	case <-c.ctx.Done():
		request.SetConnectionClose()
		return c.ctx.Err()
	}
}

// readHTTPBody reads a body of limit bytes, or of an unknown length if limit is negative.
func (c *Call) readHTTPBody(body io.Reader, limit int) (isTruncated bool, err error) {
	chunked := limit < 0
	if chunked {
		limit = c.route.maxRequestBytes + 1
	}
	size, err := c.readRequest(&truncationReader{body}, limit)
	if _, refused := errors.AsType[*protocol.Error](err); refused {
		return false, err
	}
	if complete := chunked && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)); err != nil && !complete {
		return true, protocol.Errorf(protocol.CodeInvalid, "request body ends after %d bytes: %v", size, err)
	}
	return false, c.route.checkRequestSize(size)
}

// progressReader is the source of a transfer. It grants another IOTimeout after each
// framing.SmallMessageBytes, so that a slow transfer continues and a stalled one does not.
type progressReader struct {
	source      io.Reader
	conn        *serverConn
	setDeadline func(time.Time) error
	// remainingBytes are to be read before the next extension.
	remainingBytes int
}

func (c *serverConn) newProgressReader(source io.Reader, setDeadline func(time.Time) error) *progressReader {
	return &progressReader{source: source, conn: c, setDeadline: setDeadline}
}

func (c *serverConn) extendDeadline(setDeadline func(time.Time) error) error {
	c.markActive()
	return setDeadline(time.Now().Add(c.server.options.IOTimeout))
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes <= 0 {
		r.remainingBytes = framing.SmallMessageBytes
		if err := r.conn.extendDeadline(r.setDeadline); err != nil {
			return 0, err
		}
	}
	count, err := r.source.Read(buffer)
	r.remainingBytes -= count
	return count, err
}

var errTruncatedBody = errors.New("connection closed inside the body")

// truncationReader keeps a truncated chunked body distinguishable from a
// complete one after io.ReadFull, which reports both as io.ErrUnexpectedEOF.
type truncationReader struct{ io.Reader }

func (r *truncationReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errTruncatedBody
	}
	return count, err
}

// httpResponse passes the response of a connection's single outstanding call
// to the connection's goroutine.
type httpResponse struct {
	ready     chan struct{}
	status    uint16
	smallBody []byte // reused for the next call
	largeBody *countedBody
}

func (c *serverConn) setHTTPResponse(status uint16, body []byte) {
	if len(body) > framing.SmallMessageBytes {
		c.publishHTTPResponse(status, c.newCountedBody(body))
		return
	}
	c.httpResponse.smallBody = append(c.httpResponse.smallBody[:0], body...)
	c.publishHTTPResponse(status, nil)
}

// publishHTTPResponse wakes the connection's goroutine. That sends smallBody if largeBody is nil.
func (c *serverConn) publishHTTPResponse(status uint16, largeBody *countedBody) {
	c.httpResponse.status, c.httpResponse.largeBody = status, largeBody
	c.httpResponse.ready <- struct{}{}
	c.unpark()
}

func (r *httpResponse) moveTo(response *fasthttp.Response) {
	setHTTPStatus(&response.Header, r.status)
	if r.largeBody == nil {
		response.SetBodyRaw(r.smallBody)
		return
	}
	response.SetBodyStream(r.largeBody, r.largeBody.size)
	r.largeBody = nil
}

// countedBody is a copy of a response that counts in byteCounts.responses until it has
// been written or its connection has ended.
type countedBody struct {
	*progressReader
	size    int
	release context.CancelFunc
}

func (c *serverConn) newCountedBody(body []byte) *countedBody {
	ctx, release := context.WithCancel(c.ctx)
	countUntilDone(ctx, int64(len(body)), &c.getByteCounts().responses)
	return &countedBody{c.newProgressReader(bytes.NewReader(bytes.Clone(body)), c.SetWriteDeadline), len(body), release}
}

// countUntilDone adds size to each counter until ctx ends.
func countUntilDone(ctx context.Context, size int64, counters ...*atomic.Int64) {
	for _, counter := range counters {
		counter.Add(size)
		context.AfterFunc(ctx, func() { counter.Add(-size) })
	}
}

func (b *countedBody) Close() error {
	b.release()
	return nil
}
