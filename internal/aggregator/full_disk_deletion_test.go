package aggregator

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// A dishonest provider ignores the report of a low disk. Once the disk is full, only a deletion could free it.
func TestFullDiskTakesADeletion(t *testing.T) {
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

	view := c.server.editLog(func(log *protocoltest.Log) { log.AppendWrite(log.NewWrite("owner", "key", nil)) })
	var page *protocol.EntriesResponse
	c.server.editLog(func(*protocoltest.Log) { page = c.server.buildPage(0) })
	var response api.CosignResponse
	c.requireNoError(c.callAggregator(0, api.RouteCosign, &api.CosignRequest{Page: &api.Page{EntriesResponse: *page}, MinimumSize: view.Size}, &response))
	var err error
	if response.ReplayedSize < view.Size {
		err = fmt.Errorf("the node has replayed %d entries; expected the deletion, which ends at size %d", response.ReplayedSize, view.Size)
	}
	testutil.ExpectFailure(t, err)
}
