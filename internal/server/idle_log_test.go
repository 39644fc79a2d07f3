package server

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// hasBytesOnDisk reports whether any file in the data directory of target contains value.
func hasBytesOnDisk(target *testReplica, value []byte) (found bool) {
	_ = filepath.WalkDir(target.config.DataDirectory, func(path string, _ fs.DirEntry, _ error) error { // The replica deletes files meanwhile.
		content, _ := os.ReadFile(path)
		found = found || bytes.Contains(content, value)
		return nil
	})
	return found
}

func TestIdleClusterRemovesADeletedValueFromEveryFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, func(config *Config) {
		config.Retention, config.idleTickInterval, config.RaftLogBytes = time.Second, 5*time.Millisecond, 4<<20
	})
	client, value := &session{cluster: c}, []byte("a value that its owner deletes")
	hasValue := func(target *testReplica) bool { return hasBytesOnDisk(target, value) }
	client.requireWrite(c.replicas[0], c.makeOwnerWrite("key", 1, value))
	waitUntil(t, "the value is on a disk", func() bool { return slices.ContainsFunc(c.replicas, hasValue) })
	client.requireWrite(c.replicas[0], c.makeOwnerWrite("key", 2, nil))
	waitUntil(t, "no file has the deleted value", func() bool {
		time.Sleep(200 * time.Millisecond)
		for _, target := range c.replicas { // The mock ledger gives no verdicts.
			testutil.RequireNoError(t, target.running.pruneEntries(t.Context(), max(1, target.running.getCheckpointSize())-1))
		}
		return !slices.ContainsFunc(c.replicas, hasValue)
	})
	c.stop(c.replicas...)
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	client.requireWrite(c.replicas[0], c.makeOwnerWrite("key", 3, []byte("next")))
}
