// Package simulation runs a scenario from start to end: a local cluster, the
// load, the scheduled faults and cheats, the checks, and the output directory.
package simulation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// Options configures Run. Callbacks may be nil, are called one at a time, and must not block.
type Options struct {
	Scenario *scenario.Scenario
	// ScenarioPath is the file of Scenario, for further load processes.
	ScenarioPath string
	// OutputDirectory is created if it is absent. It must pass CheckOutputDirectory.
	OutputDirectory string
	// WritesHistory adds history.jsonl to the output.
	WritesHistory bool
	// WritesProfiles adds the CPU profile of each node and of the clients during the load.
	WritesProfiles bool
	// DelaysCheats holds every cheat back until an epoch with traffic has its final verdict.
	DelaysCheats bool

	OnProgress func(line string)
	// OnReady receives the genesis once every node is ready.
	OnReady func(*protocol.Genesis)
	// OnRecord receives each final record once.
	OnRecord func(*protocol.Record)
	// OnCheat receives each cheat as soon as its outcome is final; later checks may still fail it.
	OnCheat func(report.Cheat)
}

// run is the state of one call of Run, or of RemoteInjection.Run, which has no cluster.
type run struct {
	Options
	cluster   *devnet.Cluster
	recorder  *history.Recorder
	generator *load.Generator
	injector  *cheat.Injector
	runFault  func(context.Context, devnet.Fault) (devnet.Observation, error)
	// generator runs the first of shardCount shards, and shards the others.
	shardCount, trafficShardCount int
	shards                        []*shardProcess
	shardExits                    errgroup.Group

	callbackMutex sync.Mutex
	// forkMutex keeps a scheduled fork and a cheat's fork apart.
	forkMutex   sync.Mutex
	faultsMutex sync.Mutex
	faultErrors []error
	faultCount  int
	// cpuSamples are from the start of the load, the end of each epoch's duration, and the end of the load.
	cpuSamples []map[deployment.Role]float64
}

// Run runs options.Scenario and writes the output directory. A failed check is
// in the report; an error means that the run could not be completed.
func Run(ctx context.Context, options Options) (_ *report.Report, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer func() {
		if cause := context.Cause(ctx); err != nil && cause != nil {
			err = cause
		}
	}()
	if err := prepareOutputDirectory(options.OutputDirectory); err != nil {
		return nil, err
	}
	r := &run{Options: options}
	defer func() { err = errors.Join(err, os.RemoveAll(r.getPath(devnet.NodesDirectoryName))) }()
	if err := r.startCluster(ctx, cancel); err != nil {
		return nil, err
	}
	defer r.cluster.Stop()
	invokeCallback(r, r.OnReady, r.cluster.Genesis)
	historyPath := ""
	if r.WritesHistory {
		historyPath = r.getPath(history.FileName)
	}
	if r.recorder, err = history.NewRecorder(historyPath); err != nil {
		return nil, err
	}
	defer func() { _, _ = r.recorder.Close() }() // buildReport reports the error of a completed run
	cheats, checks, err := r.runClients(ctx)
	if err != nil {
		return nil, err
	}
	checks = append(checks, r.checkFaults(), r.writeVerdictFiles(ctx))
	r.cluster.Stop()
	if err := errors.Join(ctx.Err(), r.cluster.CheckExits()); err != nil {
		return nil, err
	}
	return r.buildReport(cheats, checks)
}

func (r *run) getPath(name string) string { return filepath.Join(r.OutputDirectory, name) }

// invokeCallback calls callback unless it is nil.
func invokeCallback[T any](r *run, callback func(T), argument T) {
	if callback != nil {
		r.callbackMutex.Lock()
		defer r.callbackMutex.Unlock()
		callback(argument)
	}
}

func (r *run) printProgress(format string, arguments ...any) {
	invokeCallback(r, r.OnProgress, fmt.Sprintf(format, arguments...))
}

func (r *run) startCluster(ctx context.Context, onUnexpectedExit func(error)) (err error) {
	s := r.Scenario
	r.printProgress("starting %d validators, %d servers, %d edges and %d aggregators",
		s.Validators, s.CountNodes(scenario.RoleServer), s.Servers.Edges, s.CountNodes(scenario.RoleAggregator))
	r.cluster, err = devnet.Start(ctx, devnet.Options{
		Directory: r.OutputDirectory, LogDirectory: r.getPath(logsDirectoryName),
		ValidatorCount: s.Validators, ServerCount: s.Servers.Voters, ReadReplicaCount: s.Servers.Replicas, EdgeCount: s.Servers.Edges,
		AggregatorGroupCount: s.Aggregators.Groups, AggregatorGroupSize: s.Aggregators.Count,
		Settings: deployment.Settings{
			Ledger: deployment.Ledger(s.Ledger), Plaintext: !s.TLS,
			TickInterval: s.Servers.TickInterval, SignsUnconfirmed: s.Servers.SignsUnconfirmed, Retention: s.Retention,
		},
		ProxiesServers: needsProxies(s), OnUnexpectedExit: onUnexpectedExit,
	})
	return err
}

