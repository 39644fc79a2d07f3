// Package load runs a scenario's simulated clients against a cluster and
// records their history. Every client is the real SDK with its own key and
// views. A run is [New], Preload, Run, Drain and Close, in that order.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// signatureCacheCapacity holds the records of a million keys with few collisions, in 128 MiB.
	signatureCacheCapacity = 4 << 20
	progressInterval       = 5 * time.Second
	minHeavyRate           = 20_000
)

// Shard selects the share of a scenario that one process runs. The zero value is all of it.
type Shard struct{ Index, Count int }

// countOwned returns how many of the indexes below total belong to the shard.
func (s Shard) countOwned(total int) int { return (total + s.Count - 1 - s.Index) / s.Count }

// selectTrafficShard returns the share of the scheduled clients that config's shard runs. If several shards
// share a scenario with cheats, the first has none, so that its victims compete with no other client for cores and descriptors.
func selectTrafficShard(config Config) (share Shard, hasTraffic bool) {
	shard := config.Shard
	if shard.Count == 1 || len(config.Scenario.Cheats)+len(config.RemoteCheats) == 0 {
		return shard, true
	}
	return Shard{Index: max(0, shard.Index-1), Count: shard.Count - 1}, shard.Index > 0
}

// Config configures a [Generator].
type Config struct {
	Scenario *scenario.Scenario
	Genesis  *protocol.Genesis
	// SigningKey is the directory owner's key, from which the publishers' keys
	// are derived. If it is instead the key of the registered Publisher, all
	// simulated publishers sign with it and their keys start with Publisher + "/".
	SigningKey *protocol.PrivateKey
	Publisher  string
	Recorder   *history.Recorder
	Shard      Shard
	// RemoteCheats are those that another shard serves.
	RemoteCheats []scenario.Cheat
	// EndpointOverrides is that of [client.NetworkOptions].
	EndpointOverrides map[string]string
	// Progress, if set, receives a line every few seconds.
	Progress func(line string)
	// OnRecord, if set, receives each final record once, in order, when the
	// first validator reports it. It must not block.
	OnRecord func(raw api.Record, record *protocol.Record, observed history.Time)
}

// Generator is the simulated clients of one shard.
type Generator struct {
	config   Config
	scenario *scenario.Scenario
	recorder *history.Recorder
	// network is that of every client that is not independent.
	network        *client.Network
	networkOptions client.NetworkOptions
	monitor        *monitor
	keys           keySpace
	heapBudget     heapBudget

	// trafficShard and hasTraffic are the results of selectTrafficShard.
	trafficShard Shard
	hasTraffic   bool
	// publishers and readers are this shard's: element i has the global index i*trafficShard.Count + trafficShard.Index.
	publishers, readers []*Client
	counters            counters
	// lastEpoch is the largest covering epoch of an acknowledged attestation.
	lastEpoch        atomic.Uint64
	hasServerCheated atomic.Bool

	mutex sync.Mutex
	// extraClients are those outside the schedule, and extraKeys the keys that they wrote.
	extraClients []*Client
	extraKeys    map[string]bool
}

// counters count the scheduled operations.
type counters struct {
	_                                            cpu.CacheLinePad // every operation reads the Generator's other fields
	offered, shed, completed, failed, proofBytes atomic.Uint64
	sessions, connections                        atomic.Uint64
	readLatencies                                latencyWindow
	// firstError is that of the first operation to fail since the last progress line.
	firstError atomic.Pointer[error]
}

