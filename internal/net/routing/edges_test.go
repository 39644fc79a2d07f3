package routing

import (
	"net/http"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestClientPrefersTwoEdgesAndFallsBackToServers(t *testing.T) {
	runOnNetwork(t, 6, 10*time.Millisecond, func(n *testNetwork) {
		n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), 3 // indexed like n.replicas
		expectAnswer := func(index int, minDuration, maxDuration time.Duration) {
			n.t.Helper()
			start := time.Now()
			response, err := n.Call(n.t.Context(), Request{Route: "/read", Affinity: &n.affinity})
			if duration := time.Since(start); err != nil || response.Replica != n.servers[index] || duration < minDuration || duration > maxDuration {
				n.t.Fatalf("the call took %s with error %v; expected an answer of node %d after %s to %s", duration, err, index, minDuration, maxDuration)
			}
		}
		expectAnswer(0, 0, minHedgeMargin)
		n.replicas[0].status.Store(statusSilent)
		expectAnswer(1, edgeHedgeMargin, edgeHedgeMargin+minHedgeMargin)
		for _, edge := range n.replicas[:3] {
			edge.status.Store(statusKilled)
		}
		expectAnswer(3, 0, minHedgeMargin)
		n.replicas[0].status.Store(http.StatusOK)
		time.Sleep(fallbackDuration / 2)
		expectAnswer(3, 0, minHedgeMargin)
		time.Sleep(fallbackDuration)
		expectAnswer(0, 0, minHedgeMargin)
	})
}

func TestClientDialsNoServerWhileAnEdgeNamesRetryTimes(t *testing.T) {
	for _, lastStatus := range []int64{http.StatusServiceUnavailable, statusKilled, statusSilent} {
		runOnNetwork(t, 5, 10*time.Millisecond, func(n *testNetwork) {
			n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), 2 // indexed like n.replicas
			n.read(1)
			n.replicas[0].status.Store(statusBusy)
			n.replicas[1].status.Store(statusSilent)
			n.startReads(30, time.Second, func(time.Duration, error) {})
			for _, server := range n.replicas[2:] {
				if count := server.connectionCount.Load(); count > 0 {
					t.Errorf("a server got %d connections; expected 0", count)
				}
			}
			n.replicas[0].status.Store(lastStatus)
			time.Sleep(testRetryAfter)
			n.read(1)
		})
	}
}

func TestClientLeavesItsOnlyEdgeIfThatKeepsNamingRetryTimes(t *testing.T) {
	runOnNetwork(t, 4, 10*time.Millisecond, func(n *testNetwork) {
		n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), 1 // indexed like n.replicas
		n.read(1)
		n.replicas[0].status.Store(statusBusy)
		n.startReads(600, time.Second, func(time.Duration, error) {})
		_, err := n.sendRequest(Request{})
		testutil.RequireNoError(n.t, err)
	})
}
