package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/node"
)

func TestAggregatorTellsServersThatItHasNotRecovered(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.runAggregators(0)
	c.waitUntil("the start", func() bool { return c.getPath(0, node.ReadinessPath) != "" })
	var response api.LogComparison
	if c.requireNoError(c.callSignedRoute(0, api.RouteCompareLog, new(api.CompareRequest), &response)); response.IsRecovered {
		t.Fatal("an empty aggregator without peers reports that it has recovered")
	}
}
