// Package server is one replica of the storage provider's cluster.
//
// It does the I/O and builds the proofs. The decisions are in deterministic cores:
// package replication orders batches, sequencing decides what is signed, and cosigning obtains confirmations.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/edgelist"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/logconfig"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/quota"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/relay"
	"github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	storeDirectoryName = "directory"
	raftDirectoryName  = "raft"
)

// divergedFileName marks a data directory whose replica was outvoted on a root.
const divergedFileName = "diverged"

// agreedHeadFileName holds the latest head that a second replica has computed or verified.
const agreedHeadFileName = "agreed-head"

// replica is the state that the stages of a request share.
type replica struct {
	config     Config
	node       *node.Node
	key        protocol.PublicKey
	signingKey *protocol.PrivateKey
	log        *protocol.Log
	store      *directory.Store
	cluster    *cluster.Cluster
	ledger     *ledgerFollower
	sequencer  *sequencer
	confirmer  *confirmer
	stager     *stager
	relay      *relay.Relay
	metrics    *metrics
	advertiser *edgelist.Advertiser
	edges      atomic.Pointer[protocol.EdgeList]
	tickSizes  tickSizes
	quotaStart quotaStart
	lostHashes lostHashGroups
	// bucket and values are nil without Config.ObjectStorage.
	bucket *objectstore.Bucket
	values *objectstore.Values

	reads  *queue.Queue[*readCall]
	writes *queue.Queue[*writeCall]
	shares *admission.ShareController
	// readShares and writeShares follow reads and writes. Only runRounds uses readShares.
	readShares      *admission.ShareQueue[*readCall]
	writeShareMutex sync.Mutex
	writeShares     *admission.ShareQueue[*writeCall]
	recentSigners   recentSigners
	reservations    keyReservations
	chains          writeChains
	// firstChecks verifies this replica's writes, and secondChecks those of others.
	firstChecks, secondChecks signatureStage
	// largeAnswers send the responses of signed ticks, which the admission limits bound.
	largeAnswers *queue.Queue[func()]
	downloads    *queue.Queue[*download]
	// pendingKeys, pendingWriteBytes, responseBytes and downloadBytes count what admitted, unanswered requests hold.
	pendingKeys, pendingWriteBytes quota.Quota
	responseBytes, downloadBytes   atomic.Int64
	// heldTickCount counts the signed ticks whose responses wait for a confirmation.
	heldTickCount atomic.Int64
	// proofs are the latest that run beside the apply loop, which alone uses the field.
	proofs tickProofs
	// slowCalls answers the requests that need the disk after their batch is signed.
	slowCalls errgroup.Group
	// A download holds its size of bucketBytes if it needs the bucket, and otherwise of blobBytes.
	blobBytes, bucketBytes *semaphore.Weighted
	pageSlots              map[pageClass]*semaphore.Weighted
	aggregatorDisks        aggregatorDisks

	storedLog wait.Value[storedLog]
	// isDiskFull does not change after open.
	isDiskFull bool
	// isHistoryLost is true while every peer answers that it lacks the missing part of the log too.
	isHistoryLost atomic.Bool
	// isRunning is set once every other field is. The store reads its bucket from the start.
	isRunning    atomic.Bool
	drainTimeout time.Duration
	// stop ends ctx, and Run with an error.
	ctx  context.Context
	stop context.CancelCauseFunc
}

// Run serves until ctx ends, or until the disk fails or the other replicas outvote this one.
// After the end of ctx it hands over the lead and answers the admitted requests, for up to a second.
func Run(ctx context.Context, config Config) error {
	for {
		if err := newReplica(config, drainTimeout).serve(ctx); !errors.Is(err, errStoreObsolete) && !errors.Is(err, errFreeSpaceChanged) {
			return err
		}
	}
}

