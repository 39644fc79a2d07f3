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
					lease := pool.acquireConn(t.Context(), nil)
					if lease.err != nil {
						t.Error(lease.err)
						return
					}
					time.Sleep(test.callDuration)
					pool.releaseConn(lease.conn, true)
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

func TestFailedDialDelaysTheNextForAllCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration, maxReconnectDelay = 20 * time.Second, 3 * time.Second
		start, dialCount := time.Now(), 0
		target, err := parseEndpoint(protocol.Endpoint{URL: "http://127.0.0.1:1"}, ClientOptions{Dial: func(context.Context, string) (net.Conn, error) {
			if dialCount++; time.Since(start) < outageDuration {
				return nil, net.ErrClosed
			}
			socket, _ := net.Pipe()
			return socket, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		pool := newConnPool(target, 16, true)
		defer pool.close()
		for pool.acquireConn(t.Context(), nil).err != nil {
			time.Sleep(10 * time.Millisecond)
		}
		if elapsed := time.Since(start); dialCount > 30 || elapsed > outageDuration+maxReconnectDelay {
			t.Errorf("2,000 calls caused %d dials, and the pool connected after %s", dialCount, elapsed)
		}
	})
}
