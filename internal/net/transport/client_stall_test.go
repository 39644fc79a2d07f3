package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// newStalledClient returns a session's client of a node that answers nothing.
func newStalledClient(t *testing.T, dialCount *atomic.Int64) *Client {
	return newTestClient(t, protocol.Endpoint{URL: "http://127.0.0.1:1"}, ClientOptions{PrefersOneConnection: true, Dial: func(context.Context, string) (net.Conn, error) {
		dialCount.Add(1)
		local, remote := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		return local, nil
	}})
}

func TestSessionOpensFewConnectionsToAStalledNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		client := newStalledClient(t, &dialCount)
		for range 18 {
			go func() { _, _ = client.Call(context.WithoutCancel(t.Context()), protocol.RouteRead, nil) }()
			time.Sleep(200 * time.Millisecond)
		}
		if dialCount.Load() != 1 {
			t.Errorf("18 calls opened %d connections; expected 1", dialCount.Load())
		}
		if time.Sleep(2 * time.Second); dialCount.Load() <= 1 {
			t.Error("no further connection was opened, although the first may be dead")
		}
	})
}

// If each view query that times out lost its connection, the next one's handshake would prolong the overload.
func TestUnansweredViewQueriesOpenFewConnections(t *testing.T) {
	const queryCount, queryTimeout, maxDialCount = 30, 2 * time.Second, 10
	var dialCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		client := newStalledClient(t, &dialCount)
		for range queryCount {
			ctx, cancel := context.WithTimeout(t.Context(), queryTimeout)
			_, _ = client.Call(ctx, protocol.RouteView, nil)
			<-ctx.Done()
			cancel()
		}
	})
	if dialCount.Load() > maxDialCount {
		t.Errorf("%d queries opened %d connections; expected at most %d", queryCount, dialCount.Load(), maxDialCount)
	}
}
