package routing

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

func newTestNodes(count int) (nodes []*Node) {
	for index := range count {
		client, _ := transport.NewClient(protocol.Endpoint{URL: "http://127.0.0.1:1"}, transport.ClientOptions{}) // It never connects.
		nodes = append(nodes, &Node{Client: client, urlHash: uint64(index+1) * 0x9e3779b97f4a7c15})
	}
	return nodes
}

func newMeasuredRoundTrip() *RoundTrip {
	roundTrip := new(RoundTrip)
	roundTrip.AddSample(time.Millisecond)
	return roundTrip
}

func TestOverloadedCallGoesToTwoNodesOnly(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		attemptCounts := map[*Node]int{}
		_, err := Call[struct{}]{Nodes: newTestNodes(12), RoundTrip: newMeasuredRoundTrip(), Attempt: func(_ context.Context, target *Node) (struct{}, error) {
			if attemptCounts[target]++; attemptCounts[target] == 3 {
				return struct{}{}, nil
			}
			return struct{}{}, protocol.Errorf(protocol.CodeOverloaded, "overloaded")
		}}.GetFirst(t.Context())
		if err != nil || len(attemptCounts) != 2 {
			t.Fatalf("the call tried %d nodes and returned %v; expected 2 nodes and no error", len(attemptCounts), err)
		}
	})
}

func TestBusyNodeIsReplacedAfterItsDelay(t *testing.T) {
	const hedgeDelay = minHedgeMargin + time.Millisecond
	for name, test := range map[string]struct {
		call             Call[int]
		expectedDuration time.Duration
	}{
		"single":        {Call[int]{}, maxBusyWait},
		"quorum":        {Call[int]{NeededCount: 3, ReplacesSlowNodes: true}, 2 * hedgeDelay},
		"hedges to all": {Call[int]{HedgesToAll: true, IsComplete: func(results []int) bool { return len(results) == 3 }}, hedgeDelay + time.Millisecond},
	} {
		runInVirtualTime(t, func(t *testing.T) {
			call, startedAt := test.call, time.Now()
			call.Nodes, call.RoundTrip = newTestNodes(4), newMeasuredRoundTrip()
			call.Attempt = func(ctx context.Context, target *Node) (int, error) {
				for ; target == call.Nodes[0] && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					target.answeredAt.Store(int64(ReadUptime()))
				}
				return 0, ctx.Err()
			}
			if _, err := call.Run(t.Context()); err != nil || time.Since(startedAt) != test.expectedDuration || call.Nodes[0].isSlow() != call.ReplacesSlowNodes {
				t.Errorf("%s: error %v after %v, slow is %t; expected a result after %v", name, err, time.Since(startedAt), call.Nodes[0].isSlow(), test.expectedDuration)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestInflatedRoundTripDoesNotDelayHedgingToAll(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		nodes, roundTrip, startedAt := newTestNodes(4), new(RoundTrip), time.Now()
		roundTrip.AddSample(maxRoundTrip)
		_, err := Call[int]{Nodes: nodes, RoundTrip: roundTrip, HedgesToAll: true, Attempt: func(ctx context.Context, target *Node) (int, error) {
			if target == nodes[0] {
				<-ctx.Done()
			}
			return 0, ctx.Err()
		}}.GetFirst(t.Context())
		if err != nil || time.Since(startedAt) != maxHedgeToAllDelay {
			t.Errorf("error is %v after %v; expected a result after %v", err, time.Since(startedAt), maxHedgeToAllDelay)
		}
	})
}

func TestNodeWithTheLatestSlowMarkComesLast(t *testing.T) {
	nodes := newTestNodes(4)
	nodes[1].MarkSlow()
	nodes[0].slowUntil.Store(nodes[1].slowUntil.Load() + 1)
	for seed := range uint32(12) {
		if ordered := OrderNodes(nodes, seed); ordered[2] != nodes[1] || ordered[3] != nodes[0] {
			t.Errorf("seed %d does not order the slow nodes by the time of their marks", seed)
		}
	}
}

func TestAddedNodeTakesOnlyItsShareOfTheClients(t *testing.T) {
	nodes, clientCounts := newTestNodes(5), make([]int, 5)
	for seed := range uint32(5000) {
		before, after := OrderNodes(nodes[:4], seed)[0], OrderNodes(nodes, seed)[0]
		if clientCounts[slices.Index(nodes, after)]++; after != before && after != nodes[4] {
			t.Fatalf("seed %d moved between two of the earlier nodes", seed)
		}
	}
	if slices.Min(clientCounts) < 900 || slices.Max(clientCounts) > 1100 {
		t.Errorf("the nodes have %v clients; expected about 1000 each", clientCounts)
	}
}

func TestFixedHedgeDelayReplacesEachLateNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const hedgeDelay = 30 * time.Millisecond
		nodes, startedAt := newTestNodes(4), time.Now()
		_, err := Call[int]{Nodes: nodes, HedgeDelay: hedgeDelay, Attempt: func(ctx context.Context, target *Node) (int, error) {
			if slices.Index(nodes, target) < 2 {
				<-ctx.Done()
			}
			return 0, ctx.Err()
		}}.GetFirst(t.Context())
		if err != nil || time.Since(startedAt) != 2*hedgeDelay || !slices.Equal(OrderNodes(nodes, 0)[2:], nodes[:2]) {
			t.Errorf("error is %v after %v; expected a result after %v, and the late nodes last", err, time.Since(startedAt), 2*hedgeDelay)
		}
	})
}

func TestSufficientResultEndsACallThatCannotReachItsCount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		nodes := newTestNodes(4)
		results, err := Call[int]{
			Nodes: nodes, HedgeDelay: time.Second, NeededCount: 3, IsSufficient: func(result int) bool { return result == 1 },
			Attempt: func(_ context.Context, target *Node) (int, error) {
				if target != nodes[3] {
					return 0, MarkFinal(protocol.Errorf(protocol.CodeUnavailable, "unavailable"))
				}
				return 1, nil
			},
		}.Run(t.Context())
		if err != nil || !slices.Equal(results, []int{1}) {
			t.Errorf("results are %v with error %v; expected the last node's", results, err)
		}
	})
}

func TestSilentWitnessesAreReplacedLate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		nodes, startedAt := newTestNodes(4), time.Now()
		expected := []time.Duration{0, maxHedgeToAllDelay, maxBusyWait, maxBusyWait}
		_, err := Call[int]{
			Nodes: nodes, RoundTrip: new(RoundTrip), HedgesToAll: true, WitnessCount: 2,
			Attempt: func(ctx context.Context, target *Node) (int, error) {
				index := slices.Index(nodes, target)
				if delay := time.Since(startedAt); delay != expected[index] {
					t.Errorf("node %d is tried after %v; expected %v", index, delay, expected[index])
				}
				if index < 3 {
					<-ctx.Done()
				}
				return 0, ctx.Err()
			},
		}.GetFirst(t.Context())
		if err != nil {
			t.Error(err)
		}
	})
}
