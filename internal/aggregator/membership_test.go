package aggregator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// addGroup prepares 4 further aggregators, and returns their endpoints.
func (c *cluster) addGroup() (group protocol.AggregatorGroup) {
	for range 4 {
		config, name := c.configs[0], fmt.Sprint("aggregator", len(c.configs))
		config.DataDirectory = filepath.Join(filepath.Dir(config.DataDirectory), name)
		config.KeyFile, config.ListenAddress = config.DataDirectory+".key", testutil.ReserveAddress(c)
		config.PeerListenAddress, config.AdminListenAddress = testutil.ReserveAddress(c), testutil.ReserveAddress(c)
		c.requireNoError(keyfile.Create(config.KeyFile, protocoltest.NewKey(name)))
		endpoint := protocol.Endpoint{URL: "http://" + config.ListenAddress, PublicKey: protocoltest.NewKey(name).Public()}
		client, err := transport.NewClient(endpoint, transport.ClientOptions{Stream: true})
		c.requireNoError(err)
		c.Cleanup(client.Close)
		c.configs, c.stops, c.clients, group = append(c.configs, config), append(c.stops, nil), append(c.clients, client), append(group, endpoint)
	}
	return group
}

// configureGroups returns the first epoch of the groups, once aggregator 0 sees that they are final.
func (c *cluster) configureGroups(groups ...protocol.AggregatorGroup) uint64 {
	next := c.genesis.Log
	next.Sequence, next.AggregatorGroups = 1, groups
	c.waitUntil("the final configuration", func() bool {
		status := c.getStatus(0)
		next.FirstEpoch = c.genesis.Ledger.EpochAt(status.TipHeight+2) + 1
		_ = c.ledger.Submit(c.ctx, protocol.Transaction{Configure: &next}.Seal(c.genesis.ID(), c.server.log.ID, protocoltest.NewKey("owner"))) // A repetition is refused.
		return status.Progress.ConfigurationSequence == 1
	})
	return c.waitForRecord(func(record *protocol.Record) bool { return record.Configuration != nil }).Configuration.FirstEpoch
}

func (c *cluster) setServerMode(mode replicaMode) {
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(mode))
	}
}

func (c *cluster) waitForReadiness(index int, expected string) {
	c.Helper()
	c.waitUntil("readiness "+expected, func() bool { return strings.HasPrefix(c.getPath(index, node.ReadinessPath), expected) })
}

func (c *cluster) waitUntilSaved(size uint64) {
	c.Helper()
	c.waitUntil("the saved write", func() bool { return c.getStatus(0).Progress.Saved.Size >= size })
}

func (c *cluster) requireValue(index int, expected string) {
	c.Helper()
	var page protocol.RecordsResponse
	c.requireNoError(transport.CallWire(c.ctx, c.clients[index], protocol.RouteRecords, &protocol.RecordsRequest{WithValues: true}, &page))
	if len(page.Records) != 1 || string(page.Records[0].Value) != expected {
		c.Fatalf("aggregator %d lists %d records; expected one with the saved value", index, len(page.Records))
	}
}

// The mock server leaves its commitments to the aggregators, and the new members have no log to prove one.
func TestNewGroupLoadsAPrunedLogAfterItsConfigurationIsInForce(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for index := range c.configs {
		c.configs[index].EntryRetention = time.Millisecond
	}
	c.startAggregators(0, 1, 2)
	firstEpoch := c.configureGroups(c.addGroup())
	c.waitUntil("the configuration in force", func() bool { return c.getStatus(0).Progress.DecidedEpochs >= firstEpoch })
	for index := range 3 {
		c.waitUntil("retention", func() bool {
			return protocol.HasCode(c.callAggregator(index, protocol.RouteEntries, &protocol.EntriesRequest{}, new(protocol.EntriesResponse)), protocol.CodePruned)
		})
	}
	c.requireNoError(c.server.store.Prune(c.server.store.Size()))
	view := c.server.writeKey("key", "second")
	c.startAggregators(4, 5, 6)
	c.waitUntilSaved(view.Size)
	c.requireValue(4, "second")
	c.requireOutcome(c.getStatus(4).AcknowledgmentEpoch, protocol.Consistent)
}

