package load

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
)

// dialWithRoundTrip emulates a distant client: the TCP handshake and everything that it sends take roundTrip longer.
func dialWithRoundTrip(ctx context.Context, address string, id history.ClientID, roundTrip time.Duration) (net.Conn, error) {
	if roundTrip == 0 {
		return dialAsClient(ctx, address, id)
	}
	if err := wait.Sleep(ctx, roundTrip); err != nil {
		return nil, err
	}
	socket, err := dialAsClient(ctx, address, id)
	if err != nil {
		return nil, err
	}
	return &delayedConn{Conn: socket, delay: roundTrip}, nil
}

// delayedConn sends each write after delay, in order.
type delayedConn struct {
	net.Conn
	delay time.Duration
	mutex sync.Mutex
	queue [][]byte
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(c.queue, bytes.Clone(data))
	time.AfterFunc(c.delay, c.sendOldest)
	return len(data), nil
}

func (c *delayedConn) sendOldest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, _ = c.Conn.Write(c.queue[0]) // the reader sees a broken connection
	c.queue = c.queue[1:]
}

// SetDeadline applies to reads only, since Write does not wait for the network.
func (c *delayedConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

func (c *delayedConn) SetWriteDeadline(time.Time) error { return nil }
