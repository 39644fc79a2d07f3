package inbound

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

var lastConnID atomic.Uint64

// serverConn is one accepted connection. It starts as HTTP and may be upgraded
// to a stream.
type serverConn struct {
	net.Conn
	id     uint64
	server *Server
	ctx    context.Context
	cancel context.CancelFunc // closes the connection
	// stopClosing ends that effect of cancel, and returns false if it is too late.
	stopClosing func() bool
	socket      net.Conn // beneath TLS
	peer        protocol.PublicKey
	// nodeKey is the key that the client of a public server has proven, or zero.
	nodeKey protocol.PublicKey

	isRegistered atomic.Bool
	isEdge       atomic.Bool
	// isQueued says that the ClientHello waits for its key exchange.
	isQueued atomic.Bool
	// isPrioritized says that the connection is not HandshakeOrdinary, and has not had its key exchange. Only the handshake uses class.
	isPrioritized atomic.Bool
	// hasUnansweredHints says that the ClientHello has hints, and has had neither its key exchange nor a refusal.
	hasUnansweredHints atomic.Bool
	class              helloClass
	callCount          atomic.Int64
	lastActive         atomic.Int64 // in nanoseconds since clockOrigin
	usage              admission.Usage

	// unsentBytes is the size of the waiting responses of HTTP/2 and of pipelined requests, and of the spooled ones.
	unsentBytes atomic.Int64
	// http2Handlers is read-locked by each running handler, and locked for good when the connection ends.
	http2Handlers sync.RWMutex

	stream       *framing.FrameWriter // nil before the upgrade
	streamSource streamSource
	overload     streamOverload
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
	s.startClassifiedConn(ctx, socket, helloClass{})
}

// startClassifiedConn takes a socket that is ordinary or not yet classified.
func (s *Server) startClassifiedConn(ctx context.Context, socket net.Conn, class helloClass) {
	if !s.handshakes.admitsSource(getSourcePrefix(socket.RemoteAddr())) {
		if s.overloadCount.Add(1); class.hasHints {
			sendHintRefusal(socket)
		}
		_ = socket.Close()
	} else if conn := s.addConn(ctx, socket, class); conn != nil {
		s.handshakes.unstarted <- struct{}{}
		go conn.serve()
	}
}

// addConn closes socket and returns nil unless it is admitted.
func (s *Server) addConn(ctx context.Context, socket net.Conn, class helloClass) *serverConn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.admitConn() {
		_ = socket.Close()
		return nil
	}
	conn := &serverConn{Conn: socket, socket: socket, id: lastConnID.Add(1), server: s, class: class, httpResponse: httpResponse{ready: make(chan struct{}, 1)}, betweenRequests: true}
	// A peer's messages are on the critical path of a commit, so they are not polled in batches.
	if !s.options.PeersOnly && s.attachPoller(ctx, conn) != nil {
		s.overloadCount.Add(1)
		_ = socket.Close()
		return nil
	}
	conn.ctx, conn.cancel = context.WithCancel(ctx)
	conn.stopClosing = context.AfterFunc(conn.ctx, func() {
		_ = socket.Close()
		conn.unpark()
	})
	s.conns[conn] = struct{}{}
	s.connCount.Store(int64(len(s.conns)))
	conn.isPrioritized.Store(class.get != nil)
	conn.hasUnansweredHints.Store(class.hasHints)
	conn.markActive()
	s.goroutines.Add(1)
	return conn
}

func (c *serverConn) serve() {
	isOrdinary := c.class.get == nil
	if isOrdinary {
		<-c.server.handshakes.unstarted
		c.server.sorter.helpAccept()
	}
	applicationProtocol, err := c.runHandshake()
	if isOrdinary {
		c.server.sorter.helpAccept()
	}
	switch {
	case err != nil:
		c.markStarted()
	case applicationProtocol == framing.ProtocolHTTP2:
		c.markStarted()
		c.serveHTTP2()
	case c.park():
		return
	default:
		_ = c.server.httpServer.ServeConn(c) // an error concerns this client alone
	}
	c.release()
}

// release ends the connection, for which Serve waits.
func (c *serverConn) release() {
	defer c.server.goroutines.Done()
	if c.stopClosing() { // That saves a goroutine.
		_ = c.socket.Close()
	}
	c.cancel()
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	c.server.removeConn(c)
}

func (c *serverConn) getBacklogBytes() int64 {
	if c.stream == nil {
		return c.unsentBytes.Load()
	}
	return c.stream.QueuedBytes.Load() + c.unsentBytes.Load()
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
	// Past framing.MaxQueuedBytes only refusals are enqueued. A client that keeps
	// calling without reading them loses its connection.
	header := framing.FrameHeader{Kind: framing.FrameResponse, CallID: callID, Argument: status}
	if !c.stream.Enqueue(header, "", body, 2*framing.MaxQueuedBytes+framing.MaxMessageBytes) {
		c.cancel()
	}
}
