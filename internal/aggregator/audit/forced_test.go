package audit_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// newFormat2Cluster has the publishers p0 to p3, each with the key NAME/key.
func newFormat2Cluster(t *testing.T) *cluster {
	c := newCluster(t, 0)
	activation := c.server.NewActivation(c.genesis.ID())
	c.server.SignBoundWrite(activation, protocoltest.NewKey("owner"))
	c.server.AppendWrite(activation)
	c.server.Log = c.server.Activate(activation)
	for index := range 4 {
		name := fmt.Sprint("p", index)
		c.server.Register(name)
		c.server.AppendWrite(c.server.NewWrite(name, name+"/key", []byte("value")))
	}
	c.runCosignedBlocks(2, true)
	return c
}

// runCosignedBlocks is runBlocks with cosigning, and with a tick in each block if isLogGrowing is set.
func (c *cluster) runCosignedBlocks(count uint64, isLogGrowing bool) {
	for range count {
		if isLogGrowing {
			c.server.AppendTick(protocol.Hash{})
		}
		c.runBlocks(1)
		for _, m := range c.listRunning() {
			m.core.Cosign()
		}
	}
}

func (c *cluster) signForcedDeletion(signer, key string, skip uint64) *protocol.Write {
	deletion := c.server.NewWrite(signer, key, nil)
	deletion.Version, deletion.IsForced = deletion.Version+skip, true
	c.server.SignWrite(deletion, protocoltest.NewKey(signer))
	return deletion
}

func (c *cluster) forceDeletion(m *member, deletion *protocol.Write) (isAcknowledged bool) {
	request := &protocol.ForceRequest{Log: c.identity.ID, Key: deletion.Key, Deletion: deletion}
	if audit.CheckForceRequest(c.identity, request) != nil {
		return false
	}
	response, err := m.core.Force(request, false)
	c.applyEffects(m)
	return err == nil && response.IsAcknowledged
}

func (c *cluster) applyForcedDeletion(deletion protocol.Write) {
	deletion.SetReplacedVersion(c.server.Records[deletion.Key].Version)
	c.server.AppendWrite(&deletion)
}

func TestWithheldDeletionSuspendsEveryMemberUntilItApplies(t *testing.T) {
	c := newFormat2Cluster(t)
	deletion := c.signForcedDeletion("p0", "p0/key", 1000)
	if !c.forceDeletion(c.members[0], deletion) {
		t.Fatal("a valid deletion is not acknowledged")
	}
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/key", []byte("a put that the provider has kept")))
	c.runCosignedBlocks(9, true)
	c.requireCosignature(c.members[0], 0)
	c.runCosignedBlocks(2, true)
	c.startMember(c.members[1])
	c.members[2].disk, c.members[2].log = map[string][]byte{}, new(memoryLog)
	c.startMember(c.members[2])
	c.runCosignedBlocks(2, true)
	for _, m := range c.members {
		if c.requireSuspension(m, audit.SuspensionWriteWithheld); m.core.GetStatus().WithheldKey != deletion.Key {
			t.Fatalf("status %+v does not name key %q", m.core.GetStatus(), deletion.Key)
		}
	}
	c.runCosignedBlocks(2*c.genesis.Ledger.EpochBlocks-c.getHeight()-1, true)
	if verdicts, _ := c.listFinalRecords(); len(verdicts) != 1 || verdicts[0].Reason != protocol.ReasonWriteWithheld {
		t.Fatalf("verdicts are %+v; expected one with write_withheld", verdicts)
	}
	c.applyForcedDeletion(*deletion)
	c.runCosignedBlocks(3, true)
	for _, m := range c.members {
		c.requireCosignature(m, 0)
		if stored, _ := m.scanStored("d", "", 1); len(stored) > 0 {
			t.Fatal("a deletion stays on disk after its confirmation")
		}
	}
	c.finishEpoch(1)
	c.requireOutcomes("unverified:write_withheld", "consistent")
}

func TestDeletionAccusesNoServerThatIsDownOrAheadOfTheReplay(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		t.Run(fmt.Sprint("backlog ", hasBacklog), func(t *testing.T) {
			c := newFormat2Cluster(t)
			for _, m := range c.members {
				m.log.status.HasBacklog = hasBacklog
				c.forceDeletion(m, c.signForcedDeletion("p0", "p0/key", 1000))
			}
			c.runCosignedBlocks(2*c.genesis.Ledger.EpochBlocks-c.getHeight()-1, hasBacklog)
			c.requireOutcomes("consistent")
			if c.requireSuspension(c.members[0], audit.SuspensionWriteWithheld); len(c.members[0].effects.Probes) == 0 {
				t.Fatal("no probe makes an idle server ask for the deletion")
			}
		})
	}
}

