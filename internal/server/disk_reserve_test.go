package server

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/diskspace"
	"github.com/tallyrod/tallyrod/protocol"
)

// sizedFileSystem reports a large disk with freeBytes.
type sizedFileSystem struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (f *sizedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes.Load(), TotalBytes: 1 << 40}, nil
}

func TestReplicaWithAFullDiskServesItsStoredLogAndRejoins(t *testing.T) {
	t.Parallel()
	c, disk := newCluster(t, 3, 0), &sizedFileSystem{FS: vfs.Default}
	target, client := c.replicas[2], &session{cluster: c}
	disk.freeBytes.Store(diskspace.MaxReserveBytes)
	target.config.fileSystem = disk
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	client.requireWrite(target, c.makeOwnerWrite("key", 1, []byte("value")))
	size := target.running.getCheckpointSize()
	waitUntil(t, "a commitment covers the write", func() bool { return target.running.storedLog.Load().committed.Size >= size })
	restartWith := func(freeBytes uint64) {
		disk.freeBytes.Store(freeBytes)
		if err := c.waitForExit(target); !errors.Is(err, errFreeSpaceChanged) {
			t.Fatalf("with %d free bytes the replica returned %v; expected %v", freeBytes, err, errFreeSpaceChanged)
		}
		c.start(target)
	}

	restartWith(diskspace.MaxReserveBytes/4 - 1)
	waitUntil(t, "the replica names its disk", func() bool { return c.getStatus(target).Reason == reasonDiskFull })
	var page protocol.RecordsResponse
	waitUntil(t, "the replica lists its records", func() bool {
		return transport.CallWire(t.Context(), target.client, protocol.RouteRecords, &protocol.RecordsRequest{WithValues: true}, &page) == nil
	})
	if len(page.Records) != 1 || string(page.Records[0].Value) != "value" {
		t.Errorf("the records are %+v; expected the written one", page.Records)
	}
	size = target.running.store.Size()
	client.requireWrite(c.replicas[0], c.makeOwnerWrite("key", 2, []byte("later")))
	if actual := target.running.store.Size(); actual != size {
		t.Errorf("the log grew from size %d to %d on a full disk", size, actual)
	}

	restartWith(diskspace.MaxReserveBytes / 2)
	c.waitUntilServing(target)
	client.requireValue(target, "key", []byte("later"))
}
