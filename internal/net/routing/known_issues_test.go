package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// In each test here, a client sees the same bytes as in another case, for which another test demands the opposite (journal/outage-recovery.md).

func TestPauseOfAllEdgesCausesNoDial(t *testing.T) {
	runBehindEdges(t, func(n *testNetwork) {
		var err error
		if count := n.readWithRoundTrips(4 * time.Second); count > 0 {
			err = fmt.Errorf("the session made %d dials; expected 0", count)
		}
		testutil.ExpectFailure(n.t, err)
	})
}

func TestCrowdAtTheServersCausesNoDial(t *testing.T) {
	testutil.ExpectFailure(t, checkDialsDuringDelay(t, 300*time.Millisecond, 5*time.Second, time.Second, 0))
}

func TestFirstCallLeavesABusyServerWithinTwoSeconds(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
		n.replicas[0].status.Store(statusBusy)
		var err error
		if duration := n.read(1); duration > 2*time.Second {
			err = fmt.Errorf("the read took %v", duration)
		}
		testutil.ExpectFailure(n.t, err)
	})
}

// Edges with many clients name retry times, as they do while the servers are down.
func TestSessionReachesAServerWithinACallIfEveryEdgeHasLostThem(t *testing.T) {
	runBehindEdges(t, func(n *testNetwork) {
		for _, edge := range n.replicas[:3] {
			edge.status.Store(statusBusy)
		}
		start := time.Now()
		for _, err := n.sendRequest(Request{}); err != nil; _, err = n.sendRequest(Request{}) {
			if time.Sleep(100 * time.Millisecond); time.Since(start) > time.Hour {
				n.t.Fatalf("no server has answered: %v", err)
			}
		}
		var err error
		if duration := time.Since(start); duration > testTimeout {
			err = fmt.Errorf("the first answer of a server took %v", duration)
		}
		testutil.ExpectFailure(n.t, err)
	})
}
