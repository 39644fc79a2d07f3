package mockprovider

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var isFull = flag.Bool("full", false, "use the default ledger parameters, run the cases that generate load, and check deadlines")

const (
	// victimKey has version 1 at the start. otherKey is never written, so no aggregator probes it.
	victimKey, otherKey = "alice/key", "other"
	paddingCount        = 1 << 40
	waitTimeout         = 4 * time.Minute
)

type cluster struct {
	*testing.T

	genesis   *protocol.Genesis
	cosigners *protocol.Cosigners
	provider  *provider
	ledger    *rpc.Client

	aggregators     [4]aggregator.Config
	stopAggregators [4]func()
	// Connections to each aggregator, without a key and with that of a server replica.
	anonymousConnections, serverConnections [4]*transport.Client

	tipHeight atomic.Uint64
	tip       atomic.Pointer[contract.LogState]
	mutex     sync.Mutex
	records   []finalRecord
}

func skipUnlessFull(t *testing.T) {
	if !*isFull {
		t.Skip("needs -full")
	}
}

// startCluster starts 4 validators, the provider and the honest aggregators. The faulty one is down until a test starts it.
func startCluster(t *testing.T) *cluster { return startClusterWithScheme(t, "http") }

// startClusterWithScheme takes the URL scheme of the faulty aggregator.
func startClusterWithScheme(t *testing.T, faultyScheme string) *cluster {
	return launchCluster(t, faultyScheme, *isFull)
}

// startClusterWithDefaultBlocks is for a test that needs an unverified epoch.
// An overdue report counts only within contract.OverdueHeightTolerance blocks, which the short ones make 240 ms.
func startClusterWithDefaultBlocks(t *testing.T) *cluster { return launchCluster(t, "http", true) }

func launchCluster(t *testing.T, faultyScheme string, hasDefaultBlocks bool) *cluster {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, directory := &cluster{T: t, genesis: protocoltest.NewGenesis(1)}, t.TempDir()
	if !hasDefaultBlocks {
		c.genesis.Ledger.BlockIntervalMillis = 60
	}
	newConfig := func(name string, endpoint *protocol.Endpoint) node.Config {
		config := node.Config{
			GenesisFile: filepath.Join(directory, "genesis.json"), KeyFile: filepath.Join(directory, name+".key"), DataDirectory: filepath.Join(directory, name),
			ListenAddress: testutil.ReserveAddress(t), PeerListenAddress: testutil.ReserveAddress(t), LogLevel: "error",
		}
		testutil.RequireNoError(t, keyfile.Create(config.KeyFile, protocoltest.NewKey(name)))
		// Only TLS identifies a registered node.
		if endpoint.URL = "https://" + config.ListenAddress; endpoint.PublicKey == faultyKey.Public() {
			endpoint.URL = faultyScheme + "://" + config.ListenAddress
		}
		return config
	}
	c.provider = newProvider(c)
	public := c.provider.public
	public.appendWrite(public.state.NewWrite("owner", victimKey, []byte("revoked later")))
	var validators [4]node.Config
	var replicas [4]*inbound.Server
	var peers []node.PeerConfig
	for index := range 4 {
		validators[index] = newConfig(fmt.Sprint("validator", index), &c.genesis.Validators[index])
		peers = append(peers, node.PeerConfig{PublicKey: c.genesis.Validators[index].PublicKey, Address: validators[index].PeerListenAddress})
		member := &c.genesis.Log.AggregatorGroups[0][index]
		c.aggregators[index].Config = newConfig(fmt.Sprint("aggregator", index), member)
		c.anonymousConnections[index], c.serverConnections[index] = c.connectTo(*member, nil), c.connectTo(*member, protocoltest.NewKey("server0"))
		replicas[index] = must(inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: protocoltest.NewKey(fmt.Sprint("server", index))}))
		c.provider.registerRoutes(replicas[index])
		c.genesis.Log.Servers[index] = replicas[index].Endpoint()
	}
	c.genesis.StartTime = time.Now().Truncate(time.Millisecond)
	c.cosigners = protocol.NewCosigners(c.genesis.ID(), public.state.Log, &c.genesis.Log)
	testutil.RequireNoError(t, os.WriteFile(validators[0].GenesisFile, must(json.Marshal(c.genesis)), 0o600))
	for index, config := range validators {
		config.Peers = peers
		c.runInBackground(replicas[index].Serve)
		c.runInBackground(func(ctx context.Context) error {
			return ledger.Run(ctx, ledger.Config{Config: config}, func(genesis *protocol.Genesis, cache *protocol.SignatureCache) api.Application {
				return contract.New(genesis, cache)
			})
		})
	}
	c.followLedger()
	for _, member := range honestMembers {
		c.startAggregator(member)
	}
	c.waitForCosigning(honestMembers...)
	return c
}

