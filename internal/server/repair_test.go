package server

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func getBlobPath(target *testReplica, value []byte) string {
	return filepath.Join(target.config.DataDirectory, "directory", "blobs", protocol.HashBytes(value).String())
}

// waitForBlob waits until each target has stored value. A write's receipt implies that only for its origin and some majority.
func (c *testCluster) waitForBlob(value []byte, targets ...*testReplica) {
	c.Helper()
	hash := protocol.HashBytes(value)
	for _, target := range targets {
		path := getBlobPath(target, value)
		waitUntil(c, target.config.DataDirectory+" has stored the value", func() bool {
			_, err := os.Stat(path)
			return err == nil && !target.running.store.GetInventory().IsMissing(hash)
		})
	}
}

func TestReplicaIsNotReadyUntilItHasFetchedAMissingValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	target, client, value := c.replicas[0], &session{cluster: c}, makeLargeValue("intact")
	client.requireWrite(target, c.makeOwnerWrite("key", 1, value))
	c.blockInboundRoutes(c.replicas, routeFetchValue)
	c.stop(target)
	testutil.RequireNoError(t, os.Remove(getBlobPath(target, value)))
	c.start(target)
	c.waitUntilServing(target)
	waitUntil(t, "the replica reports the damage", func() bool {
		readiness := c.getReadiness(target)
		if readiness == "ok" {
			t.Fatal("the replica is ready without its value")
		}
		return readiness == reasonDamagedValues
	})
	c.blockInboundRoutes(c.replicas)
	c.waitUntilReady(target)
	client.requireValue(target, "key", value)
}

func TestLeaderRepairsAValueThatItsSnapshotNeeds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	leader, followers := c.findLeader()
	client, value := &session{cluster: c}, makeLargeValue("intact")
	client.requireWrite(leader, c.makeOwnerWrite("key", 1, value))
	c.waitForBlob(value, followers[1]) // This becomes the only intact copy.
	testutil.RequireNoError(t, os.WriteFile(getBlobPath(leader, value), makeLargeValue("broken"), 0o600))
	c.stop(followers[0])
	c.wipeDisk(followers[0])
	c.start(followers[0])
	c.waitUntilReady(followers[0])
	client.requireValue(followers[0], "key", value)
	waitUntil(t, "the leader has repaired its copy", func() bool {
		content, _ := os.ReadFile(getBlobPath(leader, value))
		return bytes.Equal(content, value)
	})
}

func TestUnlinkedSnapshotNeedsASecondReplica(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	exporters, importer := c.replicas[:2], c.replicas[2]
	c.writeLongLog(importer)
	c.blockInboundRoutes(c.replicas, routeHistory)
	for _, target := range exporters {
		c.stop(target)
		c.wipeDisk(target)
		c.start(target)
		c.waitUntilServing(c.replicas...)
	}
	faults := netfault.Faults{BlockedInboundRoutes: []string{routePrefix}}
	countRequests := func() uint64 { return c.setFaults(exporters[0], faults) + c.setFaults(exporters[1], faults) }
	countRequests()
	c.stop(importer)
	c.wipeDisk(importer)
	c.start(importer)
	c.waitUntilListening(importer)
	waitUntil(t, "the importer has asked twice for a confirmation", func() bool {
		if size := importer.running.store.Size(); size > 0 {
			t.Fatalf("the replica loaded an unverified snapshot of size %d", size)
		}
		return countRequests() >= 2
	})
	c.blockInboundRoutes(exporters)
	c.waitUntilServing(importer)
}

func TestHistoryComesFromThePeerThatRetainsTheMost(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	pruning, complete, target := c.replicas[0], c.replicas[1], c.replicas[2]
	pruning.config.Retention = time.Hour
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	c.writeLongLog(pruning)
	testutil.RequireNoError(t, pruning.running.store.Prune(pruning.running.store.Size()))
	faults := netfault.Faults{BlockedInboundRoutes: []string{routeHistory}}
	c.setFaults(complete, faults)
	c.stop(target)
	c.wipeDisk(target)
	c.start(target)
	c.waitUntilServing(target)
	waitUntil(t, "the replica keeps asking the complete peer", func() bool {
		if c.getReadiness(target) == "ok" {
			t.Fatal("the replica is ready without the entries that a peer retains")
		}
		return c.setFaults(complete, faults) >= 5
	})
	c.blockInboundRoutes(c.replicas)
	c.waitUntilReady(target)
	_, err := target.running.store.ReadEntry(0)
	testutil.RequireNoError(t, err)
}

func TestDisputeIsResolvedWhileTheThirdVoterNeedsASnapshot(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for _, isLeaderCorrupt := range []bool{false, true} {
		t.Run(fmt.Sprint("isLeaderCorrupt=", isLeaderCorrupt), func(t *testing.T) {
			checkDisputeIsResolved(t, isLeaderCorrupt, func(*testCluster, *testReplica) {})
		})
	}
}

// Only the wrong voter has the batches that prove the correct one's store.
func TestDisputedStoreIsExportedWithoutItsRaftLog(t *testing.T) {
	testutil.RequireLongTests(t)
	checkDisputeIsResolved(t, true, func(c *testCluster, correct *testReplica) {
		c.deleteRaftLog(correct)
		testutil.RequireNoError(c, os.RemoveAll(correct.running.getPath(agreedHeadFileName)))
	})
}

// checkDisputeIsResolved calls damageDisk with the stopped voter whose store is correct.
func checkDisputeIsResolved(t *testing.T, isLeaderCorrupt bool, damageDisk func(*testCluster, *testReplica)) {
	t.Parallel()
	c := startCluster(t, 3, 0, dropProbes)
	leader, followers := c.findLeader()
	corrupt, correct, empty, client := followers[0], leader, followers[1], &session{cluster: c}
	if isLeaderCorrupt {
		corrupt, correct = correct, corrupt
	}
	c.stop(followers[0]) // Its shorter log loses the next election.
	client.requireWrite(leader, c.makeOwnerWrite("key", 1, []byte("value")))
	c.stopAll()
	c.appendOffline(corrupt, c.makeOwnerWrite("other", 1, []byte("not in the Raft log")), 0)
	c.wipeDisk(empty)
	damageDisk(c, correct)
	c.start(c.replicas...)
	if err := c.waitForExit(corrupt); !errors.Is(err, sequencing.ErrDiverged) {
		t.Fatalf("the corrupt replica exited with %v; expected %v", err, sequencing.ErrDiverged)
	}
	c.waitUntilServing(correct, empty)
	client.requireValue(empty, "key", []byte("value"))
}
