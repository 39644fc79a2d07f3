package contract_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The contract cannot tell a distant member's report from one that an outage of the ledger has delayed.
func TestReportsOfDistantMembersDecideAnEpoch(t *testing.T) {
	checkVerdict := func(t *testing.T, delayBlocks uint64) error {
		c := newChain(t, 1)
		c.closeEpoch(0, c.log.AppendTick(protocol.Hash{}))
		for range delayBlocks {
			c.addBlock()
		}
		for count := 0; count < 120 && len(c.listVerdicts()) == 0; count++ {
			c.tryBlock(c.sealOverdue(0, c.height+1-delayBlocks, 0, 1, 2)...)
		}
		if len(c.listVerdicts()) == 0 {
			return fmt.Errorf("reports that take %d blocks give no verdict in 120 blocks", delayBlocks)
		}
		return nil
	}
	t.Run("near", func(t *testing.T) { testutil.RequireNoError(t, checkVerdict(t, contract.OverdueHeightTolerance-1)) })
	t.Run("distant", func(t *testing.T) { testutil.ExpectFailure(t, checkVerdict(t, contract.OverdueHeightTolerance+2)) })
}
