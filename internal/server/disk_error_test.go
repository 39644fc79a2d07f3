package server

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
