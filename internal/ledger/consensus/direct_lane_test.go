package consensus

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFloodOfNewKeysAndViewsDelaysNoDirectAttestation(t *testing.T) {
	t.Parallel()
	c, log := newContractCluster(t, protocol.FinalityQuorum, 7), protocoltest.NewLog()
	c.runSlots(4)
	const maxPerBlock = 8
	slotCount := c.genesis.Ledger.EpochBlocks
	for number := range maxPerBlock * slotCount {
		if _, err := c.submitDirectAttestation(c.members[0], log, fmt.Sprint("flooder", number), 0, log.AppendTick(protocol.Hash{})); !protocol.HasCode(err, protocol.CodeOverloaded) {
			testutil.RequireNoError(t, err)
		}
	}
	victim, err := c.submitDirectAttestation(c.members[0], log, "victim", 0, log.AppendTick(protocol.Hash{}))
	c.runSlots(slotCount)
	if _, found := c.members[0].getContractState().LatestLog().FindDirectAttestation(victim.Hash()); !found && err == nil {
		err = fmt.Errorf("the attestation is not on the ledger after %d slots", slotCount)
	}
	testutil.ExpectFailure(t, err)
}
