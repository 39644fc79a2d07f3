package audit_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func isOverdue(report *protocol.Report) bool { return report.Overdue != nil }

func TestHonestServerIsConsistentThroughForks(t *testing.T) {
	c := newCluster(t, 0)
	for epoch := range uint64(6) {
		c.runToHeight(c.genesis.Ledger.WindowEndHeight(epoch) - 1)
		if status := c.attestView(writeKey(c.server, "key", "next"), 0, 1, 2); status != protocol.ViewUnknown {
			t.Fatalf("a view ahead of the replay is %s; expected unknown", status)
		}
		// Each epoch loses its transactions at another stage.
		c.runBlocks(2 + epoch)
		c.orphanBlocks(6)
	}
	c.finishEpoch(5)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 6)...)
	if saved := c.getState(c.finalHeight).Progress.Saved; saved != c.server.Checkpoint().TreeHead {
		t.Errorf("saved size is %d; expected %d", saved.Size, c.server.Size())
	}
	if status := c.members[0].core.GetStatus(); status.RepostedCount == 0 || len(c.members[0].disk) != 3 || c.countReports(isOverdue) > 0 {
		t.Errorf("status is %+v with %d stored keys and %d overdue reports; expected reposts, 3 keys and no report", status, len(c.members[0].disk), c.countReports(isOverdue))
	}
}

func TestForkAndRestartChangeNeitherEpochNorBundle(t *testing.T) {
	c := newCluster(t, 0)
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) + 1)
	c.orphanBlocks(6)
	writeKey(c.server, "key", "later")
	for _, m := range c.members {
		c.startMember(m)
	}
	c.runBlocks(1)
	if epoch, err := c.members[0].core.CheckClient(protocol.PublicKey{}); epoch != 1 || err != nil {
		t.Fatalf("acknowledgment epoch is %d with error %v; expected 1", epoch, err)
	}
	c.finishEpoch(0)
	c.requireOutcomes("consistent")
	var bundles []string
	for _, transaction := range c.submitted {
		if transaction.Bundle != nil && transaction.Sender == c.members[0].key.Public() {
			bundles = append(bundles, string(wire.Encode(transaction)))
		}
	}
	if postCount := len(bundles); postCount < 2 || len(slices.Compact(bundles)) != 1 {
		t.Fatalf("the bundle was posted %d times; expected at least 2 identical posts", postCount)
	}
}

func TestCommitmentIsRelayed(t *testing.T) {
	c := newCluster(t, 0)
	c.isPostingStopped = true
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.finishEpoch(1)
	c.requireOutcomes("consistent", "consistent")
}

func TestUnverifiedEpochIsFollowedByConsistentOne(t *testing.T) {
	for reason, setFault := range map[string]func(c *cluster, isSet bool){
		"commitment_missing": func(c *cluster, isSet bool) { c.isPostingStopped, c.isCommitmentHidden = isSet, isSet },
		"log_withheld":       (*cluster).setReplayStopped,
	} {
		t.Run(reason, func(t *testing.T) {
			c := newCluster(t, 0)
			setFault(c, true)
			c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
			c.finishEpoch(0)
			setFault(c, false)
			c.finishEpoch(1)
			c.requireOutcomes("unverified:"+reason, "consistent")
		})
	}
}

func TestLogThatPeersHoldIsNotOverdue(t *testing.T) {
	c := newCluster(t, 0)
	c.members[0].isReplayStopped, c.members[1].isReplayStopped = true, true
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.finishEpoch(1)
	c.setReplayStopped(false)
	c.runBlocks(20)
	c.requireOutcomes("consistent", "consistent")
	if overdueCount := c.countReports(isOverdue); overdueCount > 0 {
		t.Errorf("%d overdue reports were sent; expected none", overdueCount)
	}
}

// Three aggregators have restarted from snapshots, and wait for the proof of an older view.
func TestViewBelowSnapshotIsNotOverdue(t *testing.T) {
	c := newCluster(t, 0)
	view := c.server.Checkpoint()
	c.appendTicks(5)
	for _, m := range c.members[:3] {
		m.log.baseSize = view.Size + 1
	}
	c.attestView(view, 0, 1, 2)
	c.finishEpoch(1)
	c.requireOutcomes()
	for _, m := range c.members[:3] {
		m.core.AddProof(c.server.Checkpoint(), new(c.server.Prove(c.server.Size(), view.Size)))
	}
	c.runBlocks(20)
	c.requireOutcomes("consistent", "consistent")
}

// A server can keep every aggregator lagging by feeding full pages of valid entries.
func TestEndlessReplayEndsUnverified(t *testing.T) {
	c := newCluster(t, 0)
	c.setReplayStopped(true)
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.announceBacklog()
	c.finishEpoch(5)
	c.requireOutcomes(slices.Repeat([]string{"unverified:log_withheld"}, 6)...)
}

