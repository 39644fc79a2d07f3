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

func TestSessionOpensFewConnectionsToAStalledNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		client := newTestClient(t, protocol.Endpoint{URL: "http://127.0.0.1:1"}, ClientOptions{PrefersOneConnection: true, Dial: func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			local, remote := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			return local, nil
		}})
		for range 6 {
			go func() { _, _ = client.Call(context.WithoutCancel(t.Context()), protocol.RouteRead, nil) }()
			time.Sleep(600 * time.Millisecond)
		}
		if dialCount.Load() != 2 {
			t.Errorf("6 calls opened %d connections; expected 2", dialCount.Load())
		}
		if time.Sleep(2 * time.Second); dialCount.Load() <= 2 {
			t.Error("no further connection was opened, although both may be dead")
		}
	})
}
