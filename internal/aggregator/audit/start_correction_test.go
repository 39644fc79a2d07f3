package audit_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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

// runTakeoverWithoutVotes replaces all members with ones that no peer reaches, and whose starts and bundles no block includes.
func (c *cluster) runTakeoverWithoutVotes() {
	c.isCensored = func(transaction *protocol.Transaction) bool {
		return isStartOrHeldReport(transaction) || (transaction.Bundle != nil && transaction.Bundle.Epoch > 0)
	}
	for range c.replaceAllMembers() {
		c.addMember()
	}
	c.runBlocks(20)
	for _, m := range c.members[4:] {
		m.isUnreachable = true
	}
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 2)
}

func (c *cluster) deliverSummaries(senders []*member, receivers ...*member) {
	for _, m := range receivers {
		for _, sender := range senders {
			m.core.ReceiveSummary(sender.key.Public(), sender.core.Summarize(true))
		}
		c.applyEffects(m)
	}
}

// commitWhileMuted lets only committers hear the new members.
func (c *cluster) commitWhileMuted(committers ...*member) {
	for _, m := range committers {
		m.isMuted = true
	}
	c.deliverSummaries(c.members[4:], committers...)
}

func (c *cluster) reconnectMembers() {
	for _, m := range c.members {
		m.isMuted, m.isUnreachable = false, false
	}
}

func (c *cluster) checkNewMemberServes() error {
	_, err := c.members[4].core.CheckClient(protocol.PublicKey{})
	return err
}

func (c *cluster) checkExclusiveQuorums() error {
	if c.checkNewMemberServes() == nil && c.checkCorrectable() == nil {
		return errors.New("configuration 1 signs although it can be corrected")
	}
	return nil
}

// splitVotes makes members 0 and 1 commit, and members 2 and 3 abort, so neither vote has a quorum.
func (c *cluster) splitVotes() {
	c.runTakeoverWithoutVotes()
	c.commitWhileMuted(c.members[:2]...)
	c.finishEpoch(1)
	c.reconnectMembers()
	c.finishEpoch(2)
	for index, m := range c.members[:4] {
		if isCommitted := len(m.core.Summarize(false).CommittedSequences) > 0; isCommitted != (index < 2) || isCommitted == c.getState(c.finalHeight).HasReportedAbort(m.key.Public(), 1) {
			c.Fatalf("member %d has the wrong vote; expected 2 commits and 2 aborts", index)
		}
	}
}

func TestFinalStartResolvesASplitOfCommitsAndAborts(t *testing.T) {
	c := newCluster(t, 0)
	c.splitVotes()
	if c.requireSigning(c.members[4:], false); c.checkCorrectable() == nil {
		t.Fatal("configuration 1 can be corrected after 2 aborts")
	}
	c.isCensored = nil
	c.finishEpoch(4)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 5)...)
	c.requireSigning(c.members[4:], true)
}

func TestSplitVotesAllowSigningOrACorrection(t *testing.T) {
	c := newCluster(t, 0)
	c.splitVotes()
	err := c.checkCorrectable()
	if err != nil {
		err = c.checkNewMemberServes()
	}
	testutil.ExpectFailure(t, err)
}

