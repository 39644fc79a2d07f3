package contract_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func newChainWithThirdRules(t *testing.T, groupCount int) *chain {
	c := newChainWithFirstRules(t, groupCount)
	c.addBlock(protocoltest.SignUpgrade(c.genesis, 3))
	return c
}

func (c *chain) sealConfiguration(sequence, firstEpoch uint64, groups []protocol.AggregatorGroup) []byte {
	next := c.genesis.Log
	next.Sequence, next.FirstEpoch, next.AggregatorGroups = sequence, firstEpoch, groups
	return c.seal("owner", protocol.Transaction{Configure: &next})
}

func (c *chain) sealStarts(sequence uint64, members ...int) [][]byte {
	return c.sealEach(protocol.Transaction{Report: &protocol.Report{Start: &protocol.StartReport{Sequence: sequence}}}, members...)
}

func (c *chain) sealAborts(sequence uint64, members ...int) [][]byte {
	return c.sealEach(protocol.Transaction{Report: &protocol.Report{Abort: &protocol.StartReport{Sequence: sequence}}}, members...)
}

// Aggregators that have closed no epoch may still have confirmed and saved writes.
func TestCorrectionCannotSkipAggregatorsThatClosedNoEpoch(t *testing.T) {
	c := newChainWithThirdRules(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, protocoltest.NewGenesis(2).Log.AggregatorGroups[1:]))
	c.expectRefusal("a start by a replaced aggregator", c.sealStarts(1, 0)[0])
	c.addBlock(c.sealStarts(1, 4, 5, 6)...)
	c.runHonestEpoch(0)
	c.advanceToWindowEnd(5)
	c.expectRefusal("a correction from the same epoch", c.sealConfiguration(2, 1, c.genesis.Log.AggregatorGroups))
}

func TestCorrectionCannotSkipAggregatorsOfEarlierRules(t *testing.T) {
	c := newChainWithFirstRules(t, 1)
	c.addBlock(protocoltest.SignUpgrade(c.genesis, 2), c.sealConfiguration(1, 1, protocoltest.NewGenesis(2).Log.AggregatorGroups[1:]))
	c.expectRefusal("a start under rules version 2", c.sealStarts(1, 4)[0])
	c.runHonestEpoch(0)
	correction := c.sealConfiguration(2, 1, c.genesis.Log.AggregatorGroups)
	c.expectRefusal("a correction under rules version 2", correction)
	c.addBlock(protocoltest.SignUpgrade(c.genesis, 3))
	c.expectRefusal("a correction after the upgrade", correction)
}

func TestCorrectedListRestartsTheAudit(t *testing.T) {
	c := newChainWithThirdRules(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, protocoltest.NewGenesis(2).Log.AggregatorGroups[1:]), c.sealConfiguration(2, 2, c.genesis.Log.AggregatorGroups))
	c.addBlock(c.sealStarts(1, 4, 5)...)
	c.runHonestEpoch(0)
	c.advanceToWindowEnd(5)
	correction := c.sealConfiguration(3, 1, c.genesis.Log.AggregatorGroups)
	c.addBlock(c.sealAborts(1, 0, 1)...)
	c.expectRefusal("a repeated abort", c.sealAborts(1, 1)[0])
	c.expectRefusal("an abort by a new aggregator", c.sealAborts(1, 4)[0])
	c.expectRefusal("an abort of a scheduled configuration", c.sealAborts(2, 2)[0])
	c.expectRefusal("a correction after 2 of 4 aborts", correction)
	c.addBlock(c.sealAborts(1, 2)...)
	c.addBlock(correction)
	if log := c.getLogState(); len(log.Configurations) != 1 || log.Predecessor.Sequence != 0 || len(log.Predecessor.AggregatorGroups) != 1 {
		t.Fatalf("configurations are %+v; expected only the first and the corrected one", log.ListConfigurations())
	}
	c.runHonestEpoch(1)
	c.runHonestEpoch(2)
	c.expectOutcomes(protocol.Consistent, protocol.Consistent, protocol.Consistent)
}

// Group 0 has a quorum, but group 1 never starts.
func TestConfigurationSavesNothingBeforeItsStart(t *testing.T) {
	c := newChainWithThirdRules(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, protocoltest.NewGenesis(3).Log.AggregatorGroups[1:]))
	c.runHonestEpoch(0)
	c.addBlock(c.sealProofs(c.log)...)
	saved, head := c.getLogState().Progress.Saved, c.log.Checkpoint().TreeHead
	if c.addBlock(c.sealEach(protocol.Transaction{Report: &protocol.Report{Held: &head}}, 4, 5, 6)...); c.getLogState().Progress.Saved != saved {
		t.Fatal("aggregators that a correction can skip have saved a write")
	}
	if c.addBlock(c.sealStarts(1, 8, 9, 10)...); c.getLogState().Progress.Saved != head {
		t.Fatal("the write is not saved after the start")
	}
}