func newReplica(config Config, drainTimeout time.Duration) *replica {
	return &replica{
		config: config, drainTimeout: drainTimeout, reads: queue.New[*readCall](), writes: queue.New[*writeCall](), largeAnswers: queue.New[func()](),
		downloads: queue.New[*download](), blobBytes: semaphore.NewWeighted(maxBlobBytes), pageSlots: newPageSlots(),
		firstChecks: make(signatureStage, maxQueuedChecks), secondChecks: make(signatureStage, maxQueuedChecks), proofs: completedProofs,
		bucketBytes: semaphore.NewWeighted(maxBlobBytes),
	}
}

func (r *replica) serve(ctx context.Context) (err error) {
	if err := r.config.normalize(); err != nil {
		return node.ConfigError{Err: err}
	}
	if r.signingKey, err = keyfile.Load(r.config.SigningKeyFile); err != nil {
		return node.ConfigError{Err: fmt.Errorf("signing_key_file: %w", err)}
	}
	if r.node, err = node.Open(r.config.Config, "server"); err != nil {
		return err
	}
	defer func() {
		closeErr := r.close()
		if closeErr == nil && errors.Is(err, errStoreObsolete) {
			err = cmp.Or(r.deleteStore(), err)
		}
		err = errors.Join(err, closeErr)
	}()
	if err := r.open(ctx); err != nil {
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The caller stopped the replica.
		}
		return err
	}
	return r.run(ctx)
}

func (r *replica) getPath(name string) string { return filepath.Join(r.config.DataDirectory, name) }

func (r *replica) open(ctx context.Context) error {
	r.key = r.node.Key.Public()
	if cause, err := os.ReadFile(r.getPath(divergedFileName)); err == nil {
		return fmt.Errorf("data_directory %s is corrupt; delete it and restart: %s", r.config.DataDirectory, cause)
	}
	membership, err := r.config.makeMembership(r.key)
	if err != nil {
		return node.ConfigError{Err: err}
	}
	if err := r.checkInitialSpace(); err != nil {
		return err
	}
	client, err := rpc.NewClient(r.node.Genesis, rpc.Options{Dial: r.node.Dial})
	if err != nil {
		return err
	}
	configurations, err := logconfig.WaitForGeneration(ctx, r.node, client, r.config.Generation)
	if err != nil {
		return err
	}
	defer r.node.PublicServer.RefuseConnections()() // Verifying a large store takes many seconds.
	configuration := &configurations.ListConfigurations()[0]
	if actual, expected := r.signingKey.Public(), configuration.Descriptor.ServerKey; actual != expected {
		return node.ConfigError{Err: fmt.Errorf("signing_key_file holds key %s; generation %d has server key %s", actual, r.config.Generation, expected)}
	}
	r.log = protocol.NewLog(configuration.Descriptor, nil)
	if err := errors.Join(r.openStorage(ctx, membership), r.loadQuotaStart()); err != nil {
		return err
	}
	r.ledger, r.sequencer = newLedgerFollower(r, client, configurations), newSequencer(r, configuration)
	r.confirmer, r.stager, r.advertiser = newConfirmer(r), newStager(r), edgelist.NewAdvertiser(r.node.PublicServer)
	if err := r.setEdges(r.config.Edges); err != nil {
		return node.ConfigError{Err: err}
	}
	r.setConfigurations(configurations.ListConfigurations())
	r.relay = relay.New(r.node.PublicServer, relay.Options{
		Genesis: r.node.Genesis, Configuration: configuration, Dial: r.node.Dial, Prove: r.proveUnderHead, Registry: r.node.Registry,
	})
	r.shares = admission.NewShareController(r.config.ShareRate, r.config.TickInterval)
	r.readShares, r.writeShares = admission.NewShareQueue[*readCall](r.shares), admission.NewShareQueue[*writeCall](r.shares)
	r.writeShares.IsObsolete = r.isAppliedElsewhere
	r.slowCalls.SetLimit(maxSlowCalls)
	r.metrics = newMetrics(r)
	r.registerRoutes()
	return nil
}

