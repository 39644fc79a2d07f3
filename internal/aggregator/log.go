package aggregator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A gap of minPauseDuration between two ticks shows that the process was paused or starved of CPU.
	minPauseDuration = 250 * time.Millisecond
	// stallDuration bounds the lag that is attributed to one pause.
	stallDuration = 2 * time.Second
)

// replayedLog is an audit.Log in a directory.Store.
type replayedLog struct {
	*directory.Store
	values *directory.ValueStore
	// sharedValues is nil without Config.ObjectStorage.
	sharedValues *objectstore.Values
	follower     *follow.Follower
	// ledgerView and self are the aggregator's.
	ledgerView *wait.Value[*ledgerView]
	self       protocol.PublicKey

	// hasBacklog and isReplaySlow are recent results of Follower.IsLagging and Follower.IsSlow.
	hasBacklog, isReplaySlow atomic.Bool
	// isFarBehind says that the replay is slow, or that its backlog exceeds maxUsualBacklogEntries.
	isFarBehind atomic.Bool
	// isDiskFull says that less than the reserve is free, and isDiskLow that less than 1.5 times as much is.
	isDiskFull, isDiskLow atomic.Bool
	// isReserveSpent says that less than a quarter of it is free.
	isReserveSpent atomic.Bool
	// tickTime is the time of the latest tick, and pauseEnd the end of the lag that a pause has caused. Either may be nil.
	tickTime, pauseEnd atomic.Pointer[time.Time]
	size               wait.Value[uint64]
}

// openLogStore opens the entries and hashes under path, the directory of the log's generation.
func openLogStore(path string, identity *protocol.Log) (*directory.Store, error) {
	return directory.Open(directory.Options{Path: filepath.Join(path, "log"), Log: identity, OmitValues: true})
}

// openLog sets a.log, also if it fails after opening the store. path is the directory of the log's generation.
func (a *aggregator) openLog(path string) error {
	store, err := openLogStore(path, a.identity)
	if err != nil {
		return err
	}
	a.log = &replayedLog{Store: store, ledgerView: &a.ledgerView, self: a.node.Key.Public()}
	a.log.hasBacklog.Store(true)
	a.log.size.Store(store.Size())
	var shareBlobs func(values.BlobStore) values.SharedBlobStore
	if a.config.ObjectStorage != nil {
		bucket, err := objectstore.NewBucket(*a.config.ObjectStorage, a.identity.ID, a.node.Registry)
		if err != nil {
			return node.ConfigError{Err: fmt.Errorf("object_storage: %w", err)}
		}
		shareBlobs = func(local values.BlobStore) values.SharedBlobStore {
			a.log.sharedValues = bucket.NewValues(a.ctx, local)
			return a.log.sharedValues
		}
	}
	if a.log.values, err = directory.OpenValues(store, filepath.Join(path, valuesDirectoryName), shareBlobs); err != nil {
		return err
	}
	network := &follow.Network{Call: a.callSource, ListSources: a.listSources, Logger: a.node.Logger}
	a.log.follower = follow.NewFollower(network, a.identity, store, a.log.values, logAuditor{a})
	return a.loadInitialState()
}

// loadInitialState leaves the records and values to the follower if the file is absent.
func (a *aggregator) loadInitialState() error {
	path := a.config.InitialStateFile
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if a.log.NeedsInitialState() {
			a.node.Logger.Warn("the initial state file is absent, so the records come from the other nodes", "initial_state_file", path)
		}
		return nil
	}
	if err := a.log.LoadInitialState(path); err != nil {
		return err
	}
	return a.log.values.LoadInitialValues(path)
}

// Close releases the log and its values.
func (l *replayedLog) Close() (err error) {
	if l.values != nil {
		err = l.values.Close()
	}
	return errors.Join(err, l.Store.Close())
}

