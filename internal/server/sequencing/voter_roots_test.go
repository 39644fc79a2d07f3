package sequencing

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

// Voters 3 and 4 could sign another root meanwhile.
func TestReadReplicaDoesNotCountItsOwnRoot(t *testing.T) {
	c := newTestCore(t, 2, 0)
	c.cluster.Membership.Voters = []protocol.PublicKey{{2}, {3}, {4}}
	head := c.commit("read", new(Submission), nil)
	c.receiveRoot(2, head)
	c.requireOutcomes("signed [], failed []")
	c.receiveRoot(3, head)
	c.requireOutcomes("signed [read], failed []")
}

func TestRootOfAFormerVoterDoesNotCount(t *testing.T) {
	c := newTestCore(t, 2, 1)
	head := c.commit("read", new(Submission), nil)
	c.receiveRoot(4, head)
	c.requireOutcomes("signed [], failed []")
	c.receiveRoot(3, head)
	c.requireOutcomes("signed [read], failed []")
}

func TestFollowerReportsEachRootToTheReadReplicas(t *testing.T) {
	c := newTestCore(t, 2, 2)
	c.apply(new(Submission), nil)
	var recipients []protocol.PublicKey
	for _, message := range c.takeEffects().Messages {
		recipients = append(recipients, message.To)
	}
	if expected := []protocol.PublicKey{{2}, {4}, {5}}; !slices.Equal(recipients, expected) {
		t.Errorf("recipients are %v; expected %v", recipients, expected)
	}
}
