package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestOverlappingCallsShareOneConnection(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	for name, test := range map[string]struct {
		callCount    int
		callDuration time.Duration
		isShared     bool
	}{
		"few calls":    {maxQueuedCalls, roundTrip, true},
		"burst":        {2 * maxQueuedCalls, roundTrip, false},
		"stalled call": {2, time.Minute, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount atomic.Int64
			target, err := parseEndpoint(protocol.Endpoint{URL: "http://127.0.0.1:1"}, ClientOptions{Dial: func(context.Context, string) (net.Conn, error) {
				dialCount.Add(1)
				time.Sleep(2 * roundTrip)
				socket, _ := net.Pipe()
				return socket, nil
			}})
			if err != nil {
				t.Fatal(err)
			}
			pool := newConnPool(target, 16, true)
			var calls sync.WaitGroup
			for range test.callCount {
				calls.Go(func() {
					conn, err := pool.acquireConn(t.Context())
					if err != nil {
						t.Error(err)
						return
					}
					time.Sleep(test.callDuration)
					pool.releaseConn(conn, true)
				})
			}
			calls.Wait()
			pool.close()
			time.Sleep(time.Minute) // the remaining dials end
			if count := dialCount.Load(); (count == 1) != test.isShared {
				t.Errorf("%s: %d connections were opened; expected one only if isShared (%t)", name, count, test.isShared)
			}
		})
	}
}
