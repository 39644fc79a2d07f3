package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

// replaceDisks gives each member an empty disk in turn, while another overstates its sizes in one summary.
func (c *cluster) replaceDisks() {
	for index, m := range c.members {
		m.disk, m.log = map[string][]byte{}, new(memoryLog)
		c.startMember(m)
		m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.getHeight(), FinalHeight: c.finalHeight, Tip: c.getState(c.getHeight()), Final: c.getState(c.finalHeight)})
		m.core.ReceiveSummary(c.members[(index+1)%4].key.Public(), &audit.Summary{LastHead: protocol.TreeHead{Size: 1 << 40}})
		c.runCosignedBlocks(4, true)
	}
}

func TestRebuiltMembersRecoverTheSizeFromWhichARevocationWasWithheld(t *testing.T) {
	c := newFormat2Cluster(t)
	c.forceAtAll(c.signForcedDeletion("owner", "_publishers/p0", 1000))
	c.runCosignedBlocks(12, true)
	cosignedSize, size := c.members[0].core.GetLastCosignature().Head.Size, c.server.Size()
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/key", []byte("stolen")))
	c.runCosignedBlocks(2, true)
	c.replaceDisks()
	c.runCosignedBlocks(12, true)
	for index, m := range c.members {
		if held := m.core.ListUnconfirmedDeletions(); len(held) != 1 || held[0].WithheldSize < cosignedSize || held[0].WithheldSize > size {
			t.Errorf("member %d has the deletions %+v; expected one with a size from %d to %d", index, held, cosignedSize, size)
		}
	}
	if saved := c.getState(c.getHeight()).Progress.Saved; saved.Size > size {
		t.Errorf("the saved size is %d; expected at most %d, before the put", saved.Size, size)
	}
}

func TestRebuiltMembersRecoverTheSizeFromWhichAPolicyWasWithheld(t *testing.T) {
	c := newFormat2Cluster(t)
	c.finalizePolicy()
	cosignedSize, size := c.members[0].core.GetLastCosignature().Head.Size, c.server.Size()
	writeKey(c.server, "by the replaced key", "value")
	c.runCosignedBlocks(2, true)
	c.replaceDisks()
	for index, m := range c.members {
		if stated := c.retireUnderPolicy(m).PolicyWithheldSize; stated < cosignedSize || stated > size {
			t.Errorf("member %d states size %d; expected %d to %d", index, stated, cosignedSize, size)
		}
	}
}

// The member has cosigned up to its restart, whatever its peers claim.
func TestPeersCannotLowerTheWithheldSizeBelowTheMembersOwnDisk(t *testing.T) {
	c := newFormat2Cluster(t)
	m, revocation := c.members[0], c.signForcedDeletion("owner", "_publishers/p0", 1000)
	c.forceAtAll(revocation)
	c.runCosignedBlocks(4, true)
	cosignedSize := m.core.GetLastCosignature().Head.Size
	c.startMember(m)
	c.runCosignedBlocks(2, true)
	for _, peer := range c.members[1:] {
		m.core.ReceiveSummary(peer.key.Public(), &audit.Summary{Deletions: []protocol.Write{*revocation}, WithheldSizes: []uint64{1}})
	}
	if held := m.core.ListUnconfirmedDeletions(); len(held) != 1 || held[0].WithheldSize < cosignedSize {
		t.Errorf("the deletions are %+v; expected one with a size of at least %d", held, cosignedSize)
	}
}

// Member 3 has stopped early, so members 0 to 2 have confirmed more than it knows. Member 1 loses its disk after member 0 has recovered.
func TestLaterDiskLossOfAPeerDoesNotLowerTheWithheldSize(t *testing.T) {
	c := newFormat2Cluster(t)
	c.forceAtAll(c.signForcedDeletion("owner", "_publishers/p0", 1000))
	c.runCosignedBlocks(2, true)
	c.startMember(c.members[3])
	c.runCosignedBlocks(10, true)
	confirmedSize := c.members[0].core.GetLastCosignature().Head.Size
	for _, m := range c.members[1:3] { // They forget the cosignatures.
		c.startMember(m)
	}
	c.runCosignedBlocks(2, true)
	for _, m := range c.members[:2] {
		m.disk, m.log = map[string][]byte{}, new(memoryLog)
		c.startMember(m)
		c.runCosignedBlocks(4, true)
	}
	if held := c.members[0].core.ListUnconfirmedDeletions(); len(held) != 1 || held[0].WithheldSize < confirmedSize {
		t.Errorf("the deletions are %+v; expected one with at least the confirmed size %d", held, confirmedSize)
	}
}

func TestRebuiltMembersRecoverTheSizeOfALateRevocationOfAConvictedLog(t *testing.T) {
	c := newFormat2Cluster(t)
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/earlier", []byte("value")))
	view := c.signPaddedView(1)
	c.server.AppendTick(protocol.Hash{2})
	c.runCosignedBlocks(1, true)
	c.attestView(view, 0, 1, 2, 3)
	c.runCosignedBlocks(2, true)
	c.isPostingStopped, c.isCommitmentHidden = true, true // A commitment would make both the put and the revocation saved.
	revocation := c.signForcedDeletion("owner", "_publishers/p0", 1000)
	c.forceAtAll(revocation)
	c.runCosignedBlocks(1, false)
	size := c.server.Size()
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/key", []byte("stolen")))
	c.applyForcedDeletion(*revocation)
	c.runCosignedBlocks(4, true)
	c.replaceDisks()
	for index, m := range c.members {
		if held := m.core.ListUnconfirmedDeletions(); len(held) != 1 || held[0].WithheldSize != size {
			t.Errorf("member %d has the deletions %+v; expected a revocation that was withheld from size %d", index, held, size)
		}
		if !c.isDeletionPending(m, "p0/key") || c.isDeletionPending(m, "p0/earlier") {
			t.Errorf("member %d must refuse p0/key and serve p0/earlier", index)
		}
	}
}

func TestOnePeerCannotMakeAMemberAdoptAnAppliedDeletion(t *testing.T) {
	c := newFormat2Cluster(t)
	revocation := c.signForcedDeletion("owner", "_publishers/p0", 1000)
	c.applyForcedDeletion(*revocation)
	view := c.signPaddedView(1)
	c.server.AppendTick(protocol.Hash{2})
	c.runCosignedBlocks(1, true)
	c.attestView(view, 0, 1, 2, 3)
	c.runCosignedBlocks(2, true)
	m := c.members[0]
	c.startMember(m)
	c.runCosignedBlocks(4, true)
	m.core.ReceiveSummary(c.members[1].key.Public(), &audit.Summary{Deletions: []protocol.Write{*revocation, *revocation}, WithheldSizes: []uint64{1, 1}})
	if held := m.core.ListUnconfirmedDeletions(); len(held) != 0 {
		t.Errorf("the deletions are %+v; expected none", held)
	}
}
