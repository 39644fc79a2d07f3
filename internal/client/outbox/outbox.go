// Package outbox is the pure core of a client's writes. It decides which version each
// mutation gets, what is sent in which request, and what a response or a refusal means.
// docs/protocol.md specifies these rules.
//
// A driver submits a [Call], and then performs the [Step] that [Outbox.NextStep] returns
// until the call is done or it detaches the call. One more loop performs the steps of
// [Outbox.NextResend], for the writes that no call waits for. After every method that
// changes the outbox, the driver applies [Outbox.TakeEffects]. Times are offsets on any
// monotonic clock. An Outbox is not safe for concurrent use.
package outbox

import (
	"cmp"
	"iter"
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
	MaxKnownVersions  int
	// VersionLifetime is far shorter than a server retains entries, so a stale version gets a proof of conflict.
	VersionLifetime  time.Duration
	MaxRequestWrites int
	// MaxPipelinedBytes is the largest value whose key's next version may be sent in the same request. A proxy
	// may refuse a larger one, and the server would then hold a signed write whose version skips ahead.
	MaxPipelinedBytes uint64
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
		MaxBytes: 1 << 30, MaxFinishedWrites: 256, MaxKnownVersions: 4096, VersionLifetime: 10 * time.Minute,
		MaxRequestWrites: protocol.MaxRequestWrites, MaxPipelinedBytes: 16 << 10, MinSplitBytes: 256 << 10,
		MaxRefusals: 3, MinResendDelay: 250 * time.Millisecond, MaxResendDelay: 8 * time.Second,
	}
}

// Config configures an Outbox.
type Config struct {
	Limits
	// Log is any log of the directory, because a write's signature is valid in all of them.
	Log *protocol.Log
	// SigningKey may be nil if the outbox only resends stored writes.
	SigningKey *protocol.PrivateKey
	// Seed determines the operation IDs. It must be random, and must not be reused after a restart.
	Seed protocol.Hash
	// HasStore makes Effects list the changes to store. Without it, the outbox keeps every value in memory.
	HasStore bool
}

// Value is the value of the write with that sequence number.
type Value struct {
	Sequence uint64
	Bytes    []byte
}

// Effects is what a driver must do. It commits Values, Stored and Removed in that order and atomically.
type Effects struct {
	Values []Value
	// Removed records are deleted together with their values.
	Stored, Removed []Record
	// Events are the changes of a write's state or version, in order.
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
	byteCount        int64
	// queues has the keys with a pending write or a waiting task.
	queues map[string]*keyQueue
	// resendOrder is what is left of the current round of resending.
	resendOrder []*keyQueue
	// registrations has only those that name the signing key.
	versions, registrations versionCache

	nextSequence, taskCount, operationIDCount, logCount uint64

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
	restored := &write{Status: Status{Record: record}, wasSent: !record.IsQueued}
	o.writes, o.nextSequence, o.byteCount = append(o.writes, restored), record.Sequence+1, o.byteCount+record.getCost()
	if record.isFinished() {
		o.finished = append(o.finished, restored)
	} else if record.State == Pending {
		o.appendPending(restored)
		o.effects.NeedsResend = true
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
			if !yield(&listed.Status) {
				return
			}
		}
	}
}

// FindWrite returns the write with that operation ID.
func (o *Outbox) FindWrite(id protocol.OperationID) (Status, bool) {
	if found := o.findWrite(id); found != nil {
		return found.Status, true
	}
	return Status{}, false
}

func (o *Outbox) findWrite(id protocol.OperationID) *write {
	for _, candidate := range slices.Backward(o.writes) {
		if candidate.Write.OperationID == id {
			return candidate
		}
	}
	return nil
}

// ApplyProgress gives each receipted write the state that getState returns: Saved, Dropped, or empty
// while it is undecided. It removes the saved writes whose entries are below consistentSize.
func (o *Outbox) ApplyProgress(getState func(Receipt) State, consistentSize uint64) {
	o.writes = slices.DeleteFunc(o.writes, func(tracked *write) bool {
		if tracked.State == Receipted && getState(tracked.Receipt) != "" {
			o.setState(tracked, getState(tracked.Receipt), nil)
		}
		if tracked.State == Saved && tracked.Receipt.Index < consistentSize {
			o.markRemoved(tracked)
		}
		return tracked.isRemoved
	})
}

// StartSuccessorLog makes every write that the previous log held pending again.
func (o *Outbox) StartSuccessorLog() {
	o.logCount++
	o.versions.removeAll()
	o.registrations.removeAll()
	for _, queue := range o.queues {
		queue.pending, queue.version, queue.isVersionRecent, queue.retryState = nil, 0, false, retryState{}
		for _, waiting := range queue.waiting {
			waiting.hasRead = false
		}
	}
	for _, kept := range o.writes {
		if kept.isFinished() {
			continue
		}
		if kept.isRefused = false; kept.State != Pending {
			kept.Receipt, kept.Operation, kept.IsConfirmed = Receipt{}, 0, false
			o.setState(kept, Pending, nil)
		}
		o.appendPending(kept)
	}
	o.recordChanges(o.listQueues()...)
}

func (o *Outbox) setState(changed *write, state State, problem error) {
	changed.State, changed.Problem, changed.isRefused = state, problem, false
	o.markDirty(changed)
	o.effects.Events = append(o.effects.Events, changed.Status)
}

func (o *Outbox) markDirty(changed *write) {
	if o.config.HasStore && !changed.isDirty {
		changed.isDirty, o.dirty = true, append(o.dirty, changed)
	}
}

func (o *Outbox) markRemoved(removed *write) {
	removed.isRemoved = true
	o.byteCount -= removed.getCost()
	o.markDirty(removed)
}

func (o *Outbox) removeWrite(removed *write) {
	index, _ := slices.BinarySearchFunc(o.writes, removed, compareSequences)
	o.writes = slices.Delete(o.writes, index, index+1)
	o.markRemoved(removed)
}

// retainFinished retains a finished write, so that it can be listed.
func (o *Outbox) retainFinished(finished *write) {
	if o.finished = append(o.finished, finished); len(o.finished) > o.config.MaxFinishedWrites {
		o.evictOldestFinished()
	}
}

func (o *Outbox) evictOldestFinished() {
	o.removeWrite(o.finished[0])
	o.finished = slices.Delete(o.finished, 0, 1)
}

func compareSequences(a, b *write) int { return cmp.Compare(a.Sequence, b.Sequence) }
