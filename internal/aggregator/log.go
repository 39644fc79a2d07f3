package aggregator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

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

// replayedLog is an audit.Log in a directory.Store.
type replayedLog struct {
	*directory.Store
	// bucket and sharedValues are nil without Config.ObjectStorage.
	bucket       *objectstore.Bucket
	sharedValues *objectstore.OwnValues
	follower     *follow.Follower
	states       *stateObserver
	// ledgerView and self are the aggregator's.
	ledgerView *wait.Value[*ledgerView]
	self       protocol.PublicKey

	// isFarBehind says that the replay's backlog exceeds maxUsualBacklogEntries.
	isFarBehind atomic.Bool
	// isDiskFull says that less than the reserve is free, and isDiskLow that less than 1.5 times as much is.
	isDiskFull, isDiskLow atomic.Bool
	// isReserveSpent says that less than a quarter of it is free.
	isReserveSpent atomic.Bool
	size           wait.Value[uint64]
	// growthTime is the uptime at which the log or its checkpoint last grew.
	growthTime atomic.Int64
	// replaceableSize is a saved size whose state is the earliest that the store keeps.
	replaceableSize atomic.Uint64
}

// openLogStore opens the log under path, the directory of the log's generation.
func openLogStore(path string, options directory.Options) (*directory.Store, error) {
	options.Path, options.MayLackValues = filepath.Join(path, logDirectoryName), true
	return directory.Open(options)
}

// openLog sets a.log, also if it fails after opening the store. path is the directory of the log's generation.
func (a *aggregator) openLog(path string) (err error) {
	log := &replayedLog{ledgerView: &a.ledgerView, self: a.node.Key.Public()}
	options := directory.Options{Log: a.identity, GetOptionalValuesSize: log.getOptionalValuesSize, VerifyCertificate: a.verifyCertificate, GetAgreedSize: log.replaceableSize.Load}
	if a.config.ObjectStorage != nil {
		bucket, err := objectstore.NewBucket(*a.config.ObjectStorage, a.identity.ID, a.node.Registry)
		if err != nil {
			return node.ConfigError{Err: fmt.Errorf("object_storage: %w", err)}
		}
		log.bucket, options.HashArchive = bucket, bucket.NewHashArchive(a.ctx)
		options.ShareBlobs = func(local values.BlobStore) values.SharedBlobStore {
			log.sharedValues = bucket.NewOwnValues(a.ctx, local, objectstore.Owner{Key: log.self, LedgerID: a.ledgerID, Generation: a.identity.Generation})
			return log.sharedValues
		}
	}
	if log.Store, err = openLogStore(path, options); err != nil {
		return err
	}
	a.log, log.states = log, newStateObserver(log.Store)
	a.log.size.Store(log.Size())
	if err := log.CheckHashArchive(); err != nil {
		return node.ConfigError{Err: err}
	}
	if err := log.ImportSeparateValues(filepath.Join(path, separateValuesDirectoryName)); err != nil {
		return err
	}
	network := &follow.Network{Call: a.callSource, ListSources: a.listSources, Logger: a.node.Logger}
	a.log.follower = follow.NewFollower(network, a.identity, log.Store, logAuditor{a})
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
	return a.log.LoadInitialState(path)
}

// GetStatus implements audit.Log.
func (l *replayedLog) GetStatus() audit.LogStatus {
	status, view := l.Store.GetStatus(), l.ledgerView.Load()
	return audit.LogStatus{
		Size: status.Head.Size, Proposal: status.Proposal, Checkpoint: status.Checkpoint, FirstHashSize: status.FirstHashIndex, IsDiskFull: l.isDiskFull.Load(),
		ValuesSize: l.getValuesSize(view, status.Head.Size), OmitsValues: view != nil && !view.needsValues(l.self), IsFetchingValues: l.isFetchingValues(view),
		HasBacklog: l.follower.HasBacklog(), RefusesAttestations: l.isReserveSpent.Load(),
	}
}

// needsValues reports whether self is in group 0 on any branch, or in no group. A replaced
// group 0 counts until the next consistent verdict, which shows that its successors have the values.
func (v *ledgerView) needsValues(self protocol.PublicKey) bool {
	isMember := false
	for _, state := range []*contract.LogState{v.tip, v.final} {
		for _, configuration := range state.ListKnownConfigurations() {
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

// GetCheckpointSize implements audit.Log.
func (l *replayedLog) GetCheckpointSize() uint64 { return l.Store.GetStatus().Checkpoint.Size }

// Prove implements audit.Log.
func (l *replayedLog) Prove(size uint64, positions ...uint64) (protocol.RangeProof, error) {
	response, err := l.AnswerProof(&protocol.ProofRequest{Size: size, Positions: positions}, protocol.Checkpoint{})
	if err != nil {
		return protocol.RangeProof{}, err
	}
	return response.Proof, nil
}

// ObserveState implements audit.Log.
func (l *replayedLog) ObserveState(key string) (*protocol.Observation, error) {
	return l.states.observeState(key)
}

// ObserveWrite implements audit.Log.
func (l *replayedLog) ObserveWrite(key string, version uint64) (*protocol.Observation, error) {
	return l.Store.ObserveWrite(key, version, protocol.Checkpoint{})
}
