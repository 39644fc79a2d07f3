// Package cheat holds the test doubles of a dishonest provider, client and
// aggregator. They act on the devnet of one simulated run, with its keys, over
// real sockets, and each cheat is scored by its own final conviction or verdict.
package cheat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// A trial times out after timeoutEpochs epochs plus timeoutMargin plus Options.FaultDuration.
const (
	timeoutEpochs = 8
	timeoutMargin = time.Minute
)

// kind says how a cheat is set up and what the audit must conclude.
type kind struct {
	// prepare returns the rest of the cheat, or nil if it has already begun.
	prepare func(context.Context, *trial) (action, error)
	// expectedOutcome is Consistent for a cheat that must change no verdict.
	expectedOutcome protocol.Outcome
}

var kinds = map[scenario.CheatKind]kind{
	scenario.CheatStaleRead:              {prepareStaleRead, protocol.Convicted},
	scenario.CheatPaddedBranch:           {prepareStaleRead, protocol.Convicted},
	scenario.CheatRollback:               {prepareRollback, protocol.Convicted},
	scenario.CheatHiddenRollback:         {prepareHiddenRollback, protocol.Convicted},
	scenario.CheatFalseNotFound:          {prepareFalseNotFound, protocol.Convicted},
	scenario.CheatForgeValue:             {prepareForgeValue, protocol.Convicted},
	scenario.CheatStallVictim:            {prepareStallVictim, protocol.Convicted},
	scenario.CheatSplitView:              {prepareSplitView, protocol.Convicted},
	scenario.CheatReorderWrites:          {prepareReorderWrites, protocol.Convicted},
	scenario.CheatDropWrite:              {prepareDropWrite, protocol.Convicted},
	scenario.CheatInvalidStateRoot:       {prepareInvalidStateRoot, protocol.Convicted},
	scenario.CheatEquivocateCommitment:   {prepareEquivocateCommitment, protocol.Convicted},
	scenario.CheatLosingBranchCommitment: {prepareLosingBranchCommitment, protocol.Convicted},
	scenario.CheatWithholdLog:            {prepareWithholding, protocol.Unverified},
	scenario.CheatWithholdCommitment:     {prepareWithholding, protocol.Unverified},
	scenario.CheatOldCommitment:          {prepareOldCommitment, protocol.Unverified},
	scenario.CheatCensorWrite:            {prepareCensorWrite, protocol.Unverified},
	scenario.CheatFalseEvidence:          {prepareFalseEvidence, protocol.Consistent},
	scenario.CheatReplayAttestation:      {prepareReplayAttestation, protocol.Consistent},
	scenario.CheatDropAttestation:        {prepareLyingAggregator, protocol.Consistent},
	scenario.CheatLyingAggregator:        {prepareLyingAggregator, protocol.Consistent},
}

// NeedsOnlySigningKey reports whether a cheat of kind runs without control of the nodes.
func NeedsOnlySigningKey(kind scenario.CheatKind) bool {
	return kind.HasVictim() && kind != scenario.CheatHiddenRollback
}

// Options are the parts of a run that cheats act on.
type Options struct {
	Genesis    *protocol.Genesis
	Ledger     *rpc.Client
	SigningKey *protocol.PrivateKey
	// Cluster may be nil if every cheat passes NeedsOnlySigningKey.
	Cluster   *devnet.Cluster
	Generator *load.Generator
	Recorder  *history.Recorder
	// InjectFork injects and records a fork.
	InjectFork func(ctx context.Context, depth uint64, hooks ForkHooks) error
	// FaultDuration is the total duration of the run's faults, which may delay any verdict.
	FaultDuration time.Duration
	// IsOnlyCheat says that the run has one cheat.
	IsOnlyCheat bool
	// OnResult is called once for each cheat, as soon as its outcome is final or it has failed.
	OnResult func(report.Cheat)
}

// Injector runs and scores the cheats of one run. It is safe for concurrent use.
type Injector struct {
	options  Options
	genesis  *protocol.Genesis
	ledgerID protocol.Hash
	ledger   *rpc.Client
	monitor  *monitor
	provider *provider
	// aggregators has the clients of each group.
	aggregators [][]*transport.Client

	// ctx ends with Close, and with it every background task.
	ctx             context.Context
	cancel          context.CancelFunc
	backgroundTasks sync.WaitGroup
	scorers         sync.WaitGroup
	// serverTakeover holds a token while a trial impersonates a server.
	serverTakeover chan struct{}

	mutex  sync.Mutex
	trials []*trial

	faultyMutex sync.Mutex
	faulty      *lyingAggregator
}

// NewInjector starts following the ledger. The caller must call Close.
func NewInjector(options Options) (_ *Injector, err error) {
	genesis, ledger := options.Genesis, options.Ledger
	i := &Injector{options: options, genesis: genesis, ledgerID: genesis.ID(), ledger: ledger, serverTakeover: make(chan struct{}, 1)}
	if i.provider, err = newProvider(genesis, options.SigningKey); err != nil {
		return nil, err
	}
	i.aggregators = make([][]*transport.Client, len(genesis.Log.AggregatorGroups))
	for index, group := range genesis.Log.AggregatorGroups {
		if i.aggregators[index], err = newClients(group); err != nil {
			return nil, err
		}
	}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	i.monitor = &monitor{ledger: ledger, logID: i.provider.log.ID}
	i.startBackgroundTask(i.monitor.followLedger)
	return i, nil
}

