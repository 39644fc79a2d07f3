package inbound

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	recordHeaderBytes = 5
	recordHandshake   = 22
	// maxFirstRecordBytes exceeds the ClientHello of every SDK and browser.
	maxFirstRecordBytes = 4 << 10
)

var firstRecordPool = sync.Pool{New: func() any { return new([maxFirstRecordBytes]byte) }}

// handshakeConn lies beneath a server's TLS connection. It holds a slot of queue from the
// ClientHello until the next I/O, so that a slow or silent client holds none.
type handshakeConn struct {
	net.Conn
	owner *serverConn
	ctx   context.Context
	queue *handshakeQueue
	// wait precedes the queue, unless a registered node has connected from this address.
	wait    time.Duration
	hasSlot bool // false after the handshake, so that concurrent I/O only reads it
	// firstRecord starts with the client's first record, and unread is the part that Read has not returned.
	firstRecord, unread []byte
}

// runHandshake performs the handshake of secured, which is on top of c.
func (c *handshakeConn) runHandshake(secured *tls.Conn, timeout time.Duration) error {
	buffer := firstRecordPool.Get().(*[maxFirstRecordBytes]byte)
	defer firstRecordPool.Put(buffer)
	defer c.releaseSlot()
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if err := c.readFirstRecord(buffer[:]); err != nil {
		return err
	}
	if !c.owner.class.isKnown {
		c.owner.class = c.owner.server.classifyHello(c.firstRecord)
		c.owner.isPrioritized.Store(c.owner.class.get != nil)
	}
	c.owner.isQueued.Store(true)
	// A refusal before this point costs no parsing, no stack and no alert.
	if err := c.awaitKeyExchange(); err != nil {
		return err
	}
	c.owner.lastActive.Store(int64(time.Since(clockOrigin) + firstCallTime))
	c.owner.isPrioritized.Store(false)
	c.owner.hasUnansweredHints.Store(false)
	if c.owner.isQueued.Store(false); isHungUp(c.Conn) {
		return io.EOF
	}
	if err := secured.Handshake(); err != nil { //nolint:noctx // The end of c.ctx closes the socket.
		return err
	}
	c.firstRecord, c.unread = nil, bytes.Clone(c.unread)
	return c.SetDeadline(time.Time{})
}

// awaitKeyExchange acquires a slot after the limiter's wait.
func (c *handshakeConn) awaitKeyExchange() error {
	server, start := c.owner.server, time.Since(clockOrigin)
	ticket, _ := parseClientHello(c.firstRecord)
	mayBeHedge := server.options.DefersHedges && ticket == nil
	for delay := c.wait; ; delay = 0 {
		// This is repeated with the slot, because after a pause the first hedges are in the queue before the limiter shows the backlog.
		if now := time.Since(clockOrigin); mayBeHedge {
			delay = server.limiter.GetHedgeWait(now) - (now - start)
		}
		var err error
		switch {
		case delay > 0 && c.owner.class.get == nil && !hasHangUpEvent(c.Conn) && !c.queue.isNodeSource(getSourcePrefix(c.RemoteAddr())):
			c.releaseSlot()
			err = wait.Sleep(c.ctx, delay)
		case c.hasSlot:
			return nil
		default:
			err = c.acquireSlot(c.ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (c *handshakeConn) readFirstRecord(buffer []byte) error {
	count, err := io.ReadAtLeast(c.Conn, buffer, recordHeaderBytes)
	if size := min(recordHeaderBytes+int(binary.BigEndian.Uint16(buffer[3:])), len(buffer)); err == nil && buffer[0] == recordHandshake && count < size {
		var restCount int
		restCount, err = io.ReadAtLeast(c.Conn, buffer[count:], size-count)
		count += restCount
	}
	c.firstRecord, c.unread = buffer[:count], buffer[:count]
	return err
}

func (c *handshakeConn) acquireSlot(ctx context.Context) error {
	if c.hasSlot {
		return nil
	}
	err := c.queue.acquireClassifiedSlot(ctx, getSourcePrefix(c.RemoteAddr()), c.getClass)
	c.hasSlot = err == nil
	return err
}

func (c *handshakeConn) getClass() (class HandshakeClass) {
	if c.owner.class.get == nil {
		return HandshakeOrdinary
	}
	if class = c.owner.class.get(); class == HandshakeOrdinary {
		c.owner.class.get = nil
		c.owner.isPrioritized.Store(false)
	}
	return class
}

func (c *handshakeConn) releaseSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.queue.releaseSlot()
	}
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		c.releaseSlot()
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func (c *handshakeConn) Write(buffer []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(buffer)
}