func TestLedgerOutageDelaysVerdicts(t *testing.T) {
	c := newCluster(t, 0)
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.isLedgerRefusing = true
	c.finishEpoch(2)
	c.requireOutcomes()
	c.isLedgerRefusing = false
	c.finishEpoch(3)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 4)...)
}

func TestForgedViewChangesNothing(t *testing.T) {
	c := newCluster(t, 0)
	forged := c.signPaddedView(3)
	forged.Signature[0] ^= 1
	if _, err := c.members[0].core.AcceptViews([]protocol.Checkpoint{forged}); !protocol.HasCode(err, protocol.CodeInvalid) {
		t.Fatalf("error is %v; expected CodeInvalid", err)
	}
	for _, m := range c.members {
		m.core.ReceiveGossip(&audit.Gossip{Views: []protocol.Checkpoint{forged}})
		m.core.ReceiveGossip(&audit.Gossip{Evidence: []audit.ViewEvidence{{Evidence: *c.server.ProveEquivocation(c.server.Checkpoint())}}})
	}
	c.finishEpoch(0)
	c.requireOutcomes("consistent")
}

// The bundles are signed before the view appears, so only the withheld ok reports protect its client.
func TestOrphanedViewPreventsConsistentVerdict(t *testing.T) {
	c := newCluster(t, 0)
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0))
	attestation := &protocol.Attestation{Log: c.identity.ID, Views: []protocol.Checkpoint{c.signPaddedView(50)}}
	attestation.Sign(protocoltest.NewKey("client"))
	orphaned := protocol.Transaction{DirectAttestation: attestation}.Seal(c.genesis.ID(), c.identity.ID, protocoltest.NewKey("client"))
	for _, m := range c.members {
		m.core.UpdateLedger(audit.LedgerUpdate{
			TipHeight: c.getHeight(), FinalHeight: c.finalHeight, Tip: c.getState(c.getHeight()), Final: c.getState(c.finalHeight), Transactions: [][]byte{orphaned},
		})
	}
	c.finishEpoch(0)
	c.requireOutcomes("unverified:view_unresolved")
}

func TestOldDiskRecoversViewsBeforeAcknowledging(t *testing.T) {
	c := newCluster(t, 0)
	restored, oldDisk := c.members[0], maps.Clone(c.members[0].disk)
	c.members[3].core = nil
	c.attestView(c.signPaddedView(50), 0, 1, 2)
	c.members[1].isMuted, restored.disk = true, oldDisk
	c.startMember(restored)
	c.runBlocks(3)
	if _, err := restored.core.CheckClient(protocol.PublicKey{}); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("with 1 of 3 peers the error is %v; expected CodeUnavailable", err)
	}
	c.members[1].isMuted = false
	c.runBlocks(1)
	if status := restored.core.GetStatus(); !status.IsRecovered || status.OpenViewCount != 1 {
		t.Fatalf("status is %+v; expected recovery with 1 open view", status)
	}
	c.finishEpoch(0)
	c.requireOutcomes("unverified:view_unresolved")
}

func TestFaultyPeerCannotRaiseEpoch(t *testing.T) {
	c := newCluster(t, 0)
	c.members[3].core = nil
	c.startMember(c.members[0])
	c.members[0].core.ReceiveSummary(c.members[3].key.Public(), &audit.Summary{AcknowledgmentEpoch: 1000, IsComplete: true})
	c.runBlocks(1)
	if epoch, err := c.members[0].core.CheckClient(protocol.PublicKey{}); epoch != 0 || err != nil {
		t.Fatalf("acknowledgment epoch is %d with error %v; expected 0", epoch, err)
	}
}

// replaceAllMembers schedules four new aggregators from epoch 1 and returns the old ones.
func (c *cluster) replaceAllMembers() []*member {
	configuration := c.genesis.Log
	configuration.Sequence, configuration.FirstEpoch = 1, 1
	configuration.AggregatorGroups = protocoltest.NewGenesis(2).Log.AggregatorGroups[1:]
	c.submitTransaction("owner", protocol.Transaction{Configure: &configuration})
	return c.members[:4]
}

func TestNewAggregatorsTakeOver(t *testing.T) {
	c := newCluster(t, 0)
	old := c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - protocol.MaxForkDepth)
	if epoch, err := c.members[4].core.CheckClient(protocol.PublicKey{}); epoch != 1 || err != nil {
		t.Fatalf("a new aggregator acknowledges epoch %d with error %v; expected 1", epoch, err)
	}
	c.finishEpoch(0)
	if _, err := old[0].core.CheckClient(protocol.PublicKey{}); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("a replaced aggregator returns error %v; expected CodeUnavailable", err)
	}
	for _, m := range old {
		m.core = nil
	}
	c.finishEpoch(1)
	c.requireOutcomes("consistent", "consistent")
}

