package framing

import (
	"bytes"
	"crypto/tls"
	"net"
	"sync"
)

var gatherBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// GatheringConn lies beneath a TLS connection and merges the 16 KiB records of
// one chunk, which crypto/tls writes separately, into one system call.
type GatheringConn struct {
	net.Conn
	mutex sync.Mutex // the TLS reader also writes: alerts and key updates
	// gathered has the records that are not sent yet, or is nil. Later records follow them.
	gathered *bytes.Buffer
	// hasWriter leaves the TLS reader's records to the next writeGathered. If they could block, a
	// peer that requests a key update and stops reading would block FrameWriter.Flush.
	hasWriter bool
}

func (c *GatheringConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasWriter {
		return c.Conn.Write(data)
	}
	c.startGathering()
	return c.gathered.Write(data)
}

// startGathering needs c.mutex.
func (c *GatheringConn) startGathering() {
	if c.hasWriter = true; c.gathered == nil {
		c.gathered = gatherBufferPool.Get().(*bytes.Buffer)
	}
}

// writeGathered writes chunk with write to conn, which is a socket or TLS over a GatheringConn. Over TLS, write
// may accept only a part of the records. hasUnsent is then true, and the next call sends the rest first.
func writeGathered(conn net.Conn, chunk []byte, write func(net.Conn, []byte) (int, error)) (hasUnsent bool, err error) {
	secured, isTLS := conn.(*tls.Conn)
	if !isTLS {
		_, err := write(conn, chunk)
		return false, err
	}
	socket := secured.NetConn().(*GatheringConn)
	socket.mutex.Lock()
	socket.startGathering()
	socket.mutex.Unlock()

	if _, err := secured.Write(chunk); err != nil {
		return true, err
	}

	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	count, err := write(socket.Conn, socket.gathered.Bytes())
	if socket.gathered.Next(count); socket.gathered.Len() > 0 {
		return true, err
	}
	socket.gathered.Reset()
	gatherBufferPool.Put(socket.gathered)
	socket.gathered = nil
	return false, err
}
