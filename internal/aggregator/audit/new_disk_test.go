package audit_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

// countSideLastHeads lets members 0 to 2 confirm a write. Members 1 and 2 then lose their disks, one after the other, and replay
// the side branch of member 3. It returns how many last heads of members 1 to 3 count, all of which lack the write.
func countSideLastHeads(t *testing.T, restoresOldDisk bool) int {
	c := newCluster(t, 0)
	confirmed, side, oldLog := c.server.Fork(), c.server.Fork(), c.server.Fork()
	oldDisks := []map[string][]byte{maps.Clone(c.members[1].disk), maps.Clone(c.members[2].disk)}
	writeKey(confirmed, "key", "confirmed")
	writeKey(side, "key", "side")
	c.setReplayStopped(true)
	for _, m := range c.members[:3] {
		m.log.replayFrom(confirmed)
		if cosignature, cause := m.core.Cosign(); cosignature == nil || cosignature.Head.Size != confirmed.Size() {
			t.Fatalf("the cosignature is %+v with suspension %q; expected size %d", cosignature, cause, confirmed.Size())
		}
	}
	c.members[3].log.replayFrom(side)
	for index, m := range c.members[1:3] {
		if m.log, m.disk = new(memoryLog), map[string][]byte{}; restoresOldDisk {
			m.disk = oldDisks[index]
			m.log.replayFrom(oldLog)
		}
		c.startMember(m)
		m.log.replayFrom(side)
		c.runBlocks(2)
	}
	c.restartMembers()
	c.runBlocks(2)
	var headCount, uncertainCount int
	for _, m := range c.members[1:] {
		if last, err := m.core.Retire(c.sealRetirement("owner")); err == nil {
			if headCount++; last.IsUncertain {
				uncertainCount++
			}
		} else if !protocol.HasCode(err, protocol.CodeUnavailable) {
			t.Fatal(err)
		}
	}
	return audit.CountLastHeads(c.genesis.Log.AggregatorGroups[0], headCount, uncertainCount)
}

func TestWipedMembersOnASideBranchGiveNoLastHead(t *testing.T) {
	if headCount := countSideLastHeads(t, false); headCount != 1 {
		t.Fatalf("%d last heads lack the confirmed write; expected 1", headCount)
	}
}

func TestRestoredMembersOnASideBranchGiveNoQuorumOfLastHeads(t *testing.T) {
	if headCount := countSideLastHeads(t, true); headCount >= 3 {
		t.Fatalf("%d last heads that count lack the confirmed write; expected fewer than 3", headCount)
	}
}

func TestRestartsAfterAConvictionLeaveLastHeadsCertain(t *testing.T) {
	c := newCluster(t, 0)
	side := c.server.Fork()
	writeKey(c.server, "key", "confirmed")
	writeKey(side, "key", "side")
	c.attestView(side.Checkpoint(), 0, 1, 2)
	c.runBlocks(4)
	c.members[3].core = nil
	for _, m := range c.members[:3] {
		c.startMember(m)
	}
	c.runBlocks(4)
	for index, m := range c.members[:3] {
		if last, err := m.core.Retire(c.sealRetirement("owner")); err != nil || last.IsUncertain || m.core.GetEvidence() == nil {
			t.Errorf("member %d has the last head %+v with error %v; expected a certain one, and evidence", index, last, err)
		}
	}
}

func TestWipedMemberGivesItsLastHeadOnceItHasCaughtUp(t *testing.T) {
	c := newCluster(t, 0)
	m := c.members[0]
	m.log, m.disk, m.isReplayStopped, c.members[3].core = new(memoryLog), map[string][]byte{}, true, nil
	c.startMember(m)
	c.runBlocks(2)
	if last, err := m.core.Retire(c.sealRetirement("owner")); !protocol.HasCode(err, protocol.CodeUnavailable) || !m.core.GetStatus().IsCatchingUp {
		t.Fatalf("an empty log gives the last head %+v with error %v; expected CodeUnavailable", last, err)
	}
	m.isReplayStopped = false
	c.runBlocks(1)
	last, err := m.core.Retire(c.sealRetirement("owner"))
	if err != nil || last.Head != c.server.Checkpoint().TreeHead || m.core.GetStatus().IsCatchingUp {
		t.Fatalf("the last head is %+v with error %v; expected size %d", last, err, c.server.Size())
	}
}

func TestRestartInTheFirstEpochIsNoDiskLoss(t *testing.T) {
	c := newCluster(t, 0)
	c.runBlocks(1)
	m := c.members[0]
	maps.DeleteFunc(m.disk, func(key string, _ []byte) bool { return key != "n" }) // The others are not synced yet.
	if c.startMember(m); m.core.GetStatus().IsCatchingUp {
		t.Errorf("a member that restarted with the keys %q counts as one with an empty disk", slices.Sorted(maps.Keys(m.disk)))
	}
}
