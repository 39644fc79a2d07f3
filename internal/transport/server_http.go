package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	contentTypeBinary = "application/octet-stream"
	// Routes use no cookies or other ambient credentials, so any origin may call them.
	allowOriginHeader  = "Access-Control-Allow-Origin"
	httpIdleTimeout    = 2 * time.Minute
	maxHTTPHeaderBytes = 8 << 10
	// minHTTPBytesPerSecond extends the timeout of a large request.
	minHTTPBytesPerSecond = 128 << 10
)

type mount struct {
	prefix  []byte
	handler fasthttp.RequestHandler
}

// Mount serves GET and HEAD requests whose path starts with prefix. The longest
// prefix applies, and handler receives the full path.
func (s *Server) Mount(prefix string, handler http.Handler) {
	s.mounts = append(s.mounts, mount{[]byte(prefix), fasthttpadaptor.NewFastHTTPHandler(handler)})
	slices.SortStableFunc(s.mounts, func(a, b mount) int { return len(b.prefix) - len(a.prefix) })
}

func (s *Server) newHTTPServer() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:      s.serveHTTP,
		Concurrency:  s.options.MaxConnections,
		ReadTimeout:  s.options.IOTimeout,
		WriteTimeout: s.options.IOTimeout,
		IdleTimeout:  httpIdleTimeout,
		// A streamed body is admitted against the limits before it is read.
		StreamRequestBody:            true,
		MaxRequestBodySize:           smallMessageBytes,
		DisablePreParseMultipartForm: true,
		ReadBufferSize:               maxHTTPHeaderBytes,
		WriteBufferSize:              8 << 10,
		NoDefaultServerHeader:        true,
		NoDefaultDate:                true,
		Logger:                       log.New(io.Discard, "", 0),
		ConnState: func(conn net.Conn, state fasthttp.ConnState) {
			conn.(*serverConn).betweenRequests = state == fasthttp.StateNew || state == fasthttp.StateIdle
		},
	}
}

func (s *Server) serveHTTP(request *fasthttp.RequestCtx) {
	conn := request.Conn().(*serverConn)
	header := &request.Response.Header
	header.Set(allowOriginHeader, "*")
	var err error
	switch {
	case request.IsPost():
		err = conn.servePost(request)
	case request.IsOptions():
		header.Set("Access-Control-Allow-Methods", "GET, POST")
		header.Set("Access-Control-Allow-Headers", "Content-Type")
		header.Set("Access-Control-Max-Age", "86400")
		request.SetStatusCode(http.StatusNoContent)
	case !request.IsGet() && !request.IsHead(), request.Request.Header.ContentLength() > 0, request.Request.Header.ContentLength() == -1:
		err = protocol.Errorf(protocol.CodeInvalid, "unsupported %q request: expected POST, or GET without a body", request.Method())
	case string(request.Path()) == streamPath:
		err = conn.serveUpgrade(request)
	default:
		err = conn.serveMount(request)
	}
	if err != nil {
		status, body := encodeError(err)
		setHTTPStatus(header, status)
		request.SetBody(body)
	}
}

func setHTTPStatus(header *fasthttp.ResponseHeader, status uint16) {
	header.SetStatusCode(int(status))
	if status == statusOK {
		header.SetContentType(contentTypeBinary)
		return
	}
	header.SetContentType("text/plain; charset=utf-8")
	header.Set("X-Content-Type-Options", "nosniff")
}

func (c *serverConn) serveUpgrade(request *fasthttp.RequestCtx) error {
	if offered := request.Request.Header.Peek("Upgrade"); string(offered) != streamProtocol {
		return protocol.Errorf(protocol.CodeInvalid, "unsupported Upgrade header %q: expected %q", offered, streamProtocol)
	}
	c.serveStream()
	_ = c.Close() // no HTTP response may follow the frames
	request.SetConnectionClose()
	return nil
}

func (c *serverConn) serveMount(request *fasthttp.RequestCtx) error {
	for _, mount := range c.server.mounts {
		if bytes.HasPrefix(request.Path(), mount.prefix) {
			if err := c.server.filterCall(c.peer, string(mount.prefix)); err != nil {
				return err
			}
			mount.handler(request)
			return nil
		}
	}
	return protocol.Errorf(protocol.CodeNotFound, "unknown path %q", request.Path())
}

func (c *serverConn) servePost(request *fasthttp.RequestCtx) error {
	call, err := c.server.startCall(c, request.Path(), request.Request.Header.ContentLength())
	if err != nil {
		return err
	}
	if err := c.readHTTPBody(call, request); err != nil {
		call.finish()
		return err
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

func (c *serverConn) readHTTPBody(call *Call, request *fasthttp.RequestCtx) error {
	body, limit := request.RequestBodyStream(), request.Request.Header.ContentLength()
	if body == nil {
		return nil
	}
	chunked := limit < 0
	if chunked {
		limit = call.route.maxRequestBytes + 1
	}
	if limit > minHTTPBytesPerSecond {
		timeout := c.server.options.IOTimeout + time.Duration(limit/minHTTPBytesPerSecond)*time.Second
		if err := c.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
	}
	size, err := call.readRequest(&truncationReader{body}, limit)
	if _, refused := errors.AsType[*protocol.Error](err); refused {
		return err
	}
	if complete := chunked && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)); err != nil && !complete {
		request.SetConnectionClose()
		return protocol.Errorf(protocol.CodeInvalid, "request body ends after %d bytes: %v", size, err)
	}
	return call.route.checkRequestSize(size)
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
	response := &c.httpResponse
	response.status = status
	if len(body) <= smallMessageBytes {
		response.smallBody = append(response.smallBody[:0], body...)
	} else {
		response.largeBody = newCountedBody(c.ctx, body, &c.server.responseBytes)
	}
	response.ready <- struct{}{}
}

func (r *httpResponse) moveTo(response *fasthttp.Response) {
	setHTTPStatus(&response.Header, r.status)
	if r.largeBody == nil {
		response.SetBodyRaw(r.smallBody)
		return
	}
	response.SetBodyStream(r.largeBody, r.largeBody.Len())
	r.largeBody = nil
}

// countedBody is a copy of a response that counts in unsentBytes until it has
// been written or its connection has ended.
type countedBody struct {
	*bytes.Reader
	release context.CancelFunc
}

func newCountedBody(connCtx context.Context, body []byte, unsentBytes *atomic.Int64) *countedBody {
	size := int64(len(body))
	unsentBytes.Add(size)
	ctx, release := context.WithCancel(connCtx)
	context.AfterFunc(ctx, func() { unsentBytes.Add(-size) })
	return &countedBody{bytes.NewReader(bytes.Clone(body)), release}
}

func (b *countedBody) Close() error {
	b.release()
	return nil
}
