package inbound

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"slices"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

const maxConcurrentStreams, maxFrameBytes = 100, 16 << 10

// http2RequestBytes estimates the goroutine, headers and buffers that a request holds until its response is read.
const http2RequestBytes = 32 << 10

// serveHTTP2 serves a client, such as a browser, that negotiated HTTP/2, until the connection ends.
func (c *serverConn) serveHTTP2() {
	timeout := c.server.options.IOTimeout
	server := &http.Server{
		Handler: http.HandlerFunc(c.serveHTTP2Request), ErrorLog: log.New(io.Discard, "", 0),
		ReadTimeout: timeout, MaxHeaderBytes: maxHTTPHeaderBytes,
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, MaxReadFrameSize: maxFrameBytes, WriteByteTimeout: timeout},
		BaseContext: func(net.Listener) context.Context { return c.ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				c.cancel()
			}
		},
	}
	SetIdleTimeout(server, httpIdleTimeout)
	_ = server.Serve(&singleConnListener{conn: c}) // it always returns the listener's error
	// That does not wait for its handlers, but Server.Serve must.
	c.http2Handlers.Lock()
}

// singleConnListener gives net/http one established TLS connection, and fails when that has ended.
type singleConnListener struct {
	conn       *serverConn
	isAccepted bool
}

func (l *singleConnListener) Accept() (net.Conn, error) {
	if !l.isAccepted {
		l.isAccepted = true
		return l.conn.Conn, nil
	}
	<-l.conn.ctx.Done()
	return nil, net.ErrClosed
}

func (l *singleConnListener) Addr() net.Addr { return l.conn.LocalAddr() }
func (*singleConnListener) Close() error     { return nil }

func (c *serverConn) serveHTTP2Request(writer http.ResponseWriter, request *http.Request) {
	if !c.http2Handlers.TryRLock() {
		return
	}
	defer c.http2Handlers.RUnlock()
	c.server.http2Requests.ServeRequest(c.socket, http.HandlerFunc(c.routeHTTP2Request), writer, request)
}

func (c *serverConn) routeHTTP2Request(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPost {
		_ = request.Body.Close() // net/http then buffers none of it.
	}
	writer.Header().Set(framing.AllowOriginHeader, "*")
	var err error
	switch request.Method {
	case http.MethodPost:
		err = c.serveHTTP2Post(writer, request)
	case http.MethodOptions:
		setPreflightHeaders(writer.Header().Set)
		writer.WriteHeader(http.StatusNoContent)
	case http.MethodGet, http.MethodHead:
		var found *mount
		if found, err = c.findMount([]byte(request.URL.Path)); err == nil {
			c.serveHTTP2Mount(found, writer, request)
		}
	default:
		err = protocol.Errorf(protocol.CodeInvalid, "unsupported %q request: expected POST or GET", request.Method)
	}
	if err != nil {
		_ = request.Body.Close()
		status, body := encodeError(err)
		setContentType(writer.Header().Set, status)
		writer.WriteHeader(int(status))
		_, _ = writer.Write(body) // An error concerns this client alone.
	}
}

// bufferedResponse holds back the status and the body of a mounted handler.
type bufferedResponse struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (r *bufferedResponse) Header() http.Header            { return r.header }
func (r *bufferedResponse) WriteHeader(status int)         { r.status = status }
func (r *bufferedResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

// serveHTTP2Mount counts the response like that of a call, plus http2RequestBytes.
func (c *serverConn) serveHTTP2Mount(found *mount, writer http.ResponseWriter, request *http.Request) {
	response := &bufferedResponse{header: writer.Header(), status: http.StatusOK}
	found.handler.ServeHTTP(response, request)
	if c.admitMountResponse(response.body.Len(), writer.Header().Set) != nil {
		writer.Header().Del("Content-Length")
		setContentType(writer.Header().Set, http.StatusTooManyRequests)
		writer.WriteHeader(http.StatusTooManyRequests) // A body would hold the request until the client opens its flow-control window.
		return
	}
	countUntilDone(request.Context(), int64(response.body.Cap()+http2RequestBytes), &c.getByteCounts().responses, &c.unsentBytes)
	writer.WriteHeader(response.status)
	c.writeHTTP2Body(writer, response.body.Bytes())
}

// writeHTTP2Body grants one IOTimeout for each framing.SmallMessageBytes of body. Unlike io.Copy, it holds no buffer.
func (c *serverConn) writeHTTP2Body(writer http.ResponseWriter, body []byte) {
	for chunk := range slices.Chunk(body, framing.SmallMessageBytes) {
		if c.extendDeadline(http.NewResponseController(writer).SetWriteDeadline) != nil {
			return
		}
		if _, err := writer.Write(chunk); err != nil {
			return // The error concerns this client alone.
		}
	}
}

func (c *serverConn) serveHTTP2Post(writer http.ResponseWriter, request *http.Request) error {
	call, err := c.server.startCall(c, []byte(request.URL.Path), int(request.ContentLength))
	if err != nil {
		return err
	}
	call.setTimeout(request.Header.Get(framing.TimeoutHeader))
	controller := http.NewResponseController(writer)
	if _, err := call.readHTTPBody(c.newProgressReader(request.Body, controller.SetReadDeadline), int(request.ContentLength)); err != nil {
		call.finish()
		return err
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	type result struct {
		status  uint16
		body    []byte
		spooled *spooledBody
	}
	results := make(chan result, 1)
	call.deliverResponse = func(status uint16, body []byte, spooled *spooledBody) {
		if spooled != nil {
			context.AfterFunc(ctx, spooled.release)
		}
		countUntilDone(ctx, int64(len(body)), &c.getByteCounts().responses, &c.unsentBytes)
		results <- result{status, bytes.Clone(body), spooled}
	}
	call.route.handler(call)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case response := <-results:
		setContentType(writer.Header().Set, response.status)
		writer.WriteHeader(int(response.status))
		if response.spooled == nil {
			c.writeHTTP2Body(writer, response.body)
		} else if _, err := io.CopyBuffer(writer, c.newProgressReader(response.spooled, controller.SetWriteDeadline), make([]byte, framing.SmallMessageBytes)); err != nil {
			panic(http.ErrAbortHandler) // The client must not take a part of the body for all of it.
		}
		return nil
	}
}
