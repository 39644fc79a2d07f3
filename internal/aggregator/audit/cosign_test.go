package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// requireCosignature requires that m cosigns the server's head under the configuration of sequence.
func (c *cluster) requireCosignature(m *member, sequence uint64) {
	c.Helper()
	cosignature, suspension := m.core.Cosign()
	if cosignature == nil || cosignature.Head != c.server.Checkpoint().TreeHead || cosignature.ConfigurationSequence != sequence {
		c.Fatalf("cosignature is %+v with suspension %q; expected size %d under configuration %d", cosignature, suspension, c.server.Size(), sequence)
	}
	membership, err := m.core.GetMembership()
	c.requireNoError(err)
	c.requireNoError(membership.VerifyCosignature(cosignature))
}

func (c *cluster) requireSuspension(m *member, expected audit.Suspension) {
	c.Helper()
	if cosignature, suspension := m.core.Cosign(); cosignature != nil || suspension != expected {
		c.Fatalf("cosignature is %+v with suspension %q; expected suspension %q", cosignature, suspension, expected)
	}
}

func TestOnlyAReplayedCheckpointIsCosigned(t *testing.T) {
	c := newCluster(t, 0)
	m, replayed := c.members[0], c.server.Checkpoint()
	c.requireCosignature(m, 0)
	m.log.status.Checkpoint = writeKey(c.server, "key", "second")
	if cosignature, _ := m.core.Cosign(); cosignature.Head != replayed.TreeHead {
		t.Fatalf("cosigned size is %d; expected %d", cosignature.Head.Size, replayed.Size)
	}
	c.advanceTime(600_000) // without any block
	c.requireCosignature(m, 0)
}

func TestMissingViewSuspendsAfterTwoSecondsDespiteLag(t *testing.T) {
	for name, viewCount := range map[string]int{"memory": 1, "overflow": 3} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			m, released := c.members[0], c.server
			c.setReplayStopped(true)
			for range viewCount {
				released = c.server.Fork()
				m.core.AdoptView(c.server.AppendTick(protocol.Hash{}))
			}
			c.advanceTime(1000)
			m.log.replayFrom(released)
			c.attestView(c.server.Checkpoint(), 0)
			c.advanceTime(999)
			if _, suspension := m.core.Cosign(); suspension != "" {
				t.Fatalf("suspension after 1999 ms is %q; expected none", suspension)
			}
			c.advanceTime(1)
			c.requireSuspension(m, audit.SuspensionMissingView)
			c.setReplayStopped(false)
			c.advanceTime(0)
			c.requireCosignature(m, 0)
		})
	}
}

func TestEvidenceSuspendsPermanently(t *testing.T) {
	c := newCluster(t, 0)
	view := c.signPaddedView(1)
	c.appendTicks(2)
	c.attestView(view, 0)
	c.requireSuspension(c.members[0], audit.SuspensionMissingView)
	c.members[0].core.MarkReported(view.TreeHead)
	c.advanceTime(100)
	c.requireSuspension(c.members[1], audit.SuspensionEvidence)
	c.finishEpoch(9)
	c.restartMembers()
	c.runBlocks(1)
	c.requireSuspension(c.members[1], audit.SuspensionEvidence)
	c.requireNoError(c.identity.VerifyEvidence(c.members[1].core.GetEvidence()))
}

