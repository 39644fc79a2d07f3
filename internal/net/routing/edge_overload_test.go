package routing

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

func runBehindEdges(t *testing.T, test func(*testNetwork)) {
	runOnLink(t, 6, link{roundTrip: 50 * time.Millisecond, isPipelined: true}, func(n *testNetwork) {
		n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), 3 // indexed like n.replicas
		n.read(10)
		test(n)
	})
}

// readWithRoundTrips returns the number of further dials.
func (n *testNetwork) readWithRoundTrips(roundTrips ...time.Duration) int64 {
	for _, roundTrip := range roundTrips {
		n.changeLink(func(l *link) { l.roundTrip = roundTrip })
		n.read(1)
	}
	connectionCount, _ := n.countTraffic()
	return connectionCount - 1
}

func TestRisingLatencyOfAnEdgeCausesNoDial(t *testing.T) {
	runBehindEdges(t, func(n *testNetwork) {
		if count := n.readWithRoundTrips(200*time.Millisecond, 500*time.Millisecond, 1300*time.Millisecond, 2*time.Second); count > 0 {
			t.Errorf("the session made %d dials; expected 0", count)
		}
	})
}

func TestUnneededDialIsNotRepeatedDuringTheRecovery(t *testing.T) {
	runBehindEdges(t, func(n *testNetwork) {
		if count := n.readWithRoundTrips(4*time.Second, 4*time.Second, 4*time.Second); count != 1 {
			t.Errorf("the session made %d dials; expected 1", count)
		}
	})
}

func TestQueuedHandshakeDefersAHedge(t *testing.T) {
	for isHostUp, expectedDelay := range map[bool]time.Duration{true: slowDialDelay, false: edgeHedgeMargin} {
		runInVirtualTime(t, func(t *testing.T) {
			var dialCount atomic.Int64
			dial := func(ctx context.Context, _ string) (net.Conn, error) {
				if dialCount.Add(1); !isHostUp {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				local, remote := net.Pipe()
				go func() { _, _ = io.Copy(io.Discard, remote) }()
				return local, nil
			}
			var nodes []*Node
			for _, url := range []string{"https://127.0.0.1:1", "https://127.0.0.1:2", "https://127.0.0.1:3"} {
				client, err := transport.NewClient(protocol.Endpoint{URL: url}, transport.ClientOptions{Dial: dial, PrefersOneConnection: true, HasDialBudget: true})
				if err != nil {
					t.Fatal(err)
				}
				defer client.Close()
				nodes = append(nodes, NewNode(client))
			}
			n := &testNetwork{t: t, Balancer: NewBalancer(nodes, BalancerOptions{
				EdgeCount: 2, RoundTrip: new(RoundTrip), CheckConfiguration: func() error { return nil }, OnOutage: func(<-chan struct{}) {},
			})}
			n.options.RoundTrip.AddSample(10 * time.Millisecond)
			go func() { _, _ = n.sendRequest(Request{}) }()
			time.Sleep(expectedDelay - time.Millisecond)
			earlyCount := dialCount.Load()
			if time.Sleep(100 * time.Millisecond); earlyCount != 1 || dialCount.Load() != 2 {
				t.Errorf("isHostUp %t: %d dials before %v and %d after; expected 1 and 2", isHostUp, earlyCount, expectedDelay, dialCount.Load())
			}
			time.Sleep(testTimeout)
		})
	}
}

// A command's process ends with its first call, and its stored seed selects the same edge each time.
func TestFirstCallOfAClientLeavesABusyEdge(t *testing.T) {
	for _, edgeCount := range []int{1, 2} {
		runOnLink(t, 5, link{roundTrip: time.Millisecond, isPipelined: true}, func(n *testNetwork) {
			n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), edgeCount // indexed like n.replicas
			n.replicas[0].status.Store(statusBusy)
			n.read(1)
		})
	}
}

func TestNewClientKeepsOneConnectionWhileAllEdgesAreBusy(t *testing.T) {
	runOnLink(t, 6, link{roundTrip: time.Millisecond, isPipelined: true}, func(n *testNetwork) {
		n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), 3 // indexed like n.replicas
		for _, replica := range n.replicas {
			replica.status.Store(statusBusy)
		}
		n.startReads(12, time.Second, func(time.Duration, error) {})
		if connectionCount, _ := n.countTraffic(); connectionCount != 3 {
			t.Errorf("the client made %d dials; expected 3, to its two edges and one server", connectionCount)
		}
		for index, node := range n.servers {
			if node.HasConnection() != (index == 1) {
				t.Errorf("node %d has a connection: %t; expected one to the second edge only", index, node.HasConnection())
			}
		}
	})
}

// Edges with many clients name retry times if none of them reaches a server, although the clients might.
func TestFirstCallReachesAServerIfBothEdgesAreBusy(t *testing.T) {
	runOnLink(t, 5, link{roundTrip: time.Millisecond, isPipelined: true}, func(n *testNetwork) {
		n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), 2 // indexed like n.replicas
		n.replicas[0].status.Store(statusBusy)
		n.replicas[1].status.Store(statusBusy)
		n.replicas[2].status.Store(statusKilled)
		n.read(1)
	})
}

func TestBusyEdgesTogetherHoldASessionForAMinute(t *testing.T) {
	runBehindEdges(t, func(n *testNetwork) {
		for _, edge := range n.replicas[:3] {
			edge.status.Store(statusBusy)
		}
		for start, err := time.Now(), io.EOF; err != nil; time.Sleep(100 * time.Millisecond) {
			if _, err = n.sendRequest(Request{}); time.Since(start) > 70*time.Second { // A new call and the dial budget add 4 s each.
				n.t.Fatalf("no server has answered within 70 s: %v", err)
			}
		}
	})
}

func TestClientThatStartsInAnOutageOfEveryNodeStaysWithABusyEdge(t *testing.T) {
	runOnLink(t, 5, link{roundTrip: time.Millisecond, isPipelined: true}, func(n *testNetwork) {
		n.servers, n.options.EdgeCount = OrderNodes(n.servers, 0), 2 // indexed like n.replicas
		for _, replica := range n.replicas {
			replica.status.Store(statusKilled)
		}
		n.startReads(1, 0, func(time.Duration, error) {})
		time.Sleep(maxDialInterval + redialMargin)
		for _, replica := range n.replicas {
			replica.status.Store(statusBusy)
		}
		n.startReads(5, time.Second, func(time.Duration, error) {})
		n.expectHandshakes(1)
	})
}