// runClients preloads, runs the load with its faults and cheats, drains, and returns the scored cheats.
func (r *run) runClients(ctx context.Context) (_ []report.Cheat, _ []check.Result, err error) {
	if err := deployment.CreateFile(r.getPath(deployment.GenesisFileName), r.cluster.Genesis); err != nil {
		return nil, nil, err
	}
	if r.shardCount, r.trafficShardCount, err = countShards(r.Scenario); err == nil {
		err = r.startShards(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	r.generator, err = load.New(load.Config{
		Shard:    load.Shard{Count: r.shardCount},
		Scenario: r.Scenario, Genesis: r.cluster.Genesis, SigningKey: r.cluster.OwnerKey, Recorder: r.recorder,
		Progress: func(line string) { r.printProgress("%s", line) },
		OnRecord: func(_ api.Record, record *protocol.Record, _ history.Time) { invokeCallback(r, r.OnRecord, record) },
	})
	if err != nil {
		return nil, nil, err
	}
	defer r.generator.Close()
	r.runFault = r.cluster.Inject
	if err := r.startInjector(cheat.Options{Cluster: r.cluster, Genesis: r.cluster.Genesis, Ledger: r.cluster.Ledger, SigningKey: r.cluster.SigningKey}); err != nil {
		return nil, nil, err
	}
	defer r.injector.Close()
	if err := r.generator.Preload(ctx); err != nil {
		return nil, nil, fmt.Errorf("preload: %w", err)
	}
	for _, shard := range r.shards {
		if err := shard.waitForPreload(); err != nil {
			return nil, nil, err
		}
	}
	if err := r.runLoad(ctx); err != nil {
		return nil, nil, err
	}
	if err := errors.Join(r.generator.Drain(ctx), r.shardExits.Wait()); err != nil {
		return nil, nil, fmt.Errorf("drain: %w", err)
	}
	return r.injector.WaitForResults(ctx)
}

// runLoad returns when the traffic, every fault and every cheat's actions have ended.
func (r *run) runLoad(ctx context.Context) error {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(countShardCores(r.trafficShardCount)))
	if r.Scenario.Servers.HavePriority {
		if err := r.cluster.PrioritizeServers(); err != nil {
			return fmt.Errorf("servers.have_priority: %w", err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	r.cpuSamples = append(r.cpuSamples, r.cluster.GetCPUSeconds())
	start := time.Now()
	for _, shard := range r.shards {
		r.shardExits.Go(func() error { return shard.runLoad(start) })
	}
	group.Go(func() error { return r.generator.Run(ctx, start) })
	group.Go(func() error { return r.sampleCPU(ctx, start) })
	if r.WritesProfiles {
		group.Go(func() error { return r.writeProfiles(ctx) })
	}
	r.scheduleFaults(ctx, group, start)
	r.scheduleCheats(ctx, group, start)
	return group.Wait()
}

func (r *run) sampleCPU(ctx context.Context, start time.Time) error {
	ledger := r.cluster.Genesis.Ledger
	for elapsed := time.Duration(0); elapsed < r.Scenario.Duration; {
		elapsed = min(elapsed+ledger.EpochDuration(), r.Scenario.Duration)
		if err := sleepUntil(ctx, start.Add(elapsed)); err != nil {
			return err
		}
		r.cpuSamples = append(r.cpuSamples, r.cluster.GetCPUSeconds())
	}
	return nil
}

// subtractCPU returns the nodes' CPU time between two of cpuSamples.
func (r *run) subtractCPU(firstIndex, lastIndex int) report.CPU {
	subtract := func(role deployment.Role) float64 {
		return r.cpuSamples[lastIndex][role] - r.cpuSamples[firstIndex][role]
	}
	return report.CPU{
		Server: subtract(deployment.RoleServer), Edge: subtract(deployment.RoleEdge),
		Aggregator: subtract(deployment.RoleAggregator), Validator: subtract(deployment.RoleValidator),
	}
}

func (r *run) buildReport(cheats []report.Cheat, checks []check.Result) (*report.Report, error) {
	recorded, err := r.recorder.Close()
	if err != nil {
		return nil, err
	}
	r.printProgress("checking the history")
	for _, shard := range r.shards {
		if err := shard.mergeHistory(recorded); err != nil {
			return nil, err
		}
	}
	result := report.Build(recorded, check.Options{})
	result.SetNodeCPU(r.subtractCPU(0, len(r.cpuSamples)-1))
	for index := range len(r.cpuSamples) - 1 {
		result.CPUSecondsPerEpoch = append(result.CPUSecondsPerEpoch, r.subtractCPU(index, index+1))
	}
	result.SetCheats(cheats)
	result.AddChecks(append(checks, check.CompareExpectation(recorded, r.Scenario.Expect))...)
	if minFraction := r.Scenario.GetMinCompletedFraction(); minFraction > 0 {
		result.AddChecks(check.CompareCompletion(result.Operations.Completed, result.Operations.Offered, minFraction))
	}
	return result, result.Write(r.getPath(report.FileName))
}

func sleepUntil(ctx context.Context, instant time.Time) error {
	return wait.Sleep(ctx, time.Until(instant))
}
