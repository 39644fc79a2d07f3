package inbound

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// This file decides which connections, calls and responses a server takes when it is full.
// Registered nodes may exceed each limit by a reserve, and large messages leave one for small ones.

const (
	reserveDivisor = 4
	// moderateBacklogBytes is the most unsent bytes with which a connection may use the reserve.
	// It exceeds the largest write response.
	moderateBacklogBytes = 512 << 10
	// A connection with more than moderateCallCount calls may hold no more than remain free.
	moderateCallCount = 64
	// evictionSampleSize is the number of connections among which the least recently active one is evicted.
	evictionSampleSize = 32
	// A connection counts as active until firstCallTime after its key exchange, or until its first call, so that the exchange is not wasted.
	firstCallTime = 5 * time.Second
	// queuedIdleTime leaves an answered connection the time for a further call.
	queuedIdleTime = time.Second
)

var (
	errCallBacklog     = protocol.Errorf(protocol.CodeOverloaded, "the limit of calls in flight is reached")
	errRequestBacklog  = protocol.Errorf(protocol.CodeOverloaded, "the limit of request bytes in flight is reached")
	errResponseBacklog = protocol.Errorf(protocol.CodeOverloaded, "the limit of unsent response bytes is reached")
)

// SetRegisteredNodes replaces the keys of the nodes for which a public server reserves capacity.
// Such a node proves its key with transport.ClientOptions.Key, and its connections are never evicted.
func (s *Server) SetRegisteredNodes(keys []protocol.PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Equal(s.registeredNodes, keys) {
		return
	}
	s.registeredNodes = slices.Clone(keys)
	s.classifyConns()
}

// SetEdges marks the registered nodes that make calls for anonymous clients. They have reserves of their own.
func (s *Server) SetEdges(edges protocol.EdgeList) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.edges = slices.Clone(edges)
	s.classifyConns()
}

// The caller of classifyConns holds s.mutex.
func (s *Server) classifyConns() {
	clear(s.registeredConnCounts)
	for conn := range s.conns {
		s.classifyConn(conn)
	}
}

// classifyConn sets conn.isRegistered. A faulty node gets the privilege for a few connections only. The caller holds s.mutex.
func (s *Server) classifyConn(conn *serverConn) {
	const maxConnsPerNode = 4 * protocol.MaxServers // the servers may share one key
	isRegistered := !conn.nodeKey.IsZero() && slices.Contains(s.registeredNodes, conn.nodeKey) && s.registeredConnCounts[conn.nodeKey] < maxConnsPerNode
	conn.isEdge.Store(isRegistered && slices.ContainsFunc(s.edges, func(edge protocol.Endpoint) bool { return edge.PublicKey == conn.nodeKey }))
	if conn.isRegistered.Store(isRegistered); isRegistered {
		s.registeredConnCounts[conn.nodeKey]++
		s.handshakes.addNodeSource(getSourcePrefix(conn.socket.RemoteAddr()))
	}
}

// removeConn may be called twice for one connection. The caller holds s.mutex.
func (s *Server) removeConn(conn *serverConn) {
	delete(s.conns, conn)
	if s.connCount.Store(int64(len(s.conns))); conn.isRegistered.Swap(false) {
		s.registeredConnCounts[conn.nodeKey]--
	}
}

