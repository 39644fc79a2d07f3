package inbound

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// lingerTimeout is how long the connections of ServeMounts may last after its stop, so that no accepted probe loses its answer.
const lingerTimeout = time.Second

// ServeMounts serves the mounts with prefixes, and gives every call refusal, until stop is called, which must precede Serve.
// It keeps no HTTP/1 connection alive, so each request after stop reaches Serve.
func (s *Server) ServeMounts(refusal error, prefixes ...string) (stop func()) {
	early, stopped := newServer(s.options, min(s.options.MaxConnections, defaultMaxHTTP2Requests)), make(chan struct{})
	signalStop := sync.OnceFunc(func() { close(stopped) })
	early.listener, early.tlsConfig, early.unknownRouteErr = borrowedListener{s.listener, signalStop}, s.tlsConfig, refusal
	early.httpServer.DisableKeepalive = true
	early.mounts = slices.DeleteFunc(slices.Clone(s.mounts), func(next mount) bool { return !slices.Contains(prefixes, string(next.prefix)) })
	go func() {
		defer signalStop()
		_ = early.Serve(context.Background()) // Serve of s gets the same error of the listener.
	}()
	return func() {
		// SetDeadline fails only on a closed listener, and then so does Accept.
		_ = s.listener.SetDeadline(time.Now())
		<-stopped
		_ = s.listener.SetDeadline(time.Time{})
	}
}

// borrowedListener ends lingerTimeout after the deadline of its listener, which stays open.
type borrowedListener struct {
	deadlineListener
	onDeadline func()
}

func (l borrowedListener) Accept() (net.Conn, error) {
	socket, err := l.deadlineListener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		l.onDeadline()
		time.Sleep(lingerTimeout)
		return nil, net.ErrClosed
	}
	return socket, err
}

func (borrowedListener) Close() error { return nil }
