package aggregator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// restartFullSuccessor restarts aggregator 0, which has an attestation and a full disk, for a successor with initialStateRoot.
// It returns the directory of the first log.
func (c *cluster) restartFullSuccessor(initialStateRoot protocol.Hash) string {
	return c.restartSuccessor(new(sizedFileSystem), func() protocol.Hash { return initialStateRoot })
}

// restartSuccessor is restartFullSuccessor for any disk. It calls getInitialStateRoot after the last write.
func (c *cluster) restartSuccessor(disk *sizedFileSystem, getInitialStateRoot func() protocol.Hash) string {
	c.startAggregators(0, 1, 2)
	c.sendAttestation(c.newAttestation(1, c.server.writeKey("key", "second")), 0)
	c.stops[0]()
	c.configs[0].Generation, c.configs[0].EntryRetention, c.configs[0].fileSystem = 1, time.Millisecond, disk
	c.runAggregators(0)
	successor := c.genesis.Log
	successor.Sequence, successor.Descriptor.Generation, successor.Descriptor.InitialStateRoot = 1, 1, getInitialStateRoot()
	c.waitUntil("the successor's registration", func() bool {
		successor.FirstEpoch = c.server.commitmentEpoch.Load() + 2
		sealed := protocol.Transaction{Configure: &successor}.Seal(c.genesis.ID(), successor.Descriptor.ComputeID(), protocoltest.NewKey("owner"))
		_ = c.ledger.Submit(c.ctx, sealed) // repeated until it has its effect
		return c.getPath(0, node.ReadinessPath) != ""
	})
	return filepath.Join(c.configs[0].DataDirectory, "generation-0")
}

func TestMigrationFreesAFullDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	path := c.restartFullSuccessor(c.genesis.Log.Descriptor.InitialStateRoot)
	c.waitUntil("the deletion of the first log", func() bool {
		_, err := os.Stat(path)
		return os.IsNotExist(err)
	})
}

func TestFullDiskKeepsEarlierValuesWithoutTheSuccessorsState(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	path := c.restartFullSuccessor(protocol.Hash{1})
	c.waitUntil("the ledger", func() bool { return c.getStatus(0).TipHeight > 0 })
	height := c.getStatus(0).TipHeight
	c.waitUntil("several rounds of retention", func() bool { return c.getStatus(0).FinalHeight > height })
	_, err := os.Stat(filepath.Join(path, logDirectoryName, "blobs"))
	c.requireNoError(err)
}

func TestFullDiskIsFreedWithoutTheInitialStateFile(t *testing.T) {
	t.Parallel()
	c, disk := newCluster(t), new(sizedFileSystem)
	disk.freeBytes.Store(maxReserveBytes - 1)
	path := c.restartSuccessor(disk, func() protocol.Hash { return c.server.store.GetStatus().StateRoot })
	c.waitUntil("the deletion of the first log", func() bool {
		_, err := os.Stat(path)
		return os.IsNotExist(err)
	})
	c.requireValue(0, "second")
}