// admitConn reports whether there is room for another connection, after evicting one if necessary.
// The caller holds s.mutex.
func (s *Server) admitConn() bool {
	if len(s.conns) < s.options.MaxConnections {
		return true
	}
	s.overloadCount.Add(1)
	var victim *serverConn
	sampleCount, victimRank, now := 0, time.Duration(0), time.Since(clockOrigin)
	for conn := range s.conns { // starts at a random element
		if conn.isRegistered.Load() || !conn.peer.IsZero() {
			continue
		}
		if rank := conn.getEvictionRank(now); victim == nil || rank < victimRank {
			victim, victimRank = conn, rank
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	if victim != nil {
		if victim.hasUnansweredHints.Swap(false) {
			sendHintRefusal(victim.socket)
		} else if s.classifyHints != nil && victim.callCount.Load() == 0 {
			resetOnClose(victim.socket)
		}
		victim.cancel()
		s.removeConn(victim)
	}
	return victim != nil
}

func (c *serverConn) markActive() { c.lastActive.Store(int64(time.Since(clockOrigin))) }

// getEvictionRank orders connections by their last activity. One with an unanswered call counts as more recent.
// A queued handshake counts as idle for queuedIdleTime at first, and as more recent the nearer its turn is.
func (c *serverConn) getEvictionRank(now time.Duration) time.Duration {
	lastActive := time.Duration(c.lastActive.Load())
	switch {
	case c.isPrioritized.Load() && !hasHangUpEvent(c.socket):
		return now + c.server.options.IOTimeout
	case !c.isQueued.Load():
		return lastActive + time.Duration(min(c.callCount.Load(), 1))*c.server.options.IOTimeout
	case hasHangUpEvent(c.socket):
		return 0
	}
	return now - queuedIdleTime + (now-lastActive)/(handshakeQueueTimeout/queuedIdleTime)
}

// getLimit returns limit, with the reserve if the connection is a registered node's. Edges leave half of it to the others.
func (c *serverConn) getLimit(limit int64) int64 {
	switch {
	case c.isEdge.Load():
		return limit + limit/reserveDivisor/2
	case c.isRegistered.Load():
		return limit + limit/reserveDivisor
	}
	return limit
}

// admitCall counts a call until releaseCall.
func (c *serverConn) admitCall() error {
	server := c.server
	freeCount, ownCount := c.getLimit(server.options.MaxCalls)-server.callCount.Add(1), c.callCount.Add(1)
	if freeCount < 0 || (ownCount > max(moderateCallCount, freeCount) && c.peer.IsZero()) {
		c.releaseCall()
		return server.recordOverload(errCallBacklog)
	}
	c.markActive()
	return nil
}

func (c *serverConn) releaseCall() {
	c.server.callCount.Add(-1)
	c.callCount.Add(-1)
}

// byteCounts has the bytes in flight of the anonymous callers, the edges or the other registered nodes. Small
// anonymous messages can exceed a limit, so the reserve of registered nodes depends on their own count alone.
type byteCounts struct{ requests, responses atomic.Int64 }

func (c *serverConn) getByteCounts() *byteCounts {
	switch {
	case c.isEdge.Load():
		return &c.server.edgeBytes
	case c.isRegistered.Load():
		return &c.server.registeredBytes
	}
	return &c.server.anonymousBytes
}

func (s *Server) getRequestBytes() int64 {
	return s.anonymousBytes.requests.Load() + s.edgeBytes.requests.Load() + s.registeredBytes.requests.Load()
}

func (s *Server) getResponseBytes() int64 {
	return s.anonymousBytes.responses.Load() + s.edgeBytes.responses.Load() + s.registeredBytes.responses.Load()
}

func (c *serverConn) isResponseLimitReached(limit int64) bool {
	server := c.server
	isInReserve := c.isRegistered.Load() && c.getByteCounts().responses.Load() < server.options.MaxResponseBytes/reserveDivisor
	return !isInReserve && server.getResponseBytes() >= limit
}

// reserveRequestBytes raises the call's reservation to size.
func (c *Call) reserveRequestBytes(size int) error {
	server := c.conn.server
	limit := server.options.MaxRequestBytes
	if size >= framing.SmallMessageBytes {
		limit -= limit / reserveDivisor
	}
	if c.byteCounts == nil {
		c.byteCounts = c.conn.getByteCounts()
	}
	addedBytes := int64(size) - c.reservedBytes.Swap(int64(size))
	classBytes := c.byteCounts.requests.Add(addedBytes)
	isInReserve := c.byteCounts != &server.anonymousBytes && classBytes <= server.options.MaxRequestBytes/reserveDivisor
	for !isInReserve && server.getRequestBytes() > c.conn.getLimit(limit) {
		if c.conn.ctx.Err() != nil || !server.uploads.evictConn(c.conn, max(size, c.announcedBytes)) {
			return server.recordOverload(errRequestBacklog)
		}
	}
	return nil
}

func (c *Call) releaseRequestBytes() {
	if size := c.reservedBytes.Swap(0); size > 0 {
		c.byteCounts.requests.Add(-size)
	}
}

// AdmitResponse returns the CodeOverloaded error with which Respond would now refuse a response of size bytes.
// A handler calls it before it builds a large response.
func (c *Call) AdmitResponse(size int) error {
	if c.conn.canSpool(size) && c.conn.server.spool.hasFreeDescriptor() {
		return nil
	}
	return c.conn.admitToMemory(size)
}

// admitToMemory is AdmitResponse for a response that is not spooled.
func (c *serverConn) admitToMemory(size int) error {
	server, backlog := c.server, c.getBacklogBytes()
	unsent := backlog + int64(size)
	limit := c.getLimit(server.options.MaxResponseBytes)
	if unsent <= moderateBacklogBytes {
		limit += limit / reserveDivisor
	}
	if backlog >= framing.MaxQueuedBytes || (unsent > framing.SmallMessageBytes && c.isResponseLimitReached(limit)) {
		return server.recordOverload(errResponseBacklog)
	}
	return nil
}

// GetConnectionID returns a number that the calls of one connection share, and no others.
func (c *Call) GetConnectionID() uint64 { return c.conn.id }

// IsFromRegisteredNode reports whether the caller has proven a key of [Server.SetRegisteredNodes].
func (c *Call) IsFromRegisteredNode() bool { return c.conn.isRegistered.Load() }

func (s *Server) recordOverload(err error) error {
	s.overloadCount.Add(1)
	return err
}

// GetRegisteredKey returns the key of [Server.SetRegisteredNodes] that the caller has proven, or the zero key.
func (c *Call) GetRegisteredKey() (key protocol.PublicKey) {
	if c.IsFromRegisteredNode() {
		key = c.conn.nodeKey
	}
	return key
}
