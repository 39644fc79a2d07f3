//go:build !linux

package transport

import "context"

// Batched polling needs epoll. Elsewhere each connection stays with Go's poller and the general HTTP server.
type (
	poller      struct{}
	inlineState struct{}
)

func (*Server) attachPoller(context.Context, *serverConn) error { return nil }

func (c *serverConn) readAfterInline(buffer []byte) (int, error) { return c.Conn.Read(buffer) }

func (*serverConn) respondInline(uint16, []byte) bool { return false }
