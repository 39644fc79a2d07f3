package deterministic

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tallyrod/tallyrod/internal/server/chaining"
	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	serverTickInterval    = 6 * time.Millisecond
	serverElectionTimeout = 300 * time.Millisecond
)

// serverReplica runs the production replication and sequencing cores the way internal/server does.
type serverReplica struct {
	*process
	world   *world
	cluster *cluster
	key     protocol.PublicKey
	disk    serverDisk
	replicaFaults
	replicaMemory
}

// replicaMemory is what a replica loses in a crash.
type replicaMemory struct {
	startMillis uint64
	replication *replication.Core
	sequencing  *sequencing.Core[[]*serverRequest]
	cosigning   *cosigning.Core[releaseFunction]
	applier     *replication.Applier
	committer   *sequencing.Committer
	follower    *follower
	raftLog     *raft.MemoryStorage
	store       *branch
	coreLog     archivingStore
	metadata    []byte
	savedHead   protocol.TreeHead
	holder      *valueHolder
	chains      chaining.Core[*serverRequest]
	// stagingConfiguration is the one in force.
	stagingConfiguration *protocol.LogConfiguration

	// appends and tasks wait for the disk, and reads and writes for a round.
	appends       []replication.Append
	tasks         []*replication.Task
	reads, writes []*serverRequest
	// download is the snapshot for the running import, or nil if its transfer failed.
	download *serverDisk
	// roundMillis is the time of the next call of NextStep, or 0.
	roundMillis uint64
}

func (r *serverReplica) getNow() time.Duration {
	return time.Duration(r.world.nowMillis-r.startMillis) * time.Millisecond
}

func (r *serverReplica) getWallMillis() uint64 { return r.world.nowMillis + r.clockOffsetMillis }

func (r *serverReplica) start() {
	w := r.world
	applied := must(replication.DecodeApplied(r.disk.metadata))
	raftLog, hardState := r.disk.openRaftLog(applied.Position)
	r.replicaMemory = replicaMemory{
		startMillis: w.nowMillis, raftLog: raftLog, store: r.disk.openStore(w), metadata: r.disk.metadata,
		applier: replication.NewApplier(r, applied), committer: sequencing.NewCommitter(w.genesis, w.identity, serverKey), follower: newFollower(w, r.process),
	}
	r.coreLog = archivingStore{r, newHashArchive(w, r.process, w.plan.isProviderBucketDown)}
	r.replication = replication.New(replication.Config{
		Key: r.key, Configured: r.cluster.membership, ElectionTimeout: serverElectionTimeout, Log: raftLog, HardState: hardState, Applied: applied,
		Incarnation: 1000*r.getWallMillis() + w.random.Uint64N(1000), Seed: w.random.Uint64(), Logger: silentRaftLogger,
	})
	r.sequencing = sequencing.New[[]*serverRequest](sequencing.Config{
		Key: r.key, Identity: w.identity, Configuration: &w.genesis.Log, Log: r.coreLog,
		TickInterval: serverTickInterval, ElectionTimeout: serverElectionTimeout, Seed: w.random.Uint64(),
		MinWriteRate: w.plan.minWriteRate, UnreplayedEntries: w.plan.unreplayedEntries, SignsUnconfirmed: w.plan.signsUnconfirmed,
	}, r.replication.GetStatus())
	r.cosigning = cosigning.New[releaseFunction](cosigning.Config{Key: r.key, LedgerID: w.ledgerID, Identity: w.identity, SigningKey: serverKey, Log: r.coreLog})
	r.cosigning.SetSignsUnconfirmed(w.plan.signsUnconfirmed)
	r.cosigning.SetConfigurations([]protocol.LogConfiguration{w.genesis.Log})
	w.repeat(r.process, uint64(sequencing.TimerInterval.Milliseconds()), func() {
		r.replication.SetAuditState(r.sequencing.GetStatus().Recovery.Audit)
		r.update(func() { r.replication.Tick(r.getNow(), true) })
		r.update(func() { r.sequencing.Tick(r.getNow()) })
		r.updateCosigning(func() { r.cosigning.Tick(r.getNow()) })
	})
	w.repeat(r.process, 1000, r.compact)
	r.startHolder()
}

