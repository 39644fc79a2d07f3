package aggregator

import (
	"testing"

	nodeapi "github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// newClusterInLedgerOutage returns four running aggregators whose validators have stopped.
func newClusterInLedgerOutage(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2, 3)
	for index := range 4 {
		c.waitUntil("a final block", func() bool { return c.getStatus(index).FinalHeight > 0 })
	}
	for _, stop := range c.validatorStops {
		stop()
	}
	return c
}

func TestRestartedAggregatorCosignsDuringALedgerOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ stopped, restarted []int }{
		"three restart":                      {[]int{0, 1, 2}, []int{0, 1, 2}},
		"one restarts while another is down": {[]int{0, 1}, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterInLedgerOutage(t)
			for _, index := range test.stopped {
				c.stops[index]()
			}
			view := c.server.writeKey("key", "second")
			c.startAggregators(test.restarted...)
			for _, index := range test.restarted {
				c.waitUntil("a cosignature", func() bool { return c.getStatus(index).CosignedSize >= view.Size })
				var largest nodeapi.LogComparison
				if c.requireNoError(c.callSignedRoute(index, nodeapi.RouteCompareLog, new(nodeapi.CompareRequest), &largest)); largest.View.Size < view.Size {
					t.Errorf("aggregator %d names a view of size %d to the voters; expected at least %d", index, largest.View.Size, view.Size)
				}
			}
		})
	}
}

func TestPeerStateMustBeProvenAndHaveTheStoredConfigurations(t *testing.T) {
	c := newClusterInLedgerOutage(t)
	fetchState := func(sender string) (final api.FinalState, err error) {
		err = c.callSignedRoute(0, RouteFinalState, SealPeerRequest(c.server.log.ID, protocoltest.NewKey(sender), RouteFinalState, emptyMessage), &final)
		return final, err
	}
	if _, err := fetchState("client"); !protocol.HasCode(err, protocol.CodeForbidden) {
		t.Errorf("a client's request has error %v; expected CodeForbidden", err)
	}
	final, err := fetchState("aggregator1")
	c.requireNoError(err)
	a := &aggregator{node: &node.Node{Genesis: c.genesis}, identity: c.server.log.Log}
	stored := []protocol.LogConfiguration{c.genesis.Log, {Sequence: 1}}
	if !a.isUsableState(&final, stored[:1]) || a.isUsableState(&final, stored[1:]) {
		t.Error("expected the state to be accepted only while no later configuration is stored as the one in force")
	}
	if final.Proof.Header.Height++; a.isUsableState(&final, stored[:1]) {
		t.Error("a state with a forged header was accepted")
	}
}

func TestAllAggregatorsRecoverDuringALedgerOutage(t *testing.T) {
	c, final := newClusterInLedgerOutage(t), new(api.FinalState)
	c.requireNoError(c.callSignedRoute(0, RouteFinalState, SealPeerRequest(c.server.log.ID, protocoltest.NewKey("aggregator1"), RouteFinalState, emptyMessage), final))
	c.server.finalState.Store(final)
	for _, stop := range c.stops {
		stop()
	}
	// Only the server's answer has this view, as if the aggregators had started from a backup.
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(modePaused))
	}
	view := c.server.writeKey("key", "second")
	c.runAggregators(0, 1, 2, 3)
	for index := range 4 {
		var largest nodeapi.LogComparison
		c.waitUntil("the recovery", func() bool {
			return c.callSignedRoute(index, nodeapi.RouteCompareLog, new(nodeapi.CompareRequest), &largest) == nil && largest.IsRecovered
		})
		if largest.View.Size < view.Size {
			t.Errorf("aggregator %d names a view of size %d to the voters; expected at least %d", index, largest.View.Size, view.Size)
		}
	}
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(modeServing))
	}
	for index := range 4 {
		c.waitUntil("a cosignature", func() bool { return c.getStatus(index).CosignedSize >= view.Size })
	}
}
