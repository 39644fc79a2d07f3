package server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const testTimeout = 30 * time.Second

var isStrict = flag.Bool("strict", false, "retry no timeout or missing leader, and drop no probes; this needs spare cores")

// testCluster is a set of replicas, four validators and four mock aggregators, on loopback sockets and real files.
type testCluster struct {
	testing.TB
	directory   string
	genesis     *protocol.Genesis
	log         *protocol.Log
	replicas    []*testReplica
	aggregators []*mockAggregator
	// drainTimeout is 0 unless a test sets it, so that a stop is a crash.
	drainTimeout time.Duration
	// largestView is the mock aggregators' answer.
	largestView atomic.Pointer[protocol.Checkpoint]
	stopLedger  func()
}

type testReplica struct {
	config Config
	key    protocol.PublicKey
	client *transport.Client
	cancel context.CancelFunc
	exited chan error
	// running is the replica of the latest start.
	running *replica
	// processID is that of the latest launchProcesses.
	processID int
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	testutil.WaitUntil(t, testTimeout, description, isDone)
}

// startCluster starts voterCount voters and readReplicaCount read replicas, and waits until all serve.
func startCluster(t testing.TB, voterCount, readReplicaCount int, options ...func(*Config)) *testCluster {
	c := newCluster(t, voterCount, readReplicaCount, options...)
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	return c
}

// newCluster starts everything but the replicas.
func newCluster(t testing.TB, voterCount, readReplicaCount int, options ...func(*Config)) *testCluster {
	return newClusterWithGenesis(t, protocoltest.NewGenesis(1), voterCount, readReplicaCount, options...)
}

func newClusterWithGenesis(t testing.TB, genesis *protocol.Genesis, voterCount, readReplicaCount int, options ...func(*Config)) *testCluster {
	c := &testCluster{TB: t, directory: t.TempDir(), genesis: genesis}
	c.log = protocol.NewLog(c.genesis.Log.Descriptor, protocol.NewSignatureCache(1<<16))
	c.genesis.Devnet, c.genesis.StartTime, c.genesis.Ledger.BlockIntervalMillis = true, time.Now().Truncate(time.Millisecond), 100
	c.startAuditNodes()
	testutil.RequireNoError(t, keyfile.Create(c.getPath("signing.key"), protocoltest.NewKey("server")))
	t.Cleanup(c.stopAll)
	for range voterCount + readReplicaCount {
		c.addReplica(options...)
	}
	c.configure(c.replicas, c.replicas[:voterCount])
	return c
}

func (c *testCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *testCluster) makeNodeConfig(name string) node.Config {
	testutil.RequireNoError(c, keyfile.Create(c.getPath(name+".key"), protocoltest.NewKey(name)))
	config := node.Config{
		GenesisFile: c.getPath("genesis.json"), KeyFile: c.getPath(name + ".key"), DataDirectory: c.getPath(name),
		ListenAddress: testutil.ReserveAddress(c), PeerListenAddress: testutil.ReserveAddress(c), AdminListenAddress: testutil.ReserveAddress(c),
		LogLevel: "error", ControlKey: protocoltest.NewKey("control").Public(),
	}
	config.SetTrafficFilter(netfault.NewFilter)
	return config
}

func (c *testCluster) startLedger() {
	var configs []node.Config
	var peers []node.PeerConfig
	for index := range c.genesis.Validators {
		config := c.makeNodeConfig(fmt.Sprint("validator", index))
		c.genesis.Validators[index].URL = "https://" + config.ListenAddress
		configs, peers = append(configs, config), append(peers, node.PeerConfig{PublicKey: c.genesis.Validators[index].PublicKey, Address: config.PeerListenAddress})
	}
	encoded, err := json.Marshal(c.genesis)
	testutil.RequireNoError(c, err)
	testutil.RequireNoError(c, os.WriteFile(c.getPath("genesis.json"), encoded, 0o600))
	ctx, cancel := context.WithCancel(c.Context())
	var validators sync.WaitGroup
	c.stopLedger = func() { cancel(); validators.Wait() }
	c.Cleanup(c.stopLedger)
	for _, config := range configs {
		config.Peers = peers
		validators.Go(func() {
			newContract := func(genesis *protocol.Genesis, cache *protocol.SignatureCache) api.Application {
				return contract.New(genesis, cache)
			}
			if err := ledger.Run(ctx, ledger.Config{Config: config}, newContract); err != nil {
				c.Error(err)
			}
		})
	}
}

func (c *testCluster) addReplica(options ...func(*Config)) *testReplica {
	name := fmt.Sprint("replica", len(c.replicas))
	added := &testReplica{key: protocoltest.NewKey(name).Public()}
	added.config = Config{Config: c.makeNodeConfig(name), SigningKeyFile: c.getPath("signing.key"), CacheBytes: 64 << 20, RaftLogBytes: 4 << 20}
	added.config.WatchFile(c.getPath(name + ".yaml"))
	for _, option := range options {
		option(&added.config)
	}
	added.client = c.dial(added, transport.ClientOptions{Stream: true})
	c.replicas = append(c.replicas, added)
	return added
}

func (c *testCluster) dial(target *testReplica, options transport.ClientOptions) *transport.Client {
	client, err := transport.NewClient(protocol.Endpoint{URL: "https://" + target.config.ListenAddress, PublicKey: target.key}, options)
	testutil.RequireNoError(c, err)
	c.Cleanup(client.Close)
	return client
}