func (r *serverReplica) tick() {
	update, hasUpdate := r.follower.takeUpdate()
	if !hasUpdate {
		return
	}
	r.cosigning.SetConfigurations(update.Final.Configurations)
	r.stagingConfiguration = &update.Final.ListActiveConfigurations(r.world.genesis.Ledger, update.FinalHeight)[0]
	r.savedHead, r.world.serverSavedSize = update.Final.Progress.Saved, max(r.world.serverSavedSize, update.Tip.Progress.Saved.Size)
	r.cosigning.SetLedger(update.Tip, update.Final)
	if checkpoint := r.cosigning.GetStatus().Checkpoint; r.sequencing.SetLedger(update.Tip) && checkpoint.Size > 0 {
		if r.world.retirement != nil && update.Tip.Retired && !isFrozen(update.Tip) {
			r.world.retirement.couldCommit = true
		}
		tip := sequencing.Tip{State: update.Tip, Height: update.TipHeight}
		transactions, _ := r.committer.Reconcile(tip, update.FinalHeight, checkpoint, r.coreLog.ReadNode) // The next update repeats it.
		r.world.submitTransactions(r.process, transactions)
	}
}

// update runs an event of either core, and starts the effects of both.
func (r *serverReplica) update(event func()) {
	if !r.isRunning {
		return
	}
	w := r.world
	defer r.recoverRaftPanic()
	event()
	r.sequencing.SetCluster(r.getNow(), r.replication.GetStatus())
	replicationEffects, replicationErr := r.replication.TakeEffects()
	sequencingEffects, sequencingErr := r.sequencing.TakeEffects()
	if err := errors.Join(replicationErr, sequencingErr); err != nil {
		r.cluster.stopReplica(r, err)
		return
	}
	if r.cluster.checkLeader(r); w.options.Trace != nil {
		r.traceStatus(slices.Concat(replicationEffects.Warnings, sequencingEffects.Warnings))
	}
	r.startReplicationEffects(&replicationEffects)
	r.startSequencingEffects(&sequencingEffects)
}

// recoverRaftPanic ends the process when the Raft library finds one of its invariants broken, as it does after a second log has been committed.
func (r *serverReplica) recoverRaftPanic() {
	switch cause := recover().(type) {
	case nil:
	case string:
		r.cluster.stopReplica(r, errors.New(cause))
	default:
		panic(cause)
	}
}

func (r *serverReplica) startReplicationEffects(effects *replication.Effects) {
	for _, message := range effects.Messages {
		peer := r.cluster.findReplica(message.To)
		r.cluster.transmit(r, peer, message.Route, message.Data, func() {
			peer.update(func() { peer.replication.Receive(peer.getNow(), r.key, message.Route, message.Data) })
		})
		if !peer.isRunning {
			r.replication.ReportUnreachable(message.To)
		}
	}
	for _, query := range effects.Queries {
		r.sendQuery(query)
	}
	if r.appends = append(r.appends, effects.Appends...); len(r.appends) > 0 && len(r.appends) == len(effects.Appends) {
		r.startAppends()
	}
	if r.tasks = append(r.tasks, effects.Tasks...); len(r.tasks) > 0 && len(r.tasks) == len(effects.Tasks) {
		r.startTask()
	}
}

func (r *serverReplica) sendQuery(query replication.Query) {
	peer, incarnation := r.cluster.findReplica(query.To), r.incarnation
	r.cluster.transmit(r, peer, replication.RouteRecovery, query.Data, func() {
		var answer []byte
		peer.update(func() { answer = must(peer.replication.AnswerRecovery(peer.getNow(), r.key, query.Data)) })
		r.cluster.transmit(peer, r, routeRecoveryAnswer, answer, func() {
			if r.incarnation == incarnation {
				r.update(func() { r.replication.AddRecoveryAnswer(r.getNow(), query, answer) })
			}
		})
	})
}

// startAppends syncs the waiting appends. A power loss may come just before or just after the sync.
func (r *serverReplica) startAppends() {
	w, appends := r.world, r.appends
	w.scheduleOn(r.process, w.drawBetween(1, 2+r.diskDelayMillis), func() {
		for _, next := range appends {
			resetRaftLog(r.raftLog, next.Reset)
			must(0, r.raftLog.Append(next.Entries))
			r.disk.hardState = next.HardState
		}
		if r.disk.saveRaftLog(r.raftLog); r.crashDowntimeSlots > 0 {
			w.crashProcess(r.process, r.crashDowntimeSlots)
			return
		}
		if r.appends = r.appends[len(appends):]; len(r.appends) > 0 {
			r.startAppends()
		}
		r.update(func() { r.replication.FinishAppends(r.getNow(), appends...) })
	})
}

