// Package outbox is the pure core of a client's writes. It decides which version each
// mutation gets, what is sent in which request, and what a response or a refusal means.
// docs/protocol.md specifies these rules.
//
// A driver submits a [Call], and then performs the [Step] that [Outbox.NextStep] returns
// until the call is done or it detaches the call. One more loop performs the steps of
// [Outbox.NextResend], for the writes that no call waits for. After every method that
// changes the outbox, the driver applies [Outbox.TakeEffects], and it ends each commit with
// [Outbox.FinishCommit] or [Outbox.FailCommit]. Times are offsets on any
// monotonic clock. An Outbox is not safe for concurrent use.
package outbox

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Limits holds every bound and delay of an Outbox.
type Limits struct {
	// MaxBytes bounds the writes that no consistent epoch covers.
	MaxBytes int64
	// MaxFinishedWrites bounds the failed, superseded and withdrawn writes that are kept for listing.
	MaxFinishedWrites int
	// MaxArchivedWrites bounds the outcomes that are kept after their writes have left the outbox.
	MaxArchivedWrites int
	MaxKnownVersions  int
	// VersionLifetime is the age up to which a known version lets a write be signed and stored without a read.
	VersionLifetime time.Duration
	// MaxSentVersionAge is the age from which a call reads the version again before it sends that write. By then, pruning or
	// a migration may have removed the entry that would prove a conflict. Each takes longer with the default block interval.
	MaxSentVersionAge time.Duration
	MaxRequestWrites  int
	// MinSplitBytes is the size below which a request is not split after a timeout or an outage.
	MinSplitBytes int64
	// MaxRefusals is the number of replicas that may refuse a write before the client backs off.
	MaxRefusals int
	// MinResendDelay and MaxResendDelay bound the backoff of one key.
	MinResendDelay, MaxResendDelay time.Duration
}

// DefaultLimits returns the limits of the SDK.
func DefaultLimits() Limits {
	return Limits{
		MaxBytes: 1 << 30, MaxFinishedWrites: 256, MaxArchivedWrites: 4096, MaxKnownVersions: 4096, VersionLifetime: 10 * time.Minute,
		MaxSentVersionAge: 5 * time.Second, MaxRequestWrites: protocol.MaxRequestWrites, MinSplitBytes: 256 << 10,
		MaxRefusals: 3, MinResendDelay: 250 * time.Millisecond, MaxResendDelay: 8 * time.Second,
	}
}

// Config configures an Outbox.
type Config struct {
	Limits
	// Log is the latest log that the client knows.
	Log *protocol.Log
	// SigningKey may be nil if the outbox only resends stored writes.
	SigningKey *protocol.PrivateKey
	// Seed determines the operation IDs. It must be random, and must not be reused after a restart.
	Seed protocol.Hash
	// HasStore makes Effects list the changes to store. Without it, the outbox keeps every value in memory.
	HasStore bool
}

// Value is the value of the write with that sequence number. Bytes is nil for one to delete.
type Value struct {
	Sequence uint64
	Bytes    []byte
}

// Effects is what a driver must do. It commits Values, Stored and Removed in that order and atomically.
type Effects struct {
	Values []Value
	// Removed records are deleted together with their values.
	Stored, Removed []Record
	// Events are the stored changes of a write's state or version, in order.
	Events []Status
	// Woken are the calls that may be done or may have a new step.
	Woken []*Call
	// NeedsResend says that NextResend may have a new step.
	NeedsResend bool
}

// Outbox holds a client's writes until a consistent epoch covers them.
type Outbox struct {
	config Config
	// writes is ascending by sequence number. finished is the subset that isFinished, in the order of eviction.
	writes, finished []*write
	// archived has left writes, and is in the order of eviction.
	archived  []*write
	byteCount int64
	// queues has the keys with a pending write or a waiting task.
	queues map[string]*keyQueue
	// resendOrder is what is left of the current round of resending.
	resendOrder []*keyQueue
	// registrations has only those that name the signing key.
	versions, registrations versionCache
	// suspendedAt is the time of the latest RecordSuspension.
	suspendedAt time.Duration

	nextSequence, operationIDCount, logCount uint64

	// unstored are the changes of state that wait for a commit. storedCount counts the earlier ones.
	unstored    []stateChange
	storedCount uint64

	dirty   []*write
	effects Effects
}

// New returns an empty Outbox.
func New(config Config) *Outbox {
	cache := versionCache{capacity: config.MaxKnownVersions, lifetime: config.VersionLifetime}
	return &Outbox{config: config, queues: map[string]*keyQueue{}, versions: cache, registrations: cache}
}

// Restore adds a stored record. The driver calls it in ascending sequence order, before any other method.
func (o *Outbox) Restore(record Record) {
	restored := &write{Status: Status{Record: record}, storedState: record.State, isRestored: true, lowestRestoredVersion: record.getLowestVersionAfterBackup()}
	if o.nextSequence = record.Sequence + 1; record.IsArchived {
		o.archived = append(o.archived, restored)
		return
	}
	o.writes, o.byteCount = append(o.writes, restored), o.byteCount+record.getCost()
	if record.isFinished() {
		o.finished = append(o.finished, restored)
	} else if record.State == Pending {
		queue := o.getQueue(record.Write.Key)
		restored.MayBeRetried = record.MayBeRetried || (record.IsUnconditional && !record.IsDetached)
		if o.markDetached(restored); record.KnownVersion == 0 { // Earlier releases stored none.
			restored.KnownVersion = queue.inferKnownVersion(record.Write.Version)
			o.markDirty(restored)
		}
		queue.pending, o.effects.NeedsResend = append(queue.pending, restored), true
	}
}

