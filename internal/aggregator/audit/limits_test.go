package audit_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// fillViewTables attests count checkpoints of the server's log, whose entries it withholds.
func (c *cluster) fillViewTables(count int) {
	c.setReplayStopped(true)
	for range count {
		c.server.AppendTick(protocol.Hash{})
		c.attestView(c.server.AppendTick(protocol.Hash{}), 0, 1, 2, 3)
	}
	if status := c.members[0].core.GetStatus(); status.OverflowEpochCount == 0 || status.OpenViewCount > c.limits.Views {
		c.Fatalf("status is %+v; expected overflow and at most %d views in memory", status, c.limits.Views)
	}
}

func forkPadded(log *protocoltest.Log, tickCount int) *protocoltest.Log {
	branch := log.Fork()
	for range tickCount {
		branch.AppendTick(protocol.Hash{1})
	}
	return branch
}

func (c *cluster) restartMembers() {
	for _, m := range c.listRunning() {
		c.startMember(m)
	}
}

func TestFullViewTableKeepsEveryView(t *testing.T) {
	for name, test := range map[string]struct {
		tickCount int
		status    protocol.ViewStatus
	}{"conflicting": {1, protocol.ViewConflicting}, "unknown": {12, protocol.ViewUnknown}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			view := c.signPaddedView(test.tickCount)
			c.appendTicks(1)
			c.fillViewTables(10)
			if status := c.attestView(view, 0, 1, 2); status != test.status {
				t.Fatalf("status is %s; expected %s", status, test.status)
			}
			c.restartMembers()
			c.setReplayStopped(false)
			c.finishEpoch(0)
			c.requireOutcomes("convicted")
		})
	}
}

func TestOverflowedViewOfADirectAttestationConvicts(t *testing.T) {
	c := newCluster(t, 2)
	attestation := &protocol.Attestation{Log: c.identity.ID, Views: []protocol.Checkpoint{c.signPaddedView(11)}}
	attestation.Sign(protocoltest.NewKey("client"))
	c.fillViewTables(10)
	c.submitTransaction("client", protocol.Transaction{DirectAttestation: attestation})
	c.runBlocks(1)
	c.restartMembers()
	c.setReplayStopped(false)
	c.finishEpoch(0)
	c.requireOutcomes("convicted")
}

func TestOverflowedViewsBeyondTheLogStayUnresolved(t *testing.T) {
	c := newCluster(t, 2)
	for tickCount := 1; tickCount <= 8; tickCount++ {
		c.attestView(c.signPaddedView(tickCount), 0, 1, 2)
	}
	c.attestView(c.server.Checkpoint(), 0)
	c.finishEpoch(1)
	c.requireOutcomes("unverified:view_unresolved", "unverified:view_unresolved")
	c.server.AppendTick(protocol.Hash{})
	c.finishEpoch(2)
	c.requireEvidence("equivocation")
}

func TestOverflowEndsWithoutAnOperator(t *testing.T) {
	c := newCluster(t, 2)
	c.fillViewTables(20)
	c.setReplayStopped(false)
	c.finishEpoch(0)
	c.requireOutcomes("consistent")
	if keyCount := len(c.members[0].disk); keyCount != 3 {
		t.Errorf("%d keys are stored; expected only the header, the last height and the disk's state", keyCount)
	}
}

func TestStoredLostViewsFlagNeedsNoOperator(t *testing.T) {
	c := newCluster(t, 0)
	for _, m := range c.members {
		m.disk["h"] = []byte{1, 0, 0, 1}
	}
	c.restartMembers()
	c.finishEpoch(0)
	c.requireOutcomes("consistent")
}

func TestOverflowedViewsOfEqualSizeConvictWithoutLog(t *testing.T) {
	c := newCluster(t, 2)
	view := c.signPaddedView(10)
	c.fillViewTables(10)
	c.attestView(view, 0)
	c.finishEpoch(0)
	c.requireOutcomes("convicted")
}

func TestRecoveryDuringOverflowReachesAVerdict(t *testing.T) {
	c := newCluster(t, 2)
	c.fillViewTables(10)
	c.members[3].core = nil
	c.restartMembers()
	c.finishEpoch(0)
	c.setReplayStopped(false)
	c.finishEpoch(1)
	c.requireOutcomes("unverified:log_withheld", "consistent")
}

