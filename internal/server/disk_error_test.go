package server

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
)

func TestFullDiskDuringASnapshotStopsTheReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	target, client, value := c.replicas[0], &session{cluster: c}, makeLargeValue("value")
	client.requireWrite(target, c.makeOwnerWrite("key", 1, value))
	c.stop(target)
	c.wipeDisk(target)
	target.config.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/blobs/") {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.start(target)
	if err := c.waitForExit(target); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the replica exited with %v; expected ENOSPC", err)
	}
	target.config.fileSystem = nil
	c.start(target)
	c.waitUntilReady(target)
	client.requireValue(target, "key", value)
}

// injectRaftWriteErrors gives each write to the Raft log of a stopped target the result of getError.
func injectRaftWriteErrors(target *testReplica, getError func() error) {
	target.config.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/raft/") {
			return getError()
		}
		return nil
	}))
}

func TestRaftLogErrorDuringAFetchStopsTheReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	target := c.replicas[2]
	c.restoreDiskWithoutValue(target)
	c.blockInboundRoutes(c.replicas[:2], routeFetchValue)
	c.waitUntilServing(c.replicas[:2]...)
	var hasFailed atomic.Bool
	injectRaftWriteErrors(target, func() error {
		if hasFailed.Load() {
			return syscall.EIO
		}
		return nil
	})
	c.start(target)
	waitUntil(t, "the replica fetches the value", func() bool {
		return c.setFaults(c.replicas[0], netfault.Faults{BlockedInboundRoutes: []string{routeFetchValue}}) > 0
	})
	hasFailed.Store(true)
	(&session{cluster: c}).requireWrite(c.replicas[0], c.makeOwnerWrite("key", 1, []byte("value")))
	if err := c.waitForExit(target); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the replica exited with %v; expected EIO", err)
	}
}