func TestMemberAcknowledgesOnlyADeletionThatTheServerCanApply(t *testing.T) {
	c := newFormat2Cluster(t)
	m, revoked, forged := c.members[0], c.signForcedDeletion("p1", "p1/key", 5), c.signForcedDeletion("p0", "p0/key", 5)
	forged.Version++
	c.server.AppendWrite(c.server.NewWrite("owner", protocol.RegistrationPrefix+"p1", nil))
	c.runCosignedBlocks(1, true)
	for name, deletion := range map[string]*protocol.Write{
		"ordinary": c.server.NewWrite("p0", "p0/key", nil), "forged": forged, "revoked": revoked, "absent key": c.signForcedDeletion("p0", "p0/absent", 5),
		"another publisher's key": c.signForcedDeletion("p2", "p0/key", 5), "too far": c.signForcedDeletion("p0", "p0/key", protocol.MaxForcedSkip),
	} {
		m.core.ReceiveSummary(c.members[1].key.Public(), &audit.Summary{Deletions: []protocol.Write{*deletion}})
		if c.forceDeletion(m, deletion) || len(m.core.ListForcedDeletions()) > 0 {
			t.Errorf("the member holds the deletion %q", name)
		}
	}
	if m.log.status.IsDiskFull = true; c.forceDeletion(m, c.signForcedDeletion("p0", "p0/key", 5)) {
		t.Error("a member that cannot replay acknowledges a deletion")
	}
}

func TestPublishersAndPeersLeaveSlotsForOthers(t *testing.T) {
	c := newFormat2Cluster(t)
	m, flood := c.members[0], new(audit.Summary)
	for skip := range uint64(api.MaxForcedDeletions) {
		flood.Deletions = append(flood.Deletions, *c.signForcedDeletion("p0", "p0/key", 1000+skip))
	}
	m.core.ReceiveSummary(c.members[1].key.Public(), flood)
	countAcknowledged := func(signer, key string) (count int) {
		for skip := range uint64(api.MaxForcedDeletions) {
			if c.forceDeletion(m, c.signForcedDeletion(signer, key, skip)) {
				count++
			}
		}
		return count
	}
	counts := []int{len(m.core.ListForcedDeletions())}
	for _, name := range []string{"p0", "p1", "p2", "p3"} {
		counts = append(counts, countAcknowledged(name, name+"/key"))
	}
	if counts = append(counts, countAcknowledged("owner", protocol.RegistrationPrefix+"p0")); !slices.Equal(counts, []int{64, 64, 64, 64, 0, 64}) {
		t.Fatalf("a peer, four publishers and the owner got %v slots", counts)
	}
	c.applyForcedDeletion(*c.signForcedDeletion("p1", "p1/key", 2000))
	if c.runCosignedBlocks(4, true); countAcknowledged("p1", "p1/key") != 0 {
		t.Fatal("a publisher exceeds its rate once its deletions have applied")
	}
	if c.runCosignedBlocks(5, true); countAcknowledged("p1", "p1/key") != 64 {
		t.Fatal("a publisher's slots are not free after their duration")
	}
}

func TestForcedCopyDoesNotReplaceAPutAboveItsOrdinaryDeletion(t *testing.T) {
	c := newFormat2Cluster(t)
	forced, ordinary := c.signForcedDeletion("p0", "p0/key", 1000), c.server.NewWrite("p0", "p0/key", nil)
	ordinary.OperationID = forced.OperationID
	c.server.SignWrite(ordinary, protocoltest.NewKey("p0"))
	c.server.AppendWrite(ordinary)
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/key", []byte("a put by a client that has read the tombstone")))
	c.runCosignedBlocks(2, true)
	var err error
	if c.forceDeletion(c.members[0], forced) {
		err = errors.New("a member enforces a deletion whose operation has applied, over a later put")
	}
	testutil.ExpectFailure(t, err)
}

func TestReadDuringCensorshipIsNeverConfirmed(t *testing.T) {
	c := newFormat2Cluster(t)
	deletion := c.signForcedDeletion("p0", "p0/key", 1000)
	for _, m := range c.members {
		c.forceDeletion(m, deletion)
	}
	c.runCosignedBlocks(30, true)
	c.requireSuspension(c.members[0], audit.SuspensionWriteWithheld)
	read := c.server.AppendTick(protocol.Hash{1})
	c.applyForcedDeletion(*deletion)
	c.runCosignedBlocks(2, true)
	cosignature, suspension := c.members[0].core.Cosign()
	if cosignature == nil {
		t.Fatalf("suspension is %q after the deletion", suspension)
	}
	var err error
	if cosignature.Head.Size >= read.Size { // A cosignature states no least size, so it confirms every prefix.
		err = errors.New("the cosignature after the deletion confirms a read of the deleted record during the suspension")
	}
	testutil.ExpectFailure(t, err)
}
