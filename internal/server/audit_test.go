package server

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// saveLog reports, as each aggregator, a commitment of at least size, and waits until target knows that it is saved.
func (c *testCluster) saveLog(target *testReplica, size uint64) {
	ledger := c.dialLedger()
	var head protocol.TreeHead
	c.waitForLedger(ledger, func(state *contract.LogState) bool {
		head = state.LatestCommitment().TreeHead
		return head.Size >= size
	})
	waitUntil(c, "the log is saved", func() bool {
		for index := range c.genesis.Log.AggregatorGroups[0] {
			report := protocol.Transaction{Report: &protocol.Report{Held: &head}}
			_ = ledger.Submit(c.Context(), report.Seal(c.genesis.ID(), c.log.ID, protocoltest.NewKey(fmt.Sprint("aggregator", index)))) // A repeated report is refused.
		}
		return getSavedSize(target) >= size
	})
}

func getSavedSize(target *testReplica) uint64 {
	if view := target.running.ledger.view.Load(); view != nil {
		return view.final.Progress.Saved.Size
	}
	return 0
}

// appendOffline adds a batch with write, and then tickCount ticks, to the disk of a stopped replica.
func (c *testCluster) appendOffline(target *testReplica, write protocol.WriteWithValue, tickCount int) {
	store, err := directory.Open(directory.Options{Path: filepath.Join(target.config.DataDirectory, "directory"), Log: c.log})
	testutil.RequireNoError(c, err)
	_, err = store.Sequence(directory.Batch{Writes: []protocol.WriteWithValue{write}}, directory.Commit{})
	for range tickCount {
		_, tickErr := store.Sequence(directory.Batch{}, directory.Commit{})
		err = errors.Join(err, tickErr)
	}
	testutil.RequireNoError(c, errors.Join(err, store.Close()))
}

// The newest disk is self-consistent, so its copies would confirm its roots.
func TestWrongSnapshotIsNotLoaded(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for _, name := range []string{"forged write", "other branch", "other branch during a ledger outage"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 0)
			exporter, importers, client := c.replicas[0], c.replicas[1:], &session{cluster: c}
			restoreImporters := c.backUpDuringRestart(importers...)
			c.stop(exporter)
			restoreOld := c.backUpDisks(exporter)
			c.start(exporter)
			c.waitUntilServing(c.replicas...)
			c.saveLog(exporter, client.requireWrite(exporter, c.makeOwnerWrite("key", 1, []byte("saved"))).Index+1)
			c.stopAll()
			restoreCurrent := c.backUpDisks(exporter)
			write := c.makeOwnerWrite("other", 1, []byte("wrong"))
			if name == "forged write" {
				write.Write.Signature[0] ^= 1
			} else {
				restoreOld()
			}
			const tickCount = 1000
			c.appendOffline(exporter, write, tickCount)
			c.deleteRaftLog(exporter)
			restoreImporters()
			c.start(exporter)
			c.waitUntilListening(exporter)
			waitUntil(t, "the exporter knows the saved head", func() bool { return getSavedSize(exporter) > 0 })
			if name == "other branch during a ledger outage" {
				c.stopLedger()
			}
			c.start(importers...)
			c.findLeader()
			c.requireRefusal(2*recovery.GracePeriod+time.Second, c.replicas...)
			for _, importer := range importers {
				if c.waitUntilListening(importer); importer.running.store.Size() >= tickCount {
					t.Fatalf("%s loaded a snapshot of size %d", importer.config.DataDirectory, importer.running.store.Size())
				}
			}

			c.stopAll()
			restoreCurrent()
			c.start(c.replicas...)
			c.waitUntilServing(c.replicas...)
			client.requireValue(importers[0], "key", []byte("saved"))
		})
	}
}

// waitUntilListening returns once the fields of target.running are set.
func (c *testCluster) waitUntilListening(target *testReplica) {
	waitUntil(c, target.config.DataDirectory+" has started", func() bool { return c.getStatus(target).PublicKey == target.key })
}

// With the ledger down and its entries since the saved head missing, the exporter has no link to offer.
func TestUnlinkedSnapshotIsLoadedAfterTimeout(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.writeLongLog(c.replicas[0])
	c.blockInboundRoutes(c.replicas, routeHistory)
	for _, target := range c.replicas {
		if target == c.replicas[2] {
			c.stopLedger()
		}
		c.stop(target)
		c.wipeDisk(target)
		c.start(target)
		c.waitUntilServing(c.replicas...)
	}
	(&session{cluster: c}).requireValue(c.replicas[2], "long/0/0", []byte("value"))
}

func TestConvictedLogIsCopiedFromAnyBranch(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	exporter := c.replicas[0]
	c.stop(exporter)
	restoreOld := c.backUpDisks(exporter)
	c.start(exporter)
	c.waitUntilServing(c.replicas...)
	c.saveLog(exporter, (&session{cluster: c}).requireWrite(exporter, c.makeOwnerWrite("key", 1, []byte("saved"))).Index+1)
	sign := func(root protocol.Hash) protocol.Checkpoint {
		return c.log.SignCheckpoint(protocol.TreeHead{Size: 1, Root: root}, protocoltest.NewKey("server"))
	}
	evidence := protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: sign(protocol.Hash{1}), Larger: sign(protocol.Hash{2})}}
	ledger, transaction := c.dialLedger(), protocol.Transaction{Evidence: &evidence}.Seal(c.genesis.ID(), c.log.ID, ownerKey)
	waitUntil(t, "the conviction is final", func() bool {
		_ = ledger.Submit(t.Context(), transaction) // Repeated evidence is refused.
		return exporter.running.ledger.view.Load().final.Progress.Convicted
	})
	c.stopAll()
	restoreOld()
	c.appendOffline(exporter, c.makeOwnerWrite("key", 1, []byte("other branch")), 1000)
	c.wipeDisk(c.replicas[1:]...)
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	(&session{cluster: c}).requireValue(c.replicas[2], "key", []byte("other branch"))
}

func TestServerStateOutlastsTheLedgerButNotARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	target := c.replicas[0]
	var state api.ServerState
	fetchState := func() error {
		return transport.CallWire(t.Context(), target.client, protocol.RouteServerState, new(wire.Empty), &state)
	}
	waitUntil(t, "the server knows a final block", func() bool { return fetchState() == nil })
	c.stopLedger()
	index := (&session{cluster: c}).requireWrite(target, c.makeOwnerWrite("key", 1, []byte("value"))).Index
	testutil.RequireNoError(t, errors.Join(fetchState(), state.Final.Verify(c.genesis, nil), c.log.VerifyCheckpoint(state.Checkpoint)))
	if state.Checkpoint.Size <= index {
		t.Errorf("the checkpoint has size %d; expected one above %d", state.Checkpoint.Size, index)
	}
	c.stop(target)
	c.start(target)
	c.waitUntilServing(target)
	waitUntil(t, "the restarted server refuses", func() bool { return protocol.HasCode(fetchState(), protocol.CodeUnavailable) })
}
