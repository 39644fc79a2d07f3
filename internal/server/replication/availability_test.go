package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// listOthers returns the replicas other than excluded.
func (g *testGroup) listOthers(excluded *testReplica) []*testReplica {
	return slices.DeleteFunc(slices.Clone(g.replicas), func(r *testReplica) bool { return r == excluded })
}

func (g *testGroup) requireRecentCommit() {
	g.Helper()
	if age := g.now - g.commitTime; age > testElectionTimeout {
		g.Fatalf("the last commit is %s old", age)
	}
}

func TestVoterReplacementToleratesAFailureAtAnyTime(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 10 * time.Millisecond {
		g := startGroupWithReadReplicas(t, "abc", "n", 1)
		leader := g.findLeader()
		others := g.listOthers(leader)
		replaced, failed, added := others[0].config.Key, others[1], others[2].config.Key
		for _, r := range g.replicas {
			r.Configure(Membership{1, []protocol.PublicKey{leader.config.Key, failed.config.Key, added}, []protocol.PublicKey{replaced}})
		}
		g.runFor(delay)
		failed.isStopped = true
		g.runFor(3 * time.Second)
		g.requireRecentCommit()
	}
}

func TestVoteCountsAfterASecondProcessUsedTheKey(t *testing.T) {
	g := startGroup(t, "abc", 1)
	leader := g.findLeader()
	duplicated := g.listOthers(leader)[0]
	for _, r := range g.listOthers(duplicated) {
		_, err := r.AnswerRecovery(g.now, duplicated.config.Key, encodeCBOR(recoveryRequest{Incarnation: 1000}))
		testutil.RequireNoError(t, err)
	}
	duplicated.dropsInbound = true // It falls behind, so it must vote for the other follower.
	g.runFor(50 * time.Millisecond)
	leader.isStopped, duplicated.dropsInbound = true, false
	g.runFor(3 * time.Second)
	g.requireRecentCommit()
}

func TestReadReplicaForgetsASilentLeader(t *testing.T) {
	g := startGroupWithReadReplicas(t, "abc", "r", 1)
	readReplica := g.replicas[3]
	for _, isCutOff := range []bool{false, true, false} {
		readReplica.dropsInbound = isCutOff
		if g.runFor(2 * testElectionTimeout); readReplica.GetStatus().Leader.IsZero() != isCutOff {
			t.Fatalf("cut off: %t; the leader is %s", isCutOff, readReplica.GetStatus().Leader)
		}
	}
}
