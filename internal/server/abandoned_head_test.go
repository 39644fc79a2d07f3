package server

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// abandonHead gives the read replica isolated a head that no aggregator has, isolates it, and restores voters to the state before that head.
func (c *testCluster) abandonHead(voters []*testReplica, isolated *testReplica) {
	setAggregatorsDown := func(isDown bool) {
		for _, member := range c.aggregators {
			member.isDown.Store(isDown)
		}
	}
	setAggregatorsDown(true)
	c.stop(voters...)
	restoreOld, backupSize := c.backUpDisks(voters...), isolated.running.store.Size()
	c.start(voters...)
	waitUntil(c, "the replica has an unconfirmed head", func() bool { return isolated.running.getAgreedHeadSize() > backupSize })
	c.setFaults(isolated, netfault.Faults{Isolated: true})
	c.stop(voters...)
	restoreOld()
	setAggregatorsDown(false)
	c.start(voters...)
	c.waitUntilServing(voters...)
}

// The voters have compacted their Raft logs, so the replica gets a snapshot and sees no conflicting append.
func TestReplicaDoesNotSignAnAbandonedHeadAfterASnapshot(t *testing.T) {
	t.Parallel()
	const raftLogBytes = 64 << 10
	c := startCluster(t, 3, 1, func(config *Config) { config.RaftLogBytes = raftLogBytes })
	voters, isolated, client := c.replicas[:3], c.replicas[3], &session{cluster: c}
	c.abandonHead(voters, isolated)
	key := "key"
	for _, voter := range voters {
		segment := slices.Max(c.listRaftSegments(voter))
		waitUntil(t, "the Raft log is compacted", func() bool {
			key += "x"
			client.fillRaftLog(voter, key, 4*raftLogBytes)
			return !slices.Contains(c.listRaftSegments(voter), segment)
		})
	}

	c.setFaults(isolated, netfault.Faults{})
	// A conflicting checkpoint would be the latest only until the next tick.
	for expectedSize, deadline := voters[0].running.getCheckpointSize(), time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		checkpoint := isolated.running.confirmer.getCheckpoint()
		if checkpoint.Size >= expectedSize {
			return
		}
		if err := voters[0].running.checkHead(checkpoint.TreeHead); err != nil && checkpoint.Size > 0 { // A restarted replica has no checkpoint yet.
			t.Fatalf("the replica has signed a checkpoint that conflicts with the voters' log: %v", err)
		}
		// A replica that sees a conflicting append before the snapshot deletes its store, and Run then starts it again.
		if len(isolated.exited) > 0 {
			if err := c.waitForExit(isolated); !errors.Is(err, errStoreObsolete) {
				t.Fatalf("the replica exited with %v; expected %v", err, errStoreObsolete)
			}
			testutil.RequireNoError(t, voters[0].running.checkHead(isolated.running.confirmer.getCheckpoint().TreeHead))
			c.start(isolated)
			c.waitUntilListening(isolated)
		}
		if time.Now().After(deadline) {
			t.Fatalf("the replica's checkpoint has size %d; expected at least %d", checkpoint.Size, expectedSize)
		}
	}
}

// The voters load no entries, so only their cold start keeps them from repeating the term of the abandoned ones.
func TestReplicaReplacesItsStoreAfterARestoreWithoutALoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	voters, isolated, client := c.replicas[:3], c.replicas[3], &session{cluster: c}
	c.abandonHead(voters, isolated)
	for version := range uint64(20) {
		client.requireWrite(voters[0], c.makeOwnerWrite("key", version+1, []byte("value")))
	}
	if term, abandonedTerm := voters[0].running.cluster.GetStatus().Term, isolated.running.cluster.GetStatus().Term; term <= abandonedTerm {
		t.Errorf("the restored voters have term %d; expected more than the abandoned term %d", term, abandonedTerm)
	}
	c.setFaults(isolated, netfault.Faults{})
	if err := c.waitForExit(isolated); !errors.Is(err, errStoreObsolete) {
		t.Fatalf("the replica exited with %v; expected %v", err, errStoreObsolete)
	}
}