// The ledger keeps only the largest unknown view, so only the handover carries a smaller one on another branch.
func TestLateAggregatorsWaitForHandover(t *testing.T) {
	c := newCluster(t, 0)
	old := c.replaceAllMembers()
	c.reportStarts()
	c.setReplayStopped(true)
	c.attestView(c.signPaddedView(1), 0, 1, 2)
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.finishEpoch(0)
	for _, m := range old {
		m.isMuted = true
		c.addMember()
	}
	c.finishEpoch(1)
	c.requireOutcomes("unverified:log_withheld")
	for _, m := range old[:3] {
		m.isMuted = false
	}
	c.runBlocks(20)
	c.requireOutcomes("unverified:log_withheld", "convicted")
}

func TestOtherGroupsClientIsRefused(t *testing.T) {
	c := newCluster(t, 0)
	configuration := protocoltest.NewGenesis(2).Log
	configuration.Sequence, configuration.FirstEpoch = 1, 1
	c.submitTransaction("owner", protocol.Transaction{Configure: &configuration})
	c.reportStarts()
	c.finishEpoch(0)
	for seed := range byte(8) {
		client := protocol.PublicKey{seed}
		if _, err := c.members[0].core.CheckClient(client); protocol.HasCode(err, protocol.CodeForbidden) != (configuration.SelectGroup(client) == 1) {
			t.Errorf("a client of group %d gets error %v from group 0", configuration.SelectGroup(client), err)
		}
	}
}

func TestUnknownStoredVersionIsRefused(t *testing.T) {
	config := audit.Config{Genesis: protocoltest.NewGenesis(1), Identity: protocoltest.NewLog().Log, Key: protocoltest.NewKey("aggregator0"), Log: new(memoryLog)}
	if _, err := audit.New(config, []effect.Write{{Key: "h", Value: []byte{2, 0, 0}}}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("error is %v; expected one that names format version 2", err)
	}
}

// With one aggregator down, two ok reports and one overdue report decide nothing.
// The two must therefore join the third, although its view belongs to their next epoch.
func TestViewOfALateBundleDoesNotStallTheEpoch(t *testing.T) {
	c := newCluster(t, 0)
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(0))
	committed, late := c.server.Fork(), c.members[2]
	c.isPostingStopped, c.isCommitmentHidden = true, true
	c.postProofs(committed)
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - 1)
	late.core = nil
	c.runBlocks(1)
	c.members[3].core = nil // after it has sent the bundle that closes the epoch
	c.runBlocks(1)
	writeKey(c.server, "key", "never committed")
	late.log.replayFrom(c.server)
	c.startMember(late)
	c.finishEpoch(0)
	c.requireOutcomes("unverified:view_unresolved")
}

// showBranch gives m a tip after the window of epoch 0, and a final state.
func (c *cluster) showBranch(m *member, tip, final *contract.LogState) {
	m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.genesis.Ledger.WindowEndHeight(0), Tip: tip, Final: final})
	c.applyEffects(m)
}

func TestReplacedAggregatorDoesNotAcknowledgeOnABranchWithoutTheReplacement(t *testing.T) {
	c := newCluster(t, 0)
	old, unaware := c.replaceAllMembers(), c.getState(0)
	c.reportStarts()
	c.finishEpoch(0)
	requireRefusal := func(description string) {
		if _, err := old[0].core.CheckClient(protocol.PublicKey{}); !protocol.HasCode(err, protocol.CodeUnavailable) {
			t.Errorf("%s, a replaced aggregator returns error %v; expected CodeUnavailable", description, err)
		}
	}
	c.showBranch(old[0], unaware, c.getState(c.finalHeight))
	requireRefusal("with its tip on another branch")
	c.startMember(old[0])
	c.showBranch(old[0], unaware, unaware)
	for _, peer := range old[1:] {
		old[0].core.ReceiveSummary(peer.key.Public(), peer.core.Summarize(true))
	}
	requireRefusal("restarted among validators with an earlier final block")
}

func TestHandoverWaitsUntilTheOldAggregatorsKnowTheReplacement(t *testing.T) {
	c := newCluster(t, 0)
	unaware, old := c.getState(0), slices.Clone(c.replaceAllMembers())
	c.reportStarts()
	var summaries []*audit.Summary
	for _, m := range old {
		c.showBranch(m, unaware, unaware)
		summaries, m.isMuted = append(summaries, m.core.Summarize(true)), true
		c.addMember()
	}
	c.finishEpoch(0)
	for _, m := range c.members[len(old):] {
		for index, summary := range summaries {
			m.core.ReceiveSummary(old[index].key.Public(), summary)
		}
	}
	c.finishEpoch(1)
	if verdicts, _ := c.listFinalRecords(); len(verdicts) > 1 {
		t.Fatalf("epoch 1 is %s while the old aggregators may still acknowledge for it", verdicts[1].Outcome)
	}
}
