package routing

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// checkDialsDuringDelay raises the round trip of every replica for duration, while a connected session starts a read every interval.
// It returns an error if the session starts more than maxDialCount further dials, or completes one.
func checkDialsDuringDelay(t *testing.T, roundTrip, duration, interval time.Duration, maxDialCount int64) (err error) {
	runOnLink(t, 3, link{roundTrip: time.Millisecond, isPipelined: true}, func(n *testNetwork) {
		n.read(10)
		if connectionCount, _ := n.countTraffic(); connectionCount != 1 {
			n.t.Fatalf("the session has opened %d connections before the delay; expected 1", connectionCount)
		}
		n.changeLink(func(l *link) { l.roundTrip = roundTrip })
		time.AfterFunc(duration, func() { n.changeLink(func(l *link) { l.roundTrip = time.Millisecond }) })
		n.startReads(int(duration/interval), interval, func(_ time.Duration, err error) {
			if err != nil {
				n.t.Errorf("a delayed read returned %v", err)
			}
		})
		if connectionCount, _ := n.countTraffic(); connectionCount-1 > maxDialCount {
			err = fmt.Errorf("a round trip of %v caused %d dials; expected at most %d", roundTrip, connectionCount-1, maxDialCount)
		} else if count := n.handshakeCount.Load() - 1; count > 0 {
			err = fmt.Errorf("a round trip of %v caused %d handshakes; expected 0", roundTrip, count)
		}
	})
	return err
}

// One dial is allowed, because a silent replica may be dead.
func TestStallOfEveryReplicaCausesAtMostOneDial(t *testing.T) {
	testutil.RequireNoError(t, checkDialsDuringDelay(t, 4*time.Second, 4*time.Second, 500*time.Millisecond, 1))
}

// In a flash crowd, the handshakes of such hedges take the capacity that would have served the reads. At the hedge delay, a client
// cannot tell this replica from the silent one of TestSessionFailsOverOnceAndStays. So it may start one dial, but completes none.
func TestSlowButLiveReplicaCausesNoHandshake(t *testing.T) {
	testutil.RequireNoError(t, checkDialsDuringDelay(t, 100*time.Millisecond, 5*time.Second, time.Second, 0))
	testutil.RequireNoError(t, checkDialsDuringDelay(t, 165*time.Millisecond, 5*time.Second, time.Second, 0)) // With its jitter, just below the hedge delay.
	testutil.RequireNoError(t, checkDialsDuringDelay(t, 300*time.Millisecond, 5*time.Second, time.Second, 1))
}

func TestCallReachesTheOnlyAvailableOfTwelveReplicas(t *testing.T) {
	readBehind := func(unavailableCount int) (err error) {
		runOnNetwork(t, 12, time.Millisecond, func(n *testNetwork) {
			n.read(1)
			for _, replica := range n.replicas[:unavailableCount] {
				replica.status.Store(http.StatusServiceUnavailable)
			}
			_, err = n.sendRequest(Request{})
		})
		return err
	}
	testutil.RequireNoError(t, readBehind(3))
	testutil.RequireNoError(t, readBehind(11))
}

// expectHandshakes waits for the pending dials first.
func (n *testNetwork) expectHandshakes(expectedCount int64) {
	n.t.Helper()
	if time.Sleep(time.Minute); n.handshakeCount.Load() != expectedCount {
		n.t.Errorf("the session completed %d handshakes; expected %d", n.handshakeCount.Load(), expectedCount)
	}
}

// Each node's queue of handshakes is as long as the other's, so the second dial would be served before the first request is answered.
func TestFirstHandshakeEndsTheHedgedDial(t *testing.T) {
	runOnLink(t, 3, link{roundTrip: time.Second, isPipelined: true}, func(n *testNetwork) {
		n.options.RoundTrip.AddSample(600 * time.Millisecond) // The hedge starts after 1.8 s, and the first dial ends after 2 to 2.4 s.
		n.read(1)
		if connectionCount, _ := n.countTraffic(); connectionCount != 2 {
			t.Errorf("the session started %d dials; expected its first and a hedge", connectionCount)
		}
		n.expectHandshakes(1)
	})
}

func TestRetryTimeEndsTheHedgedDial(t *testing.T) {
	runOnLink(t, 3, link{roundTrip: time.Millisecond, isPipelined: true}, func(n *testNetwork) {
		n.read(10)
		n.replicas[0].status.Store(statusBusy)
		n.changeLink(func(l *link) { l.roundTrip = time.Second })
		time.AfterFunc(time.Second, func() { n.changeLink(func(l *link) { l.roundTrip = time.Millisecond }) })
		time.AfterFunc(2*time.Second, func() { n.replicas[0].status.Store(http.StatusOK) })
		n.read(1)
		n.expectHandshakes(1)
	})
}

func TestBusyEdgeCausesNoDialInAnOutageOfTwentySeconds(t *testing.T) {
	runOnLink(t, 6, link{roundTrip: time.Millisecond, isPipelined: true}, func(n *testNetwork) {
		n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), 3 // indexed like n.replicas
		n.read(1)
		n.replicas[0].status.Store(statusBusy)
		time.AfterFunc(minEdgeBusyLimit-2*time.Second, func() { n.replicas[0].status.Store(http.StatusOK) })
		n.startReads(30, time.Second, func(time.Duration, error) {})
		n.expectHandshakes(1)
	})
}

func TestOutageOfEveryNodeCausesFewDials(t *testing.T) {
	const edgeCount, nodeCount, maxDialCount, maxServerDialCount = 9, 14, 36, 22
	// Each case names the nodes that return, and bounds the time until a read succeeds.
	for name, test := range map[string]struct {
		begin, end  int
		maxDuration time.Duration
	}{
		"all":                  {0, nodeCount, 5 * time.Second},
		"all but one edge":     {1, nodeCount, 15 * time.Second},
		"only the servers":     {edgeCount, nodeCount, 30 * time.Second},
		"only the second edge": {1, 2, 30 * time.Second},
	} {
		runOnLink(t, nodeCount, link{roundTrip: time.Millisecond, isPipelined: true}, func(n *testNetwork) {
			n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), edgeCount // indexed like n.replicas
			for _, replica := range n.replicas {
				replica.status.Store(statusKilled)
			}
			n.startReads(60, time.Second, func(time.Duration, error) {})
			var serverDialCount int64
			for _, server := range n.replicas[edgeCount:] {
				serverDialCount += server.connectionCount.Load()
			}
			if dialCount, _ := n.countTraffic(); dialCount > maxDialCount || serverDialCount > maxServerDialCount {
				t.Errorf("%d dials in 70 s, %d of them to servers; expected at most %d and %d", dialCount, serverDialCount, maxDialCount, maxServerDialCount)
			}
			for _, replica := range n.replicas[test.begin:test.end] {
				replica.status.Store(http.StatusOK)
			}
			for start, isServed := time.Now(), false; !isServed; {
				_, err := n.sendRequest(Request{})
				if isServed = err == nil; time.Since(start) > test.maxDuration {
					t.Errorf("%s returned, and no read succeeded within %v", name, test.maxDuration)
					return
				}
			}
		})
	}
}
