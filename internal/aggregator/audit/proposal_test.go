package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (l *memoryLog) replayProposal(server *protocoltest.Log) {
	l.entries, l.status.Size = server.Fork(), server.Size()
	l.status.Proposal = server.SignProposal(server.Checkpoint().TreeHead, protocoltest.NewKey("server"))
}

func TestViewConflictsWithACheckpointButNotWithAProposal(t *testing.T) {
	c := newCluster(t, 0)
	c.setReplayStopped(true)
	m, view := c.members[0], c.server.Fork().AppendTick(protocol.Hash{1})
	checkpoint := c.server.AppendTick(protocol.Hash{2})
	m.log.replayProposal(c.server)
	c.requireCosignature(m, 0)
	statuses, err := m.core.AcceptViews([]protocol.Checkpoint{view})
	c.requireNoError(err)
	if c.advanceTime(2000); statuses[0] != protocol.ViewUnknown || m.core.GetEvidence() != nil {
		t.Fatalf("status is %v with evidence %v; expected an unknown view without any", statuses[0], m.core.GetEvidence())
	}
	c.requireSuspension(m, audit.SuspensionMissingView)
	if last := m.core.GetLastCosignature(); last == nil || last.Head != checkpoint.TreeHead {
		t.Errorf("the suspended member's last cosignature is %v; expected one of size %d", last, checkpoint.Size)
	}
	m.log.status.Checkpoint = checkpoint
	if c.advanceTime(100); m.core.GetEvidence() == nil {
		t.Error("the checkpoint gives no evidence")
	}
}

func TestMissingCommitmentSuspendsNobodyBeforeTheFirstCheckpoint(t *testing.T) {
	c := newCluster(t, 0)
	c.setReplayStopped(true)
	c.isPostingStopped, c.isCommitmentHidden, c.blocks, c.mempool = true, true, c.blocks[:1], nil
	for _, m := range c.members {
		m.log.status.Checkpoint, m.disk = protocol.Checkpoint{}, map[string][]byte{}
		m.log.replayProposal(c.server)
	}
	c.restartMembers()
	for range 3 * c.genesis.Ledger.EpochBlocks {
		if c.runBlocks(1); c.members[0].core.GetStatus().Overdue == protocol.ReasonCommitmentMissing {
			c.requireCosignature(c.members[0], 0)
			return
		}
	}
	t.Fatal("no commitment was reported missing")
}
