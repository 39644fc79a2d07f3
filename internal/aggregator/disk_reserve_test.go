package aggregator

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/diskspace"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const maxReserveBytes = diskspace.MaxReserveBytes

// sizedFileSystem reports a large disk with freeBytes.
type sizedFileSystem struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (f *sizedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes.Load(), TotalBytes: 1 << 40}, nil
}

func TestDiskReserveStopsGrowthAndKeepsSavedValuesAvailable(t *testing.T) {
	t.Parallel()
	c, disk := newCluster(t), new(sizedFileSystem)
	disk.freeBytes.Store(maxReserveBytes)
	c.configs[0].fileSystem = disk
	c.startAggregators(0, 1, 2)
	c.waitUntilSaved(c.server.writeKey("key", "second").Size)

	disk.freeBytes.Store(maxReserveBytes - 1)
	c.waitForReadiness(0, errDiskReserve.Error())
	// A request that started before may still add entries, so the test waits for a later block.
	height := c.getStatus(0).TipHeight
	c.waitUntil("a final block", func() bool { return c.getStatus(0).FinalHeight > height })
	view := c.server.writeKey("key", "third")
	var page *protocol.EntriesResponse
	c.server.editLog(func(*protocoltest.Log) { page = c.server.buildPage(0) })
	var response api.CosignResponse
	if c.requireNoError(c.callAggregator(0, api.RouteCosign, &api.CosignRequest{Page: &api.Page{EntriesResponse: *page}, MinimumSize: view.Size}, &response)); response.ReplayedSize >= view.Size {
		t.Fatalf("the node stored %d entries in its reserve", response.ReplayedSize)
	}
	c.requireNoError(c.callAggregator(0, protocol.RouteAttest, c.newAttestation(2, view), new(protocol.Acknowledgment)))
	if err := c.callAggregator(0, protocol.RouteView, &protocol.ViewQuery{Log: c.server.log.ID, View: view}, emptyMessage); !protocol.HasCode(err, protocol.CodeOverloaded) {
		t.Errorf("a query of an unknown view has error %v; expected CodeOverloaded", err)
	}
	disk.freeBytes.Store(maxReserveBytes/4 - 1)
	height = c.getStatus(0).TipHeight
	c.waitUntil("a final block", func() bool { return c.getStatus(0).FinalHeight > height })
	for route, request := range map[string]wire.Message{
		protocol.RouteAttest: c.newAttestation(1, view), protocol.RouteView: &protocol.ViewQuery{Log: c.server.log.ID, View: view},
	} {
		if err := c.callAggregator(0, route, request, emptyMessage); !protocol.HasCode(err, protocol.CodeOverloaded) {
			t.Errorf("%s has error %v; expected CodeOverloaded", route, err)
		}
	}
	c.requireValue(0, "second")

	disk.freeBytes.Store(maxReserveBytes)
	c.waitUntilSaved(view.Size)
	c.requireValue(0, "third")
}

func TestLowDiskIsReportedAndFreesReplacedValues(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, disk := newCluster(t), new(sizedFileSystem)
	disk.freeBytes.Store(2 * maxReserveBytes)
	c.configs[0].fileSystem = disk
	c.startAggregators(0, 1, 2)
	fetchIsDiskLow := func() (isLow bool) {
		c.requireNoError(c.callAggregator(0, protocol.RouteDiskLow, emptyMessage, codeFlag(&isLow)))
		return isLow
	}
	countBlobs := func() int {
		files, _ := filepath.Glob(filepath.Join(c.configs[0].DataDirectory, "generation-0", logDirectoryName, "blobs", "*"))
		return len(files)
	}
	if c.waitUntilSaved(c.server.writeKey("key", strings.Repeat("v", directory.MaxInlineValueBytes+1)).Size); fetchIsDiskLow() || countBlobs() != 1 {
		t.Fatalf("the disk is low, or has %d large values; expected 1", countBlobs())
	}
	disk.freeBytes.Store(maxReserveBytes)
	c.waitUntil("the report of a low disk", fetchIsDiskLow)
	c.waitUntilSaved(c.server.writeKey("key", "").Size)
	c.waitUntil("the deletion of the replaced value", func() bool { return countBlobs() == 0 })
}
