package routing

import (
	"slices"
	"sync"
	"testing"
	"time"
)

func TestBacklogOfReadsLeavesConnectionsForAWrite(t *testing.T) {
	// maxConnections is the default of transport.ClientOptions. The backlog lasts about 7 round trips.
	const roundTrip, maxConnections, readCount = 20 * time.Millisecond, 256, 4000
	const maxDuration = 3 * roundTrip
	runOnNetwork(t, 3, roundTrip, func(n *testNetwork) {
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
		// Without a limit, the reads open every connection, so that the write waits for no dial.
		for slices.ContainsFunc(n.replicas, func(replica *testReplica) bool { return replica.connectionCount.Load() < maxConnections }) {
			startReads()
			reads.Wait()
		}
		time.Sleep(time.Second)
		options := n.options
		options.MaxConnections = maxConnections
		n.Balancer = NewBalancer(n.servers, options)
		startReads()
		time.Sleep(roundTrip)
		if duration, err := n.sendRequest(Request{IsWrite: true}); err != nil || duration > maxDuration {
			n.t.Errorf("the write returned %v after %v; expected a response within %v", err, duration, maxDuration)
		}
		reads.Wait()
	})
}
