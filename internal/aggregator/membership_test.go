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

// proposeGroups returns once the ledger has accepted the proposal.
func (c *cluster) proposeGroups(groups ...protocol.AggregatorGroup) {
	next := c.genesis.Log
	next.Sequence, next.AggregatorGroups = 1, groups
	c.waitUntil("the proposal", func() bool {
		next.FirstEpoch = c.genesis.Ledger.EpochAt(c.getStatus(0).TipHeight+c.genesis.Ledger.EpochBlocks/2) + 1
		return c.ledger.Submit(c.ctx, protocol.Transaction{Configure: &next}.Seal(c.genesis.ID(), c.server.log.ID, protocoltest.NewKey("owner"))) == nil
	})
}

func (c *cluster) waitForTakeover(index int) {
	c.Helper()
	c.waitUntil("a cosignature of the new configuration", func() bool {
		status := c.getStatus(index)
		return status.ActiveSequence == 1 && status.CosignedSize > 0
	})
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
func TestNewGroupLoadsAPrunedLogAndTakesOver(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := newCluster(t)
	for index := range c.configs {
		c.configs[index].EntryRetention = time.Millisecond
	}
	c.startAggregators(0, 1, 2)
	c.proposeGroups(c.addGroup())
	for index := range 3 {
		c.waitUntil("retention", func() bool {
			return protocol.HasCode(c.callAggregator(index, protocol.RouteEntries, &protocol.EntriesRequest{}, new(protocol.EntriesResponse)), protocol.CodePruned)
		})
	}
	c.requireNoError(c.server.store.Prune(c.server.store.Size()))
	view := c.server.writeKey("key", "second")
	c.startAggregators(4, 5, 6)
	c.waitForTakeover(4)
	c.waitUntilSaved(view.Size)
	c.requireValue(4, "second")
	c.requireOutcome(c.getStatus(4).AcknowledgmentEpoch, protocol.Consistent)
}

func TestPromotedGroupCopiesTheValuesFromTheDemotedOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	c.waitUntilSaved(c.server.writeKey("key", "second").Size)
	c.proposeGroups(c.addGroup(), c.genesis.Log.AggregatorGroups[0])
	c.setServerMode(modeWithholding)
	c.startAggregators(4, 5, 6)
	c.requireValue(4, "second")
}

func TestEmptyNodeOfAConvictedLogIsNotReadyWithoutSavedValues(t *testing.T) {
	testutil.RequireLongTests(t)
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
	testutil.RequireLongTests(t)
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

func TestNewMemberIsNotReadyUntilTheReplacedOnesHandOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	c.proposeGroups(c.addGroup())
	c.startAggregators(4, 5, 6)
	c.waitUntil("the scheduled configuration", func() bool { return c.getStatus(0).Progress.ConfigurationSequence == 1 })
	c.stops[2]()
	c.stops[4]()
	c.runAggregators(4)
	c.waitForReadiness(4, reasonHandover)
	c.waitUntil("the takeover", func() bool { return c.getStatus(4).ActiveSequence == 1 })
	c.waitForReadiness(4, reasonHandover)
	c.startAggregators(2)
	c.waitForTakeover(4)
	c.waitForReadiness(4, "ok")
}