// Member 0 commits and the others abort. Members 1 and 2 lose their aborts, which no block has included.
func TestMemberThatLostItsAbortDoesNotCommit(t *testing.T) {
	for _, name := range []string{"empty disk", "backup", "earlier relayed state", "earlier final state", "validators catch up"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.runTakeoverWithoutVotes()
			c.commitWhileMuted(c.members[0])
			c.isCensored = func(transaction *protocol.Transaction) bool {
				return isStartOrHeldReport(transaction) || (transaction.Report != nil && transaction.Report.Abort != nil)
			}
			backups, height := []map[string][]byte{maps.Clone(c.members[1].disk), maps.Clone(c.members[2].disk)}, c.finalHeight
			if c.finishEpoch(1); c.countReports(func(report *protocol.Report) bool { return report.Abort != nil }) < 3 {
				t.Fatal("the replaced members have not sent their aborts")
			}
			c.reconnectMembers()
			for index, m := range c.members[1:3] {
				if clear(m.disk); name == "backup" {
					m.disk = backups[index]
				}
				c.startMember(m)
				update := audit.LedgerUpdate{TipHeight: height, FinalHeight: height, Tip: c.getState(height), Final: c.getState(height)}
				switch name {
				case "earlier relayed state":
					update.IsRelayed = true
					m.core.UpdateLedger(update)
				case "earlier final state":
					update.TipHeight, update.Tip = c.getHeight(), c.getState(c.getHeight())
					m.core.UpdateLedger(update)
				case "validators catch up":
					m.core.UpdateLedger(update)
					c.showHeight(m, c.finalHeight)
				}
				c.deliverSummaries(c.members[:1], m)
				if c.runBlocks(3); len(m.core.Summarize(false).CommittedSequences) > 0 {
					t.Errorf("member %d has committed after its abort", index+1)
				}
			}
			c.requireSigning(c.members[4:], false)
			c.isCensored = nil
			c.finishEpoch(3)
			c.requireSigning(c.members[4:], true)
		})
	}
}

// After the stall no member can commit again, so only the stored commits of peers prevent the aborts.
func TestPeerCommitsOutlastTheReplacementOfDisksAfterTheStall(t *testing.T) {
	c := newCluster(t, 0)
	c.runTakeoverWithoutVotes()
	c.reconnectMembers()
	c.runBlocks(2)
	c.requireSigning(c.members[4:], true)
	c.members = c.members[:4]
	c.finishEpoch(1)
	for _, m := range c.members {
		clear(m.disk)
		c.startMember(m)
		c.runBlocks(1)
	}
	clear(c.members[0].disk)
	for _, m := range c.members {
		c.startMember(m)
	}
	if c.finishEpoch(2); c.countReports(func(report *protocol.Report) bool { return report.Abort != nil }) > 0 {
		t.Fatal("a member aborts configuration 1 after it has signed")
	}
}

// The validators that members 1 and 2 reach have no block since the stall.
func TestMemberThatLostItsAbortDoesNotCommitWithLaggingValidators(t *testing.T) {
	c := newCluster(t, 0)
	c.runTakeoverWithoutVotes()
	c.commitWhileMuted(c.members[0])
	height := c.finalHeight
	c.finishEpoch(1)
	for _, m := range c.members[1:3] {
		clear(m.disk)
		c.startMember(m)
		c.showHeight(m, height)
		c.deliverSummaries(c.members[:1], m)
	}
	c.deliverSummaries(c.members[:3], c.members[4:]...)
	testutil.ExpectFailure(t, c.checkExclusiveQuorums())
}

// Only the new members hear the commits of members 0 to 2, of which 0 and 1 then lose their disks.
func TestMemberThatLostACommitUnknownToItsGroupDoesNotAbort(t *testing.T) {
	c := newCluster(t, 0)
	c.runTakeoverWithoutVotes()
	for index, m := range c.members[:3] {
		c.commitWhileMuted(m)
		if c.deliverSummaries([]*member{m}, c.members[4:]...); index < 2 {
			clear(m.disk)
			c.startMember(m)
			m.isMuted = false
			c.runBlocks(1)
		}
	}
	c.finishEpoch(1)
	testutil.ExpectFailure(t, c.checkExclusiveQuorums())
}

// Members 0 and 1 lose their commits after the stall, so they cannot exclude that they aborted.
func TestRestartedNewMemberSignsAfterReplacedMembersLoseTheirDisks(t *testing.T) {
	c := newCluster(t, 0)
	c.runTakeoverWithoutVotes()
	c.reconnectMembers()
	c.finishEpoch(1)
	c.requireSigning(c.members[4:], true)
	for _, m := range c.members[:2] {
		clear(m.disk)
		c.startMember(m)
		c.runBlocks(1)
	}
	c.startMember(c.members[4])
	c.runBlocks(3)
	testutil.ExpectFailure(t, c.checkNewMemberServes())
}
