package sequencing

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
)

// A restore of the voters repeats Raft indexes with other batches.
func TestReplicaIsOutvotedOnlyInTheLeadersHistory(t *testing.T) {
	for name, change := range map[string]func(*replication.Status){
		"no entry of the term is applied": func(cluster *replication.Status) { cluster.Term, cluster.HasAppliedTerm = 9, false },
		"the leader is gone":              func(cluster *replication.Status) { cluster.Leader = protocol.PublicKey{} },
	} {
		c := newTestCore(t, 2, 0)
		other, cluster := c.apply(new(Submission), nil), c.cluster
		flipBit(&other)
		change(&cluster)
		c.SetCluster(c.now, cluster)
		c.receiveRoot(2, other)
		c.receiveRoot(3, other)
		if _, err := c.TakeEffects(); err != nil {
			t.Fatalf("%s: error is %v; expected none", name, err)
		}
		cluster.HasAppliedTerm, cluster.Leader = true, protocol.PublicKey{2}
		c.SetCluster(c.now, cluster)
		c.receiveRoot(2, other)
		if _, err := c.TakeEffects(); !errors.Is(err, ErrDiverged) {
			t.Errorf("%s: error after a repeated report is %v; expected ErrDiverged", name, err)
		}
	}
}

func TestReportsOfAnEarlierTermOutvoteNoReplica(t *testing.T) {
	c := newTestCore(t, 2, 0)
	c.receiveRoot(2, protocol.TreeHead{Size: 1})
	c.receiveRoot(3, protocol.TreeHead{Size: 1})
	cluster := c.cluster
	cluster.Term++
	c.SetCluster(c.now, cluster)
	c.receiveRoot(2, c.commit("read", new(Submission), nil))
	c.requireOutcomes("signed [read], failed []")
}