// configure writes the next membership version into the configuration file of each member.
func (c *testCluster) configure(members, voters []*testReplica) {
	version := members[0].config.MembershipVersion + 1
	for _, member := range members {
		config := &member.config
		config.MembershipVersion, config.Peers, config.Voters = version, nil, nil
		for _, peer := range members {
			config.Peers = append(config.Peers, node.PeerConfig{PublicKey: peer.key, Address: peer.config.PeerListenAddress})
		}
		for _, voter := range voters {
			config.Voters = append(config.Voters, voter.key)
		}
		encoded, err := yaml.Marshal(config)
		testutil.RequireNoError(c, err)
		testutil.RequireNoError(c, os.WriteFile(config.watchedFile, encoded, 0o600))
	}
}

func (c *testCluster) start(targets ...*testReplica) {
	for _, target := range targets {
		ctx, cancel := context.WithCancel(context.Background())
		running, exited := newReplica(target.config, c.drainTimeout), make(chan error, 1)
		target.running, target.cancel, target.exited = running, cancel, exited
		go func() { exited <- running.serve(ctx) }()
	}
}

func (c *testCluster) stop(targets ...*testReplica) {
	for _, target := range targets {
		if target.exited != nil {
			target.cancel()
			if err := c.waitForExit(target); err != nil {
				c.Errorf("%s: %v", target.config.DataDirectory, err)
			}
		}
	}
}

func (c *testCluster) stopAll() { c.stop(c.replicas...) }

func (c *testCluster) waitForExit(target *testReplica) error {
	select {
	case err := <-target.exited:
		target.exited = nil
		return err
	case <-time.After(testTimeout):
		_ = pprof.Lookup("goroutine").WriteTo(c.Output(), 1)
		c.Fatalf("timeout: exit of %s", target.config.DataDirectory)
		return nil
	}
}

func (c *testCluster) getPage(target *testReplica, path string) ([]byte, error) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, "https://"+target.config.ListenAddress+path, nil)
	testutil.RequireNoError(c, err)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	return body, errors.Join(err, response.Body.Close())
}

// getStatus returns a Status with a Reason if the replica does not answer.
func (c *testCluster) getStatus(target *testReplica) (status Status) {
	body, err := c.getPage(target, StatusPath)
	if err != nil {
		return Status{Reason: err.Error()}
	}
	testutil.RequireNoError(c, json.Unmarshal(body, &status))
	return status
}

func (c *testCluster) waitUntilServing(targets ...*testReplica) {
	c.Helper()
	for _, target := range targets {
		c.waitForServingStatus(target)
	}
}

func (c *testCluster) waitForServingStatus(target *testReplica) {
	c.Helper()
	var status Status
	isServing := func() bool { return status.Reason == "" && status.Leader != protocol.PublicKey{} }
	defer func() {
		if !isServing() {
			c.Logf("its last status is %+v", status)
		}
	}()
	waitUntil(c, target.config.DataDirectory+" serves", func() bool { status = c.getStatus(target); return isServing() })
}

// dropProbes is for a test whose fault needs the roles to stay. Without probes, no leader hands over, however busy the machine is.
func dropProbes(config *Config) {
	if *isStrict {
		return
	}
	config.SetTrafficFilter(func(n *node.Node) node.TrafficFilter { return probeFilter{netfault.NewFilter(n)} })
}

type probeFilter struct{ node.TrafficFilter }

func (f probeFilter) FilterInbound(key protocol.PublicKey, route string) error {
	if route == replication.RouteProbe {
		return protocol.Errorf(protocol.CodeNotFound, "route %s is disabled", route)
	}
	return f.TrafficFilter.FilterInbound(key, route)
}

// findLeader returns the leader and the other replicas.
func (c *testCluster) findLeader() (leader *testReplica, others []*testReplica) {
	index := -1
	waitUntil(c, "a leader is elected", func() bool {
		index = slices.IndexFunc(c.replicas, func(next *testReplica) bool { return c.getStatus(next).Role == RoleLeader })
		return index >= 0
	})
	return c.replicas[index], slices.Delete(slices.Clone(c.replicas), index, index+1)
}

func (c *testCluster) wipeDisk(targets ...*testReplica) {
	for _, target := range targets {
		testutil.RequireNoError(c, os.RemoveAll(target.config.DataDirectory))
	}
}

// backUpDisks copies the data of stopped replicas and returns the function that restores it.
func (c *testCluster) backUpDisks(targets ...*testReplica) (restore func()) {
	backup := c.TempDir()
	for index, target := range targets {
		testutil.RequireNoError(c, os.CopyFS(filepath.Join(backup, fmt.Sprint(index)), os.DirFS(target.config.DataDirectory)))
	}
	return func() {
		c.wipeDisk(targets...)
		for index, target := range targets {
			testutil.RequireNoError(c, os.CopyFS(target.config.DataDirectory, os.DirFS(filepath.Join(backup, fmt.Sprint(index)))))
		}
	}
}

// setFaults returns how many calls and messages target has blocked since its start.
func (c *testCluster) setFaults(target *testReplica, faults netfault.Faults) uint64 {
	control, err := node.NewControlClient(protocoltest.NewKey("control"), node.PeerConfig{PublicKey: target.key, Address: target.config.PeerListenAddress})
	testutil.RequireNoError(c, err)
	defer control.Close()
	blockedCount, err := netfault.SetFaults(c.Context(), control, faults)
	testutil.RequireNoError(c, err)
	return blockedCount
}

// dialAsPeer connects to target's peer port with the key of source.
func (c *testCluster) dialAsPeer(source, target *testReplica) *transport.Peer {
	key, err := keyfile.Load(source.config.KeyFile)
	testutil.RequireNoError(c, err)
	peer, err := transport.NewPeer(key, target.key, target.config.PeerListenAddress, transport.ClientOptions{})
	testutil.RequireNoError(c, err)
	c.Cleanup(peer.Close)
	return peer
}
