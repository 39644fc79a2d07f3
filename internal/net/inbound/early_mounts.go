package inbound

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"time"
)

// ServeMounts serves the mounts with prefixes, and gives every call refusal, until stop is called, which must precede Serve.
func (s *Server) ServeMounts(refusal error, prefixes ...string) (stop func()) {
	early := newServer(s.options)
	early.listener, early.tlsConfig, early.unknownRouteErr = borrowedListener{s.listener}, s.tlsConfig, refusal
	early.mounts = slices.DeleteFunc(slices.Clone(s.mounts), func(next mount) bool { return !slices.Contains(prefixes, string(next.prefix)) })
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = early.Serve(context.Background()) // Serve of s gets the same error of the listener.
	}()
	return func() {
		// SetDeadline fails only on a closed listener, and then so does Accept.
		_ = s.listener.SetDeadline(time.Now())
		<-done
		_ = s.listener.SetDeadline(time.Time{})
	}
}

// borrowedListener ends at the deadline of its listener, which stays open.
type borrowedListener struct{ deadlineListener }

func (l borrowedListener) Accept() (net.Conn, error) {
	socket, err := l.deadlineListener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, net.ErrClosed
	}
	return socket, err
}

func (borrowedListener) Close() error { return nil }
