package routing

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Every honest node has pruned the entry, and the first node sends 16 MiB at 32 KiB/s.
func TestPaddedAnswerDoesNotHoldACallThatAllOtherNodesRefuse(t *testing.T) {
	runOnNetwork(t, 4, time.Millisecond, func(n *testNetwork) {
		n.changeLink(func(l *link) { l.timePerByte, l.responseBytes = maxTimePerByte/2, protocol.MaxValueBytes })
		nodes, startedAt := OrderNodes(n.servers, 0), time.Now()
		ctx, cancel := WithDefaultTimeout(n.t.Context(), testTimeout)
		defer cancel()
		_, _ = Call[[]byte]{Nodes: nodes, RoundTrip: newMeasuredRoundTrip(), Attempt: func(ctx context.Context, node *Node) ([]byte, error) {
			if node != nodes[0] {
				return nil, protocol.Errorf(protocol.CodePruned, "pruned")
			}
			return node.Call(ctx, protocol.RouteEntries, nil)
		}}.GetFirst(ctx) // Only its duration matters.
		var err error
		if duration := time.Since(startedAt); duration > time.Minute {
			err = fmt.Errorf("the call took %s; expected at most a minute", duration)
		}
		testutil.ExpectFailure(n.t, err)
	})
}

// Four aggregators have a value that takes 12 s on the client's link.
func TestDownloadFromTheAggregatorsHasNoSecondCopyOnASlowLink(t *testing.T) {
	runOnNetwork(t, 4, time.Millisecond, func(n *testNetwork) {
		n.changeLink(func(l *link) { l.timePerByte, l.responseBytes = 6*time.Microsecond, 2<<20 })
		_, err := Call[[]byte]{Nodes: OrderNodes(n.servers, 0), RoundTrip: newMeasuredRoundTrip(), WitnessCount: 2, Attempt: func(ctx context.Context, node *Node) ([]byte, error) {
			return node.Call(ctx, protocol.RouteEntries, nil)
		}}.GetFirst(n.t.Context())
		testutil.RequireNoError(n.t, err)
		if _, requestCount := n.countTraffic(); requestCount > 1 {
			err = fmt.Errorf("%d nodes sent the value; expected 1", requestCount)
		}
		testutil.ExpectFailure(n.t, err)
	})
}
