package audit_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// requireVoided requires that every member has exactly expected of publisher, and fails the reads of key if that is not empty.
func (c *cluster) requireVoided(publisher, key string, expected ...protocol.VoidedDeletion) {
	c.Helper()
	for index, m := range c.members {
		_, voided, err := m.core.ListVoidedDeletions(&protocol.VoidedDeletionsRequest{Publisher: publisher, MinSize: c.server.Size()})
		if c.requireNoError(err); !slices.Equal(voided, expected) || c.isDeletionPending(m, key) != (len(expected) > 0) {
			c.Fatalf("member %d has the voided deletions %+v, and refuses key %q: %t; expected %+v", index, voided, key, c.isDeletionPending(m, key), expected)
		}
	}
}

func (c *cluster) forceAtAll(deletion *protocol.Write) {
	for _, m := range c.members {
		if !c.forceDeletion(m, deletion) {
			c.Fatalf("the deletion of key %q is not acknowledged", deletion.Key)
		}
	}
}

func TestRevocationLeavesAVoidedDeletionUntilItsRecordChanges(t *testing.T) {
	c := newFormat2Cluster(t)
	deletion := c.signForcedDeletion("p0", "p0/key", 1000)
	c.forceAtAll(deletion)
	c.runCosignedBlocks(12, true)
	c.requireSuspension(c.members[0], audit.SuspensionWriteWithheld)
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/key", []byte("a put that the provider has kept")))
	c.server.AppendWrite(c.server.NewWrite("owner", "_publishers/p0", nil))
	c.runCosignedBlocks(2, true)
	voided := protocol.VoidedDeletion{Key: "p0/key", Version: 2}
	c.requireVoided("p0", "p0/key", voided)
	c.requireVoided("p1", "p1/key")
	if c.forceDeletion(c.members[0], deletion) {
		t.Error("a member acknowledges a deletion that it does not enforce")
	}

	c.startMember(c.members[0])
	for _, m := range c.members[1:] {
		m.disk, m.log = map[string][]byte{}, new(memoryLog)
		c.startMember(m)
		c.runCosignedBlocks(3, true)
	}
	// No server can apply it, so it must neither suspend nor accuse.
	c.runCosignedBlocks(3*c.genesis.Ledger.EpochBlocks-c.getHeight()-1, true)
	c.requireCosignature(c.members[0], 0)
	c.requireOutcomes("consistent", "consistent")
	c.requireVoided("p0", "p0/key", voided)

	c.server.AppendWrite(c.server.NewWrite("owner", "p0/key", []byte("a later put")))
	c.runCosignedBlocks(3, true)
	c.requireVoided("p0", "p0/key")
	if stored, _ := c.members[0].scanStored("d", "", 1); len(stored) > 0 {
		t.Error("a voided deletion stays on disk after its record has changed")
	}
}

// The member replays the rotation and the new key's put in one step.
func TestVoidedDeletionDoesNotTargetAPutOfTheNewKey(t *testing.T) {
	c := newFormat2Cluster(t)
	c.forceAtAll(c.signForcedDeletion("p0", "p0/key", 1000))
	c.server.AppendWrite(c.server.NewWrite("owner", "_publishers/p0", new(protocoltest.NewKey("new").Public())[:]))
	c.server.AppendWrite(c.server.NewWrite("new", "p0/key", []byte("put")))
	c.runCosignedBlocks(2, true)
	c.requireVoided("p0", "p0/key")
}

func TestOwnerPolicyVoidsTheRevocationOfTheReplacedKey(t *testing.T) {
	c := newFormat2Cluster(t)
	c.forceAtAll(c.signForcedDeletion("owner", "_publishers/p0", 1000))
	policy, voided := c.finalizePolicy(), protocol.VoidedDeletion{Key: "_publishers/p0", Version: 1}
	c.runCosignedBlocks(1, false)
	if c.requireVoided("", "p0/key", voided); len(c.members[0].core.ListForcedDeletions()) > 0 {
		t.Error("a member offers the deletion of a key that the ledger has replaced")
	}
	c.appendPolicy(policy)
	c.runCosignedBlocks(12, true)
	c.requireCosignature(c.members[0], 0)
	c.requireVoided("", "p0/key", voided)
}

func TestPeerCannotRelayTheDeletionOfAReplacedKey(t *testing.T) {
	c := newFormat2Cluster(t)
	c.finalizePolicy()
	m := c.members[0]
	m.core.ReceiveSummary(c.members[1].key.Public(), &audit.Summary{Deletions: []protocol.Write{*c.signForcedDeletion("owner", "p0/key", 1000)}})
	if len(m.core.ListUnconfirmedDeletions()) > 0 {
		t.Error("the member holds a deletion that the replaced key has signed after the policy became final")
	}
}

