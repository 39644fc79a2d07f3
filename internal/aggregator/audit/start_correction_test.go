package audit_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (c *cluster) checkCorrectable() error {
	if !c.getState(c.finalHeight).IsCorrectable() {
		return errors.New("the replaced group has not aborted configuration 1")
	}
	return nil
}

func (c *cluster) requireCorrection(members []*member) {
	c.Helper()
	c.requireNoError(c.checkCorrectable())
	c.submitCorrection()
	c.finishEpoch(4)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 5)...)
	c.requireSigning(members, true)
}

// runTakeoverWithoutValidators replaces all members. The new ones recover, and then only answer the old ones' polls.
func (c *cluster) runTakeoverWithoutValidators(isRestarted bool) {
	c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	c.runBlocks(20)
	newMembers := c.members[4:]
	if c.members = c.members[:4]; isRestarted {
		for _, m := range newMembers {
			c.startMember(m)
		}
	}
	for c.getHeight() < c.genesis.Ledger.BoundaryHeight(2) {
		c.runBlocks(1)
		for _, m := range c.members {
			for _, peer := range newMembers {
				m.core.ReceiveSummary(peer.key.Public(), peer.core.Summarize(m.core.NeedsCompleteSummary(peer.key.Public())))
			}
			c.applyEffects(m)
		}
	}
}

func TestListWhoseNewMembersLoseTheValidatorsCanBeCorrected(t *testing.T) {
	c := newCluster(t, 0)
	c.runTakeoverWithoutValidators(false)
	c.requireCorrection(c.members)
}

func TestListWhoseNewMembersRestartWithoutValidatorsCanBeCorrected(t *testing.T) {
	c := newCluster(t, 0)
	c.runTakeoverWithoutValidators(true)
	c.requireCorrection(c.members)
}

// The new members take each final state from their peers, as they do after a restart without validators.
func TestListWhoseNewMembersHaveOnlyRelayedStatesCanBeCorrected(t *testing.T) {
	for name, isCorrected := range map[string]bool{"correction": true, "validators return": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.replaceAllMembers()
			for range 4 {
				c.addMember().isLedgerRelayed = true
			}
			if c.finishEpoch(1); isCorrected {
				c.requireCorrection(c.members[:4])
				return
			}
			for _, m := range c.members {
				m.isLedgerRelayed = false
			}
			c.finishEpoch(2)
			c.requireOutcomes("consistent", "consistent", "consistent")
			c.requireSigning(c.members[4:], true)
		})
	}
}

// One commit excludes a correction, so the takeover must complete.
func TestMembersWithRelayedStatesTakeOverAfterOneCommit(t *testing.T) {
	c := newCluster(t, 0)
	c.isCensored = isStartOrHeldReport
	for index, m := range c.replaceAllMembers() {
		m.isPollingStopped = index > 0
		c.addMember()
	}
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 3)
	c.requireSigning(c.members[4:], false)
	for index, m := range c.members[4:] {
		c.members[index].isPollingStopped, m.isLedgerRelayed = false, true
		c.startMember(m)
	}
	c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 3)
	c.requireSigning(c.members[4:], true)
}

// Only the stored abort keeps the restarted members from committing, because the ledger has none.
func TestAbortOutlastsARestart(t *testing.T) {
	c := newCluster(t, 0)
	c.replaceAllMembers()
	c.isCensored = func(transaction *protocol.Transaction) bool {
		return isStartOrHeldReport(transaction) || (transaction.Report != nil && transaction.Report.Abort != nil)
	}
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(1) - 10)
	if c.countReports(func(report *protocol.Report) bool { return report.Abort != nil }) < 4 {
		t.Fatal("the replaced members have not sent their aborts")
	}
	for range 4 {
		c.addMember()
	}
	replaced := slices.Clone(c.members[:4])
	for _, m := range replaced {
		m.core = nil
	}
	c.runBlocks(3)
	// Validators that lag show no stall, so the members do not abort again.
	height := c.genesis.Ledger.BoundaryHeight(0) - 1
	for _, m := range replaced {
		c.startMember(m)
		c.showHeight(m, height)
	}
	for _, m := range replaced {
		for _, peer := range c.members {
			m.core.ReceiveSummary(peer.key.Public(), peer.core.Summarize(true))
		}
		if sequences := m.core.Summarize(false).CommittedSequences; len(sequences) > 0 || !m.core.GetStatus().IsRecovered {
			t.Fatalf("the commits are %v; expected a recovered member without any after its abort", sequences)
		}
	}
}

