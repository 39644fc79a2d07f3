package server

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// requireRefusal checks for several election timeouts that no target signs.
func (c *testCluster) requireRefusal(duration time.Duration, targets ...*testReplica) {
	c.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, target := range targets {
			if _, err := (&session{cluster: c}).read(target, protocol.KeyQuery{Key: "key"}); !protocol.HasCode(err, protocol.CodeUnavailable) {
				c.Fatalf("%s: read has error %v; expected CodeUnavailable", target.config.DataDirectory, err)
			}
		}
	}
}

func TestLeaderLossUnderLoad(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	load := c.startWorkload()
	load.waitForProgress()
	leader, _ := c.findLeader()
	c.stop(leader)
	load.waitForProgress()
	c.start(leader)
	c.waitUntilServing(leader)

	leader, _ = c.findLeader()
	c.setFaults(leader, netfault.Faults{BlockedKeys: []protocol.PublicKey{c.replicas[0].key, c.replicas[1].key, c.replicas[2].key}})
	waitUntil(t, "the isolated leader refuses", func() bool { return c.getStatus(leader).Reason != "" })
	load.waitForProgress()
	c.setFaults(leader, netfault.Faults{})
	load.verify(c.replicas...)
}

func TestWipedAndOldDisksUnderLoad(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	load := c.startWorkload()
	load.waitForProgress()
	leader, others := c.findLeader()
	for _, target := range []*testReplica{others[0], others[2], leader} {
		c.stop(target)
		restore := c.backUpDisks(target)
		for _, damage := range []func(){func() { c.wipeDisk(target) }, restore} {
			c.stop(target)
			damage()
			c.start(target)
			c.waitUntilServing(c.replicas...)
			load.waitForProgress()
		}
	}
	load.verify(c.replicas...)
}

func TestIdleClusterRecoversOldAndWipedDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	leader, followers := c.findLeader()
	client, target := &session{cluster: c}, followers[0]
	c.stop(target)
	restore := c.backUpDisks(target)
	client.requireWrite(leader, c.makeOwnerWrite("key", 1, []byte("value")))
	for _, damage := range []func(){func() {}, restore, func() { c.wipeDisk(target) }} {
		damage()
		c.start(target)
		c.waitUntilServing(c.replicas...)
		client.requireValue(target, "key", []byte("value"))
		c.stop(target)
	}
}

// A lagging follower and a replica with an old disk form a majority, but must not sign a second history.
func TestVenafiOldDiskDoesNotFormQuorumWithLaggingFollower(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	leader, followers := c.findLeader()
	c.stop(followers[0])
	restore := c.backUpDisks(followers[0])
	c.start(followers[0])
	c.waitUntilServing(followers[0])
	c.setFaults(followers[1], netfault.Faults{Isolated: true})
	client := &session{cluster: c}
	client.requireWrite(leader, c.makeOwnerWrite("key", 1, []byte("value")))
	c.stop(leader, followers[0])
	restore()
	c.start(followers[0])
	c.setFaults(followers[1], netfault.Faults{})
	c.requireRefusal(2*time.Second, followers...)

	c.start(leader)
	c.waitUntilServing(c.replicas...)
	for _, target := range c.replicas {
		client.requireValue(target, "key", []byte("value"))
	}
}

func TestColdStartTakesTheOnlyCurrentDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client := &session{cluster: c}
	leader, followers := c.findLeader()
	restoreOld := c.backUpDuringRestart(followers...)
	client.requireWrite(leader, c.makeOwnerWrite("key", 1, []byte("value")))
	c.stopAll()
	restoreOld()
	c.start(followers...)
	c.requireRefusal(time.Second, followers...)
	c.start(leader)
	c.waitUntilServing(c.replicas...)
	client.requireValue(followers[0], "key", []byte("value"))
}

