//go:build !linux

package inbound

import (
	"context"
	"net"
)

// Batched polling needs epoll. Elsewhere each connection stays with Go's poller and the general HTTP server.
type (
	poller      struct{}
	inlineState struct{}
)

func (*Server) attachPoller(context.Context, *serverConn) error { return nil }

func (c *serverConn) readAfterInline(buffer []byte) (int, error) { return c.Conn.Read(buffer) }

// PollRequests has no effect: requests are read when they arrive.
func (*Server) PollRequests() {}

func (*Server) wakePollers() {}

func (*serverConn) park() bool { return false }

func (*serverConn) unpark() {}

func newPublicListener(listener *net.TCPListener, _ bool) (deadlineListener, error) {
	return listener, nil
}

func acceptQueued(net.Listener) net.Conn { return nil }

func refuseSocket(socket net.Conn) { _ = socket.Close() }

func sendHintRefusal(net.Conn) {}

func resetOnClose(net.Conn) {}

func peekSocket(net.Conn, []byte) []byte { return nil }

func isHungUp(net.Conn) bool { return false }

func hasHangUpEvent(net.Conn) bool { return false }

func (*serverConn) markStarted() {}

func (*serverConn) markStream() {}

func (*serverConn) respondInline(uint16, []byte) bool { return false }

func (*serverConn) endPipelineHead() {}

func (*serverConn) runWhenDrained(func()) {}
