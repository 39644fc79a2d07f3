package routing

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// callSlowNodes runs call with all nodes of n. The first slowCount send 16 MiB at 32 KiB/s, and the others answer at once.
func callSlowNodes(n *testNetwork, call Call[int], slowCount int) (duration time.Duration, attemptCount int64, err error) {
	n.changeLink(func(l *link) { l.timePerByte, l.responseBytes = maxTimePerByte/2, protocol.MaxValueBytes })
	call.Nodes, call.RoundTrip = OrderNodes(n.servers, 0), newMeasuredRoundTrip()
	call.Attempt = func(ctx context.Context, node *Node) (int, error) {
		if slices.Index(call.Nodes, node) >= slowCount {
			time.Sleep(time.Millisecond)
			return 0, nil
		}
		_, err := node.Call(ctx, protocol.RouteProof, nil)
		return 0, err
	}
	ctx, cancel := WithDefaultTimeout(n.t.Context(), testTimeout)
	defer cancel()
	startedAt := time.Now()
	_, err = call.Run(ctx)
	_, attemptCount = n.countTraffic()
	return time.Since(startedAt), attemptCount, err
}

func TestSlowLargeAnswersDoNotHoldACall(t *testing.T) {
	neverComplete := func([]int) bool { return false }
	for name, test := range map[string]struct {
		call                 Call[int]
		nodeCount, slowCount int
		maxDuration          time.Duration
	}{
		"one result":              {Call[int]{}, 4, 1, 1500 * time.Millisecond},
		"one result from f + 1":   {Call[int]{WitnessCount: 4}, 10, 3, 7 * time.Second},
		"a quorum":                {Call[int]{NeededCount: 7}, 10, 3, 1500 * time.Millisecond},
		"a quorum that disagrees": {Call[int]{NeededCount: 3, IsComplete: neverComplete}, 4, 1, testTimeout + 2*time.Second},
	} {
		runOnNetwork(t, test.nodeCount, time.Millisecond, func(n *testNetwork) {
			duration, _, err := callSlowNodes(n, test.call, test.slowCount)
			if duration > test.maxDuration || (err != nil) != (test.call.IsComplete != nil) {
				t.Errorf("%s: the call returned %v after %s; expected at most %s", name, err, duration, test.maxDuration)
			}
		})
	}
}

func TestSlowLinkCarriesOnlyTheCopiesOfWitnesses(t *testing.T) {
	runOnNetwork(t, 7, time.Millisecond, func(n *testNetwork) {
		if _, attemptCount, err := callSlowNodes(n, Call[int]{WitnessCount: 3}, 7); err != nil || attemptCount != 3 {
			t.Errorf("the call asked %d nodes and returned %v; expected 3 and no error", attemptCount, err)
		}
	})
}

// Three servers have a page that takes 8 s on the client's link, and four aggregators have pruned it.
func TestRefusalsOfMostNodesDoNotEndADownload(t *testing.T) {
	runOnNetwork(t, 7, time.Millisecond, func(n *testNetwork) {
		n.changeLink(func(l *link) { l.timePerByte, l.responseBytes = 4*time.Microsecond, 2<<20 })
		nodes := OrderNodes(n.servers, 0)
		isServer := func(node *Node) bool { return node == nodes[0] || slices.Contains(nodes[5:], node) }
		for expectedCount, isSameParty := range map[int64]func(*Node) bool{1: isServer, 3: nil} {
			_, earlierCount := n.countTraffic()
			_, err := Call[[]byte]{Nodes: nodes, RoundTrip: newMeasuredRoundTrip(), IsSameParty: isSameParty, Attempt: func(ctx context.Context, node *Node) ([]byte, error) {
				if !isServer(node) {
					return nil, protocol.Errorf(protocol.CodePruned, "pruned")
				}
				return node.Call(ctx, protocol.RouteEntries, nil)
			}}.GetFirst(n.t.Context())
			if _, requestCount := n.countTraffic(); err != nil || requestCount-earlierCount != expectedCount {
				t.Errorf("%d servers were asked, and the error is %v; expected %d and none", requestCount-earlierCount, err, expectedCount)
			}
		}
	})
}