// newClients does not connect, so nothing needs closing after an error.
func newClients(endpoints []protocol.Endpoint) (clients []*transport.Client, err error) {
	clients = make([]*transport.Client, len(endpoints))
	for index, endpoint := range endpoints {
		if clients[index], err = transport.NewClient(endpoint, transport.ClientOptions{Stream: true, MaxConnections: 1}); err != nil {
			return nil, err
		}
	}
	return clients, nil
}

// startBackgroundTask runs task until Close. A task that fails leaves a trial waiting, which then reports a timeout.
func (i *Injector) startBackgroundTask(task func(context.Context) error) {
	i.backgroundTasks.Go(func() { _ = task(i.ctx) })
}

// Close stops every cheat. Calls of Inject must have returned.
func (i *Injector) Close() {
	i.cancel()
	i.scorers.Wait()
	i.backgroundTasks.Wait()
	for _, connection := range append(slices.Concat(i.aggregators...), i.provider.servers...) {
		connection.Close()
	}
}

// Inject runs cheats at the same time, and returns when their clients have
// attested; the scoring continues. Cheats with DuringFork share a fork where they can.
func (i *Injector) Inject(ctx context.Context, cheats []scenario.Cheat) {
	timeout := timeoutEpochs*i.genesis.Ledger.EpochDuration() + timeoutMargin + i.options.FaultDuration
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	trials, startTime := i.addTrials(cheats), i.options.Recorder.Now()
	startScoring := func(trials ...*trial) {
		for _, t := range trials {
			i.options.Recorder.Record(&history.Cheat{Kind: t.cheat.Kind, Started: startTime, Victims: t.victims, ProtectedVictims: t.protectedVictims})
			i.scorers.Go(func() { t.finishTrial(timeout) })
		}
	}
	runTrial := func(t *trial) {
		t.runAction(ctx)
		startScoring(t)
	}
	var tasks, preparations sync.WaitGroup
	for _, t := range trials {
		// Online victims wait for each other, so that none learns of another's evidence before it is cheated.
		if t.cheat.DuringFork || t.cheat.Victim == scenario.VictimOnline {
			preparations.Go(func() { t.runPreparation(ctx) })
		} else {
			tasks.Go(func() {
				t.runPreparation(ctx)
				runTrial(t)
			})
		}
	}
	preparations.Wait()
	forkGroups := map[uint64][]*trial{}
	for _, t := range trials {
		if t.cheat.DuringFork {
			forkGroups[t.forkHeight] = append(forkGroups[t.forkHeight], t)
		} else if t.cheat.Victim == scenario.VictimOnline {
			tasks.Go(func() { runTrial(t) })
		}
	}
	for height, group := range forkGroups {
		tasks.Go(func() {
			i.runDuringFork(ctx, height, group)
			startScoring(group...)
		})
	}
	tasks.Wait()
}

func (i *Injector) addTrials(cheats []scenario.Cheat) (trials []*trial) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, cheat := range cheats {
		t := &trial{
			Injector: i, cheat: cheat, number: len(i.trials), kind: kinds[cheat.Kind],
			result: report.Cheat{Kind: cheat.Kind, DuringFork: cheat.DuringFork, Confirmation: string(cheat.Confirmation)},
		}
		if t.isExposing = t.showsOwnCheckpoint; cheat.Kind.IsByServer() {
			i.options.Generator.RecordServerCheat()
		}
		if cheat.Kind == scenario.CheatLosingBranchCommitment {
			t.cheat.DuringFork, t.result.DuringFork = false, true // it causes its own fork
		}
		i.trials, trials = append(i.trials, t), append(trials, t)
	}
	return trials
}

func (i *Injector) listTrials() []*trial {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.trials
}

func (i *Injector) hasServerCheated() bool {
	return slices.ContainsFunc(i.listTrials(), func(t *trial) bool { return t.cheat.Kind.IsByServer() })
}

// WaitForResults returns the result of every cheat once all are scored, and the checks on them. Calls of Inject must have returned.
func (i *Injector) WaitForResults(ctx context.Context) ([]report.Cheat, []check.Result, error) {
	stop := context.AfterFunc(ctx, i.cancel)
	defer stop()
	i.scorers.Wait()
	view, err := i.monitor.getView(ctx)
	if err != nil {
		return nil, nil, err
	}
	var results []report.Cheat
	var failures []error
	for _, t := range i.listTrials() {
		if results = append(results, t.result); !t.result.Passed {
			failures = append(failures, fmt.Errorf("cheat %d (%s): %s", t.number, t.cheat.Kind, t.result.Detail))
		}
	}
	return results, []check.Result{
		check.NewResult("cheats", errors.Join(failures...), "%d took effect and had the expected outcome", len(results)),
		check.NewResult("convictions", i.findUnexplainedConviction(view), "%d, each on a checkpoint that a cheat signed", len(view.convictions)),
	}, ctx.Err()
}

// findUnexplainedConviction returns an error if a conviction rests on the honest servers' checkpoints alone.
func (i *Injector) findUnexplainedConviction(view ledgerView) error {
	for _, conviction := range view.convictions {
		checkpoints := listEvidenceCheckpoints(&conviction.Evidence)
		if !slices.ContainsFunc(i.listTrials(), func(t *trial) bool { return t.hasSignedAny(checkpoints) }) {
			return fmt.Errorf("conviction %d rests on no checkpoint that a cheat signed", conviction.Number)
		}
	}
	return nil
}
