package webserver

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
)

// directListener answers plain HTTP/1.1 reads itself, without the goroutine, the context and the header copies that
// net/http needs for each request. At any other request it passes the connection on through Accept, so net/http
// handles every body, error and other protocol version (journal/gateway-speed.md).
type directListener struct {
	net.Listener
	tlsConfig   *tls.Config
	handler     http.Handler
	onConnState func(net.Conn, http.ConnState)

	// running has the goroutines of the listener and its connections.
	running sync.WaitGroup
	passed  chan acceptResult
	// closed and isClosed say that no further request is answered.
	closed   chan struct{}
	isClosed atomic.Bool

	mutex sync.Mutex
	conns map[*directConn]bool
}

type acceptResult struct {
	conn net.Conn
	err  error
}

func startDirectListener(listener net.Listener, tlsConfig *tls.Config, handler http.Handler, onConnState func(net.Conn, http.ConnState)) *directListener {
	l := &directListener{
		Listener: listener, tlsConfig: tlsConfig, handler: handler, onConnState: onConnState,
		passed: make(chan acceptResult), closed: make(chan struct{}), conns: map[*directConn]bool{},
	}
	l.running.Go(l.acceptConns)
	return l
}

func (l *directListener) acceptConns() {
	for {
		socket, err := l.Listener.Accept()
		if err == nil {
			conn := newDirectConn(l, socket)
			l.mutex.Lock()
			l.conns[conn] = true
			l.mutex.Unlock()
			l.running.Go(func() {
				conn.serve()
				l.mutex.Lock()
				defer l.mutex.Unlock()
				delete(l.conns, conn)
			})
		} else if !l.passResult(acceptResult{err: err}) || errors.Is(err, net.ErrClosed) { // net/http delays its next Accept after an error.
			return
		}
	}
}

func (l *directListener) passResult(result acceptResult) (isPassed bool) {
	select {
	case l.passed <- result:
		return true
	case <-l.closed:
		return false
	}
}

// Accept returns the next connection that needs net/http.
func (l *directListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.passed:
		return result.conn, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close also closes the idle connections. Each other one closes after its response.
func (l *directListener) Close() error {
	if l.isClosed.Swap(true) {
		return nil
	}
	close(l.closed)
	err := l.Listener.Close()
	for _, conn := range l.listConns() {
		if conn.isIdle.Swap(false) {
			_ = conn.socket.Close()
		}
	}
	return err
}

func (l *directListener) listConns() []*directConn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.conns))
}

// drainConns closes the listener, waits for the running responses, and aborts them when ctx ends.
func (l *directListener) drainConns(ctx context.Context) {
	_ = l.Close() // net/http may not have started to use it.
	drained := make(chan struct{})
	go func() { l.running.Wait(); close(drained) }()
	select {
	case <-drained:
	case <-ctx.Done():
		for _, conn := range l.listConns() {
			_ = conn.socket.Close()
		}
	}
}
