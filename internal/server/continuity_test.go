package server

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// backUpDuringRestart is backUpDisks for a running cluster, whose log is longer afterwards.
func (c *testCluster) backUpDuringRestart(targets ...*testReplica) (restore func()) {
	c.stopAll()
	restore = c.backUpDisks(targets...)
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	(&session{cluster: c}).requireWrite(c.replicas[0], c.makeOwnerWrite("after the backup", 1, []byte("value")))
	return restore
}

// deleteRaftLog makes a stopped replica send a snapshot to any follower that is behind its store.
func (c *testCluster) deleteRaftLog(target *testReplica) {
	testutil.RequireNoError(c, os.RemoveAll(filepath.Join(target.config.DataDirectory, "raft")))
}

func (c *testCluster) waitForReason(expected string, targets ...*testReplica) {
	c.Helper()
	for _, target := range targets {
		waitUntil(c, "a replica reports: "+expected, func() bool { return c.getStatus(target).Reason == expected })
	}
}

func TestNewVotersThatStartFirstWaitForTheCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	old, client := slices.Clone(c.replicas), &session{cluster: c}
	client.requireWrite(old[0], c.makeOwnerWrite("key", 1, []byte("value")))
	added := []*testReplica{c.addReplica(), c.addReplica(), c.addReplica()}
	var partition netfault.Faults
	for _, target := range added {
		partition.BlockedKeys = append(partition.BlockedKeys, target.key)
	}
	for _, target := range old {
		c.setFaults(target, partition)
	}
	c.configure(c.replicas, added)
	c.start(added...)
	c.waitForReason(replication.RefusalNoBootstrap, added...)

	c.blockInboundRoutes(old)
	for _, target := range old {
		waitUntil(t, "an old voter is demoted", func() bool { return c.getStatus(target).Role == RoleReadReplica })
	}
	for _, target := range added {
		waitUntil(t, "the last new voter is promoted", func() bool {
			voters := c.getStatus(target).Voters
			return len(voters) == len(added) && !slices.ContainsFunc(added, func(voter *testReplica) bool { return !slices.Contains(voters, voter.key) })
		})
	}
	c.stop(old...)
	c.waitUntilServing(added...)
	client.requireValue(added[0], "key", []byte("value"))
}

func TestEmptyVotersStartNoClusterForAKnownLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.waitForLedger(c.dialLedger(), func(state *contract.LogState) bool { return state.LatestCommitment().Size > 0 })
	c.stopAll()
	c.wipeDisk(c.replicas...)
	c.start(c.replicas...)
	c.requireRefusal(time.Second, c.replicas...)
	c.waitForReason(replication.RefusalNoBootstrap, c.replicas...)
}

// Only the client has seen the last write, so no node can tell that the remaining disk lacks it.
func TestMajorityOfEmptyDisksIsRefusedIfItSignsUnconfirmed(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.stopAll()
	for _, target := range c.replicas {
		target.config.SignsUnconfirmed = true
	}
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	lagging, lost, client := c.replicas[0], c.replicas[1:], &session{cluster: c}
	c.stopLedger()
	c.stop(lagging)
	client.requireWrite(lost[0], c.makeOwnerWrite("key", 1, []byte("value")))
	c.stopAll()
	restore := c.backUpDisks(lost[0])
	c.wipeDisk(lost...)
	c.start(c.replicas...)
	c.requireRefusal(recovery.GracePeriod+time.Second, c.replicas...)
	c.waitForReason(replication.RefusalLostMajority, c.replicas...)

	c.stop(lost[0])
	restore()
	c.start(lost[0])
	c.waitUntilServing(c.replicas...)
	client.requireValue(lagging, "key", []byte("value"))
}

func TestRunningVoterChecksItsLogAfterTheOthersRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	lagging, restored, client := c.replicas[0], c.replicas[1:], &session{cluster: c}
	restoreOld := c.backUpDuringRestart(restored...)
	c.stopLedger()
	c.setFaults(lagging, netfault.Faults{Isolated: true})
	client.requireWrite(restored[0], c.makeOwnerWrite("key", 1, []byte("value")))
	c.largestView.Store(&client.views.Checkpoints[0])
	c.stop(restored...)
	restoreOld()
	c.start(restored...)
	c.setFaults(lagging, netfault.Faults{})
	c.findLeader()
	c.requireRefusal(recovery.GracePeriod+time.Second, c.replicas...)
}