// TakeEffects returns the effects since its previous call.
func (o *Outbox) TakeEffects() Effects {
	effects := o.effects
	for _, changed := range o.dirty {
		if changed.isDirty = false; changed.isRemoved {
			effects.Removed = append(effects.Removed, changed.Record)
		} else {
			effects.Stored = append(effects.Stored, changed.Record)
		}
	}
	o.effects, o.dirty = Effects{}, nil
	return effects
}

// ListWrites yields the writes, oldest first. The caller must not modify or retain a status.
func (o *Outbox) ListWrites() iter.Seq[*Status] {
	return func(yield func(*Status) bool) {
		for _, listed := range o.writes {
			if status := listed.getVisibleStatus(); status != nil && !yield(status) {
				return
			}
		}
	}
}

// FindWrite returns the write with that operation ID, also from the archive.
func (o *Outbox) FindWrite(id protocol.OperationID) (Status, bool) {
	if found := o.findWrite(id); found != nil && found.storedState != "" {
		return *found.getVisibleStatus(), true
	}
	return Status{}, false
}

func (o *Outbox) findWrite(id protocol.OperationID) *write {
	for _, writes := range [][]*write{o.writes, o.archived} {
		for _, candidate := range slices.Backward(writes) {
			if candidate.Write.OperationID == id {
				return candidate
			}
		}
	}
	return nil
}

// ApplyProgress gives each receipted write the state that getState returns: Saved, Dropped, or empty
// while it is undecided. It removes the saved writes whose entries are below consistentSize.
func (o *Outbox) ApplyProgress(getState func(Receipt) State, consistentSize uint64) {
	for _, tracked := range o.writes {
		if tracked.State == Receipted && getState(tracked.Receipt) != "" {
			if o.setState(tracked, getState(tracked.Receipt), nil); tracked.State == Saved {
				o.failWithdrawn(&tracked.Write)
			}
		}
	}
	o.removeSaved(consistentSize, false)
}

// removeSaved removes the saved writes whose entries are below size.
func (o *Outbox) removeSaved(size uint64, archivesAll bool) {
	o.writes = slices.DeleteFunc(o.writes, func(saved *write) bool {
		isCovered := saved.State == Saved && saved.Receipt.Index < size
		if isCovered {
			o.releaseWrite(saved, archivesAll || saved.IsDetached)
		}
		return isCovered
	})
}

// StartSuccessorLog makes every unsaved write that the previous log held pending again. The successor starts with the saved ones.
func (o *Outbox) StartSuccessorLog(successor *protocol.Log) {
	o.config.Log = successor
	o.logCount++
	o.removeSaved(math.MaxUint64, true) // No node may prove their receipts any more.
	o.versions.removeAll()
	o.registrations.removeAll()
	for _, queue := range o.queues {
		queue.pending, queue.version, queue.isVersionRecent, queue.retryState = nil, 0, false, retryState{}
		for _, waiting := range queue.waiting {
			waiting.hasRead = false
		}
	}
	hadReceipt := map[*write]bool{}
	for _, kept := range o.writes {
		if kept.isFinished() || kept.isRetrying {
			continue
		}
		if kept.isRefused = false; kept.State != Pending {
			kept.PreviousReceipt, kept.Receipt, kept.Operation, kept.IsDetached = kept.Receipt, Receipt{}, 0, kept.task == nil
			hadReceipt[kept] = true
			o.setState(kept, Pending, nil)
		}
		queue := o.getQueue(kept.Write.Key)
		// The successor may give the versions of the client's earlier writes to another client.
		if last := queue.getLastPending(); last != nil && hadReceipt[last] {
			kept.KnownVersion = min(kept.KnownVersion, queue.inferKnownVersion(kept.Write.Version))
			o.markDirty(kept)
		}
		queue.pending = append(queue.pending, kept)
	}
	o.recordChanges(o.listQueues()...)
}

// releaseWrite archives or deletes a write that is leaving o.writes.
func (o *Outbox) releaseWrite(released *write, shouldArchive bool) {
	o.byteCount -= released.getCost()
	if o.markDirty(released); !shouldArchive {
		released.isRemoved = true
		return
	}
	if o.config.HasStore && released.ValueBytes > 0 {
		o.effects.Values = append(o.effects.Values, Value{Sequence: released.Sequence})
	}
	released.IsArchived, released.value = true, nil
	if o.archived = append(o.archived, released); len(o.archived) > o.config.MaxArchivedWrites {
		o.archived[0].isRemoved = true
		o.markDirty(o.archived[0])
		o.archived = slices.Delete(o.archived, 0, 1)
	}
}

func (o *Outbox) removeWrite(removed *write, shouldArchive bool) {
	index, _ := slices.BinarySearchFunc(o.writes, removed, compareSequences)
	o.writes = slices.Delete(o.writes, index, index+1)
	o.releaseWrite(removed, shouldArchive)
}

// retainFinished retains a finished write, so that it can be listed.
func (o *Outbox) retainFinished(finished *write) {
	if o.finished = append(o.finished, finished); len(o.finished) > o.config.MaxFinishedWrites {
		o.evictOldestFinished()
	}
}

// evictOldestFinished takes a withdrawn write last, because that has no outcome yet.
func (o *Outbox) evictOldestFinished() {
	index := max(0, slices.IndexFunc(o.finished, func(finished *write) bool { return finished.State != Withdrawn }))
	o.removeWrite(o.finished[index], o.finished[index].State != Withdrawn)
	o.finished = slices.Delete(o.finished, index, index+1)
}

func compareSequences(a, b *write) int { return cmp.Compare(a.Sequence, b.Sequence) }
