package routing

import (
	"context"
	"testing"
	"time"
)

func TestInflatedRoundTripDelaysNoHedgePastASilentAuditor(t *testing.T) {
	runOnNetwork(t, 2, time.Millisecond, func(n *testNetwork) {
		n.options.RoundTrip.AddSample(maxRoundTrip)
		start := time.Now()
		_, err := Call[bool]{Nodes: n.servers, RoundTrip: n.options.RoundTrip, Attempt: func(ctx context.Context, node *Node) (bool, error) {
			if node == n.servers[0] {
				<-ctx.Done()
			}
			return true, ctx.Err()
		}}.GetFirst(n.t.Context())
		if duration := time.Since(start); err != nil || duration > 2200*time.Millisecond {
			t.Errorf("the call took %v, with error %v; expected an answer within 2.2 s", duration, err)
		}
	})
}
