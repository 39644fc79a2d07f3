package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// Only the second of three groups has the victim's view, and its bundles name a larger view, which the provider later releases.
func TestSecondHandoverTakesTheViewsOfTheMiddleGroup(t *testing.T) {
	c := newCluster(t, 0)
	first := c.replaceAllMembers()
	c.reportStarts()
	last := c.genesis.Log
	last.Sequence, last.FirstEpoch, last.AggregatorGroups = 2, 2, protocoltest.NewGenesis(3).Log.AggregatorGroups[2:]
	c.submitTransaction("owner", protocol.Transaction{Configure: &last})
	c.reportStarts()
	for range 4 {
		c.addMember()
	}
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(1))
	middle := c.members[4:8]
	for _, m := range first {
		m.core = nil
	}
	withheld := c.server.Fork()
	for range 20 {
		withheld.AppendTick(protocol.Hash{})
	}
	c.attestView(c.signPaddedView(10), 4, 5, 6)
	c.attestView(withheld.Checkpoint(), 4, 5, 6)
	c.finishEpoch(1)
	c.requireOutcomes("consistent", "unverified:view_unresolved")

	for _, m := range middle {
		m.isReplayStopped, m.isMuted = true, true
	}
	c.server = withheld
	for _, m := range first {
		c.startMember(m)
		c.addMember()
	}
	c.finishEpoch(2)
	c.requireOutcomes("consistent", "unverified:view_unresolved")
	for _, m := range middle {
		m.isMuted = false
	}
	c.finishEpoch(3)
	c.requireOutcomes("consistent", "unverified:view_unresolved", "convicted", "convicted")
}
