package routing

import (
	"sync"
	"testing"
	"time"
)

func TestBacklogOfReadsLeavesConnectionsForAWrite(t *testing.T) {
	// maxConnections is the default of transport.ClientOptions. The backlog lasts about 7 round trips.
	const roundTrip, maxConnections, readCount = 20 * time.Millisecond, 256, 4000
	// The write may need a dial, and the link adds up to a fifth to each round trip.
	const maxDuration = 3 * roundTrip * 6 / 5
	runOnNetwork(t, 3, roundTrip, func(n *testNetwork) {
		options := n.options
		options.MaxConnections = maxConnections
		n.Balancer = NewBalancer(n.servers, options)
		var reads sync.WaitGroup
		startReads := func() {
			for range readCount {
				reads.Go(func() {
					if _, err := n.sendRequest(Request{}); err != nil {
						n.t.Error(err)
					}
				})
			}
		}
		for range 2 { // These open the connections.
			startReads()
			reads.Wait()
		}
		startReads()
		time.Sleep(roundTrip)
		if duration, err := n.sendRequest(Request{IsWrite: true}); err != nil || duration > maxDuration {
			n.t.Errorf("the write returned %v after %v; expected a response within %v", err, duration, maxDuration)
		}
		reads.Wait()
	})
}
