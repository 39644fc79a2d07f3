package consensus

import (
	"maps"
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

// proveAbandonedBranch returns what validator 0 can assemble from the smaller side of a partition, which then loses.
func (c *cluster) proveAbandonedBranch() *protocol.FinalityProof {
	c.runSlots(30)
	for _, m := range c.members[:3] {
		m.side = 1
	}
	partitionHeight := c.members[0].getTip().Header.Height
	c.runSlots(12)
	abandoned := c.members[0].core.tree.getDescendants(partitionHeight)
	proof := &protocol.FinalityProof{Header: abandoned[0].Header}
	for index, header := 1, proof.Header; uint64(index) <= c.genesis.Ledger.ConfirmationDepth; index++ {
		// Validator 0 alone extends the blocks of the correct leaders.
		header = protocol.Header{Height: header.Height + 1, Slot: 7 * uint64(100+index), Parent: header.Hash()}
		signature := ledgertest.NewKey(0).Sign(protocol.BlockStatement(c.genesis.ID(), header.Hash()))
		if index < len(abandoned) {
			header, signature = abandoned[index].Header, abandoned[index].Signature
		}
		leader := uint64(c.genesis.GetLeader(header.Slot))
		proof.Descendants, proof.Signatures = append(proof.Descendants, header), append(proof.Signatures, protocol.ValidatorSignature{Validator: leader, Signature: signature})
	}
	for _, m := range c.members {
		m.side = 0
	}
	if c.runSlots(40); c.finalHashes[proof.Header.Height] == proof.Header.Hash() {
		c.t.Fatal("the branch of the smaller side is final")
	}
	return proof
}

// newUpgradedDepthCluster has run for longer than it retains blocks before its validators were upgraded.
func newUpgradedDepthCluster(t *testing.T) *cluster {
	c := newContractCluster(t, protocol.FinalityDepth, 0)
	c.runSlots(2 * c.genesis.Ledger.EpochBlocks)
	for _, m := range c.members {
		c.upgradeValidator(m)
		c.runSlots(4)
	}
	c.runSlots(24)
	c.requireNormal()
	return c
}

func TestAbandonedBranchHasNoProofInDepthMode(t *testing.T) {
	c := newUpgradedDepthCluster(t)
	if c.proveAbandonedBranch().Verify(c.genesis, nil) == nil {
		t.Fatal("the proof of an abandoned block verifies")
	}
}

func TestProofBeforeTheUpgradeVerifiesEvenOnAnAbandonedBranch(t *testing.T) {
	c := newContractCluster(t, protocol.FinalityDepth, 0)
	testutil.RequireNoError(t, c.proveAbandonedBranch().Verify(c.genesis, nil))
}

// Validator 3 builds on one branch with 3 others. The other 3 build a longer one meanwhile, and it then joins them.
func TestChangingSidesFlipNoFinalBlockInDepthMode(t *testing.T) {
	c := newUpgradedDepthCluster(t)
	for _, m := range c.members[:4] {
		m.side = 1
	}
	c.runSlots(40)
	for index, m := range c.members[:4] {
		m.side = 2 + index
	}
	c.runSlots(60)
	c.members[3].side = 0
	c.runSlots(60)
	for _, m := range c.members {
		m.side = 0
	}
	c.runSlots(60)
	c.requireNormal()
}

func TestUpgradedDepthLedgerRestartsFromAnyDisk(t *testing.T) {
	c := newContractCluster(t, protocol.FinalityDepth, 0)
	c.runSlots(2 * c.genesis.Ledger.EpochBlocks)
	oldDisk := maps.Clone(c.members[0].durable)
	for _, m := range c.members {
		c.upgradeValidator(m)
	}
	c.runSlots(2 * c.genesis.Ledger.EpochBlocks)
	c.members[0].durable, c.members[1].durable = oldDisk, MemoryStorage{}
	for _, m := range c.members {
		c.start(m)
	}
	c.runSlots(40)
	c.requireNormal()
	for _, m := range c.members {
		if proof := m.core.tree.finalProof; proof.Verify(c.genesis, nil) != nil || !proof.HasVotes(c.genesis, nil) {
			t.Fatalf("validator %d has no finality proof with votes", m.index)
		}
	}
}

// Its signature would enter the proofs of the blocks below it, and make them invalid.
func TestProposalBeforeTheUpgradeIsRefused(t *testing.T) {
	c := newContractCluster(t, protocol.FinalityDepth, 0)
	c.runSlots(30)
	m, slot := c.members[0], c.getSlot()+1
	child := endBlock(m.getTip(), slot, nil, m.core.beginBlock(m.getTip()))
	child.Signature = ledgertest.NewKey(c.genesis.GetLeader(slot)).Sign(protocol.ProposalStatement(c.genesis.ID(), child.hash))
	if m.core.Receive(1, &Message{Block: child.Block}); m.getTip().hash == child.hash {
		t.Fatal("the validator imported a block with the statement of a later rules version")
	}
}
