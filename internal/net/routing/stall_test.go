package routing

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestStalledClusterGetsFewConnections(t *testing.T) {
	for edgeCount, expectedCount := range map[int]int{0: 3, 6: 2} {
		runOnNetwork(t, 12, 10*time.Millisecond, func(n *testNetwork) {
			n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), edgeCount
			n.read(3)
			for _, replica := range n.replicas {
				replica.status.Store(statusSilent)
			}
			var reads sync.WaitGroup
			defer reads.Wait()
			for range 8 {
				reads.Go(func() { _, _ = n.sendRequest(Request{}) })
				time.Sleep(500 * time.Millisecond)
			}
			connectedCount := 0
			for _, replica := range n.replicas {
				connectedCount += int(min(replica.connectionCount.Load(), 1))
			}
			if connectedCount != expectedCount {
				n.t.Errorf("with %d edges, a stall of 4 s connected the client to %d nodes; expected %d", edgeCount, connectedCount, expectedCount)
			}
		})
	}
}

func TestCallPassesSeveralSilentNodesWithinItsTimeout(t *testing.T) {
	for _, edgeCount := range []int{0, 4} {
		runOnNetwork(t, 8, 10*time.Millisecond, func(n *testNetwork) {
			n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), edgeCount
			n.read(3)
			for _, replica := range n.replicas[:4] {
				replica.status.Store(statusSilent)
			}
			var reads sync.WaitGroup
			defer reads.Wait()
			for index := range 100 {
				reads.Go(func() {
					if _, err := n.sendRequest(Request{}); err != nil {
						n.t.Errorf("with %d edges, read %d failed: %v", edgeCount, index, err)
					}
				})
				time.Sleep(500 * time.Millisecond)
			}
		})
	}
}

// checkPaddedResponse fails if a response of the largest size, at just over the minimum rate, holds request for a minute.
func checkPaddedResponse(n *testNetwork, request Request) error {
	n.changeLink(func(l *link) { l.timePerByte, l.responseBytes = maxTimePerByte*9/10, protocol.MaxValueBytes })
	if duration, _ := n.sendRequest(request); duration > time.Minute {
		return fmt.Errorf("the call took %s", duration)
	}
	return nil
}

func TestPaddedResponseDoesNotProlongAWrite(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) { testutil.RequireNoError(n.t, checkPaddedResponse(n, Request{IsWrite: true})) })
}

func TestPaddedResponseDoesNotProlongAReadWithoutValues(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) { testutil.RequireNoError(n.t, checkPaddedResponse(n, Request{RecordCount: 1})) })
}

func TestPaddedResponseDoesNotProlongARead(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) { testutil.ExpectFailure(n.t, checkPaddedResponse(n, Request{})) })
}
