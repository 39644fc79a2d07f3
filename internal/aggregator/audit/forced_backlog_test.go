package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// appendLongKey returns a new key of publisher, whose deletion weighs as much as 16 others.
func (c *cluster) appendLongKey(publisher string) string {
	key := publisher + "/" + strings.Repeat("k", 1000)
	c.server.AppendWrite(c.server.NewWrite(publisher, key, []byte("value")))
	return key
}

// fillQuota forces deletions of key at m until one is refused, and returns how many were not.
func (c *cluster) fillQuota(m *member, signer, key string) (count uint64) {
	for c.forceDeletion(m, c.signForcedDeletion(signer, key, count)) {
		count++
	}
	return count
}

func TestGreedySignersAndPeersLeaveRoomForOthers(t *testing.T) {
	c := newFormat2Cluster(t)
	m, keys := c.members[0], []string{c.appendLongKey("p0"), c.appendLongKey("p1"), c.appendLongKey("p2")}
	c.runCosignedBlocks(1, true)
	for _, peer := range c.members[1:] {
		flood := new(audit.Summary)
		for skip := range uint64(api.MaxForcedDeletions) {
			flood.Deletions = append(flood.Deletions, *c.signForcedDeletion("p0", keys[0], uint64(1000*(1+slices.Index(c.members, peer)))+skip))
		}
		m.core.ReceiveSummary(peer.key.Public(), flood)
	}
	for index, key := range keys {
		if count := c.fillQuota(m, fmt.Sprint("p", index), key); count == 0 || (index == 0 && count < 128) {
			t.Fatalf("publisher %d got room for %d deletions", index, count)
		}
	}
	if deletion := c.signForcedDeletion("p3", "p3/key", 1000); !c.forceDeletion(m, deletion) || !slices.Contains(m.core.ListForcedDeletions(), *deletion) {
		t.Error("the only deletion of a fourth publisher is not offered at once")
	}
	if c.fillQuota(m, "owner", "p3/key"); !c.forceDeletion(m, c.signForcedDeletion("owner", "_publishers/p0", 1000)) || m.core.ListForcedDeletions()[0].Key != "_publishers/p0" {
		t.Error("a revocation is not the first offer")
	}
	last, err := m.core.Retire(c.sealRetirement("owner"))
	if c.requireNoError(err); len(wire.Encode(last)) > 4<<20 || len(m.core.ListForcedDeletions()) > api.MaxForcedDeletions {
		t.Errorf("the last head has %d bytes, and %d deletions are offered", len(wire.Encode(last)), len(m.core.ListForcedDeletions()))
	}
}

// queueDeletions makes publisher p0 force one deletion for each of count new keys at every member.
func (c *cluster) queueDeletions(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint("p0/", index))
		c.server.AppendWrite(c.server.NewWrite("p0", keys[index], []byte("value")))
	}
	c.runCosignedBlocks(2, true)
	for _, key := range keys {
		deletion := c.signForcedDeletion("p0", key, 1000)
		for _, m := range c.members {
			if !c.forceDeletion(m, deletion) {
				c.Fatalf("the deletion of key %q is not acknowledged", key)
			}
		}
	}
	return keys
}

// applyOffers appends at most limit deletions that the members offer.
func (c *cluster) applyOffers(limit int) {
	for _, m := range c.members {
		for _, deletion := range m.core.ListForcedDeletions() {
			if limit > 0 && !c.server.Records[deletion.Key].Tombstone {
				c.applyForcedDeletion(deletion)
				limit--
			}
		}
	}
}

func (c *cluster) isDeletionPending(m *member, key string) bool {
	_, claims, err := m.core.ClaimRecords([]string{key})
	c.requireNoError(err)
	return claims[0].Kind == protocol.ClaimDeletionPending
}

// The server applies 50 deletions a second, so the backlog takes longer than audit.ForcedDelayMillis and no single offer does.
func TestBacklogOfAnOutageNeitherSuspendsNorAccusesTheServerThatDrainsIt(t *testing.T) {
	c := newFormat2Cluster(t)
	keys := c.queueDeletions(500)
	c.runCosignedBlocks(12, false)
	c.requireSuspension(c.members[0], audit.SuspensionWriteWithheld)
	c.startMember(c.members[1])
	c.members[2].disk, c.members[2].log = map[string][]byte{}, new(memoryLog)
	c.startMember(c.members[2])
	c.runCosignedBlocks(6, false)
	for index, m := range c.members {
		if count := m.core.GetStatus().ForcedDeletionCount; count != len(keys) || !c.isDeletionPending(m, keys[len(keys)-1]) {
			t.Fatalf("member %d holds %d deletions; expected %d, which fail the reads of their keys", index, count, len(keys))
		}
	}
	c.applyOffers(len(keys))
	for slices.ContainsFunc(keys, func(key string) bool { return !c.server.Records[key].Tombstone }) {
		if c.runCosignedBlocks(1, true); c.getHeight() > c.genesis.Ledger.EpochBlocks {
			t.Fatal("the members do not offer the whole backlog")
		}
		c.requireCosignature(c.members[0], 0)
		c.applyOffers(25)
	}
	c.runCosignedBlocks(2*c.genesis.Ledger.EpochBlocks-c.getHeight()-1, true)
	c.requireOutcomes("consistent")
	if stored, _ := c.members[0].scanStored("d", "", 1); len(stored) > 0 {
		t.Error("a deletion stays on disk after its confirmation")
	}
}

func TestQueuedDeletionIsEnforcedOnceItIsOffered(t *testing.T) {
	c := newFormat2Cluster(t)
	c.queueDeletions(200)
	c.applyOffers(200)
	c.runCosignedBlocks(11, true)
	c.requireCosignature(c.members[0], 0)
	c.runCosignedBlocks(3, true)
	c.requireSuspension(c.members[0], audit.SuspensionWriteWithheld)
}

// No deletion leaves during an outage, so each greedy signer finds only what the earlier ones have left.
func TestGreedySignersOfAnOutageLeaveRoomForANewOne(t *testing.T) {
	c := newFormat2Cluster(t)
	m, longName := c.members[0], strings.Repeat("n", 1000)
	c.server.Register(longName)
	keys := map[string]string{}
	for index := range 20 {
		name := fmt.Sprint("greedy", index)
		c.server.Register(name)
		keys[name] = c.appendLongKey(name)
	}
	lastKey := c.appendLongKey("p0")
	c.runCosignedBlocks(1, true)
	counts := []uint64{c.fillQuota(m, "owner", keys["greedy0"]), c.fillQuota(m, "owner", protocol.RegistrationPrefix+longName)}
	for index := range len(keys) {
		name := fmt.Sprint("greedy", index)
		counts = append(counts, c.fillQuota(m, name, keys[name]))
	}
	if expected := append([]uint64{157, 23, 32, 6}, slices.Repeat([]uint64{1}, 18)...); !slices.Equal(counts, expected) {
		t.Errorf("the owner's deletions and revocations and 20 publishers got room for %v; expected %v", counts, expected)
	}
	if !c.forceDeletion(m, c.signForcedDeletion("p0", lastKey, 1000)) || !c.forceDeletion(m, c.signForcedDeletion("p1", "p1/key", 1000)) {
		t.Error("the only deletion of a further publisher is refused")
	}
}
