package aggregator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/logconfig"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/relay"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	signatureCacheCapacity = 1 << 16
	tickInterval           = 20 * time.Millisecond
	syncIntervalBlocks     = 2
)

type aggregator struct {
	configurations *logconfig.Cache
	takeovers      *logconfig.Takeovers
	config         Config
	node           *node.Node
	cache          *protocol.SignatureCache
	ledger         *rpc.Client
	ledgerID       protocol.Hash
	identity       *protocol.Log
	log            *replayedLog
	writes         *writeIndex
	database       *database
	proofs         *proofSource
	earlierLogs    []*earlierLog
	intake         *intake
	metrics        *metrics
	// relay serves the clients whose provider does not, so that each needs a key exchange with only one aggregator.
	relay     *relay.Relay
	startTime time.Time

	// ctx ends when the aggregator stops. stop ends it with the cause.
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	callCounts sync.Map // of callClass to *atomic.Int64

	ledgerView    wait.Value[*ledgerView]
	isLogUnlisted atomic.Bool
	// attestationShareBytes is the latest result of getAttestationShare.
	attestationShareBytes atomic.Int64
	progress              wait.Value[*progress]
	lastVerdict           atomic.Pointer[VerdictStatus]
	status                atomic.Pointer[audit.Status]
	cosigning             atomic.Pointer[cosigningState]
	cosignWaiters         cosignWaiters
	probeKeys             probeKeys
	peerBudgets           sync.Map // of peerRoute to *rate.Limiter

	receiptQueue receiptQueue
	mutex        sync.Mutex // guards the fields below
	core         *audit.Core
	archive      *archive
}

