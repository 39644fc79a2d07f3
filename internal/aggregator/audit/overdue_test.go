package audit_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestBacklogThatTheServerCausesIsUnverifiedWithinTwoEpochs(t *testing.T) {
	c := newCluster(t, 0)
	c.attestView(c.signPaddedView(100), 0, 1, 2)
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - 1)
	c.isLedgerRefusing = true // as long as a fork's winning branch may
	c.runBlocks(protocol.MaxForkDepth)
	c.isLedgerRefusing = false
	c.finishEpoch(0)
	c.requireOutcomes("unverified:view_unresolved")
}

func TestBacklogWithAMissingViewSharesOneDeadline(t *testing.T) {
	const backlogEpochCount = 5
	c := newCluster(t, 0)
	c.attestView(c.signPaddedView(100), 0, 1, 2)
	c.isLedgerRefusing = true
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(backlogEpochCount - 1))
	c.isLedgerRefusing = false
	c.finishEpoch(backlogEpochCount - 1)
	c.requireOutcomes(slices.Repeat([]string{"unverified:view_unresolved"}, backlogEpochCount)...)
}

// The fourth member is silent, so the verdict needs the reports of the third, which was down earlier and is now kept behind.
func TestLocalDelayEndsWhenPeersReportTheEpochOverdue(t *testing.T) {
	c := newCluster(t, 0)
	c.setReplayStopped(true)
	c.attestView(writeKey(c.server, "key", "withheld"), 0, 1, 2)
	c.members[3].core = nil
	c.suspendMembers(1, c.genesis.Ledger.BoundaryHeight(0)-2, true)
	c.finishEpoch(0)
	c.requireOutcomes("unverified:log_withheld")
}

func TestSlowValuesAreDeferredOnlyUntilAViewIsMissing(t *testing.T) {
	c := newCluster(t, 0)
	for _, m := range c.members {
		m.log.valuesSize, m.log.status.IsFetchingValues = c.server.Size(), true
	}
	writeKey(c.server, "key", "slow")
	c.finishEpoch(1)
	c.requireOutcomes()
	c.attestView(c.signPaddedView(100), 0, 1, 2)
	c.finishEpoch(2)
	c.requireOutcomes(slices.Repeat([]string{"unverified:view_unresolved"}, 3)...)
}

// Each member then has a backlog for 40 blocks after the close, which it replays at the full rate.
func TestBacklogAfterALocalDelayIsNotOverdue(t *testing.T) {
	for name, delayMembers := range map[string]func(c *cluster, endHeight uint64){
		"restart": func(c *cluster, endHeight uint64) {
			for _, m := range c.members {
				m.core = nil
			}
			c.runToHeight(endHeight)
			for _, m := range c.members {
				c.startMember(m)
			}
		},
		"partition": func(c *cluster, endHeight uint64) {
			members := c.members
			c.members = nil
			c.runToHeight(endHeight)
			c.members = members
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			closeHeight := c.genesis.Ledger.WindowEndHeight(0)
			c.runToHeight(closeHeight - 50)
			c.setReplayStopped(true)
			view := writeKey(c.server, "key", "second")
			delayMembers(c, closeHeight-5)
			c.runBlocks(2)
			c.attestView(view, 0, 1, 2)
			c.runToHeight(closeHeight + 40)
			c.setReplayStopped(false)
			c.runBlocks(20)
			c.requireOutcomes("consistent")
			if overdueCount := c.countReports(isOverdue); overdueCount > 0 {
				t.Errorf("%d overdue reports were sent; expected none", overdueCount)
			}
		})
	}
}

// Two members hold the confirmed log. A third has cosigned it and is silent, and the fourth waits for its link.
func TestSlowLinksMakeNoHonestServerUnverified(t *testing.T) {
	c := newCluster(t, 0)
	c.members[2].core, c.members[3].isReplayStopped = nil, true
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 3)
	c.finishEpoch(6)
	c.setReplayStopped(false)
	c.finishEpoch(7)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 8)...)
	if overdueCount := c.countReports(isOverdue); overdueCount > 0 {
		t.Errorf("%d overdue reports were sent; expected none", overdueCount)
	}
}

func TestOutageOfTheAggregatorsDefersAWithheldLogOnlyWhileTheyReplay(t *testing.T) {
	const outageEpochCount = 4
	for name, backlogEpochCount := range map[string]uint64{"nothing to replay": 0, "a backlog of two epochs": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			epochBlocks := c.genesis.Ledger.EpochBlocks
			setBacklog := func(hasBacklog bool) {
				for _, m := range c.members {
					m.log.status.HasBacklog = hasBacklog
				}
			}
			c.runBlocks(2)
			c.setReplayStopped(true)
			c.attestView(writeKey(c.server, "key", "withheld"), 0, 1, 2)
			c.suspendMembers(len(c.members), c.getHeight()+outageEpochCount*epochBlocks, true)
			setBacklog(true)
			c.runBlocks(backlogEpochCount * epochBlocks)
			if overdueCount := c.countReports(isOverdue); overdueCount > 0 {
				t.Errorf("%d overdue reports were sent during the replay; expected none", overdueCount)
			}
			setBacklog(false)
			c.runToHeight(c.getHeight() + 3*epochBlocks/2 + protocol.MaxForkDepth)
			if verdicts, _ := c.listFinalRecords(); len(verdicts) == 0 || verdicts[0].Reason != protocol.ReasonLogWithheld {
				t.Errorf("the final verdicts are %v; expected epoch 0 to be unverified with log_withheld", verdicts)
			}
		})
	}
}

func TestShortDeadlineOfAnEarlierReleaseAllowsForALateCommitment(t *testing.T) {
	c := newIdleCluster(t, 0)
	ledger := &c.genesis.Ledger
	ledger.DeadlineBlocks, ledger.EpochBlocks = 1, ledger.WindowBlocks+1+ledger.ConfirmationDepth+protocol.MaxForkDepth
	c.contract, c.mempool = contract.New(c.genesis, nil), [][]byte{protocoltest.SignUpgrade(c.genesis, contract.LatestRulesVersion)}
	c.blocks = []block{{state: c.contract.GetGenesisState()}}
	for _, m := range c.members {
		c.startMember(m)
	}
	c.runToHeight(ledger.WindowEndHeight(0) - 2)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.runToHeight(ledger.WindowEndHeight(0) + 3)
	c.isPostingStopped, c.isCommitmentHidden = false, false
	c.runBlocks(ledger.ConfirmationDepth + protocol.MaxForkDepth)
	c.requireOutcomes("consistent")
}