// The victim's view is only in the peers' overflow, so a node with an empty disk must wait for them.
func TestEmptyDiskWaitsForThePeersOverflow(t *testing.T) {
	c := newCluster(t, 2)
	view, wiped := c.signPaddedView(11), c.members[0]
	c.fillViewTables(10)
	c.attestView(view, 0, 1, 2, 3)
	wiped.disk, wiped.isReplayStopped = map[string][]byte{}, false
	c.startMember(wiped)
	c.finishEpoch(0)
	if okCount := c.countReports(func(report *protocol.Report) bool { return report.OK != nil }); okCount > 0 {
		t.Fatalf("%d ok reports were sent; expected none", okCount)
	}
}

func TestRelayingAndLagShareOneDeferralBound(t *testing.T) {
	c := newCluster(t, 0)
	c.isCensored = func(transaction *protocol.Transaction) bool { return transaction.Commitment != nil }
	for epoch := range uint64(6) {
		c.finishEpoch(epoch)
	}
	c.requireOutcomes("consistent", "unverified:commitment_missing")
}

// The late bundle's view is never released, while the server resolves a smaller view in each block.
func TestResolvedLaterViewsDoNotPostponeOverdue(t *testing.T) {
	c := newCluster(t, 0)
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - 1)
	late := c.members[2]
	late.isMuted = true
	c.attestView(c.signPaddedView(200), 2)
	late.core = nil
	c.runBlocks(1)
	c.members[3].core = nil // after it has sent the bundle that closes the epoch
	c.runBlocks(1)
	c.startMember(late)
	for range 50 {
		attestation := &protocol.Attestation{Log: c.identity.ID, Views: []protocol.Checkpoint{c.server.AppendTick(protocol.Hash{})}}
		attestation.Sign(protocoltest.NewKey("client"))
		c.submitTransaction("client", protocol.Transaction{DirectAttestation: attestation})
		c.runBlocks(1)
	}
	c.requireOutcomes("unverified:view_unresolved")
}

func TestDowntimeExtendsTheDeferral(t *testing.T) {
	c := newCluster(t, 0)
	c.finishEpoch(0)
	for _, m := range c.members {
		m.core = nil
	}
	writeKey(c.server, "key", "second")
	c.finishEpoch(6)
	c.setReplayStopped(true)
	for _, m := range c.members {
		m.log.status.HasBacklog = true
		c.startMember(m)
	}
	c.finishEpoch(12)
	if overdueCount := c.countReports(isOverdue); overdueCount > 0 {
		t.Fatalf("%d overdue reports were sent during the catch-up; expected none", overdueCount)
	}
	c.finishEpoch(17)
	if c.countReports(isOverdue) == 0 {
		t.Fatal("the deferral has not ended")
	}
}

func TestWithheldValuesAreNeitherSavedNorConsistent(t *testing.T) {
	c := newCluster(t, 0)
	savedSize := c.server.Size()
	for _, m := range c.members {
		m.log.valuesSize = savedSize
	}
	writeKey(c.server, "key", "withheld")
	c.finishEpoch(0)
	if size := c.getState(c.getHeight()).Progress.Saved.Size; size != savedSize {
		t.Errorf("saved size is %d; expected %d", size, savedSize)
	}
	for _, m := range c.members {
		m.log.valuesSize = 0
	}
	c.finishEpoch(1)
	c.requireOutcomes("unverified:log_withheld", "consistent")
}

func TestManyViewsBelowSnapshotAreNotOverdue(t *testing.T) { checkManyViewsBelowSnapshot(t, false, 0) }

func TestManyViewsBelowSnapshotOfUnreachableMembersAreNotOverdue(t *testing.T) {
	checkManyViewsBelowSnapshot(t, true, maxUnreachableDelayBlocks)
}

// One proof arrives in every third block, so the old views take longer than the deferral bound.
func checkManyViewsBelowSnapshot(t *testing.T, isUnreachable bool, delayBlocks uint64) {
	c := newCluster(t, 1)
	var views []protocol.Checkpoint
	for range 130 {
		views = append(views, c.server.AppendTick(protocol.Hash{}))
	}
	c.appendTicks(1)
	c.members[3].core = nil
	for _, m := range c.members {
		m.log.baseSize, m.isMuted, m.isUnreachable = c.server.Size(), true, isUnreachable
	}
	for _, view := range views {
		c.attestView(view, 0, 1, 2)
	}
	for range len(views) + 10 {
		c.runBlocks(3)
		for _, m := range c.listRunning() {
			for _, request := range m.effects.ProofRequests {
				m.core.AddProof(request.Checkpoint, new(c.server.Prove(request.Checkpoint.Size, request.Positions...)))
			}
			m.effects.ProofRequests = nil
		}
	}
	c.runBlocks(delayBlocks)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 6)...)
}