func (r *replica) openStore(ctx context.Context) (err error) {
	options := directory.Options{Path: r.getPath(storeDirectoryName), FileSystem: r.config.fileSystem, Log: r.log, CacheBytes: r.config.CacheBytes}
	options.GetAgreedSize = r.getSavedSize
	options.BeforeConversion = r.exemptStoredBatches
	if r.config.ObjectStorage != nil {
		if r.bucket, err = objectstore.NewBucket(*r.config.ObjectStorage, r.log.ID, r.node.Registry); err != nil {
			return node.ConfigError{Err: fmt.Errorf("object_storage: %w", err)}
		}
		options.HashArchive = r.newHashArchive(ctx)
		options.ShareBlobs = func(local values.BlobStore) values.SharedBlobStore {
			r.values = r.bucket.NewValues(ctx, local)
			r.values.RunIfMovable = r.runIfValueIsSaved
			return r.values
		}
	}
	r.node.Logger.Info("verifying the stored records; requests are answered afterwards", "path", options.Path)
	if r.store, err = directory.Open(options); err != nil {
		return err
	} else if err = r.store.CheckHashArchive(); err != nil {
		return node.ConfigError{Err: err}
	}
	if r.values != nil {
		r.values.Writes = r.store
	}
	return nil
}

func (r *replica) openStorage(ctx context.Context, membership replication.Membership) (err error) {
	if err := r.openStore(ctx); err != nil {
		return err
	}
	if err := r.store.LoadInitialState(r.config.InitialStateFile); err != nil {
		return err
	}
	r.cluster, err = cluster.Open(cluster.Options{
		Node: r.node, Store: r.store, StateMachine: r, LogID: r.log.ID, Configured: membership, ElectionTimeout: r.config.ElectionTimeout,
		FileSystem: r.config.fileSystem, LogPath: r.getPath(raftDirectoryName), LogBytes: r.config.RaftLogBytes, AgreedHeadPath: r.getPath(agreedHeadFileName),
		LogRetention: max(r.config.Retention, directory.TileWidth*r.config.idleTickInterval),
	})
	return err
}

func (r *replica) run(callerCtx context.Context) error {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(callerCtx))
	group, ctx := errgroup.WithContext(ctx)
	r.ctx, r.stop = ctx, stop
	r.isRunning.Store(true)
	group.Go(func() error {
		defer stop(nil)
		select {
		case <-callerCtx.Done():
			r.drain(ctx)
		case <-ctx.Done():
		}
		return nil
	})
	for _, task := range append(r.listTasks(), r.watchFreeSpace) {
		group.Go(func() error { return task(ctx) })
	}
	err := errors.Join(group.Wait(), r.proofs.waitForCompletion(), r.slowCalls.Wait())
	if cause := context.Cause(ctx); err == nil && errors.Is(cause, directory.ErrCorrupt) {
		err = cause
	}
	if err != nil {
		r.node.Logger.Error("replica stopped", "error", err)
	}
	if errors.Is(err, sequencing.ErrDiverged) {
		return errors.Join(err, durable.CreateFile(r.getPath(divergedFileName), []byte(err.Error()), 0o600))
	}
	return err
}

func (r *replica) listTasks() []func(context.Context) error {
	if r.isDiskFull {
		return r.listFullDiskTasks()
	}
	return append(r.cluster.ListLoops(),
		r.node.Serve, r.sequencer.run, r.runRounds, r.runLargeAnswers, r.confirmer.runTimer, r.confirmer.streamLog, r.ledger.run,
		r.enforceRetention, r.reloadMembership, r.uploadValues, r.archiveValues, r.uploadHashes, r.backfillLog, r.relay.Run, r.runDownloads, r.firstChecks.run, r.secondChecks.run,
		r.repairValues, r.stager.releasePins, r.pollAggregatorDisks, r.appendIdleTicks,
	)
}

func (r *replica) close() (err error) {
	if r.cluster != nil {
		err = r.cluster.Close()
	}
	if r.store != nil {
		err = errors.Join(err, r.store.Close())
	}
	return errors.Join(err, r.node.Close())
}

// startSlowCall runs answer on its own goroutine, or reports that too many are running.
func (r *replica) startSlowCall(answer func()) bool {
	return r.slowCalls.TryGo(func() error { answer(); return nil })
}
