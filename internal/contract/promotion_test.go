package contract_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// exchangeGroups makes group 1 the group 0 of epoch 1, after an unverified epoch 0.
func (c *chain) exchangeGroups() {
	c.t.Helper()
	next, groups := c.genesis.Log, c.genesis.Log.AggregatorGroups
	next.Sequence, next.FirstEpoch, next.AggregatorGroups = 1, 1, []protocol.AggregatorGroup{groups[1], groups[0]}
	c.addBlock(c.seal("owner", protocol.Transaction{Configure: &next}))
	if c.getLogState().HasRulesVersion(4) {
		c.addBlock(c.sealProposalStarts(0, 1, 2, 4, 5, 6)...)
	}
	c.advanceToWindowEnd(0)
	c.addBlock(c.sealBundles(0, c.log.Checkpoint(), 0, 1, 2, 4, 5, 6)...)
	c.runDeadline(0)
	c.addBlock()
	c.expectOutcomes(protocol.Unverified)
}

func TestPromotedGroupSavesOnlyWhatItReportsWithValues(t *testing.T) {
	// An aggregator of an earlier release does not set OmitsValues.
	for _, omitsValues := range []bool{false, true} {
		c := newChain(t, 2)
		c.addBlock(c.sealProofs(c.log)...)
		head := c.log.Checkpoint().TreeHead
		earlier := c.sealEach(protocol.Transaction{Report: &protocol.Report{Held: &head, OmitsValues: omitsValues}}, 4, 5, 6, 7)
		c.addBlock(earlier...)
		if c.exchangeGroups(); omitsValues {
			c.tryBlock(earlier...)
			c.advanceToWindowEnd(1)
			c.addBlock(c.sealBundles(1, c.log.Checkpoint(), 4, 5, 6)...)
			fromFork := &protocol.Report{OK: &protocol.OKReport{Epoch: 1, Commitment: head}, OmitsValues: true}
			c.tryBlock(c.sealEach(protocol.Transaction{Report: fromFork}, 4, 5, 6)...)
		}
		if saved := c.getLogState().Progress.Saved; saved.Size != 0 {
			t.Fatalf("with OmitsValues %t, size %d is saved without values; expected 0", omitsValues, saved.Size)
		}
		c.addBlock(c.sealEach(protocol.Transaction{Report: &protocol.Report{Held: &head}}, 4, 5, 6)...)
		if saved := c.getLogState().Progress.Saved; saved != head {
			t.Fatalf("the promoted group saved size %d; expected %d", saved.Size, head.Size)
		}
	}
}

func TestSecondRulesAreUnchanged(t *testing.T) {
	c := newChainWithFirstRules(t, 2)
	c.addBlock(protocoltest.SignUpgrade(c.genesis, 2))
	c.addBlock(c.sealProofs(c.log)...)
	head := c.log.Checkpoint().TreeHead
	c.expectRefusal("a report without values", c.seal("aggregator4", protocol.Transaction{Report: &protocol.Report{Held: &head, OmitsValues: true}}))
	c.addBlock(c.sealEach(protocol.Transaction{Report: &protocol.Report{Held: &head}}, 4, 5, 6)...)
	if c.exchangeGroups(); c.getLogState().Progress.Saved != head {
		t.Fatal("a block of rules version 2 has another result than in the release that stored it")
	}
	if c.addBlock(protocoltest.SignUpgrade(c.genesis, 3)); !c.getLogState().HasRulesVersion(3) {
		t.Fatal("rules version 3 is not active after its upgrade")
	}
}
