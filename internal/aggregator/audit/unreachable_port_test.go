package audit_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Members 0 and 1 follow the ledger, but no client reaches them across a boundary. The operation is from the start of epoch 0.
func checkVerdictAfterUnreachableMembers(t *testing.T, arePortsUnreachable bool) error {
	const outageBlocks = 22
	c := newCluster(t, 0)
	ledger, view := c.genesis.Ledger, c.server.AppendTick(protocol.Hash{})
	c.runToHeight(ledger.BoundaryHeight(0))
	c.attestView(view, 2, 3)
	c.members[0].isUnreachable, c.members[1].isUnreachable = arePortsUnreachable, arePortsUnreachable
	c.runBlocks(outageBlocks)
	c.members[0].isUnreachable, c.members[1].isUnreachable = false, false
	c.attestView(view, 0)
	coveringEpoch, err := c.members[0].core.CheckClient(protocol.PublicKey{})
	c.requireNoError(err)
	c.runToHeight(ledger.BoundaryHeight(1) + outageBlocks)
	if verdicts, _ := c.listFinalRecords(); uint64(len(verdicts)) <= coveringEpoch {
		err = fmt.Errorf("covering epoch %d has no final verdict after 2 epochs and the outage of %d blocks", coveringEpoch, outageBlocks)
	}
	c.finishEpoch(1)
	c.requireOutcomes("consistent", "consistent")
	return err
}

func TestUnreachablePublicPortsDelayAVerdictOnlyByTheOutage(t *testing.T) {
	testutil.RequireNoError(t, checkVerdictAfterUnreachableMembers(t, true))
}

func TestPartitionOfAClientDelaysItsVerdictByAnEpoch(t *testing.T) {
	if err := checkVerdictAfterUnreachableMembers(t, false); err == nil || !strings.HasPrefix(err.Error(), "covering epoch 1 ") {
		t.Fatalf("error is %v; expected that epoch 1 covers the attestation", err)
	}
}

func TestOneUnreachablePortDelaysNoVerdict(t *testing.T) {
	c := newCluster(t, 0)
	c.members[0].isUnreachable = true
	c.attestView(c.signPaddedView(100), 1, 2, 3)
	c.finishEpoch(0)
	c.requireOutcomes("unverified:view_unresolved")
}

func TestPartitionOfPeersExtendsNoWindowThatClientsReach(t *testing.T) {
	c := newCluster(t, 0)
	ledger := c.genesis.Ledger
	c.runToHeight(ledger.BoundaryHeight(0) / 2)
	c.members[0].isUnreachable, c.members[1].isUnreachable = true, true
	c.runBlocks(2 * protocol.MaxForkDepth)
	for _, m := range c.members { // An attestation with matched views needs no other call.
		_, err := m.core.CheckClient(protocol.PublicKey{})
		c.requireNoError(err)
	}
	c.runToHeight(ledger.BoundaryHeight(1))
	c.requireOutcomes("consistent")
}
