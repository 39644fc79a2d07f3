package audit_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestNewAggregatorsTakeOverWhileFinalityPauses(t *testing.T) {
	c := newCluster(t, 0)
	c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	c.runBlocks(40)
	c.isFinalityPaused = true
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 10)
	_, err := c.members[4].core.CheckClient(protocol.PublicKey{})
	testutil.ExpectFailure(t, err)
}

// Member 3 is lost, and the replacement of member 2 never starts.
func TestListWithALostAndAnUnstartedMemberCanBeCorrected(t *testing.T) {
	c := newCluster(t, 0)
	c.runBlocks(10)
	c.members[3].core = nil
	listed, group := c.genesis.Log, slices.Clone(c.genesis.Log.AggregatorGroups[0])
	group[2].PublicKey = protocoltest.NewKey("aggregator4").Public()
	listed.Sequence, listed.FirstEpoch, listed.AggregatorGroups = 1, 1, []protocol.AggregatorGroup{group}
	c.submitTransaction("owner", protocol.Transaction{Configure: &listed})
	c.finishEpoch(2)
	c.requireOutcomes("consistent")
	corrected := c.genesis.Log
	corrected.Sequence, corrected.FirstEpoch = 2, 1
	c.submitTransaction("owner", protocol.Transaction{Configure: &corrected})
	c.finishEpoch(4)
	var err error
	if verdicts, _ := c.listFinalRecords(); len(verdicts) == 1 {
		err = errors.New("no verdict follows the corrected list")
	}
	testutil.ExpectFailure(t, err)
}