func (c *cluster) startAggregator(member int) {
	c.stopAggregators[member] = c.runInBackground(func(ctx context.Context) error { return aggregator.Run(ctx, c.aggregators[member]) })
}

// waitForCosigning returns when members have cosigned the public branch.
func (c *cluster) waitForCosigning(members ...int) {
	p := c.provider
	p.Lock()
	size := p.public.size
	p.Unlock()
	for _, member := range members {
		c.waitUntil("a cosignature", func() bool { return p.streamBranch(c.Context(), member, p.public, size) != nil })
	}
}

// startFaultyAggregator serves the routes that register adds, at the faulty member's address.
func (c *cluster) startFaultyAggregator(register func(*inbound.Server)) {
	var options inbound.ServerOptions
	if strings.HasPrefix(c.cosigners.Group[faultyMember].URL, "https:") {
		options = inbound.ServerOptions{Key: faultyKey}
	}
	listener := must(inbound.Listen(c.aggregators[faultyMember].ListenAddress, options))
	register(listener)
	c.runInBackground(listener.Serve)
}

func (c *cluster) connectTo(endpoint protocol.Endpoint, key *protocol.PrivateKey) *transport.Client {
	connection := must(transport.NewClient(endpoint, transport.ClientOptions{Stream: true, Key: key}))
	c.Cleanup(connection.Close)
	return connection
}

// newClient returns an SDK client that shares no connection with another.
func (c *cluster) newClient(options client.Options) *client.Client {
	return c.newClientOnNetwork(client.NetworkOptions{}, options)
}

func (c *cluster) newClientOnNetwork(networkOptions client.NetworkOptions, options client.Options) *client.Client {
	network := must(client.NewNetwork(c.genesis, networkOptions))
	c.Cleanup(network.Close)
	options.Confirmation = cmp.Or(options.Confirmation, client.ConfirmationWait)
	return must(network.NewClient(options))
}

func (c *cluster) runInBackground(run func(context.Context) error) (stop func()) {
	return testutil.RunInBackground(c.Context(), c, run)
}

// runRepeatedly calls run on goroutineCount goroutines, with interval between the calls of each, until the test ends.
func (c *cluster) runRepeatedly(goroutineCount int, interval time.Duration, run func(context.Context)) {
	for range goroutineCount {
		c.runInBackground(func(ctx context.Context) (err error) {
			for ; err == nil; err = wait.Sleep(ctx, interval) {
				run(ctx)
			}
			return nil
		})
	}
}

// waitUntil ends the test early if a node has stopped, or another check has failed.
func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.Helper()
	testutil.WaitUntil(c, waitTimeout, description, func() bool { return c.Failed() || isDone() })
	if c.Failed() {
		c.FailNow()
	}
}

// revokeKey deletes victimKey through the SDK, and returns a branch without that write once members have cosigned it.
func (c *cluster) revokeKey(members ...int) (stale *branch) {
	c.provider.runLocked(func() { stale = c.provider.public.clone() })
	owner := c.newClient(client.Options{SigningKey: ownerKey})
	_, err := owner.Delete(c.Context(), victimKey)
	testutil.RequireNoError(c, err)
	c.waitForCosigning(members...)
	return stale
}

func (c *cluster) newAttestation(key *protocol.PrivateKey, views ...protocol.Checkpoint) *protocol.Attestation {
	attestation := &protocol.Attestation{Log: c.cosigners.Log.ID, Operations: protocol.TreeHead{Size: 1, Root: protocol.GenerateHash()}, Views: views}
	attestation.Sign(key)
	return attestation
}

// attestAnonymously gives views to member under a new key, whatever the answer.
func (c *cluster) attestAnonymously(ctx context.Context, member int, views ...protocol.Checkpoint) {
	_ = transport.CallWire(ctx, c.anonymousConnections[member], protocol.RouteAttest, c.newAttestation(protocol.GenerateKey(), views...), new(protocol.Acknowledgment))
}

// fabricateView returns a signed checkpoint that has no log.
func (c *cluster) fabricateView(size uint64) protocol.Checkpoint {
	return c.cosigners.Log.SignCheckpoint(protocol.TreeHead{Size: size, Root: protocol.GenerateHash()}, serverKey)
}
