package audit_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestPendingDeletionsStopReadsAndFollowTheLastHead(t *testing.T) {
	c := newFormat2Cluster(t)
	m := c.members[0]
	deletions := []protocol.Write{*c.signForcedDeletion("p0", "p0/key", 1000), *c.signForcedDeletion("owner", "_publishers/p1", 1000)}
	for _, deletion := range deletions {
		if !c.forceDeletion(m, &deletion) {
			t.Fatalf("the deletion of %s is not acknowledged", deletion.Key)
		}
	}
	keys := []string{"p0/key", "p1/key", "_publishers/p1", "p0/other", "p2/key"}
	_, claims, err := m.core.ClaimRecords(keys)
	c.requireNoError(err)
	for index, claim := range claims {
		if (claim.Kind == protocol.ClaimDeletionPending) != (index < 3) {
			t.Errorf("the claim for %s is %+v", keys[index], claim)
		}
	}

	c.applyForcedDeletion(deletions[0]) // No quorum cosigns it.
	m.log.replayFrom(c.server)
	m.core.Tick(c.nowMillis + 100)
	last, err := m.core.Retire(c.sealRetirement("owner"))
	c.requireNoError(err)
	response, signer := *last, c.genesis.Log.AggregatorGroups[0][0].PublicKey
	if !slices.EqualFunc(response.Deletions, deletions, func(held protocol.PendingDeletion, expected protocol.Write) bool { return held.Write == expected }) {
		t.Fatalf("the last head has the deletions %+v; expected %+v", response.Deletions, deletions)
	}
	c.requireNoError(response.VerifySigner(c.genesis.ID(), c.identity, signer))
	if response.Deletions = nil; response.VerifySigner(c.genesis.ID(), c.identity, signer) == nil {
		t.Error("the last head is valid without its deletions")
	}
	if _, _, err := m.core.ClaimRecords(keys); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Errorf("a read after the retirement has the error %v; expected CodeUnavailable", err)
	}
}

func TestStatusShowsThatAMemberAwaitsEveryPeerAfterAConviction(t *testing.T) {
	c := newCluster(t, 0)
	fork := c.server.Fork()
	writeKey(c.server, "key", "main")
	c.runBlocks(2)
	c.attestView(writeKey(fork, "key", "side"), 0, 1, 2)
	c.finishEpoch(0)
	c.requireOutcomes("convicted")
	restarted, stopped := c.members[0], c.members[3]
	stopped.core = nil
	c.startMember(restarted)
	for _, isAwaiting := range []bool{true, false} {
		c.runBlocks(4)
		_, _, err := restarted.core.ClaimRecords([]string{"key"})
		if status := restarted.core.GetStatus(); status.AwaitsEveryPeer != isAwaiting || (err != nil) != isAwaiting {
			t.Errorf("AwaitsEveryPeer is %t, and a read has the error %v; expected both to be %t", status.AwaitsEveryPeer, err, isAwaiting)
		}
		c.startMember(stopped)
	}
}