func TestVenafiRestoredClusterRefusesToServe(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for name, publish := range map[string]func(*testCluster, protocol.Checkpoint){
		"commitment on the ledger": func(c *testCluster, view protocol.Checkpoint) {
			c.waitForLedger(c.dialLedger(), func(state *contract.LogState) bool { return state.LatestCommitment().Size >= view.Size })
		},
		"view at the aggregators": func(c *testCluster, view protocol.Checkpoint) { c.stopLedger(); c.largestView.Store(&view) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 0)
			c.stopAll()
			restoreOld := c.backUpDisks(c.replicas...)
			c.start(c.replicas...)
			c.waitUntilServing(c.replicas...)
			client := &session{cluster: c}
			client.requireWrite(c.replicas[0], c.makeOwnerWrite("key", 1, []byte("value")))
			publish(c, client.views.Checkpoints[0])
			c.stopAll()
			restoreCurrent := c.backUpDisks(c.replicas...)
			restoreOld()
			c.start(c.replicas...)
			c.findLeader()
			c.requireRefusal(recovery.GracePeriod+time.Second, c.replicas...)

			c.stopAll()
			restoreCurrent()
			c.start(c.replicas...)
			c.waitUntilServing(c.replicas...)
			client.requireValue(c.replicas[1], "key", []byte("value"))
		})
	}
}

func TestYetiCorruptReplicaStopsWithoutSigning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	load := c.startWorkload()
	load.waitForProgress()
	target := c.replicas[0]
	c.stop(target)
	// The extra entry is valid, so only the comparison of roots can reveal it.
	store, err := directory.Open(directory.Options{Path: filepath.Join(target.config.DataDirectory, "directory"), Log: c.log})
	testutil.RequireNoError(t, err)
	_, err = store.Sequence(directory.Batch{}, directory.Commit{Sync: true})
	testutil.RequireNoError(t, errors.Join(err, store.Close()))
	c.start(target)
	if err := c.waitForExit(target); !errors.Is(err, sequencing.ErrDiverged) {
		t.Fatalf("replica exited with %v; expected %v", err, sequencing.ErrDiverged)
	}
	c.start(target)
	if err := c.waitForExit(target); err == nil || !strings.Contains(err.Error(), "delete it") {
		t.Fatalf("second start has error %v", err)
	}
	c.wipeDisk(target)
	c.start(target)
	load.verify(c.replicas...)
}

func TestMammothFullDisksGiveNoReceiptAndRecover(t *testing.T) {
	t.Parallel()
	var fullDisks sync.Map // by data directory
	c := startCluster(t, 3, 0, func(config *Config) {
		path := config.DataDirectory
		config.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if _, isFull := fullDisks.Load(path); isFull && operation.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	client := &session{cluster: c}
	client.requireWrite(c.replicas[0], c.makeOwnerWrite("key", 1, []byte("one")))
	leader, _ := c.findLeader()
	for _, target := range c.replicas {
		fullDisks.Store(target.config.DataDirectory, true)
	}
	_, err := client.write(leader, c.makeOwnerWrite("key", 2, []byte("two")))
	requireCode(t, err, protocol.CodeUnavailable)
	// The last replica may have nothing to write until the others are back.
	remaining := slices.Clone(c.replicas)
	for _, exitCount := range []int{2, 1} {
		var exited []*testReplica
		for range exitCount {
			var index int
			waitUntil(t, "a replica exits", func() bool {
				index = slices.IndexFunc(remaining, func(target *testReplica) bool { return len(target.exited) > 0 })
				return index >= 0
			})
			if err := c.waitForExit(remaining[index]); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("replica exited with %v; expected ENOSPC", err)
			}
			fullDisks.Delete(remaining[index].config.DataDirectory)
			exited = append(exited, remaining[index])
			remaining = slices.Delete(remaining, index, index+1)
		}
		c.start(exited...)
	}
	c.waitUntilServing(c.replicas...)
	client.requireValue(c.replicas[2], "key", []byte("one"))
}

func TestLaggingReplicaLoadsSnapshotAfterCompaction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, func(config *Config) { config.RaftLogBytes = 64 << 10 })
	leader, followers := c.findLeader()
	client, value := &session{cluster: c}, make([]byte, 3<<20)
	c.setFaults(followers[0], netfault.Faults{Isolated: true})
	load := c.startWorkload()
	client.requireWrite(leader, c.makeOwnerWrite("blob", 1, value))
	lastSegment := slices.Max(c.listRaftSegments(leader))
	waitUntil(t, "the leader compacts its log", func() bool { return !slices.Contains(c.listRaftSegments(leader), lastSegment) })
	c.setFaults(followers[0], netfault.Faults{})
	load.verify(c.replicas...)
	client.requireValue(followers[0], "blob", value)
}

func TestReplacingVotersUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	load := c.startWorkload()
	leader, followers := c.findLeader()
	c.stop(followers[0])
	first := c.addReplica()
	members := []*testReplica{leader, followers[1], first}
	c.configure(members, members)
	c.start(first)
	waitUntil(t, "the first new voter is promoted", func() bool { return slices.Contains(c.getStatus(first).Voters, first.key) })
	load.waitForProgress()
	// The old leader keeps running and takes part in its own replacement.
	second := c.addReplica()
	members = []*testReplica{followers[1], first, second, leader}
	c.configure(members, members[:3])
	c.start(second)
	waitUntil(t, "the old leader is a read replica", func() bool { return c.getStatus(leader).Role == RoleReadReplica })
	waitUntil(t, "the second new voter is promoted", func() bool { return slices.Contains(c.getStatus(second).Voters, second.key) })
	c.stop(leader, first)
	load.verify(followers[1], second)
}

func TestFiveVotersSurviveRandomPairsOfFaults(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 5, 0)
	load, random := c.startWorkload(), rand.New(rand.NewPCG(1, 2))
	for range 3 {
		leader, others := c.findLeader()
		follower := others[random.IntN(len(others))]
		c.stop(leader, follower)
		c.wipeDisk([]*testReplica{leader, follower}[random.IntN(2)])
		load.waitForProgress()
		c.start(leader, follower)
		c.waitUntilServing(c.replicas...)
	}
	load.verify(c.replicas...)
}

// Any voter may lead when the download ends.
func TestEveryVoterKeepsItsRaftLogDuringADownload(t *testing.T) {
	t.Parallel()
	const raftLogBytes, expectedBytes = 1 << 20, 8 << 20
	c := startCluster(t, 3, 0, func(config *Config) { config.RaftLogBytes = raftLogBytes })
	leader, followers := c.findLeader()
	importer, voter := followers[0], followers[1]
	c.stop(importer)
	c.wipeDisk(importer)
	faults := netfault.Faults{BlockedInboundRoutes: []string{cluster.RouteSnapshot}}
	countDownloads := func() uint64 { return c.setFaults(leader, faults) + c.setFaults(voter, faults) }
	previousCount := countDownloads()
	c.start(importer)
	c.waitUntilListening(importer)
	waitUntil(t, "the wiped replica requests a snapshot", func() bool { return countDownloads() > previousCount })
	waitUntil(t, "the follower knows of the download", voter.running.cluster.HasRecentDownload)

	// A slow machine repeats writes, so the log's size is unknown. What a compaction leaves does not depend on it.
	firstSegment, client := slices.Min(c.listRaftSegments(voter)), &session{cluster: c}
	isCompacted := func() bool { return !slices.Contains(c.listRaftSegments(voter), firstSegment) }
	for version := uint64(1); version <= expectedBytes/raftLogBytes+4 && !isCompacted(); version++ {
		client.fillRaftLog(voter, fmt.Sprint(version), raftLogBytes)
	}
	waitUntil(t, "the follower compacts its log", isCompacted)
	c.stop(voter) // This completes the compaction.
	var retainedBytes int64
	for _, path := range c.listRaftSegments(voter) {
		info, err := os.Stat(path)
		testutil.RequireNoError(t, err)
		retainedBytes += info.Size()
	}
	if retainedBytes < expectedBytes {
		t.Fatalf("the follower retains %d bytes of its Raft log; expected at least %d", retainedBytes, expectedBytes)
	}
}

// listRaftSegments returns the paths of the segments, oldest first.
func (c *testCluster) listRaftSegments(target *testReplica) (paths []string) {
	directory := filepath.Join(target.config.DataDirectory, "raft")
	names, err := cmp.Or(target.config.fileSystem, vfs.Default).List(directory)
	testutil.RequireNoError(c, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, "0") {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}
