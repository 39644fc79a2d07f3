package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
)

// A member without the ledger replays nothing, like one whose disk has stalled.
func TestComparisonIncludesEntriesThatWaitForTheirReplay(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, stop := range c.validatorStops {
		stop()
	}
	size := c.server.writeKey("key", "value").Size
	c.runAggregators(0)
	c.waitUntil("the member takes the page", func() bool {
		c.server.mutex.Lock()
		page := &api.Page{EntriesResponse: *c.server.buildPage(0)}
		c.server.mutex.Unlock()
		return c.callAggregator(0, api.RouteCosign, &api.CosignRequest{Page: page}, new(api.CosignResponse)) == nil
	})
	var restored, current api.LogComparison
	c.requireNoError(c.callSignedRoute(0, api.RouteCompareLog, &api.CompareRequest{WithPage: true}, &restored))
	c.requireNoError(c.callSignedRoute(0, api.RouteCompareLog, &api.CompareRequest{Size: size + 1000}, &current))
	if restored.Size < size || restored.Prefix.Size != 0 || current.Size != 0 {
		t.Fatalf("the sizes are %d for an empty replica and %d for a current one, and the prefix has %d; expected at least %d, 0 and 0", restored.Size, current.Size, restored.Prefix.Size, size)
	}
}

// Restored voters serve on the first comparison, and sequence other entries at the indexes of the previous leader's page.
func TestPageThatWasSentBeforeAComparisonIsRefusedAfterIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, stop := range c.validatorStops {
		stop()
	}
	c.server.writeKey("key", "value")
	c.server.mutex.Lock()
	delayed := &api.CosignRequest{Page: &api.Page{EntriesResponse: *c.server.buildPage(0)}}
	c.server.mutex.Unlock()
	c.runAggregators(0)
	var first, second api.LogComparison
	c.waitUntil("the member compares its log", func() bool {
		return c.callSignedRoute(0, api.RouteCompareLog, &api.CompareRequest{WithPage: true}, &first) == nil
	})
	_ = c.callAggregator(0, api.RouteCosign, delayed, new(api.CosignResponse)) // A refusal is the expected result.
	c.requireNoError(c.callSignedRoute(0, api.RouteCompareLog, &api.CompareRequest{WithPage: true}, &second))
	if second.Size != first.Size {
		t.Errorf("the size is %d after the delayed page; expected %d, as in the first comparison", second.Size, first.Size)
	}
}