func TestOverdueSubjectSuspendsUntilItArrives(t *testing.T) {
	for name, setFault := range map[string]func(c *cluster, isSet bool){
		"commitment": func(c *cluster, isSet bool) { c.isPostingStopped, c.isCommitmentHidden = isSet, isSet },
		"value": func(c *cluster, isSet bool) {
			for _, m := range c.members {
				if m.log.valuesSize = 0; isSet {
					m.log.valuesSize = c.server.Size()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			setFault(c, true)
			writeKey(c.server, "key", "second")
			c.runBlocks(10)
			c.requireCosignature(c.members[0], 0)
			c.finishEpoch(0)
			c.restartMembers()
			c.runBlocks(2)
			c.requireSuspension(c.members[0], audit.SuspensionOverdue)
			setFault(c, false)
			c.runBlocks(1)
			c.requireCosignature(c.members[0], 0)
		})
	}
}

func TestEmptyDiskCosignsOnlyWhatExtendsItsPeersViews(t *testing.T) {
	c := newCluster(t, 0)
	m, branch := c.members[0], forkPadded(c.server, 1)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	c.appendTicks(3)
	m.disk, m.log, m.isReplayStopped, m.isMuted = map[string][]byte{}, new(memoryLog), true, true
	m.log.replayFrom(branch)
	c.startMember(m)
	c.requireSuspension(m, audit.SuspensionRecovering)
	c.runBlocks(1)
	c.requireSuspension(m, audit.SuspensionMissingView)
}

func TestSnapshotIsCosignedOnlyIfItExtendsThePreviousHead(t *testing.T) {
	c := newCluster(t, 0)
	m, previous := c.members[0], c.server.Checkpoint()
	c.requireCosignature(m, 0)
	m.core.RetainLog()
	m.log.baseSize = previous.Size + 1
	c.appendTicks(5)
	c.requireSuspension(m, audit.SuspensionMissingView)
	m.core.AddProof(c.server.Checkpoint(), new(c.server.Prove(c.server.Size(), previous.Size)))
	c.attestView(previous, 0)
	c.requireCosignature(m, 0)
}

func TestNewConfigurationCosignsAfterTheOldOneHasStopped(t *testing.T) {
	c := newCluster(t, 0)
	old := c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	successor := c.members[4]
	c.runToHeight(c.genesis.Ledger.WindowEndHeight(0) - 2)
	c.requireCosignature(old[0], 0)
	c.requireSuspension(successor, audit.SuspensionHandover)
	old[0].isMuted, old[1].isMuted = true, true
	c.runBlocks(3)
	c.requireSuspension(old[0], audit.SuspensionNotMember)
	c.requireSuspension(successor, audit.SuspensionHandover)
	old[1].isMuted, successor.isReplayStopped = false, true
	c.appendTicks(1)
	c.runBlocks(1)
	c.requireSuspension(successor, audit.SuspensionHandover)
	successor.isReplayStopped = false
	c.advanceTime(0)
	c.requireCosignature(successor, 1)
}

func (c *cluster) sealRetirement(sender string) []byte {
	return protocol.Transaction{Retire: new(protocol.Retirement)}.Seal(c.genesis.ID(), c.identity.ID, protocoltest.NewKey(sender))
}

func TestRetirementReturnsTheLastHead(t *testing.T) {
	c := newCluster(t, 0)
	m := c.members[0]
	if _, err := m.core.Retire(c.sealRetirement("server")); !protocol.HasCode(err, protocol.CodeForbidden) {
		t.Fatalf("error is %v; expected CodeForbidden", err)
	}
	c.requireCosignature(m, 0)
	last, err := m.core.Retire(c.sealRetirement("owner"))
	c.requireNoError(err)
	c.requireNoError(protocol.NewCosigners(c.genesis.ID(), c.identity, &c.genesis.Log).VerifyLastHead(&last.LastHead))
	if last.Head != c.server.Checkpoint().TreeHead {
		t.Errorf("last head has size %d; expected %d", last.Head.Size, c.server.Size())
	}
	c.applyEffects(m)
	c.startMember(m)
	c.runBlocks(1)
	c.requireSuspension(m, audit.SuspensionRetired)
}

func TestOrphanedRetirementOrSuccessorSuspends(t *testing.T) {
	c := newCluster(t, 0)
	successor := c.genesis.Log
	successor.Sequence, successor.Descriptor.Generation = 1, 1
	registration := protocol.Transaction{Configure: &successor}.Seal(c.genesis.ID(), successor.Descriptor.ComputeID(), protocoltest.NewKey("owner"))
	for index, orphaned := range [][]byte{c.sealRetirement("owner"), registration, c.sealRetirement("server")} {
		c.members[index].core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.getHeight(), Tip: c.getState(c.getHeight()), Final: c.getState(0), Transactions: [][]byte{orphaned}})
	}
	c.runBlocks(1)
	c.requireSuspension(c.members[0], audit.SuspensionRetired)
	c.requireSuspension(c.members[1], audit.SuspensionRetired)
	c.requireCosignature(c.members[2], 0)
}

func TestInvalidSummaryDoesNotSuspend(t *testing.T) {
	c := newCluster(t, 0)
	m, faulty := c.members[0], c.members[3]
	faulty.core = nil
	c.startMember(m)
	c.runBlocks(1)
	m.core.ReceiveSummary(faulty.key.Public(), &audit.Summary{IsComplete: true, Views: []protocol.Checkpoint{c.signPaddedView(1), {TreeHead: protocol.TreeHead{Size: 100}}}})
	c.requireCosignature(m, 0)
}
