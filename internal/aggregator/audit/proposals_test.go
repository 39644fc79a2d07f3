package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// proposeLog gives members the entries of branch without its checkpoint.
func proposeLog(branch *protocoltest.Log, members ...*member) {
	for _, m := range members {
		m.log.entries, m.log.status.Size, m.log.status.Proposal.Head = branch.Fork(), branch.Size(), branch.Checkpoint().TreeHead
	}
}

func TestMatchedViewMovesTheCosigningWindow(t *testing.T) {
	c := newCluster(t, 0)
	m, branch := c.members[0], forkPadded(c.server, 10)
	c.limits.CosignWindow = 4
	c.startMember(m)
	c.runBlocks(1)
	proposeLog(branch, m)
	if _, err := m.core.AcceptViews([]protocol.Checkpoint{{TreeHead: branch.Checkpoint().TreeHead}}); !protocol.HasCode(err, protocol.CodeInvalid) {
		t.Fatalf("an unsigned view has error %v; expected CodeInvalid", err)
	}
	if cosignature, _ := m.core.Cosign(); cosignature.Head.Size != c.server.Size()+4 {
		t.Fatalf("cosigned size is %d; expected %d", cosignature.Head.Size, c.server.Size()+4)
	}
	if status := c.attestView(branch.Checkpoint(), 0); status != protocol.ViewMatched || m.log.status.Checkpoint != branch.Checkpoint() {
		t.Fatalf("view is %s, and the checkpoint has size %d; expected matched and %d", status, m.log.status.Checkpoint.Size, branch.Size())
	}
	c.server = branch
	c.requireCosignature(m, 0)
}

func TestConfirmedHeadWithoutACheckpointIsOverdue(t *testing.T) {
	c := newCluster(t, 0)
	branch := forkPadded(c.server, 3)
	proposeLog(branch, c.members...)
	for _, m := range c.members {
		m.core.Cosign()
	}
	c.finishEpoch(0)
	c.server = branch
	c.finishEpoch(1)
	c.requireOutcomes("unverified:commitment_missing", "consistent")
}

func TestRestartedMemberNeedsTheLastHeadsOfAnyTwoPeers(t *testing.T) {
	c := newCluster(t, 0)
	m, confirmed := c.members[0], forkPadded(c.server, 3)
	abandoned := c.server.Fork()
	writeKey(abandoned, "key", "abandoned")
	proposeLog(confirmed, c.members[1:3]...)
	proposeLog(abandoned, m, c.members[3])
	c.startMember(m)
	c.runBlocks(2)
	c.requireSuspension(m, audit.SuspensionMissingView)
	proposeLog(confirmed, m)
	c.startMember(m)
	c.runBlocks(1)
	c.server = confirmed
	c.requireCosignature(m, 0)
}

func TestRetiredLogIsCoveredAfterALedgerOutageWithoutItsServers(t *testing.T) {
	c := newCluster(t, 0)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	c.appendTicks(1)
	for _, m := range c.members {
		c.requireCosignature(m, 0)
	}
	c.submitTransaction("owner", protocol.Transaction{Retire: new(protocol.Retirement)})
	c.runBlocks(1)
	c.isLedgerRefusing = true
	c.runBlocks(20)
	c.restartMembers()
	c.isLedgerRefusing = false
	c.finishEpoch(1)
	c.requireOutcomes("consistent", "consistent")
}
