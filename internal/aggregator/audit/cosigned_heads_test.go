package audit_test

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// isUnconfirmedHeadUnverified lets members 0 and 1 cosign a proposal of an honest provider, which member 2 gets only after epoch 1.
// Faulty member 3 reports epoch 0 overdue, and gives the provider no cosignature.
func isUnconfirmedHeadUnverified(t *testing.T, inventsHead bool) bool {
	c := newCluster(t, 0)
	proposal, faulty := forkPadded(c.server, 3), c.members[3]
	proposeLog(proposal, c.members[:2]...)
	for _, m := range c.members[:2] {
		m.core.Cosign()
		if inventsHead {
			summary := faulty.core.Summarize(false)
			summary.Cosignature = new(protocol.NewCosigners(c.genesis.ID(), c.identity, &c.genesis.Log).Cosign(protocol.TreeHead{Size: proposal.Size(), Root: protocol.Hash{1}}, 3, faulty.key))
			m.core.ReceiveSummary(faulty.key.Public(), summary)
		}
	}
	faulty.core = nil
	for c.getHeight() < 2*c.genesis.Ledger.EpochBlocks {
		c.submitTransaction("aggregator3", protocol.Transaction{Report: &protocol.Report{
			Overdue: &protocol.OverdueReport{Height: c.getHeight(), Reason: protocol.ReasonCommitmentMissing},
		}})
		c.runBlocks(1)
	}
	c.server = proposal
	c.finishEpoch(2)
	verdicts, _ := c.listFinalRecords()
	return verdicts[0].Outcome.String() != "consistent"
}

func TestSlowMemberAndFalseReportsOnlyDelayAVerdict(t *testing.T) {
	if isUnconfirmedHeadUnverified(t, false) {
		t.Error("epoch 0 of an honest provider is not consistent")
	}
}

func TestSlowMemberAndInventedCosignatureOnlyDelayAVerdict(t *testing.T) {
	var err error
	if isUnconfirmedHeadUnverified(t, true) {
		err = errors.New("epoch 0 of an honest provider is not consistent")
	}
	testutil.ExpectFailure(t, err)
}