func (r *serverReplica) startTask() {
	w, task := r.world, r.tasks[0]
	finish := func() {
		if err := r.applier.Run(task); err != nil {
			r.cluster.restartReplica(r, err)
		}
		if !r.isRunning {
			return
		}
		if r.tasks = r.tasks[1:]; len(r.tasks) > 0 {
			r.startTask()
		}
		r.update(func() { r.replication.FinishTask(r.getNow(), task) })
	}
	if exporter, isImport := task.GetExporter(); isImport {
		w.scheduleOn(r.process, w.drawBetween(1, 20), func() { r.downloadSnapshot(r.listExporters(exporter), 0, finish) })
	} else {
		w.scheduleOn(r.process, w.drawBetween(1, 1+r.diskDelayMillis), finish)
	}
}

// Import implements replication.Store.
func (r *serverReplica) Import(protocol.PublicKey) ([]byte, error) {
	if r.download == nil {
		return nil, nil
	}
	r.world.countEvent("server snapshot")
	r.store, r.metadata = r.download.openStore(r.world), r.download.metadata
	r.disk.agreedSize = r.Size()
	r.world.tracef("%s loads a snapshot of size %d", r.name, r.Size())
	return r.metadata, r.Sync()
}

// Sync implements replication.Store.
func (r *serverReplica) Sync() error {
	r.disk.entries, r.disk.metadata = slices.Clip(r.store.entries), r.metadata
	return nil
}

// compact syncs the store and keeps only plan.retainedRaftEntries of the applied Raft entries.
func (r *serverReplica) compact() {
	limit, hasRecentDownload := r.replication.GetCompactionLimit()
	retainedCount := r.world.plan.retainedRaftEntries
	if hasRecentDownload {
		retainedCount *= 8
	}
	must(0, r.Sync())
	r.disk.agreedSize = max(r.disk.agreedSize, r.sequencing.GetStatus().AgreedSize)
	limit = min(limit, r.sequencing.GetStatus().AgreedIndex)
	if base, last := replication.GetBounds(r.raftLog); min(limit, last.Index) > base.Index+retainedCount {
		must(0, r.raftLog.Compact(min(limit, last.Index)-retainedCount))
		r.disk.saveRaftLog(r.raftLog)
	}
}

func (r *serverReplica) startSequencingEffects(effects *sequencing.Effects[[]*serverRequest]) {
	w := r.world
	for _, message := range effects.Messages {
		peer := r.cluster.findReplica(message.To)
		r.cluster.transmit(r, peer, message.Route, message.Data, func() {
			peer.update(func() { peer.sequencing.Receive(peer.getNow(), r.key, message.Route, message.Data) })
		})
		if !peer.isRunning {
			r.sequencing.ReportUndelivered(r.getNow(), message)
		}
	}
	if effects.IsStepDue {
		r.scheduleRound(w.nowMillis + 1)
	}
	for _, tick := range effects.Agreed {
		if r.cluster.checkAgreedHead(r, tick.Head) {
			r.holdTick(tick)
		}
	}
	for _, failure := range effects.Failures {
		for _, request := range failure.Requests {
			request.respond(nil, failure.Err)
		}
	}
	for _, proposal := range effects.Proposals {
		r.update(func() { r.replication.Propose(r.getNow(), proposal) })
	}
	r.startRecoveryEffects(&effects.Recovery)
}

// scheduleRound makes the next call of NextStep no later than dueMillis.
func (r *serverReplica) scheduleRound(dueMillis uint64) {
	if r.roundMillis != 0 && r.roundMillis <= dueMillis {
		return
	}
	r.roundMillis = dueMillis
	r.world.scheduleOn(r.process, dueMillis-r.world.nowMillis, func() {
		if r.roundMillis == dueMillis {
			r.roundMillis = 0
			r.runRound()
		}
	})
}

func (r *serverReplica) runRound() {
	var step sequencing.Step
	for r.isRunning && step.Wait == sequencing.WaitNone {
		r.update(func() {
			step = r.sequencing.NextStep(r.getNow(), r.getWallMillis(), len(r.reads)+len(r.writes) > 0)
			r.performStep(&step)
		})
	}
	if step.Wait != sequencing.WaitForWork {
		r.scheduleRound(max(r.world.nowMillis, r.startMillis+uint64(step.Deadline.Milliseconds())) + 1)
	}
}

// Size implements sequencing.Log.
func (r *serverReplica) Size() uint64 { return r.store.getSize() }

// HeadAt implements sequencing.Log.
func (r *serverReplica) HeadAt(size uint64) (protocol.TreeHead, error) {
	return (&logCopy{branch: r.store, size: r.Size()}).HeadAt(size)
}

// ReadNode implements sequencing.Log.
func (r *serverReplica) ReadNode(id protocol.NodeID) (protocol.Hash, error) {
	return r.store.nodes.ReadNode(id)
}

// NeedsInitialState implements sequencing.Log.
func (*serverReplica) NeedsInitialState() bool { return false }
