package contract_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (c *chain) sealConfiguration(sequence, firstEpoch uint64, groups []protocol.AggregatorGroup) []byte {
	next := c.genesis.Log
	next.Sequence, next.FirstEpoch, next.AggregatorGroups = sequence, firstEpoch, groups
	return c.seal("owner", protocol.Transaction{Configure: &next})
}

func TestCorrectionReplacesAggregatorsThatClosedNoEpoch(t *testing.T) {
	c := newChain(t, 1)
	original := c.genesis.Log.AggregatorGroups
	c.addBlock(c.sealConfiguration(1, 1, protocoltest.NewGenesis(2).Log.AggregatorGroups[1:]), c.sealConfiguration(2, 2, original))
	c.runHonestEpoch(0)
	c.advanceToWindowEnd(2)
	c.expectRefusal("a correction before its delay", c.sealConfiguration(3, 1, original))
	c.advanceToWindowEnd(3)
	c.expectRefusal("a correction of a decided epoch", c.sealConfiguration(3, 0, original))
	c.addBlock(c.sealConfiguration(3, 1, original))
	if log := c.getLogState(); len(log.Configurations) != 1 || log.Predecessor.Sequence != 0 {
		t.Fatalf("the log has %d configurations after predecessor %d; expected 1 after 0", len(log.Configurations), log.Predecessor.Sequence)
	}
	c.runHonestEpoch(1)
	c.expectOutcomes(protocol.Consistent, protocol.Consistent)
}

func TestCorrectionCannotSkipAggregatorsThatClosedAnEpoch(t *testing.T) {
	c := newChain(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, protocoltest.NewGenesis(2).Log.AggregatorGroups[1:]))
	c.runHonestEpoch(0)
	c.advanceToWindowEnd(5)
	c.addBlock(c.sealBundles(1, c.log.Checkpoint(), 4, 5, 6)...)
	for _, firstEpoch := range []uint64{1, 2} {
		c.expectRefusal("a correction after a closed epoch", c.sealConfiguration(2, firstEpoch, c.genesis.Log.AggregatorGroups))
	}
}

func TestOKWithoutValuesNeitherSavesNorEndsAHandover(t *testing.T) {
	c := newChain(t, 1)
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
