package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// serverConn is one accepted connection. It starts as HTTP and may be upgraded
// to a stream.
type serverConn struct {
	net.Conn
	server *Server
	ctx    context.Context
	cancel context.CancelFunc // closes the connection
	peer   protocol.PublicKey

	stream       *frameWriter // nil before the upgrade
	httpResponse httpResponse

	inline *inlineState // nil if Go's poller serves the connection
	// betweenRequests says that the HTTP server has no buffered or unanswered request.
	betweenRequests bool
}

// Read lets the poller serve requests for as long as it can, then returns the
// first bytes that need the general HTTP server.
func (c *serverConn) Read(buffer []byte) (int, error) {
	if c.inline == nil {
		return c.Conn.Read(buffer)
	}
	return c.readAfterInline(buffer)
}

// isTransientAcceptError reports conditions such as the open-file limit.
func isTransientAcceptError(err error) bool {
	var transient interface{ Temporary() bool }
	return errors.As(err, &transient) && transient.Temporary()
}

func (s *Server) startConn(ctx context.Context, socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.conns) >= s.options.MaxConnections {
		s.overloadCount.Add(1)
		_ = socket.Close()
		return
	}
	conn := &serverConn{Conn: socket, server: s, httpResponse: httpResponse{ready: make(chan struct{}, 1)}, betweenRequests: true}
	// A peer's messages are on the critical path of a commit, so they are not polled in batches.
	if !s.options.PeersOnly && s.attachPoller(ctx, conn) != nil {
		s.overloadCount.Add(1) // the open-file limit
		return
	}
	socket = conn.Conn
	conn.ctx, conn.cancel = context.WithCancel(ctx)
	context.AfterFunc(conn.ctx, func() { _ = socket.Close() })
	s.conns[conn] = struct{}{}
	s.goroutines.Go(func() {
		if conn.runHandshake() == nil {
			_ = s.httpServer.ServeConn(conn) // an error concerns this client alone
		}
		conn.cancel()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.conns, conn)
	})
}

// runHandshake starts TLS and, on a peer server, checks the allow-list.
func (c *serverConn) runHandshake() error {
	server := c.server
	if server.tlsConfig == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, server.options.IOTimeout)
	defer cancel()
	secured := tls.Server(&gatheringConn{Conn: c.Conn}, server.tlsConfig)
	c.Conn = secured
	if err := secured.HandshakeContext(ctx); err != nil || !server.options.PeersOnly {
		return err
	}
	peer, err := getRemoteKey(secured.ConnectionState())
	if err != nil {
		return err
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if !slices.Contains(server.allowedPeers, peer) {
		return fmt.Errorf("peer key %s is not in the allow-list", peer)
	}
	c.peer = peer
	return nil
}

func (c *serverConn) getBacklogBytes() int64 {
	if c.stream == nil {
		return 0
	}
	return c.stream.queuedBytes.Load()
}

func (c *serverConn) sendError(callID uint64, err error) {
	status, body := encodeError(err)
	c.sendResponse(callID, status, body)
}

func (c *serverConn) sendResponse(callID uint64, status uint16, body []byte) {
	if c.stream == nil {
		if !c.respondInline(status, body) {
			c.setHTTPResponse(status, body)
		}
		return
	}
	// Past maxQueuedBytes only refusals are enqueued. A client that keeps
	// calling without reading them loses its connection.
	header := frameHeader{kind: frameResponse, callID: callID, argument: status}
	if !c.stream.enqueue(header, "", body, 2*maxQueuedBytes+MaxMessageBytes) {
		c.cancel()
	}
}
