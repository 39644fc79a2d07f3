package edge

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// startLargeReadPool returns a pool whose server never answers the request "unavailable", and the count of those requests.
func startLargeReadPool(t *testing.T, roundTripSample time.Duration) (*serverPool, *atomic.Int64) {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	testutil.RequireNoError(t, err)
	var stalledCount atomic.Int64
	server.Handle(protocol.RouteRead, maxQueryBytes, inbound.Blocking(func(ctx context.Context, request []byte) ([]byte, error) {
		if string(request) == "unavailable" {
			stalledCount.Add(1)
			<-ctx.Done()
		}
		return make([]byte, 1<<20), nil
	}))
	testutil.RunInBackground(t.Context(), t, server.Serve)
	client, err := transport.NewClient(server.Endpoint(), transport.ClientOptions{})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	roundTrip := new(routing.RoundTrip)
	roundTrip.AddSample(roundTripSample)
	pool := newLargeReadPool([]*routing.Node{routing.NewNode(client)}, roundTrip, routing.BalancerOptions{OnOutage: func(<-chan struct{}) {}, CheckConfiguration: func() error { return nil }}, new(atomic.Uint32))
	return pool, &stalledCount
}

func TestLongRoundTripStartsNoFurtherLargeRead(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	pool, stalledCount := startLargeReadPool(t, roundTrip)
	ctx, cancel := context.WithTimeout(t.Context(), 2*roundTrip)
	defer cancel()
	var reads sync.WaitGroup
	for range 4 * maxLargeCalls {
		reads.Go(func() { _, _ = pool.callServer(ctx, protocol.RouteRead, []byte("unavailable")) })
	}
	if reads.Wait(); stalledCount.Load() > maxLargeCalls {
		t.Errorf("%d reads started within two round trips; expected at most %d", stalledCount.Load(), maxLargeCalls)
	}
}

func TestUnavailableValuesBlockNoOtherLargeRead(t *testing.T) {
	pool, stalledCount := startLargeReadPool(t, time.Millisecond)
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for range maxLargeCalls {
		reads.Go(func() { _, _ = pool.callServer(ctx, protocol.RouteRead, []byte("unavailable")) })
	}
	testutil.WaitUntil(t, 20*time.Second, "the reads wait for their values", func() bool { return stalledCount.Load() >= maxLargeCalls })
	_, err := pool.callServer(ctx, protocol.RouteRead, []byte("available"))
	testutil.RequireNoError(t, err)
}