// showHeight gives m the state at height as the tip and as final.
func (c *cluster) showHeight(m *member, height uint64) {
	m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: height, FinalHeight: height, Tip: c.getState(height), Final: c.getState(height)})
	c.applyEffects(m)
}

func TestCommitOutlastsValidatorsThatLackTheConfiguration(t *testing.T) {
	c := newCluster(t, 0)
	c.isCensored = isStartOrHeldReport
	height := c.getHeight()
	for range c.replaceAllMembers() {
		c.addMember()
	}
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 3)
	c.requireSigning(c.members[4:], true)
	c.members = c.members[:4]
	for _, m := range c.members {
		c.startMember(m)
		c.showHeight(m, height)
	}
	if c.finishEpoch(2); c.checkCorrectable() == nil {
		t.Fatal("configuration 1 is aborted after it has signed")
	}
}

// Configuration 2 changes no group, so only the unstarted configuration 1 keeps it from signing. A correction replaces both.
func TestListAfterAnAbortedListSignsNothing(t *testing.T) {
	c := newCluster(t, 0)
	for sequence := uint64(1); sequence <= 2; sequence++ {
		listed := c.genesis.Log
		listed.Sequence, listed.FirstEpoch, listed.AggregatorGroups = sequence, sequence, protocoltest.NewGenesis(2).Log.AggregatorGroups
		c.submitTransaction("owner", protocol.Transaction{Configure: &listed})
	}
	c.finishEpoch(2)
	c.requireNoError(c.checkCorrectable())
	c.requireSigning(c.members, false)
	if _, err := c.members[0].core.GetMembership(); err == nil {
		t.Fatal("a member answers view queries under configuration 2")
	}
}

func TestEveryReplacedGroupAbortsOnceAllHaveAnswered(t *testing.T) {
	c := newCluster(t, 0)
	listed, groups := c.genesis.Log, protocoltest.NewGenesis(3).Log.AggregatorGroups
	listed.Sequence, listed.FirstEpoch, listed.AggregatorGroups = 1, 1, groups[:2]
	c.submitTransaction("owner", protocol.Transaction{Configure: &listed})
	for range 4 {
		c.addMember()
	}
	c.finishEpoch(1)
	listed.Sequence, listed.FirstEpoch, listed.AggregatorGroups = 2, 4, groups[2:]
	c.submitTransaction("owner", protocol.Transaction{Configure: &listed})
	for epoch, isMuted := range []bool{true, false} {
		for _, m := range c.members[4:] {
			m.isMuted = isMuted
		}
		if c.finishEpoch(uint64(3 + epoch)); !c.getState(c.finalHeight).IsStalled() || (c.checkCorrectable() != nil) != isMuted {
			t.Fatalf("expected a stall that is correctable only once group 1 answers; isMuted is %t", isMuted)
		}
	}
}

func TestOnlyMembersOfADueListAwaitItsStart(t *testing.T) {
	c := newCluster(t, 0)
	c.isCensored = isStartOrHeldReport
	for _, m := range c.replaceAllMembers() {
		m.isPollingStopped = true
		c.addMember()
	}
	for _, height := range []uint64{c.genesis.Ledger.BoundaryHeight(0), c.genesis.Ledger.WindowEndHeight(0) + 3} {
		c.runToHeight(height)
		for index, m := range c.members {
			if expected := index >= 4 && c.genesis.Ledger.OpenEpochAt(height) == 1; m.core.GetStatus().IsAwaitingStart != expected {
				t.Errorf("expected IsAwaitingStart of member %d to be %t at height %d", index, expected, height)
			}
		}
	}
}

