package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// isUnconfirmedHeadUnverified lets members 0 and 1 cosign a proposal of an honest provider, which member 2 gets only after epoch 1.
// Faulty member 3 reports epoch 0 overdue, and gives the provider no cosignature. With selectProposal, it shows its peers that and one of an invented head.
func isUnconfirmedHeadUnverified(t *testing.T, selectProposal func(*cluster, *protocoltest.Log) protocol.Proposal) bool {
	c := newCluster(t, 0)
	proposal, faulty := forkPadded(c.server, 3), c.members[3]
	proposeLog(proposal, c.members[:2]...)
	for _, m := range c.members[:2] {
		m.core.Cosign()
		if selectProposal != nil {
			summary := faulty.core.Summarize(false)
			summary.Cosignature = new(protocol.NewCosigners(c.genesis.ID(), c.identity, &c.genesis.Log).Cosign(protocol.TreeHead{Size: proposal.Size(), Root: protocol.Hash{1}}, 3, faulty.key))
			summary.Proposal = selectProposal(c, proposal)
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
	if isUnconfirmedHeadUnverified(t, nil) {
		t.Error("epoch 0 of an honest provider is not consistent")
	}
}

func TestSlowMemberAndInventedCosignatureOnlyDelayAVerdict(t *testing.T) {
	for name, selectProposal := range map[string]func(*cluster, *protocoltest.Log) protocol.Proposal{
		"no proposal": func(*cluster, *protocoltest.Log) protocol.Proposal { return protocol.Proposal{} },
		"forged proposal": func(_ *cluster, log *protocoltest.Log) protocol.Proposal {
			return protocol.Proposal{Head: protocol.TreeHead{Size: log.Size(), Root: protocol.Hash{1}}}
		},
		"latest proposal": func(c *cluster, log *protocoltest.Log) protocol.Proposal {
			return c.signProposal(log.Checkpoint().TreeHead)
		},
		"abandoned proposal below the commitment": func(c *cluster, _ *protocoltest.Log) protocol.Proposal {
			return c.signProposal(protocol.TreeHead{Size: c.server.Size(), Root: protocol.Hash{1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			if isUnconfirmedHeadUnverified(t, selectProposal) {
				t.Error("epoch 0 of an honest provider is not consistent")
			}
		})
	}
}

// A faulty member that pretends to be slow may have confirmed the head.
func TestCosignatureOnAnotherProposedBranchMakesAnOmittedHeadOverdue(t *testing.T) {
	if !isUnconfirmedHeadUnverified(t, func(c *cluster, log *protocoltest.Log) protocol.Proposal {
		return c.signProposal(protocol.TreeHead{Size: log.Size(), Root: protocol.Hash{1}})
	}) {
		t.Error("epoch 0 is consistent; expected unverified")
	}
}

func (c *cluster) signProposal(head protocol.TreeHead) protocol.Proposal {
	return c.identity.SignProposal(head, protocoltest.NewKey("server"))
}

// replaceOtherBranch lets members 0 and 1 cosign a head that silent member 3 may have confirmed.
// A commitment then moves member 2 from a longer branch to theirs, which it cannot cosign.
func replaceOtherBranch(t *testing.T) *cluster {
	c := newCluster(t, 0)
	committed, side, moved := c.server.Fork(), forkPadded(c.server, 10), c.members[2]
	writeKey(committed, "key", "committed")
	omitted := forkPadded(committed, 3)
	c.members[3].core = nil
	proposeLog(omitted, c.members[:2]...)
	proposeLog(side, moved)
	moved.log.status.Proposal = c.signProposal(side.Checkpoint().TreeHead)
	for _, m := range c.members[:3] {
		m.core.Cosign()
	}
	c.runBlocks(2)
	moved.core.RetainLog()
	c.server, moved.log.status.Size = committed, 0
	moved.log.replayFrom(committed)
	proposeLog(omitted, moved)
	moved.log.status.Proposal = c.signProposal(omitted.Checkpoint().TreeHead)
	return c
}

func TestOmittedHeadIsOverdueAfterTheOtherBranchIsReplaced(t *testing.T) {
	c := replaceOtherBranch(t)
	c.finishEpoch(1)
	c.requireOutcomes("unverified:commitment_missing", "unverified:commitment_missing")
}

func TestOmittedHeadIsOverdueAfterAReplacedBranchAndARestart(t *testing.T) {
	for _, restartedCount := range []int{1, 3} {
		t.Run(fmt.Sprint(restartedCount, " members restart"), func(t *testing.T) {
			c := replaceOtherBranch(t)
			c.runBlocks(1)
			for _, m := range c.members[:restartedCount] {
				c.startMember(m)
			}
			c.finishEpoch(1)
			c.requireOutcomes("unverified:commitment_missing", "unverified:commitment_missing")
		})
	}
}

// Members 0 and 1 cosign a head of an honest provider, which member 2 gets only after epoch 1. Faulty member 3 reports
// epoch 0 overdue in every block. The reporters have a real omission, which ends well before the deadline.
func TestEndedOmissionAndFalseReportsOnlyDelayAVerdict(t *testing.T) {
	for name, reporters := range map[string][]int{"every honest member saw it": {0, 1, 2}, "no cosigner saw it": {2}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			proposal := forkPadded(c.server, 3)
			proposeLog(proposal, c.members[:2]...)
			for _, m := range c.members[:2] {
				m.core.Cosign()
			}
			c.members[3].core = nil
			reportOverdue := func(index int) {
				c.submitTransaction(fmt.Sprint("aggregator", index), protocol.Transaction{Report: &protocol.Report{
					Overdue: &protocol.OverdueReport{Height: c.getHeight(), Reason: protocol.ReasonCommitmentMissing},
				}})
			}
			for c.getHeight() < 2*c.genesis.Ledger.EpochBlocks {
				reportOverdue(3)
				for _, index := range reporters {
					if state := c.getState(c.getHeight()); state.OpenEpoch > 0 && state.GetSlot(c.members[index].key.Public(), 0).OverdueCount < c.genesis.Ledger.DeadlineBlocks/2 {
						reportOverdue(index)
					}
				}
				c.runBlocks(1)
			}
			c.server = proposal
			c.finishEpoch(2)
			c.requireOutcomes("consistent", "consistent", "consistent")
		})
	}
}

// Member 3 shows members 0 and 1 another proposed branch, and is then silent. The verdict needs the reports of member 2, which has cosigned neither.
func TestMemberBehindItsPeersFollowsTheirOverdueReports(t *testing.T) {
	c := newCluster(t, 0)
	proposal, faulty := forkPadded(c.server, 3), c.members[3]
	proposeLog(proposal, c.members[:2]...)
	summary := faulty.core.Summarize(false)
	summary.LastHead = protocol.TreeHead{Size: proposal.Size(), Root: protocol.Hash{1}}
	summary.Proposal, faulty.core = c.signProposal(summary.LastHead), nil
	for _, m := range c.members[:2] {
		m.core.Cosign()
		m.core.ReceiveSummary(faulty.key.Public(), summary)
	}
	c.finishEpoch(1)
	c.requireOutcomes("unverified:commitment_missing", "unverified:commitment_missing")
}

// Member 0's disk fills before the proposal that member 1 has cosigned, and member 2 is slow. Faulty member 3 reports epoch 0 overdue.
func TestMemberWithAFullDiskTakesALongerProposalForNoOtherBranch(t *testing.T) {
	c := newCluster(t, 0)
	shorter := forkPadded(c.server, 3)
	longer := forkPadded(shorter, 3)
	for index, proposal := range []*protocoltest.Log{shorter, longer} {
		m := c.members[index]
		proposeLog(proposal, m)
		m.log.status.Proposal = c.signProposal(proposal.Checkpoint().TreeHead)
		m.core.Cosign()
	}
	c.members[0].log.status.IsDiskFull, c.members[3].core = true, nil
	for c.getHeight() < 2*c.genesis.Ledger.EpochBlocks {
		c.submitTransaction("aggregator3", protocol.Transaction{Report: &protocol.Report{
			Overdue: &protocol.OverdueReport{Height: c.getHeight(), Reason: protocol.ReasonCommitmentMissing},
		}})
		c.runBlocks(1)
	}
	c.members[0].log.status.IsDiskFull, c.server = false, longer
	c.finishEpoch(2)
	c.requireNoError(c.checkFirstVerdict(0))
}
