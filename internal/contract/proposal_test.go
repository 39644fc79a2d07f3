package contract_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// threeGroups has the aggregators 0 to 11.
var threeGroups = protocoltest.NewGenesis(3).Log.AggregatorGroups

func (c *chain) sealProposalStarts(members ...int) [][]byte {
	return c.sealEach(protocol.Transaction{Report: &protocol.Report{ProposalStart: new(c.getLogState().GetProposal().ComputeID())}}, members...)
}

// expectFirstEpochs compares the configurations that clients see.
func (c *chain) expectFirstEpochs(expected ...uint64) {
	c.t.Helper()
	log := c.getLogState()
	var epochs []uint64
	for _, configuration := range log.Configurations {
		epochs = append(epochs, configuration.FirstEpoch)
	}
	recordCount := len(slices.DeleteFunc(slices.Clone(c.records), func(record protocol.Record) bool { return record.Configuration == nil }))
	if sequence := log.LatestConfiguration().Sequence; !slices.Equal(epochs, expected) || log.Progress.ConfigurationSequence != sequence || uint64(recordCount) != sequence {
		c.t.Fatalf("the first epochs are %v, with %d records and progress %+v; expected %v", epochs, recordCount, log.Progress, expected)
	}
}

func TestProposalIsScheduledByAQuorumOfEachChangedGroup(t *testing.T) {
	c := newChain(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, threeGroups))
	c.expectRefusal("a start in an unchanged group", c.sealProposalStarts(0)[0])
	c.expectRefusal("a start of rules version 3", c.sealStarts(1, 4)[0])
	c.addBlock(c.sealProposalStarts(4, 5, 6, 7, 8, 9)...)
	c.expectRefusal("a repeated start", c.sealProposalStarts(9)[0])
	decoded, err := contract.DecodeState(c.state.Encode())
	if err != nil || !bytes.Equal(decoded.Encode(), c.state.Encode()) || len(decoded.LatestLog().ListMissingStarts()) != 2 {
		t.Fatalf("the state decodes as %+v, with error %v; expected 2 missing starts", decoded, err)
	}
	c.runHonestEpoch(0)
	c.runHonestEpoch(1)
	c.expectOutcomes(protocol.Consistent, protocol.Consistent)
	c.expectFirstEpochs(0)
	c.addBlock(c.sealProposalStarts(10)...)
	c.expectFirstEpochs(0, 3)
}

func TestReplacedProposalAndItsStartsCannotBeReplayed(t *testing.T) {
	c := newChain(t, 1)
	first := c.sealConfiguration(1, 1, threeGroups[1:])
	c.addBlock(first)
	starts := c.sealProposalStarts(4, 5, 6)
	c.addBlock(starts...)
	c.addBlock(c.sealConfiguration(1, 2, threeGroups[1:2]))
	c.expectFirstEpochs(0)
	c.expectRefusal("the replaced proposal", first)
	c.expectRefusal("a start for the replaced proposal", starts[0])
	c.addBlock(c.sealConfiguration(1, 3, threeGroups[:1]))
	c.expectFirstEpochs(0, 3)
	c.expectRefusal("the withdrawn proposal", first)
}

func TestScheduledConfigurationCannotBeCorrected(t *testing.T) {
	c := newChain(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, threeGroups[1:2]))
	c.addBlock(c.sealProposalStarts(4, 5, 6)...)
	c.expectRefusal("another configuration of that sequence", c.sealConfiguration(1, 2, threeGroups[:1]))
	c.runHonestEpoch(0)
	c.advanceToWindowEnd(5)
	c.expectRefusal("an abort", c.sealAborts(1, 0)[0])
	c.expectRefusal("another configuration for that epoch", c.sealConfiguration(2, 1, threeGroups[:1]))
}

func TestProposalWaitsWhileTheScheduleIsFull(t *testing.T) {
	c := newChain(t, 1)
	for sequence := uint64(1); sequence <= protocol.MaxLogConfigurations; sequence++ {
		c.addBlock(c.sealConfiguration(sequence, sequence, threeGroups[:1]))
	}
	c.expectFirstEpochs(0, 1, 2, 3)
	c.runHonestEpoch(0)
	c.addBlock()
	c.expectFirstEpochs(1, 2, 3, 4)
}

func TestRetirementDropsTheProposal(t *testing.T) {
	c := newChain(t, 1)
	c.addBlock(c.sealConfiguration(1, 1, threeGroups[1:2]))
	starts := c.sealProposalStarts(4, 5, 6)
	c.addBlock(append(starts, c.seal("owner", protocol.Transaction{Retire: new(protocol.Retirement)}))...)
	c.expectFirstEpochs(0)
	c.expectRefusal("a proposal for a retired log", c.sealConfiguration(1, 2, threeGroups[1:2]))
}
