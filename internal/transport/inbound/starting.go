package inbound

import (
	"net"
	"time"
)

// RefuseConnections closes every new connection until stop is called, which must precede Serve.
// A client of a node that takes long to start then fails over at once, instead of waiting in the listen backlog.
func (s *Server) RefuseConnections() (stop func()) {
	listener, done := s.listener.(*net.TCPListener), make(chan struct{})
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
