package aggregator

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/protocol"
)

// attestationDisk has a reserve of testReserveBytes. Only the attestations under path take from its initial free space.
type attestationDisk struct {
	vfs.FS
	path           string
	initialBytes   int64
	hasReachedFull atomic.Bool
}

const testReserveBytes = 16 << 10

func (d *attestationDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	paths, _ := filepath.Glob(filepath.Join(d.path, "*", attestationsDirectoryName, "*"))
	freeBytes := d.initialBytes
	for _, path := range paths {
		if info, err := vfs.Default.Stat(path); err == nil {
			freeBytes -= info.Size()
		}
	}
	if freeBytes < testReserveBytes {
		d.hasReachedFull.Store(true)
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(0, freeBytes)), TotalBytes: 4 * testReserveBytes}, nil
}

func TestAttestationsNeverFillTheDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	disk := &attestationDisk{path: c.configs[0].DataDirectory, initialBytes: 2 * testReserveBytes}
	c.configs[0].fileSystem = disk
	c.startAggregators(0, 1, 2)
	view, operationCount := c.server.writeKey("key", "value"), uint64(0)
	attest := func() error {
		operationCount++
		return c.callAggregator(0, protocol.RouteAttest, c.newAttestation(operationCount, view), new(protocol.Acknowledgment))
	}
	var err error
	for err == nil {
		err = attest()
	}
	if !protocol.HasCode(err, protocol.CodeOverloaded) || disk.hasReachedFull.Load() {
		t.Fatalf("attestation %d has error %v, and the disk is full: %t", operationCount, err, disk.hasReachedFull.Load())
	}
	c.waitUntilSaved(c.server.writeKey("key", "").Size)
	c.waitUntil("the deletion of a decided epoch's attestations", func() bool { return attest() == nil })
}
