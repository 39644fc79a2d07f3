package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Members 0 and 1 follow the ledger, but no client reaches them across a boundary. The operation is from the start of epoch 0.
func TestUnreachablePublicPortsDelayAVerdictOnlyByTheOutage(t *testing.T) {
	const outageBlocks = 22
	c := newCluster(t, 0)
	ledger, view := c.genesis.Ledger, c.server.AppendTick(protocol.Hash{})
	c.runToHeight(ledger.BoundaryHeight(0))
	c.attestView(view, 2, 3)
	c.runBlocks(outageBlocks)
	c.attestView(view, 0)
	coveringEpoch, err := c.members[0].core.CheckClient(protocol.PublicKey{})
	c.requireNoError(err)
	c.runToHeight(ledger.BoundaryHeight(1) + outageBlocks)
	if verdicts, _ := c.listFinalRecords(); uint64(len(verdicts)) <= coveringEpoch {
		err = fmt.Errorf("covering epoch %d has no final verdict after 2 epochs and the outage of %d blocks", coveringEpoch, outageBlocks)
	}
	c.finishEpoch(1)
	c.requireOutcomes("consistent", "consistent")
	testutil.ExpectFailure(t, err)
}
