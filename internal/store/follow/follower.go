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
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxReplayedBacklog is the number of trusted entries that an empty node replays instead of loading records.
	maxReplayedBacklog = 1 << 22
	// listingRetryInterval follows a listing that no source provided.
	listingRetryInterval = 250 * time.Millisecond
)

// journalTiming lets a value of the largest size arrive before a second source is asked for it.
var journalTiming = Timing{PollMillis: bulkTiming.PollMillis, HedgeMillis: 600}

// EntryTiming makes pages of entries large enough to share a signature batch and an fsync.
var EntryTiming = Timing{PollMillis: 50, HedgeMillis: 100}

// Progress is what the ledger and the audit know about the log.
type Progress struct {
	// SavedSize is that of the final saved head. TrustedSize is the latest that Auditor.WaitForTrustedHead would return.
	SavedSize, TrustedSize uint64
	// CommittedSize is that of the latest commitment, final or not.
	CommittedSize uint64
	// IsBehind says that a signed checkpoint has been beyond the log for a while.
	IsBehind bool
	// IsAwaited says that a client waits for entries beyond the log.
	IsAwaited bool
	// NeedsValues says that this node must hold the values.
	NeedsValues bool
	// ValueUpstream, unless zero, is the peer that provides the values while it keeps up.
	ValueUpstream protocol.Endpoint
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
	// OnGrowth follows each durable change of the log's size.
	OnGrowth()
	OnInvalidEntry(evidence *protocol.InvalidEntry)
	// OnUnmatchedCheckpoint receives an unverified checkpoint that the log does not contain. proof is nil unless it is on another branch.
	OnUnmatchedCheckpoint(checkpoint protocol.Checkpoint, proof *protocol.RangeProof)
}

// Follower replays a log into a store without values, and keeps the values beside it. It is safe for concurrent use.
type Follower struct {
	network *Network
	log     *protocol.Log
	store   *directory.Store
	values  *directory.ValueStore
	auditor Auditor

	entries, hashes, journal, listedValues, repairs *Transfer

	// replayMutex keeps the log's size from changing between the trimming of a page and its replay.
	replayMutex      sync.Mutex
	appendSpeed      speedMonitor
	arrivals         arrivalMonitor
	isLoading        atomic.Bool
	haveValuesLagged atomic.Bool
	// size is that of the log.
	size wait.Value[uint64]

	pushedEntries, pushedValues pageQueue
	// pushed wakes replayPushed.
	pushed chan struct{}
	// takenEnd follows the last pushed page that is being replayed, or is 0.
	takenEnd atomic.Uint64
	// lastPush is the latest replay of a pushed page, or nil.
	lastPush atomic.Pointer[pushedReplay]
	// authenticatedPushTime is that of the latest call of Push, or nil.
	authenticatedPushTime atomic.Pointer[time.Time]
}

// NewFollower returns a Follower of log that fills store and values.
func NewFollower(network *Network, log *protocol.Log, store *directory.Store, values *directory.ValueStore, auditor Auditor) *Follower {
	f := &Follower{network: network, log: log, store: store, values: values, auditor: auditor, pushed: make(chan struct{}, 1)}
	f.size.Store(store.Size())
	f.entries = &Transfer{Network: network, Name: "entries", Timing: EntryTiming, GetDemand: f.getEntryDemand, Fetch: f.fetchEntries, CanSkip: f.canSkipEntries}
	f.hashes = &Transfer{Network: network, Name: "log hashes", Timing: bulkTiming, GetDemand: f.getHashDemand, Fetch: f.fetchHashes}
	f.journal = &Transfer{Network: network, Name: "values", Timing: journalTiming, GetDemand: f.getJournalDemand, Fetch: f.fetchJournal, CanSkip: f.canSkipJournal}
	f.journal.GetUpstream = f.getValueUpstream
	f.listedValues = &Transfer{Network: network, Name: "listed values", Timing: bulkTiming, GetDemand: f.getListedValueDemand, Fetch: f.fetchListedValues}
	f.repairs = &Transfer{Network: network, Name: "damaged values", Timing: journalTiming, GetDemand: f.getRepairDemand, Fetch: f.fetchDamagedValues}
	for _, transfer := range []*Transfer{f.journal, f.listedValues, f.repairs} {
		transfer.OnVerified = f.arrivals.addBytes
	}
	f.arrivals.setCredit(maxArrivalCredit)
	return f
}

// Run returns nil when ctx ends, or a local fault.
func (f *Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for name, run := range map[string]func(context.Context) error{
		"replay": f.followEntries, "backfill log hashes": f.hashes.Run, "store pushed values": f.followPushedValues,
		"fetch values": f.followJournal, "list values": f.listedValues.Run, "sync values": f.maintainValues,
		"verify values": f.verifyValues, "repair values": f.repairs.Run,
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

// IsLagging reports whether the replay has a backlog, or is slow.
func (f *Follower) IsLagging() bool {
	return f.IsSlow() || (f.entries.HasBacklog() && !f.store.NeedsInitialState())
}

// IsSlow reports whether this node, not the source of the entries, limits the replay to less than an honest server may write.
func (f *Follower) IsSlow() bool {
	return f.isLoading.Load() || f.appendSpeed.isSlow()
}

// GetOverrun returns the total time by which this node has replayed pages slower than IsSlow allows. It never decreases.
func (f *Follower) GetOverrun() time.Duration { return f.appendSpeed.getOverrun() }

// followEntries loads a listing whenever the entries that follow the log are gone or too many.
func (f *Follower) followEntries(ctx context.Context) error {
	needsListing := f.store.Size() == 0 && f.auditor.GetProgress().TrustedSize > maxReplayedBacklog
	for ; ctx.Err() == nil; needsListing = true {
		if needsListing || f.store.NeedsInitialState() {
			if err := f.loadListing(ctx); IsSourceError(err) {
				f.network.Logger.Warn("cannot load the directory", "error", err)
			} else if err != nil {
				return err
			}
		}
		if f.store.NeedsInitialState() {
			_ = wait.Sleep(ctx, listingRetryInterval) // The loop checks ctx.
		} else if err := f.replayEntries(ctx); !errors.Is(err, ErrPruned) {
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
	return group.Wait()
}

func (f *Follower) canSkipEntries() bool { return f.store.Size() < f.auditor.GetProgress().TrustedSize }

func (f *Follower) loadListing(ctx context.Context) error {
	trustedSize := f.auditor.GetProgress().TrustedSize
	// Others have replayed what this node lacks, so the server does not withhold it.
	f.isLoading.Store(trustedSize > 0)
	defer f.isLoading.Store(false)
	defer f.publishSize()
	listing := Listing{
		Network: f.network, Log: f.log, Store: f.store, MinimumSize: trustedSize, IsInitialState: trustedSize == 0,
		BeforeReplace: f.auditor.BeforeReplace, VerifyHead: f.verifyListedHead,
	}
	return listing.Load(ctx)
}

func (f *Follower) publishSize() {
	if f.size.Load() != f.store.Size() {
		f.size.Update(func(size *uint64) { *size = f.store.Size() })
		f.auditor.OnGrowth()
	}
}