func TestPromotionInTwoStepsSavesNothingWithoutValues(t *testing.T) {
	c := newChainWithThirdRules(t, 2)
	groups := c.genesis.Log.AggregatorGroups
	c.addBlock(c.sealConfiguration(1, 1, groups[:1]), c.sealConfiguration(2, 2, []protocol.AggregatorGroup{groups[1], groups[0]}))
	c.addBlock(c.sealProofs(c.log)...)
	c.addBlock(c.sealEach(protocol.Transaction{Report: &protocol.Report{Held: new(c.log.Checkpoint().TreeHead), OmitsValues: true}}, 4, 5, 6, 7)...)
	for epoch, members := range [][]int{{0, 1, 2, 4, 5, 6}, {0, 1, 2}} {
		c.advanceToWindowEnd(uint64(epoch))
		c.addBlock(c.sealBundles(uint64(epoch), c.log.Checkpoint(), members...)...)
		c.addBlock(c.sealProofs(c.log)...)
		report := &protocol.Report{OK: &protocol.OKReport{Epoch: uint64(epoch), Commitment: c.log.Checkpoint().TreeHead}, OmitsValues: true}
		c.addBlock(c.sealEach(protocol.Transaction{Report: report}, members...)...)
	}
	c.addBlock()
	if log := c.getLogState(); log.NextEpoch != 2 || log.Progress.Saved.Size != 0 {
		t.Fatalf("size %d is saved in epoch %d; expected 0 in epoch 2", log.Progress.Saved.Size, log.NextEpoch)
	}
}

func TestCorrectionCannotSkipAggregatorsThatClosedAnEpoch(t *testing.T) {
	c := newChainWithThirdRules(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, protocoltest.NewGenesis(2).Log.AggregatorGroups[1:]))
	c.runHonestEpoch(0)
	c.advanceToWindowEnd(5)
	c.addBlock(c.sealBundles(1, c.log.Checkpoint(), 4, 5, 6)...)
	for _, firstEpoch := range []uint64{1, 2} {
		c.expectRefusal("a correction after a closed epoch", c.sealConfiguration(2, firstEpoch, c.genesis.Log.AggregatorGroups))
	}
}

func TestOKWithoutValuesNeitherSavesNorEndsAHandover(t *testing.T) {
	c := newChainWithThirdRules(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, protocoltest.NewGenesis(2).Log.AggregatorGroups[1:]))
	c.runHonestEpoch(0)
	saved := c.getLogState().Progress.Saved
	for epoch := uint64(1); epoch <= 2; epoch++ {
		c.advanceToWindowEnd(epoch)
		c.addBlock(c.sealBundles(epoch, c.log.Checkpoint(), 4, 5, 6)...)
		c.addBlock(c.sealProofs(c.log)...)
		report := &protocol.Report{OK: &protocol.OKReport{Epoch: epoch, Commitment: c.log.Checkpoint().TreeHead}, OmitsValues: epoch == 1}
		if c.addBlock(c.sealEach(protocol.Transaction{Report: report}, 4, 5, 6)...); !report.OmitsValues {
			saved = report.OK.Commitment
		}
		if log := c.getLogState(); log.Progress.Saved != saved || log.Progress.ConsistentSize != saved.Size || (log.Predecessor != nil) != report.OmitsValues {
			t.Fatalf("epoch %d ends with progress %+v and predecessor %v; expected size %d", epoch, log.Progress, log.Predecessor, saved.Size)
		}
	}
	c.expectOutcomes(protocol.Consistent, protocol.Consistent, protocol.Consistent)
}

func TestCorrectionNeedsTheAbortsOfEveryReplacedGroup(t *testing.T) {
	c := newChainWithThirdRules(t, 2)
	c.addBlock(c.sealConfiguration(1, 1, protocoltest.NewGenesis(3).Log.AggregatorGroups[2:]))
	members := []int{0, 1, 2, 4, 5, 6}
	c.advanceToWindowEnd(0)
	c.addBlock(c.sealBundles(0, c.log.Checkpoint(), members...)...)
	c.addBlock(c.sealProofs(c.log)...)
	c.addBlock(c.sealEach(protocol.Transaction{Report: &protocol.Report{OK: &protocol.OKReport{Commitment: c.log.Checkpoint().TreeHead}}}, members...)...)
	correction := c.sealConfiguration(2, 1, c.genesis.Log.AggregatorGroups)
	c.addBlock(c.sealAborts(1, 0, 1, 2, 3, 4, 5)...)
	c.expectRefusal("a correction after 2 of 4 aborts of group 1", correction)
	c.addBlock(c.sealAborts(1, 6)...)
	c.addBlock(correction)
}
