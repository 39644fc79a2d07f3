package transport

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"strconv"
	"sync"

	"github.com/valyala/fasthttp"
)

// httpPool sends one call per HTTP request. It keeps its own connections
// because fasthttp's clients cannot cancel a request.
type httpPool struct {
	target           target
	maxResponseBytes int
	permits          chan struct{} // one element per call that holds a connection

	mutex sync.Mutex
	open  map[*httpConn]struct{} // nil after close
	idle  []*httpConn            // most recently used last
}

type httpConn struct {
	socket net.Conn
	reader *bufio.Reader
	writer *bufio.Writer
}

func newHTTPPool(target target, options ClientOptions) *httpPool {
	return &httpPool{
		target:           target,
		maxResponseBytes: cmp.Or(options.MaxResponseBytes, MaxMessageBytes),
		permits:          make(chan struct{}, cmp.Or(options.MaxConnections, 256)),
		open:             map[*httpConn]struct{}{},
	}
}

func (p *httpPool) roundTrip(ctx context.Context, route string, request []byte) (response, error) {
	select {
	case p.permits <- struct{}{}:
		defer func() { <-p.permits }()
	case <-ctx.Done():
		return response{}, ctx.Err()
	}
	if conn := p.takeIdleConn(); conn != nil {
		result, err := p.exchange(ctx, conn, route, request)
		// The server may have closed the connection while it was idle.
		if !errors.As(err, &noResponseError{}) || ctx.Err() != nil {
			return result, err
		}
	}
	conn, err := p.openConn(ctx)
	if err != nil {
		return response{}, err
	}
	return p.exchange(ctx, conn, route, request)
}

// noResponseError is a failure before the first byte of a response.
type noResponseError struct{ error }

// exchange performs one call and then returns conn to the pool or closes it.
func (p *httpPool) exchange(ctx context.Context, conn *httpConn, route string, request []byte) (response, error) {
	stopCancellation := context.AfterFunc(ctx, func() { _ = conn.socket.Close() })
	// A server that refuses a large request responds and closes without reading
	// it, so the response is read even if the write fails.
	writeErr := p.writeRequest(conn.writer, route, request)
	result, keepAlive, err := p.readResponse(conn.reader)
	p.releaseConn(conn, stopCancellation() && keepAlive && writeErr == nil)
	return result, err
}

func (p *httpPool) writeRequest(writer *bufio.Writer, route string, request []byte) error {
	header := writer.AvailableBuffer()
	for _, part := range [...]string{
		"POST ", p.target.pathPrefix, route, " HTTP/1.1\r\nHost: ", p.target.hostHeader,
		"\r\nContent-Type: " + contentTypeBinary + "\r\nContent-Length: ",
	} {
		header = append(header, part...)
	}
	header = append(strconv.AppendInt(header, int64(len(request)), 10), "\r\n\r\n"...)
	_, _ = writer.Write(header) // Flush reports any error
	_, _ = writer.Write(request)
	return writer.Flush()
}

func (p *httpPool) readResponse(reader *bufio.Reader) (result response, keepAlive bool, err error) {
	if _, err := reader.Peek(1); err != nil {
		return response{}, false, noResponseError{err}
	}
	parsed := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(parsed)
	if err := parsed.ReadLimitBody(reader, p.maxResponseBytes); errors.Is(err, fasthttp.ErrBodyTooLarge) {
		return response{}, false, newResponseSizeError(p.maxResponseBytes)
	} else if err != nil {
		return response{}, false, err
	}
	return response{status: parsed.StatusCode(), body: parsed.SwapBody(nil)}, !parsed.ConnectionClose(), nil
}

func (p *httpPool) takeIdleConn() *httpConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	conn := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return conn
}

func (p *httpPool) openConn(ctx context.Context) (*httpConn, error) {
	stream, socket, err := p.target.dial(ctx)
	if err != nil {
		return nil, err
	}
	conn := &httpConn{socket: socket, reader: bufio.NewReaderSize(stream, 8<<10), writer: bufio.NewWriter(stream)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.open == nil {
		_ = socket.Close()
		return nil, errClientClosed
	}
	p.open[conn] = struct{}{}
	return conn, nil
}

func (p *httpPool) releaseConn(conn *httpConn, reusable bool) {
	if !reusable {
		_ = conn.socket.Close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if reusable && p.open != nil {
		p.idle = append(p.idle, conn)
	} else {
		delete(p.open, conn)
	}
}

func (p *httpPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for conn := range p.open {
		_ = conn.socket.Close()
	}
	p.open, p.idle = nil, nil
}