func TestClaimsOfOnePeerFailNoReadOfAStartingMember(t *testing.T) {
	c := newFormat2Cluster(t)
	m, revoked, forged := c.members[0], c.signForcedDeletion("p1", "p1/key", 1000), c.signForcedDeletion("owner", "_publishers/p0", 1000)
	c.server.SignWrite(forged, c.members[1].key)
	c.server.AppendWrite(c.server.NewWrite("owner", "_publishers/p1", nil))
	c.runCosignedBlocks(2, true)
	for _, claimedSize := range []uint64{1, 1 << 47} {
		c.startMember(m)
		m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.getHeight(), FinalHeight: c.finalHeight, Tip: c.getState(c.getHeight()), Final: c.getState(c.finalHeight)})
		m.core.ReceiveSummary(c.members[1].key.Public(), &audit.Summary{
			LastHead: protocol.TreeHead{Size: claimedSize}, Deletions: []protocol.Write{*forged, *revoked}, Backlog: []audit.HeldDeletion{{Write: *forged, RecordVersion: 1}, {Write: *revoked, RecordVersion: 1}},
		})
		c.runCosignedBlocks(3, true)
		if c.isDeletionPending(m, "p0/key") || c.isDeletionPending(m, "p1/key") || len(m.core.ListUnconfirmedDeletions()) > 0 {
			t.Fatalf("the member holds the deletions %+v of a peer that claims size %d", m.core.ListUnconfirmedDeletions(), claimedSize)
		}
	}
}

func TestDeletionsThatTheFourthReleaseStoredAreEnforcedUnlessForged(t *testing.T) {
	c := newFormat2Cluster(t)
	m, valid, forged := c.members[0], c.signForcedDeletion("p0", "p0/key", 1000), c.signForcedDeletion("owner", "_publishers/p1", 1000)
	c.server.SignWrite(forged, c.members[1].key)
	for deletion, minSize := range map[*protocol.Write]uint64{valid: 1, forged: 1 << 47} {
		m.disk["d"+string(make([]byte, 8))+string(new(deletion.Hash())[:])] = wire.Encode(protocol.WithVersion(protocol.Layout(func(codec *wire.Codec) {
			deletion.Code(codec)
			new(c.members[1].key.Public()).Code(codec)
			codec.Uint(&minSize)
			codec.Uint(new(uint64))
		})))
	}
	c.startMember(m)
	c.runCosignedBlocks(2, true)
	c.requireSuspension(m, audit.SuspensionWriteWithheld)
	if stored, _ := m.scanStored("d", "", 2); len(stored) != 1 || c.isDeletionPending(m, "p1/key") {
		t.Errorf("%d deletions are stored; expected only the valid one", len(stored))
	}
}

// No quorum will confirm the thief's put, so the late revocation must not make it valid.
func TestPutBeforeALateRevocationOfAConvictedLogIsNeitherServedNorMigrated(t *testing.T) {
	c := newFormat2Cluster(t)
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/earlier", []byte("value")))
	view := c.signPaddedView(1)
	c.server.AppendTick(protocol.Hash{2})
	c.runCosignedBlocks(1, true)
	c.attestView(view, 0, 1, 2, 3)
	c.runCosignedBlocks(2, true)
	m := c.members[0]
	c.requireSuspension(m, audit.SuspensionEvidence)
	c.startMember(m)
	c.runCosignedBlocks(2, true)
	revocation, deletion := c.signForcedDeletion("owner", "_publishers/p0", 1000), c.signForcedDeletion("p1", "p1/key", 1000)
	c.forceAtAll(revocation)
	c.forceAtAll(deletion)
	c.runCosignedBlocks(1, false)
	size := c.server.Size()
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/key", []byte("stolen")))
	c.applyForcedDeletion(*revocation)
	c.applyForcedDeletion(*deletion)
	c.runCosignedBlocks(4, true)
	for key, isRefused := range map[string]bool{"p0/key": true, "p0/earlier": false, "_publishers/p0": false, "p1/key": false} {
		if c.isDeletionPending(m, key) != isRefused {
			t.Errorf("the member refuses key %q: %t; expected %t", key, !isRefused, isRefused)
		}
	}
	if held := m.core.ListUnconfirmedDeletions(); len(held) != 2 || held[0].WithheldSize != size {
		t.Errorf("the last head has the deletions %+v; expected a revocation that was withheld from size %d", held, size)
	}
}

func TestMemberThatCosignsAgainStatesNoWithheldSize(t *testing.T) {
	c := newFormat2Cluster(t)
	m, deletion := c.members[0], c.signForcedDeletion("p0", "p0/key", 1000)
	c.forceAtAll(deletion)
	c.runCosignedBlocks(12, true)
	c.applyForcedDeletion(*deletion)
	c.advanceTime(100)
	c.requireCosignature(m, 0)
	c.applyEffects(m)
	c.startMember(m)
	if held := m.core.ListUnconfirmedDeletions(); len(held) != 1 || held[0].WithheldSize != 0 {
		t.Errorf("the deletions are %+v; expected one without a withheld size", held)
	}
}
