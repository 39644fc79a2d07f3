package inbound

import (
	"context"
	"net"
	"time"
)

// deadlineListener is a listener whose Accept can be interrupted.
type deadlineListener interface {
	net.Listener
	SetDeadline(deadline time.Time) error
}

func (s *Server) listenForConnections(address string) (deadlineListener, error) {
	// Every connection has an idle timeout, so TCP keep-alive would only cost system calls.
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // Its listener does not pass all socket options on.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if s.options.PeersOnly {
		return listener.(*net.TCPListener), nil
	}
	return newPublicListener(listener.(*net.TCPListener), s.options.Key != nil)
}

// RefuseConnections closes every new connection until stop is called, which must precede Serve.
// A client of a node that takes long to start then fails over at once, instead of waiting in the listen backlog.
func (s *Server) RefuseConnections() (stop func()) {
	listener, done := s.listener, make(chan struct{})
	go func() {
		defer close(done)
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_ = socket.Close()
		}
	}()
	return func() {
		// SetDeadline fails only on a closed listener, and then so does Accept.
		_ = listener.SetDeadline(time.Now())
		<-done
		_ = listener.SetDeadline(time.Time{})
	}
}