// Run runs an aggregator until ctx ends, and then returns nil. It returns an
// error if it cannot start or if its storage fails.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.applyDefaults(); err != nil {
		return node.ConfigError{Err: err}
	}
	shell, err := node.Open(config.Config, "aggregator")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, shell.Close()) }()
	a := &aggregator{
		config: config, node: shell, cache: protocol.NewSignatureCache(signatureCacheCapacity),
		ledgerID: shell.Genesis.ID(), startTime: time.Now(),
	}
	a.ctx, a.stop = context.WithCancelCause(ctx)
	defer a.stop(nil)
	if a.ledger, err = rpc.NewClient(shell.Genesis, rpc.Options{Dial: shell.Dial, Cache: a.cache}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.closeStorage()) }()
	if err = a.open(); err == nil {
		err = a.serve()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (a *aggregator) open() error {
	err := a.updateBallast()
	if err != nil {
		return err
	}
	if a.configurations, err = logconfig.WaitForGeneration(a.ctx, a.node, a.ledger, a.config.Generation); err != nil {
		return err
	}
	configuration := &a.configurations.ListConfigurations()[0]
	a.identity = protocol.NewLog(configuration.Descriptor, a.cache)
	path := a.getGenerationPath(a.identity.Generation)
	if err := a.openLog(path); err != nil {
		return err
	}
	if a.database, err = openDatabase(filepath.Join(path, auditDirectoryName), a.node.Logger); err != nil {
		return err
	}
	if a.archive, err = openArchive(filepath.Join(path, attestationsDirectoryName)); err != nil {
		return err
	}
	if a.archive.damagedByteCount > 0 {
		a.node.Logger.Error("damaged attestations were removed from the latest epoch's file", "directory", a.archive.path, "bytes", a.archive.damagedByteCount)
	}
	a.proofs = &proofSource{logID: a.identity.ID, store: a.log.Store, database: a.database, archive: a.archive}
	a.earlierLogs = a.listEarlierLogs()
	stored, err := a.database.listCoreValues()
	if err != nil {
		return err
	}
	a.writes = newWriteIndex(a.log.Store)
	a.core, err = audit.New(audit.Config{
		Genesis: a.node.Genesis, Identity: a.identity, Key: a.node.Key, Log: a.newCoreLog(), SummarizeEpoch: a.archive.summarizeEpoch, ScanStored: a.database.scanCoreValues,
	}, stored)
	if err != nil {
		return err
	}
	a.status.Store(new(a.core.GetStatus()))
	a.cosigning.Store(readCosigningState(a.core))
	a.intake, a.metrics = newIntake(a), newMetrics(a)
	a.registerRoutes()
	a.takeovers = logconfig.NewTakeovers(a.node, a.ledger, a.configurations.ListConfigurations())
	a.relay = relay.New(a.node.PublicServer, relay.Options{Genesis: a.node.Genesis, Configuration: configuration, Dial: a.node.Dial, Registry: a.node.Registry})
	a.node.SetNotReady(reasonRecovering)
	return a.checkDiskReserve()
}

func (a *aggregator) closeStorage() (err error) {
	if a.archive != nil {
		err = a.archive.close()
	}
	if a.database != nil {
		err = errors.Join(err, a.database.Close())
	}
	if a.log != nil {
		err = errors.Join(err, a.log.Close())
	}
	return err
}

// serve runs every task until one fails or the context ends.
func (a *aggregator) serve() error {
	for _, run := range []func() error{
		func() error { return a.node.Serve(a.ctx) },
		func() error { return a.relay.Run(a.ctx) },
		func() error { return a.writes.runLookups(a.ctx) },
		a.runTicks, a.runSyncs, a.runCosigning, a.followLedger, a.followTakeovers, a.followRecords, a.followLog, a.pollPeers, a.runRetention, a.limitAttestations, a.releasePins,
		a.intake.runVerification, a.intake.runWaiting, a.intake.runCommits,
	} {
		a.goroutines.Go(func() { a.stop(run()) })
	}
	for validator := range a.node.Genesis.Validators {
		a.goroutines.Go(func() { a.pollQueuedViews(validator) })
	}
	for _, earlier := range a.earlierLogs {
		a.goroutines.Go(func() { a.runEarlierLog(earlier) })
	}
	a.goroutines.Wait()
	return context.Cause(a.ctx)
}

func (a *aggregator) runTicks() error {
	for a.sleep(tickInterval) {
		if err := a.checkDiskReserve(); err != nil {
			return err
		}
		if view := a.ledgerView.Load(); view != nil {
			a.relay.SetConfiguration(view.final.ConfigurationAt(a.status.Load().AcknowledgmentEpoch))
			a.relay.SetFinalSequence(view.final.LatestConfiguration().Sequence)
		}
		if a.step(func(*audit.Core) {}) {
			a.updateReadiness()
		}
	}
	return nil
}

// runSyncs makes the core's unsynced writes durable outside its lock, so that a restarted node knows how long it was down.
func (a *aggregator) runSyncs() error {
	return wait.Repeat(a.ctx, syncIntervalBlocks*a.node.Genesis.Ledger.BlockInterval(), a.database.Sync)
}

// sleep reports whether the aggregator is still running after duration.
func (a *aggregator) sleep(duration time.Duration) bool { return wait.Sleep(a.ctx, duration) == nil }

// step gives use access to the core. It returns true once the resulting state is durable, and false if the aggregator has stopped.
func (a *aggregator) step(use func(*audit.Core)) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.ctx.Err() != nil {
		return false
	}
	a.core.Tick(uint64(time.Since(a.startTime).Milliseconds()))
	use(a.core)
	cosigning := readCosigningState(a.core)
	effects, err := a.core.TakeEffects()
	if err == nil {
		err = a.database.applyCoreWrites(effects.Writes, effects.Sync)
	}
	if err != nil {
		a.stop(fmt.Errorf("storage failed, so nothing more is acknowledged: %w", err))
		return false
	}
	a.publishCosigningState(cosigning)
	a.sendEffects(&effects)
	status := a.core.GetStatus()
	status.HasReceiptBudget = status.HasReceiptBudget && !a.log.isDiskFull.Load()
	if previous := a.status.Swap(&status); status.IsRecovered && !previous.IsRecovered {
		a.node.Logger.Info("recovered", "acknowledgment_epoch", status.AcknowledgmentEpoch, "open_views", status.OpenViewCount)
	}
	return true
}