func TestPromotedGroupCopiesTheValuesFromTheDemotedOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	c.waitUntilSaved(c.server.writeKey("key", "second").Size)
	firstEpoch := c.configureGroups(c.addGroup(), c.genesis.Log.AggregatorGroups[0])
	for index := range 3 {
		c.waitUntil("the configuration in force", func() bool { return c.getStatus(index).Progress.DecidedEpochs >= firstEpoch })
	}
	c.setServerMode(modeWithholding)
	c.startAggregators(4, 5, 6)
	c.requireValue(4, "second")
}

func TestEmptyNodeOfAConvictedLogIsNotReadyWithoutSavedValues(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	forked := c.server.forkLog().AppendTick(protocol.Hash{1})
	c.waitUntilSaved(c.server.writeKey("key", "second").Size)
	c.sendAttestation(c.newAttestation(1, forked), 0)
	c.waitUntil("the conviction", func() bool { return c.getStatus(0).ConvictionCount > 0 })
	c.setServerMode(modeWithholdingValues)
	for index := range 3 {
		c.stops[index]()
	}
	c.requireNoError(errors.Join(os.RemoveAll(c.configs[1].DataDirectory), os.RemoveAll(c.configs[2].DataDirectory)))
	c.runAggregators(1, 2, 3)
	c.waitForReadiness(3, "fetching the saved values")
	c.startAggregators(0)
	c.waitForReadiness(3, "ok")
	c.requireValue(3, "second")
}

func TestNodeWithoutAValueIsNotReadyAndSavesNothing(t *testing.T) {
	t.Parallel()
	c, value := newCluster(t), strings.Repeat("v", directory.MaxInlineValueBytes+1)
	c.startAggregators(0, 1, 2)
	c.waitUntilSaved(c.server.writeKey("key", value).Size)
	c.stops[2]()
	c.requireNoError(os.RemoveAll(filepath.Join(c.configs[2].DataDirectory, "generation-0", "log", "blobs")))
	c.startAggregators(2)
	c.requireValue(2, value)

	// The running nodes lose every copy, and find that at the next request.
	c.setServerMode(modeWithholdingValues)
	for index := range 3 {
		c.requireNoError(os.Remove(filepath.Join(c.configs[index].DataDirectory, "generation-0", "log", "blobs", protocol.HashBytes([]byte(value)).String())))
	}
	for index := range 3 {
		if transport.CallWire(c.ctx, c.clients[index], protocol.RouteRecords, &protocol.RecordsRequest{WithValues: true}, new(protocol.RecordsResponse)) == nil {
			t.Fatalf("aggregator %d lists a deleted value", index)
		}
	}
	c.waitForReadiness(0, "fetching 1 values")
	view := c.server.editLog(func(*protocoltest.Log) {})
	c.waitUntil("the replay", func() bool { return c.getStatus(0).Replayed.Size >= view.Size })
	height := c.getStatus(0).TipHeight + c.genesis.Ledger.EpochBlocks/2
	c.waitUntil("half an epoch", func() bool { return c.getStatus(0).FinalHeight >= height })
	if saved := c.getStatus(0).Progress.Saved; saved.Size >= view.Size {
		t.Fatalf("size %d is saved although no aggregator has its value", saved.Size)
	}
	c.setServerMode(modeServing)
	c.waitUntilSaved(view.Size)
	c.requireValue(0, value)
}

func TestNodeIsNotReadyWhileItsConfigurationHasNotStarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	c.configureGroups(c.genesis.Log.AggregatorGroups[0], c.addGroup())
	c.waitForReadiness(0, reasonAwaitingStart)
	c.startAggregators(4, 5, 6)
	c.waitForReadiness(0, "ok")
}