// GetStatus implements audit.Log.
func (l *replayedLog) GetStatus() audit.LogStatus {
	status, view, now := l.Store.GetStatus(), l.ledgerView.Load(), time.Now()
	return audit.LogStatus{
		Size: status.Head.Size, Checkpoint: status.Checkpoint, FirstHashSize: status.FirstHashIndex, IsDiskFull: l.isDiskFull.Load(),
		ValuesSize: l.getValuesSize(view, status.Head.Size), OmitsValues: view != nil && !view.needsValues(l.self), IsFetchingValues: l.follower.IsFetchingValues(),
		IsReceivingValues: l.follower.IsReceivingValues() && !l.isDiskFull.Load(), IsLagging: l.isLagging(now), IsSlow: l.isReplaySlow.Load() || l.wasPaused(now),
		OverrunMillis: uint64(l.follower.GetOverrun().Milliseconds()),
	}
}

// getValuesSize returns LogStatus.ValuesSize for a log of logSize entries.
func (l *replayedLog) getValuesSize(view *ledgerView, logSize uint64) uint64 {
	synced := l.values.GetSyncedStatus()
	if l.isDiskFull.Load() {
		return 0 // A node that refuses attestations must not report ok.
	}
	if view != nil && !view.needsValues(l.self) {
		return logSize
	} else if view == nil || synced.IsListing || !l.values.IsIntact(synced.Size) {
		return 0
	}
	size := min(logSize, synced.Size)
	for _, commitment := range slices.Backward(view.tip.Commitments) {
		if commitment.Size > size {
			continue
		}
		// The core would report this commitment, although some of its values are damaged or a listing has skipped them.
		savedSize := view.final.Progress.Saved.Size
		stateSize := max(commitment.Size, min(size, savedSize))
		if !synced.HasState(stateSize) || !l.values.IsIntact(stateSize) || (savedSize < commitment.Size && commitment.Size < synced.FirstIndex) {
			return 0
		}
		break
	}
	return size
}

// needsValues reports whether self is in group 0 on any branch, or in no group. A replaced
// group 0 counts until the next consistent verdict, which shows that its successors have the values.
func (v *ledgerView) needsValues(self protocol.PublicKey) bool {
	isMember := false
	for _, state := range []*contract.LogState{v.tip, v.final} {
		for _, configuration := range state.ListConfigurations() {
			group, _, found := configuration.FindAggregator(self)
			// The further groups of a predecessor include group 0 of each configuration that was replaced after it.
			isMerged := configuration.Sequence+1 < state.Configurations[0].Sequence
			if isMember = isMember || (found && !isMerged); found && group == 0 {
				return true
			}
		}
	}
	return !isMember
}

func (l *replayedLog) isLagging(now time.Time) bool { return l.hasBacklog.Load() || l.wasPaused(now) }

func (l *replayedLog) wasPaused(now time.Time) bool {
	tickTime, pauseEnd := l.tickTime.Load(), l.pauseEnd.Load()
	return (tickTime != nil && now.Sub(*tickTime) > minPauseDuration) || (pauseEnd != nil && now.Before(*pauseEnd))
}

// recordTick counts the time after a pause as lag, for as long as the pause and at most stallDuration.
// A fetch that timed out during the pause says nothing about its source.
func (l *replayedLog) recordTick(now time.Time) {
	if previous := l.tickTime.Load(); previous != nil && now.Sub(*previous) > minPauseDuration {
		l.pauseEnd.Store(new(now.Add(min(now.Sub(*previous), stallDuration))))
	}
	l.tickTime.Store(&now)
}

// Prove implements audit.Log.
func (l *replayedLog) Prove(size uint64, positions ...uint64) (protocol.RangeProof, error) {
	response, err := l.AnswerProof(&protocol.ProofRequest{Size: size, Positions: positions}, protocol.Checkpoint{})
	if err != nil {
		return protocol.RangeProof{}, err
	}
	return response.Proof, nil
}

// ObserveWrite implements audit.Log.
func (l *replayedLog) ObserveWrite(key string, version uint64) (*protocol.Observation, error) {
	return l.Store.ObserveWrite(key, version, protocol.Checkpoint{})
}
