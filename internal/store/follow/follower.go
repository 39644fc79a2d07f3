package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxReplayedBacklog is the number of trusted entries that an empty node replays instead of loading records.
	maxReplayedBacklog = 1 << 22
	// listingRetryInterval follows a listing that no source provided.
	listingRetryInterval = 250 * time.Millisecond
)

// EntryTiming makes pages of entries large enough to share a signature batch and an fsync.
var EntryTiming = Timing{PollMillis: 50, HedgeMillis: 100}

// Progress is what the ledger and the audit know about the log.
type Progress struct {
	// SavedSize is that of the final saved head. TrustedSize is the latest that Auditor.WaitForTrustedHead would return.
	SavedSize, TrustedSize uint64
	// Saved is the final saved head.
	Saved protocol.TreeHead
	// CommittedSize is that of the latest commitment, final or not.
	CommittedSize uint64
	// IsBehind says that a signed checkpoint has been beyond the log for a while.
	IsBehind bool
	// IsAwaited says that a client waits for entries beyond the log.
	IsAwaited bool
	// NeedsValues says that this node must hold the values.
	NeedsValues bool
	// PausesHashes says that old hashes must leave the disk before more are copied.
	PausesHashes bool
	// Groups are those of the final configurations. Any f+1 members of one can vouch for a listing.
	Groups []protocol.AggregatorGroup
}

// Auditor is the owner of a Follower. Calls are concurrent.
type Auditor interface {
	GetProgress() Progress
	// WaitForTrustedHead returns a head of at least size entries, all known to be valid, or fails after a timeout.
	WaitForTrustedHead(ctx context.Context, size uint64) (protocol.TreeHead, error)
	// BeforeReplace is that of Listing.
	BeforeReplace() error
	// OnGrowth follows each durable change of the log's size or checkpoint.
	OnGrowth()
	OnInvalidEntry(evidence *protocol.InvalidEntry)
	// OnUnmatchedCheckpoint receives an unverified checkpoint that the log does not contain. proof is nil unless it is on another branch.
	OnUnmatchedCheckpoint(checkpoint protocol.Checkpoint, proof *protocol.RangeProof)
}

// Follower replays a log into a store with directory.Options.MayLackValues, and fetches the values that it lacks. It is safe for concurrent use.
type Follower struct {
	network  *Network
	log      *protocol.Log
	store    *directory.Store
	repairer *values.Repairer
	auditor  Auditor

	entries, hashes *Transfer

	// replayMutex keeps the log's size from changing between the trimming of a page and its replay.
	replayMutex sync.Mutex
	isLoading   atomic.Bool
	// size is that of the log.
	size wait.Value[uint64]

	pushedEntries               pageQueue
	serverFence, anonymousFence fence
	// pushedCheckpoint is that of the latest pushed page without entries, until it is stored.
	pushedCheckpoint atomic.Pointer[protocol.Checkpoint]
	// pushed wakes replayPushed.
	pushed chan struct{}
	// takenEnd follows the last pushed page that is being replayed, or is 0.
	takenEnd atomic.Uint64
	// lastPush is the latest replay of a pushed page, or nil.
	lastPush atomic.Pointer[pushedReplay]
	// authenticatedPushTime and progressQueryTime are those of the latest calls of Push and ExpectPush, or nil.
	authenticatedPushTime, progressQueryTime atomic.Pointer[time.Time]
}

// NewFollower returns a Follower of log that fills store.
func NewFollower(network *Network, log *protocol.Log, store *directory.Store, auditor Auditor) *Follower {
	f := &Follower{network: network, log: log, store: store, auditor: auditor, pushed: make(chan struct{}, 1)}
	f.size.Store(store.Size())
	f.entries = &Transfer{Network: network, Name: "entries", Timing: EntryTiming, GetDemand: f.getEntryDemand, Fetch: f.fetchEntries, CanSkip: f.canSkipEntries}
	f.hashes = &Transfer{Network: network, Name: "log hashes", Timing: bulkTiming, GetDemand: f.getHashDemand, Fetch: f.fetchHashes}
	f.repairer = &values.Repairer{
		Store: store, Logger: network.Logger,
		GetSavedSize: func() uint64 { return auditor.GetProgress().SavedSize }, NeedsValues: func() bool { return auditor.GetProgress().NeedsValues },
	}
	return f
}

// Run returns nil when ctx ends, or a local fault.
func (f *Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for name, run := range map[string]func(context.Context) error{
		"replay": f.followEntries, "backfill log hashes": f.hashes.Run,
		"repair values": func(ctx context.Context) error { return f.network.RunRepairs(ctx, f.repairer, nil) },
	} {
		group.Go(func() error {
			if err := run(ctx); err != nil && ctx.Err() == nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// HasBacklog reports whether the node loads a listing, or its sources have more entries than one page.
func (f *Follower) HasBacklog() bool {
	return f.isLoading.Load() || (f.entries.HasBacklog() && !f.store.NeedsInitialState())
}

// followEntries loads a listing whenever the entries that follow the log are gone or too many.
func (f *Follower) followEntries(ctx context.Context) error {
	needsListing := f.store.Size() == 0 && f.auditor.GetProgress().TrustedSize > maxReplayedBacklog
	for ; ctx.Err() == nil; needsListing = true {
		if needsListing || f.store.NeedsInitialState() {
			if err := f.loadListing(ctx); IsLocalFault(err) {
				return err
			} else if err != nil {
				f.network.Logger.Warn("cannot load the directory", "error", err)
			}
		}
		if f.store.NeedsInitialState() {
			_ = wait.Sleep(ctx, listingRetryInterval) // The loop checks ctx.
		} else if err := f.replayEntries(ctx); !errors.Is(err, ErrPruned) && !errors.Is(err, errAbandoned) {
			return err
		}
	}
	return nil
}

// replayEntries replays fetched and pushed pages. Neither overlaps a listing.
func (f *Follower) replayEntries(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.entries.Run(ctx) })
	group.Go(func() error { return f.replayPushed(ctx) })
	group.Go(func() error { return f.watchBranch(ctx) })
	return group.Wait()
}

func (f *Follower) canSkipEntries() bool { return f.store.Size() < f.auditor.GetProgress().TrustedSize }

func (f *Follower) loadListing(ctx context.Context) error {
	progress := f.auditor.GetProgress()
	trustedSize := progress.TrustedSize
	// Others have replayed what this node lacks, so the server does not withhold it.
	f.isLoading.Store(trustedSize > 0)
	defer f.isLoading.Store(false)
	defer f.publishSize()
	listing := Listing{
		Network: f.network, Log: f.log, Store: f.store, MinimumSize: trustedSize, IsInitialState: trustedSize == 0,
		BeforeReplace: f.auditor.BeforeReplace, VerifyHead: f.verifyListedHead,
	}
	// A later state could not go back to the saved one, which is all that an export can verify if the log is never saved again.
	if saved, atSaved := progress.Saved, listing; f.store.Size() < saved.Size {
		atSaved.MinimumSize, atSaved.IsAtMinimumSize = saved.Size, true
		atSaved.VerifyHead = func(ctx context.Context, head protocol.TreeHead) error {
			return f.network.CheckPrefix(ctx, head, saved)
		}
		if err := atSaved.Load(ctx); !IsSourceError(err) || ctx.Err() != nil {
			return err
		}
	}
	return listing.Load(ctx)
}

func (f *Follower) publishSize() {
	if f.size.Load() != f.store.Size() {
		f.size.Update(func(size *uint64) { *size = f.store.Size() })
		f.auditor.OnGrowth()
	}
}
