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

func TestReplicaThatHearsOnlyTheLeaderDoesNotServe(t *testing.T) {
	for name, voters := range map[string][]protocol.PublicKey{"read replica": {{2}, {3}, {4}}, "one of five voters": {{1}, {2}, {3}, {4}, {5}}} {
		c := newTestCore(t, 2, 0)
		c.cluster.Membership.Voters = voters
		head := c.apply(new(Submission), nil)
		for _, phase := range []struct {
			reporters       []byte
			expectedRefusal string
		}{{[]byte{2, 3}, ""}, {[]byte{2}, RefusalNoRootQuorum}, {[]byte{2, 4}, ""}} {
			for range maxSilentTicks + 1 {
				for _, reporter := range phase.reporters {
					c.receiveRoot(reporter, head)
				}
				c.Tick(c.now + TimerInterval)
			}
			if actual := c.GetStatus().Refusal; actual != phase.expectedRefusal {
				t.Errorf("%s that hears %v: refusal is %q; expected %q", name, phase.reporters, actual, phase.expectedRefusal)
			}
		}
	}
}
