package inbound

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

// direction is the wait state of a connection's reader or writer.
type direction struct {
	ready chan struct{}
	// deadline is in nanoseconds since clockOrigin, or 0 for none.
	deadline atomic.Int64
}

func (d *direction) setDeadline(deadline time.Time) error {
	if deadline.IsZero() {
		d.deadline.Store(0)
	} else {
		d.deadline.Store(max(1, int64(deadline.Sub(clockOrigin))))
	}
	return nil
}

func (d *direction) signal() { wait.Notify(d.ready) }

func (d *direction) isExpired(now time.Time) bool {
	deadline := d.deadline.Load()
	return deadline != 0 && int64(now.Sub(clockOrigin)) > deadline
}

// polledConn is a TCP connection for one reader and one writer at a time.
type polledConn struct {
	poller           *poller // nil before attachPoller
	key              int32   // in poller.conns
	localAddress     net.Addr
	remoteAddress    net.TCPAddr
	reading, writing direction
	// drained says that the last read emptied the socket, so the next one waits for an event first.
	drained bool
	// onDrained, if set, runs once before that wait.
	onDrained func()
	// idle has a value once the reader has handled all data that the last event announced.
	idle chan struct{}
	// hasReader says that PollRequests waits for idle: the connection is a stream, or has not started its first call.
	hasReader atomic.Bool
	// isNodeStream says that the bytes read are a few large calls, which must not make the poller pause.
	isNodeStream bool
	// hungUp says that no further event will come, though data or an error may remain to be read.
	hungUp atomic.Bool
	// hasWaitedToWrite spares most connections a cache miss for each event.
	hasWaitedToWrite atomic.Bool
	// nonblocking makes Read return EAGAIN, and Write keep what it cannot send in unsent, instead of waiting.
	nonblocking bool
	unsent      []byte
	owner       *serverConn
	// isAwaited says that the poller waits for the next HTTP request. Only the poller accesses it.
	isAwaited bool

	mutex      sync.RWMutex // keeps Close from releasing descriptor during a system call
	descriptor int          // -1 after Close
}

func (c *polledConn) notify(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hungUp.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		if c.hasReader.Load() {
			select {
			case <-c.idle:
			default:
			}
		}
		c.reading.signal()
	}
	if c.hasWaitedToWrite.Load() {
		c.writing.signal()
	}
}

func (c *polledConn) transfer(operation uintptr, buffer []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.descriptor < 0 {
		return 0, net.ErrClosed
	}
	return framing.TransferNonblocking(operation, uintptr(c.descriptor), buffer)
}

// Control is that of a syscall.RawConn. After Close the descriptor is invalid.
func (c *polledConn) Control(control func(descriptor uintptr)) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	control(uintptr(c.descriptor))
	return nil
}

func (c *polledConn) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if c.drained && !c.hungUp.Load() {
			if c.nonblocking && len(c.reading.ready) == 0 {
				return 0, unix.EAGAIN // crypto/tls resumes after a temporary error
			}
			c.waitUntilReadable()
		}
		count, err := c.transfer(unix.SYS_RECVFROM, buffer)
		c.drained = count < len(buffer)
		if !c.isNodeStream {
			c.poller.recentByteCount.Add(int64(count))
		}
		switch {
		case err == nil && count == 0:
			c.hungUp.Store(true)
			return 0, io.EOF
		case err != unix.EAGAIN: //nolint:errorlint // transfer returns a bare Errno
			return count, err
		case c.reading.isExpired(time.Now()):
			return 0, os.ErrDeadlineExceeded
		}
	}
	return 0, nil
}

// runWhenDrained makes the reader call function once it has read all that has arrived.
func (c *serverConn) runWhenDrained(function func()) {
	if c.inline != nil {
		c.inline.socket.onDrained = function
	}
}

func (c *polledConn) waitUntilReadable() {
	if c.onDrained != nil {
		hadReader := c.hasReader.Swap(false)
		c.onDrained()
		c.onDrained = nil
		c.hasReader.Store(hadReader)
	}
	if len(c.reading.ready) == 0 {
		wait.Notify(c.idle)
	}
	<-c.reading.ready
}

func (c *polledConn) Write(buffer []byte) (int, error) {
	if len(c.unsent) > 0 {
		c.unsent = append(c.unsent, buffer...)
		return len(buffer), nil
	}
	written := 0
	for written < len(buffer) {
		count, err := c.transfer(unix.SYS_SENDTO, buffer[written:])
		written += count
		switch {
		case err == nil:
		case err != unix.EAGAIN: //nolint:errorlint // transfer returns a bare Errno
			return written, err
		case c.nonblocking:
			c.unsent = append(c.unsent, buffer[written:]...)
			return len(buffer), nil
		case c.writing.isExpired(time.Now()):
			return written, os.ErrDeadlineExceeded
		case c.hasWaitedToWrite.Swap(true): // The first time, an event may have been missed.
			<-c.writing.ready
		}
	}
	return written, nil
}

func (c *polledConn) Close() error {
	c.mutex.Lock()
	descriptor := c.descriptor
	c.descriptor = -1
	c.mutex.Unlock()
	if descriptor < 0 {
		return net.ErrClosed
	}
	if c.poller != nil {
		c.poller.mutex.Lock()
		delete(c.poller.conns, c.key)
		c.poller.mutex.Unlock()
	}
	c.notify(unix.EPOLLHUP)
	return unix.Close(descriptor)
}

func (c *polledConn) LocalAddr() net.Addr  { return c.localAddress }
func (c *polledConn) RemoteAddr() net.Addr { return &c.remoteAddress }

func (c *polledConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.reading.setDeadline(deadline), c.writing.setDeadline(deadline))
}

func (c *polledConn) SetReadDeadline(deadline time.Time) error {
	return c.reading.setDeadline(deadline)
}

func (c *polledConn) SetWriteDeadline(deadline time.Time) error {
	return c.writing.setDeadline(deadline)
}

// resumeBlocking leaves non-blocking mode and sends what Write kept.
func (c *polledConn) resumeBlocking() error {
	unsent := c.unsent
	c.nonblocking, c.unsent = false, nil
	_, err := c.Write(unsent)
	return err
}
