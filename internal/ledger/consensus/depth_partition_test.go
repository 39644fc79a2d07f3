package consensus

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestPartitionFinalizesAtMostOneSideInDepthMode(t *testing.T) {
	for validatorCount, smallerSideCount := range map[int]int{4: 2, 7: 3} {
		c := newCluster(t, validatorCount, protocol.FinalityDepth, 4)
		c.runSlots(30)
		for _, m := range c.members[:smallerSideCount] {
			m.side = 1
		}
		partitionHeight, first, last := c.members[0].getTip().Header.Height, c.members[0], c.members[validatorCount-1]
		c.mustSubmit(first, newRegistered(0, 0))
		c.mustSubmit(last, newRegistered(1, 0))
		if c.runSlots(200); first.getFinalHeight() > partitionHeight {
			t.Fatalf("%d of %d validators reached final height %d after a partition at height %d", smallerSideCount, validatorCount, first.getFinalHeight(), partitionHeight)
		}
		for _, m := range c.members {
			m.side = 0
		}
		c.runSlots(60)
		c.requireNormal()
		if records := c.listRecords(first); len(records) != 2 {
			t.Fatalf("%d final records; expected one from each side", len(records))
		}
	}
}

func TestAbandonedBranchHasNoProofInDepthMode(t *testing.T) {
	c := newCluster(t, 7, protocol.FinalityDepth, 4)
	c.runSlots(30)
	for _, m := range c.members[:3] {
		m.side = 1
	}
	partitionHeight := c.members[0].getTip().Header.Height
	c.runSlots(12)
	abandoned := c.members[0].core.tree.getDescendants(partitionHeight)
	proof := protocol.FinalityProof{Header: abandoned[0].Header}
	for index, header := 1, proof.Header; uint64(index) <= c.genesis.Ledger.ConfirmationDepth; index++ {
		// Validator 0 alone extends the blocks of the correct leaders.
		if header = (protocol.Header{Height: header.Height + 1, Slot: 7 * uint64(100+index), Parent: header.Hash()}); index < len(abandoned) {
			header = abandoned[index].Header
		}
		leader := c.genesis.GetLeader(header.Slot)
		signature := ledgertest.NewKey(leader).Sign(protocol.BlockStatement(c.genesis.ID(), header.Hash()))
		proof.Descendants, proof.Signatures = append(proof.Descendants, header), append(proof.Signatures, protocol.ValidatorSignature{Validator: uint64(leader), Signature: signature})
	}
	for _, m := range c.members {
		m.side = 0
	}
	if c.runSlots(40); c.finalHashes[proof.Header.Height] == proof.Header.Hash() {
		t.Fatal("the branch of the smaller side is final")
	}
	var err error
	if proof.Verify(c.genesis, nil) == nil {
		err = errors.New("the proof of an abandoned block verifies")
	}
	testutil.ExpectFailure(t, err)
}
