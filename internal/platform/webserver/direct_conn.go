package webserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// disconnectCheckDelay is the duration of a response after which a disconnect cancels its request.
const disconnectCheckDelay = 250 * time.Millisecond

var headerReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// directConn is a connection of a directListener.
type directConn struct {
	// Conn is socket, or TLS over it.
	net.Conn
	socket   net.Conn
	listener *directListener
	reader   *bufio.Reader
	// isIdle is true while the connection waits for a request. Whoever clears it decides whether it closes.
	isIdle atomic.Bool
}

func newDirectConn(listener *directListener, socket net.Conn) *directConn {
	c := &directConn{Conn: socket, socket: socket, listener: listener}
	if config := listener.tlsConfig; config != nil {
		c.Conn = tls.Server(socket, config)
	}
	c.reader = bufio.NewReader(c.Conn)
	return c
}

// Read gives net/http the buffered request first.
func (c *directConn) Read(data []byte) (int, error) { return c.reader.Read(data) }

func (c *directConn) serve() {
	var passed net.Conn
	c.listener.onConnState(c.Conn, http.StateNew)
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a request's handler has panicked", "cause", cause, "stack", string(debug.Stack()))
		}
		c.listener.onConnState(c.Conn, http.StateClosed)
		if passed == nil || c.SetDeadline(time.Time{}) != nil || !c.listener.passResult(acceptResult{conn: passed}) {
			_ = c.Close()
		}
	}()
	_ = c.SetDeadline(time.Now().Add(readTimeout)) // After this and each later error of a deadline, the connection's next call fails too.
	if secured, isTLS := c.Conn.(*tls.Conn); isTLS && (secured.HandshakeContext(context.Background()) != nil || secured.ConnectionState().NegotiatedProtocol == framing.ProtocolHTTP2) {
		passed = secured
	} else if c.serveRequests() {
		passed = c
	}
}

// serveRequests returns true if the next request needs net/http, and false if the connection must close.
func (c *directConn) serveRequests() bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	checked := make(chan struct{}, 1)
	disconnectCheck := time.AfterFunc(idleTimeout, func() {
		if _, err := c.reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			cancel()
		}
		checked <- struct{}{}
	})
	disconnectCheck.Stop()
	defer disconnectCheck.Stop()
	response := &directResponse{conn: c}
	for c.waitForRequest() {
		request := c.readPlainRequest()
		if request == nil {
			return true
		}
		c.listener.onConnState(c.Conn, http.StateActive)
		_ = c.SetReadDeadline(time.Time{})
		disconnectCheck.Reset(disconnectCheckDelay)
		response.start(request)
		c.listener.handler.ServeHTTP(response, request.WithContext(ctx))
		if !response.finish() {
			return false
		}
		if !disconnectCheck.Stop() {
			_ = c.SetReadDeadline(time.Unix(1, 0))
			<-checked
		}
		_ = c.SetReadDeadline(time.Now().Add(idleTimeout))
		c.listener.onConnState(c.Conn, http.StateIdle)
	}
	return false
}

func (c *directConn) waitForRequest() bool {
	if c.isIdle.Store(true); c.listener.isClosed.Load() {
		return false
	}
	_, err := c.reader.Peek(1)
	return c.isIdle.Swap(false) && err == nil
}

// readPlainRequest returns nil and consumes nothing, unless a whole GET or HEAD of HTTP/1.1 is buffered that net/http would accept, has no body and keeps the connection.
func (c *directConn) readPlainRequest() *http.Request {
	buffered, _ := c.reader.Peek(c.reader.Buffered()) // Those bytes are there.
	const terminator = "\r\n\r\n"
	end := bytes.Index(buffered, []byte(terminator))
	if end < 0 {
		return nil
	}
	source, reader := bytes.NewReader(buffered[:end+len(terminator)]), headerReaders.Get().(*bufio.Reader)
	defer headerReaders.Put(reader)
	reader.Reset(source)
	request, err := http.ReadRequest(reader)
	if err != nil || reader.Buffered()+source.Len() > 0 || (request.Method != http.MethodGet && request.Method != http.MethodHead) || request.Proto != "HTTP/1.1" ||
		request.RequestURI[0] != '/' || request.ContentLength != 0 || request.Close || request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return nil
	}
	for name := range request.Header {
		if name == "Expect" || !httpguts.ValidHeaderFieldName(name) {
			return nil
		}
	}
	_, _ = c.reader.Discard(end + len(terminator))
	return request
}