// The replacements of members 2 and 3 never start. Member 0 is down at the takeover, and member 3 is lost before its abort.
func TestMemberThatMissedTheTakeoverAborts(t *testing.T) {
	for name, isDiskEmpty := range map[string]bool{"restart": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.replaceMembers(2, 3)
			c.runBlocks(20)
			if c.members[0].core = nil; isDiskEmpty {
				clear(c.members[0].disk)
			}
			for !c.getState(c.getHeight()).IsStalled() && c.getHeight() < c.genesis.Ledger.WindowEndHeight(1) {
				c.runBlocks(1)
			}
			c.members[3].core = nil
			c.finishEpoch(1)
			c.startMember(c.members[0])
			c.finishEpoch(2)
			c.requireCorrection(c.members[:3])
		})
	}
}

// The new members sign without a final start and stop. Each replaced member recovers before the next loses its disk.
func TestCommitsOutlastTheReplacementOfOneDiskAfterAnother(t *testing.T) {
	c := newCluster(t, 0)
	c.isCensored = isStartOrHeldReport
	for range c.replaceAllMembers() {
		c.addMember()
	}
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 3)
	c.requireSigning(c.members[4:], true)
	c.members = c.members[:4]
	for _, isDiskEmpty := range []bool{true, false} {
		for _, m := range c.members {
			if isDiskEmpty {
				clear(m.disk)
			}
			c.startMember(m)
			c.runBlocks(1)
		}
	}
	if c.finishEpoch(2); c.checkCorrectable() == nil {
		t.Fatal("configuration 1 is aborted after it has signed")
	}
}

// Member 0 commits while its peers hear neither it nor the new members, so they abort.
func TestMemberThatHasAbortedAdoptsNoCommit(t *testing.T) {
	c := newCluster(t, 0)
	c.isCensored = isStartOrHeldReport
	for range c.replaceAllMembers() {
		c.addMember().isUnreachable = true
	}
	committer := c.members[0]
	committer.isMuted = true
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 1)
	for _, m := range c.members[4:] {
		committer.core.ReceiveSummary(m.key.Public(), &audit.Summary{AcknowledgmentEpoch: 1, FinalSequence: 1})
	}
	c.finishEpoch(1)
	c.requireNoError(c.checkCorrectable())
	committer.isMuted = false
	clear(c.members[1].disk)
	c.startMember(c.members[1])
	c.runBlocks(3)
	for index, m := range c.members[:4] {
		if sequences := m.core.Summarize(false).CommittedSequences; (len(sequences) > 0) != (m == committer) {
			t.Errorf("member %d has the commits %v; expected one at member 0 only", index, sequences)
		}
	}
}

// Members 0 and 1 commit, and members 2 and 3 abort, so neither vote has a quorum.
func TestFinalStartResolvesASplitOfCommitsAndAborts(t *testing.T) {
	c := newCluster(t, 0)
	committers := c.replaceAllMembers()[:2]
	committers[0].isPollingStopped, committers[1].isPollingStopped = true, true
	c.finishEpoch(1)
	c.isLedgerRefusing = true
	for range 4 {
		c.addMember()
	}
	c.runBlocks(3)
	committers[0].isPollingStopped, committers[1].isPollingStopped = false, false
	c.finishEpoch(2)
	if c.requireSigning(c.members[4:], false); c.checkCorrectable() == nil || len(committers[1].core.Summarize(false).CommittedSequences) != 1 {
		t.Fatal("expected 2 commits and 2 aborts")
	}
	c.isLedgerRefusing = false
	c.finishEpoch(4)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 5)...)
	c.requireSigning(c.members[4:], true)
}