// New starts recording what each validator reports. It sends no operation.
func New(config Config) (*Generator, error) {
	config.Shard = cmp.Or(config.Shard, Shard{Count: 1})
	s, shard := config.Scenario, config.Shard
	g := &Generator{config: config, scenario: s, recorder: config.Recorder, keys: newKeySpace(s), extraKeys: map[string]bool{}}
	g.trafficShard, g.hasTraffic = selectTrafficShard(config)
	switch {
	case shard.Index < 0 || shard.Index >= shard.Count:
		return nil, fmt.Errorf("shard is %d/%d; expected I/N with 0 <= I < N", shard.Index, shard.Count)
	case s.Readers.ReadsPerSecond > 0 && s.Readers.Count < g.trafficShard.Count:
		return nil, fmt.Errorf("readers.count is %d; expected at least one reader for each of %d shards", s.Readers.Count, g.trafficShard.Count)
	case config.SigningKey == nil || !g.isOwner() && config.Publisher == "":
		return nil, errors.New("the load needs the directory owner's key, or a registered publisher's key and name (key_file and publisher in client.yaml)")
	case !g.isOwner():
		g.keys.prefix = config.Publisher + "/"
	}
	g.adviseInitialHeap()
	options := client.NetworkOptions{Transport: s.Transport, EndpointOverrides: config.EndpointOverrides}
	if s.SharedSignatureCache {
		options.SignatureCache = protocol.NewSignatureCache(min(signatureCacheCapacity, 4*s.Keys.Count+1<<16))
	}
	if g.networkOptions = options; s.Transport != client.TransportStream {
		options.MaxConnections = maxSharedConnections
	}
	var err error
	if g.network, err = client.NewNetwork(config.Genesis, options); err != nil {
		return nil, err
	}
	g.recordRun()
	if g.monitor, err = startMonitor(config); err != nil {
		g.network.Close()
		return nil, err
	}
	return g, nil
}

// getOperationRate returns the operations per second of this shard, outside bursts.
func (g *Generator) getOperationRate() float64 {
	return (g.scenario.Readers.ReadsPerSecond + g.scenario.Publishers.WritesPerSecond) / float64(g.trafficShard.Count)
}

// isHighRate reports whether the clients would delay each other by sharing this process.
func (g *Generator) isHighRate() bool { return g.getOperationRate() >= minHeavyRate }

// HasManySessions reports whether the connections of the independent clients of s would delay the victims of a cheat in their process.
func HasManySessions(s *scenario.Scenario) bool {
	return (&Generator{scenario: s, trafficShard: Shard{Count: 1}}).hasManySessions()
}

func (g *Generator) isOwner() bool {
	return g.config.SigningKey.Public() == g.config.Genesis.Log.Descriptor.Owner
}

func (g *Generator) recordRun() {
	genesis := g.config.Genesis
	g.recorder.Record(&history.Run{
		FormatVersion: protocol.FormatVersion, Scenario: g.scenario.Name, OriginUnixNanos: g.recorder.GetOrigin().UnixNano(),
		LedgerID: genesis.ID(), Ledger: genesis.Ledger, ValidatorCount: len(genesis.Validators),
		AggregatorGroupCount: len(genesis.Log.AggregatorGroups), AggregatorGroupSize: len(genesis.Log.AggregatorGroups[0]),
		ShardIndex: g.config.Shard.Index, ShardCount: g.config.Shard.Count,
		Attest: g.scenario.Readers.Attest, SharedSignatureCache: g.scenario.SharedSignatureCache,
	})
}

// Close stops all clients, without attesting, and the recording of validators' reports.
func (g *Generator) Close() {
	g.monitor.close()
	for _, created := range slices.Concat(g.listScheduledClients(), g.listExtraClients()) {
		if created != nil {
			created.closeSession()
		}
	}
	g.network.Close()
}

// RecordServerCheat makes the scheduled clients stop requiring confirmations, which a convicted log never gets.
func (g *Generator) RecordServerCheat() { g.hasServerCheated.Store(true) }

// GetPolicy returns the readers' confirmation policy.
func (g *Generator) GetPolicy() client.ConfirmationPolicy { return g.scenario.Readers.Confirmation }

func (g *Generator) getPolicyAfterCheat() client.ConfirmationPolicy {
	if g.GetPolicy() == client.ConfirmationRequire {
		return client.ConfirmationWait
	}
	return g.GetPolicy()
}

// GetTipHeight returns the greatest height that any validator has reported.
func (g *Generator) GetTipHeight() uint64 { return g.monitor.getState().tip.Height }