// floodReceipts uses up each member's receipt budget with receipts of branch that contradict nothing.
func (c *cluster) floodReceipts(branch *protocoltest.Log) {
	for _, m := range c.members {
		var err error
		for range 2 * c.limits.PendingObservations {
			err = m.core.AddReceipts(&audit.Receipts{ReceiptUpload: protocol.ReceiptUpload{Observations: readKeys(branch, "other")}})
			c.applyEffects(m)
		}
		if !protocol.HasCode(err, protocol.CodeOverloaded) {
			c.Fatalf("error is %v; expected CodeOverloaded", err)
		}
	}
}

func TestPaddedBranchIsConvictedDuringLagAndWithoutBudget(t *testing.T) {
	c := newCluster(t, 4)
	branch := forkPadded(c.server, 50)
	writeKey(c.server, "key", "revoked")
	c.advanceTime(0)
	c.floodReceipts(branch)
	observations := readKeys(branch, "key")
	c.attestView(observations[0].Checkpoint, 0, 1, 2, 3)
	c.uploadReceipts(observations, 0, 1, 2)
	c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 1)
	c.requireEvidence("stale_read key 1 2")
}

func TestReceiptsSurviveEvictionAndRestartUntilTheLogShowsTheWrite(t *testing.T) {
	c := newCluster(t, 4)
	branch := forkPadded(c.server, 50)
	c.uploadReceipts(readKeys(branch, "other", "key"), 0, 1, 2)
	c.floodReceipts(branch)
	c.finishEpoch(5)
	c.restartMembers()
	writeKey(c.server, "key", "revoked")
	c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 10)
	c.requireEvidence("stale_read key 1 2")
}

func TestStoredReceiptsContradictEachOther(t *testing.T) {
	c := newCluster(t, 2)
	c.setReplayStopped(true)
	branch := forkPadded(c.server, 50)
	c.uploadReceipts(observeWrite(c.server, "key", "revoked"), 0)
	c.runBlocks(5)
	c.uploadReceipts(readKeys(branch, "key"), 0)
	c.finishEpoch(0)
	c.requireEvidence("stale_read key 1 2")
}

func TestFullEvidenceTableDelaysButNamesTheKey(t *testing.T) {
	c := newCluster(t, 2)
	var uploads [][]protocol.Observation
	for _, key := range []string{"first", "second", "third"} {
		uploads = append(uploads, readKeys(c.server.Fork(), key))
		writeKey(c.server, key, "value")
	}
	c.advanceTime(0)
	for _, upload := range uploads {
		c.uploadReceipts(upload, 0)
	}
	c.finishEpoch(0)
	c.requireEvidence("equivocation first 0 1", "equivocation second 0 1", "equivocation third 0 1")
}

// Epoch 0 has 2 ok reports beyond its deferral bound. Each outage begins just after a later view has reached the ledger.
func TestLedgerOutagesDoNotMakeLaterViewsOverdue(t *testing.T) {
	c := newCluster(t, 0)
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0))
	c.members[2].core, c.members[3].core = nil, nil // after they have sent their bundles
	c.finishEpoch(4)
	for range 3 {
		attestation := &protocol.Attestation{Log: c.identity.ID, Views: []protocol.Checkpoint{c.server.AppendTick(protocol.Hash{})}}
		attestation.Sign(protocoltest.NewKey("client"))
		c.submitTransaction("client", protocol.Transaction{DirectAttestation: attestation})
		c.isPostingStopped = true
		c.runBlocks(1)
		c.isPostingStopped, c.isLedgerRefusing = false, true
		c.runBlocks(40)
		c.isLedgerRefusing = false
		c.runBlocks(10)
	}
	if state, overdueCount := c.getState(c.getHeight()), c.countReports(isOverdue); overdueCount > 0 || state.NextEpoch != 0 || state.OpenEpoch != 1 {
		t.Fatalf("%d overdue reports with %d decided and %d closed epochs; expected 0, 0 and 1", overdueCount, state.NextEpoch, state.OpenEpoch)
	}
}
