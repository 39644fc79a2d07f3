package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestAggregatorNamesNoLargestViewBeforeItsRecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.runAggregators(0)
	c.waitUntil("the start", func() bool { return c.getPath(0, node.ReadinessPath) != "" })
	if _, err := c.clients[0].Call(c.ctx, protocol.RouteLargestView, wire.Encode(new(protocol.Hash))); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("an empty aggregator without peers answered with error %v; expected CodeUnavailable", err)
	}
}