// WaitForEpoch returns the outcome of epoch once any validator reports it as final.
func (g *Generator) WaitForEpoch(ctx context.Context, epoch uint64) (protocol.Outcome, error) {
	state, err := g.monitor.waitUntil(ctx, func(state *ledgerState) bool { return epoch < uint64(len(state.outcomes)) })
	if err != nil {
		return 0, fmt.Errorf("wait for the verdict of epoch %d: %w", epoch, err)
	}
	return state.outcomes[epoch], nil
}

// GetHotKey returns the preloaded key that is the rank-th most popular, from 0.
func (g *Generator) GetHotKey(rank int) string { return g.keys.formatKey(rank % g.keys.keyCount) }

// GetColdKey returns the preloaded key that is the rank-th least popular, from 0.
func (g *Generator) GetColdKey(rank int) string {
	return g.keys.formatKey(g.keys.keyCount - 1 - rank%g.keys.keyCount)
}

// RecordValidatorReports records every validator's reorganizations and final
// records now. A validator forgets its reorganizations when it restarts.
func (g *Generator) RecordValidatorReports(ctx context.Context) { g.monitor.recordFinalReports(ctx) }

// GetExtraKey returns a key of a registered publisher that is not preloaded and gets no traffic.
func (g *Generator) GetExtraKey(number int) string {
	return g.keys.formatName(number%g.keys.publisherCount, "/signing-key-", number)
}

// ClientOptions configures [Generator.NewClient].
type ClientOptions struct {
	// PublisherOf, if set, gives the client the signing key of that key's publisher.
	PublisherOf string
	// ManualAttestation turns the SDK's schedule off.
	ManualAttestation bool
	// WithoutReceipts makes the client keep and upload no receipt.
	WithoutReceipts bool
	// FailsClosed leaves ContinueAfterViolation off.
	FailsClosed bool
	// EndpointOverrides, if set, gives the client connections of its own, with these overrides.
	EndpointOverrides map[string]string
	// OnAttestation, if set, is called after an attestation is recorded. It must not block.
	OnAttestation func(client.AttestationResult)
}

// NewClient returns a recorded client outside the schedule. Drain attests for it and reads back its writes.
func (g *Generator) NewClient(options ClientOptions) (*Client, error) {
	sdkOptions := client.Options{ManualAttestation: options.ManualAttestation, OnAttestation: options.OnAttestation}
	if options.WithoutReceipts {
		sdkOptions.MaxReceipts = -1
	}
	if name, _, _ := strings.Cut(options.PublisherOf, "/"); name != "" {
		sdkOptions.SigningKey = g.derivePublisherKey(name)
	}
	return g.newExtraClient(history.PhaseExtra, clientSettings{sdkOptions, options.FailsClosed, options.EndpointOverrides})
}

// newExtraClient numbers its clients after the scheduled ones, interleaved across the shards.
func (g *Generator) newExtraClient(phase history.Phase, settings clientSettings) (*Client, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := g.keys.publisherCount + g.scenario.Readers.Count + len(g.extraClients)*g.config.Shard.Count + g.config.Shard.Index
	created, err := g.newClient(index, phase, settings)
	if err == nil {
		g.extraClients = append(g.extraClients, created)
	}
	return created, err
}

// derivePublisherKey uses the owner's secret and not the seed, so that a
// scenario file does not let its readers write to the directory.
func (g *Generator) derivePublisherKey(name string) *protocol.PrivateKey {
	if !g.isOwner() {
		return g.config.SigningKey
	}
	secret, nameHash := protocol.Hash(g.config.SigningKey.Seed()), protocol.HashBytes([]byte(name))
	return protocol.NewKeyFromSeed(protocol.HashBytes(protocol.Statement("simulated-publisher", &secret, &nameHash)))
}

func (g *Generator) printProgress(format string, arguments ...any) {
	if g.config.Progress != nil {
		g.config.Progress(fmt.Sprintf(format, arguments...))
	}
}

// startProgress calls printLine every progressInterval until the returned function is called.
func startProgress(printLine func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var printer sync.WaitGroup
	printer.Go(func() { _ = wait.Repeat(ctx, progressInterval, func() error { printLine(); return nil }) })
	return func() {
		cancel()
		printer.Wait()
	}
}
