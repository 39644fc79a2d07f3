package server

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func makeLargeValue(pattern string) []byte { return bytes.Repeat([]byte(pattern), 40_000/len(pattern)) }

// fillRaftLog writes byteCount bytes in values that are small enough to go through Raft.
func (s *session) fillRaftLog(target *testReplica, newKey string, byteCount int) {
	writes := make([]protocol.WriteWithValue, byteCount/directory.MaxInlineValueBytes)
	for index := range writes {
		writes[index] = s.cluster.makeOwnerWrite(newKey, uint64(index+1), make([]byte, directory.MaxInlineValueBytes))
	}
	retryTimeouts(s.cluster, func() ([]protocol.WriteResult, error) { return s.write(target, writes...) })
}

func isInRaftLog(t *testing.T, target *testReplica, value []byte) bool {
	paths, err := filepath.Glob(target.running.getPath("raft/0*"))
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		if segment, _ := os.ReadFile(path); bytes.Contains(segment, value) {
			return true
		}
	}
	return false
}

func TestLargeValueNeverGoesThroughRaft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	client := &session{cluster: c}
	for index, origin := range []*testReplica{c.replicas[0], c.replicas[0], c.replicas[3]} {
		key := fmt.Sprint("key-", index)
		client.requireWrite(origin, c.makeOwnerWrite(key, 1, makeLargeValue(key)))
		for _, target := range c.replicas {
			if client.requireValue(target, key, makeLargeValue(key)); isInRaftLog(t, target, makeLargeValue(key)) {
				t.Errorf("the value of %s is in the Raft log of %s", key, target.config.DataDirectory)
			}
		}
		c.setFaults(c.replicas[2], netfault.Faults{BlockedInboundRoutes: []string{api.RouteStage}})
		c.aggregators[0].isDown.Store(true)
	}
}

func TestReferencesKeepTheirWritesInAMixedRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, corrupt := &session{cluster: c}, c.makeOwnerWrite("corrupt", 1, makeLargeValue("corrupt"))
	corrupt.Value[0]++
	results := retryTimeouts(c, func() ([]protocol.WriteResult, error) {
		return client.write(c.replicas[0], corrupt, c.makeOwnerWrite("large", 1, makeLargeValue("first")),
			c.makeOwnerWrite("small", 1, []byte("small")), c.makeOwnerWrite("large", 2, makeLargeValue("second")))
	})
	if results[0].Refusal == nil || results[0].Refusal.Error.Code != protocol.CodeInvalid {
		t.Errorf("a value with another hash has result %+v; expected CodeInvalid", results[0])
	}
	client.requireValue(c.replicas[1], "small", []byte("small"))
	client.requireValue(c.replicas[2], "large", makeLargeValue("second"))
}

func TestReplicaWithAnOldDiskFetchesReferencedValues(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, restored := &session{cluster: c}, c.replicas[2]
	c.stop(restored)
	restore := c.backUpDisks(restored)
	c.start(restored)
	c.waitUntilServing(c.replicas...)
	client.requireWrite(restored, c.makeOwnerWrite("key", 1, makeLargeValue("pruned")))
	client.requireWrite(restored, c.makeOwnerWrite("key", 2, makeLargeValue("current")))
	for _, target := range c.replicas[:2] {
		client.requireValue(target, "key", makeLargeValue("current"))
		testutil.RequireNoError(t, target.running.store.Prune(target.running.store.Size()-1))
		// Pruning does this once the value's pin has expired.
		testutil.RequireNoError(t, os.RemoveAll(target.running.getPath("directory/blobs/"+protocol.HashBytes(makeLargeValue("pruned")).String())))
	}
	c.stop(restored)
	restore()
	c.start(restored)
	c.waitUntilServing(c.replicas...)
	client.requireValue(restored, "key", makeLargeValue("current"))
}
