package transport

import (
	"bytes"
	"crypto/tls"
	"net"
	"sync"
)

var gatherBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// gatheringConn lies beneath a TLS connection and merges the 16 KiB records of
// one chunk, which crypto/tls writes separately, into one system call.
type gatheringConn struct {
	net.Conn
	mutex    sync.Mutex    // the TLS reader also writes: alerts and key updates
	gathered *bytes.Buffer // nil outside writeGathered
}

func (c *gatheringConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.gathered != nil {
		return c.gathered.Write(data)
	}
	return c.Conn.Write(data)
}

// writeGathered writes chunk to conn, which is a socket or TLS over a gatheringConn.
func writeGathered(conn net.Conn, chunk []byte) error {
	secured, isTLS := conn.(*tls.Conn)
	if !isTLS {
		_, err := conn.Write(chunk)
		return err
	}
	socket, buffer := secured.NetConn().(*gatheringConn), gatherBufferPool.Get().(*bytes.Buffer)
	defer gatherBufferPool.Put(buffer)
	buffer.Reset()
	socket.mutex.Lock()
	socket.gathered = buffer
	socket.mutex.Unlock()

	_, err := secured.Write(chunk)

	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.gathered = nil
	if err == nil {
		_, err = buffer.WriteTo(socket.Conn)
	}
	return err
}
