package server

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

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

func TestLargeValueBypassesRaftOnlyIfEveryReplicaStoresIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	client, origin := &session{cluster: c}, c.replicas[0]
	writeCount := 0
	writeValue := func() (isInline bool) {
		writeCount++
		key := fmt.Sprint("key-", writeCount)
		origin.running.pinFailures.Clear()
		client.requireWrite(origin, c.makeOwnerWrite(key, 1, makeLargeValue(key)))
		for _, target := range c.replicas {
			client.requireValue(target, key, makeLargeValue(key))
		}
		return isInRaftLog(t, c.replicas[0], makeLargeValue(key)) || isInRaftLog(t, c.replicas[1], makeLargeValue(key))
	}
	// A replica of a busy machine may answer too late.
	waitUntil(t, "a value bypasses the Raft log", func() bool { return !writeValue() })
	if c.setFaults(c.replicas[3], netfault.Faults{BlockedInboundRoutes: []string{routePinValue}}); !writeValue() {
		t.Error("a value that one replica has not stored is not in the Raft log")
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
