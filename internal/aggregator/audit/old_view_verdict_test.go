package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// The members have restarted from snapshots beyond an attested view, and the provider ignores their requests for its proof.
func TestUnprovenViewBelowTheMembersHashesGetsAVerdictWithinTwoEpochs(t *testing.T) {
	c := newCluster(t, 0)
	view, epochBlocks := c.server.Checkpoint(), c.genesis.Ledger.EpochBlocks
	c.appendTicks(5)
	for _, m := range c.members {
		m.log.baseSize = view.Size + 1
	}
	c.attestView(view, 0, 1, 2)
	for c.getState(c.finalHeight).NextEpoch == 0 && c.getHeight() < 8*epochBlocks {
		c.runBlocks(1)
	}
	if c.getState(c.finalHeight).NextEpoch == 0 || len(c.members[0].effects.ProofRequests) == 0 {
		t.Fatalf("epoch 0 has no verdict, or member 0 has requested no proof, by height %d", c.getHeight())
	}
	var err error
	if c.getHeight() > 2*epochBlocks {
		err = fmt.Errorf("the verdict was final at height %d; expected at most %d", c.getHeight(), 2*epochBlocks)
	}
	testutil.ExpectFailure(t, err)
}
