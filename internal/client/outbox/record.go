package outbox

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// recordOverheadBytes is what a write costs besides its key and value.
const recordOverheadBytes = 512

// State is the stage that a write has reached. Package client documents each one.
type State string

// Write states.
const (
	Pending    State = "pending"
	Receipted  State = "receipted"
	Saved      State = "saved"
	Dropped    State = "dropped"
	Failed     State = "failed"
	Superseded State = "superseded"
	Withdrawn  State = "withdrawn"
)

// StoredStates is indexed by a state's number in a stored Record.
var StoredStates = []State{Pending, Receipted, Saved, Dropped, Failed, Superseded, Withdrawn}

// Receipt locates the entry that shows a write in a signed log.
type Receipt struct {
	Log      protocol.Hash
	Head     protocol.TreeHead
	Index    uint64
	LeafHash protocol.Hash
}

// Code implements wire.Message.
func (r *Receipt) Code(c *wire.Codec) {
	r.Log.Code(c)
	r.Head.Code(c)
	c.Uint(&r.Index)
	r.LeafHash.Code(c)
}

// VersionRange is the versions from First to Last, or none if it is zero.
type VersionRange struct{ First, Last uint64 }

func (r *VersionRange) isEmpty() bool { return r.First == 0 }

func (r *VersionRange) contains(version uint64) bool { return r.First <= version && version <= r.Last }

// add extends the range to version.
func (r *VersionRange) add(version uint64) {
	r.First, r.Last = min(cmp.Or(r.First, version), version), max(r.Last, version)
}

// Code implements wire.Message for a range that is not empty.
func (r *VersionRange) Code(c *wire.Codec) {
	c.Uint(&r.First)
	if c.Uint(&r.Last); r.isEmpty() || r.First > r.Last {
		c.Failf("write has the invalid version range %d to %d", r.First, r.Last)
	}
}

// removeUpTo removes version and all lower ones.
func (r *VersionRange) removeUpTo(version uint64) {
	if r.First = max(r.First, version+1); r.First > r.Last {
		*r = VersionRange{}
	}
}

// Record is the stored form of a signed write, without its value.
type Record struct {
	// Sequence numbers the client's writes in the order in which they were first signed.
	Sequence   uint64
	Write      protocol.Write
	ValueBytes uint64
	State      State
	// IsQueued says that no server can apply the present signature: this store never sent it, or it is proven invalid.
	IsQueued bool
	// IsUnconditional allows signing the write again with another version.
	IsUnconditional bool
	// IsConfirmed says that the checkpoint of the receipt was confirmed. A write keeps it while it is pending in a successor log.
	IsConfirmed bool
	// IsReplacement says that the write only takes the version of a canceled one.
	IsReplacement bool
	// IsDetached says that the write was pending when its call ended, so its outcome is archived.
	IsDetached bool
	// IsArchived says that the write has left the outbox, and is kept without its value for FindWrite.
	IsArchived bool
	// KnownVersion is the highest version that the write may replace: one that the client knew during the call, or that
	// an earlier write of the client holds. Every version between it and that of Write must be the client's own.
	KnownVersion uint64
	Receipt      Receipt
	// PreviousReceipt is the receipt of Write in an earlier log. It is zero once the write has another receipt or signature.
	PreviousReceipt Receipt `sample:"-"`
	// MayBeRetried says that an unconditional write was loaded from a store that lacks the end of its call.
	MayBeRetried bool
	// IsStopped says that the write has no outcome yet, and is never sent or signed again.
	IsStopped bool `sample:"-"`
	// CopyVersions are those with which the original of a copied store may have sent the write, and whose holders are not known yet.
	CopyVersions VersionRange `sample:"-"`
	// ChainedVersions are those with which the write was sent behind a predecessor, and whose holders are not known yet.
	ChainedVersions VersionRange `sample:"-"`
	// HasMissingHolder says that no node retains the entry of a version that the write may hold.
	HasMissingHolder bool `sample:"-"`
	// HasForcedCopy says that a copy other than ForcedCopy may have applied or may still apply: one of an earlier release, or one without a provable outcome.
	HasForcedCopy bool `sample:"-"`
	// ForcedCopy is nil, or the latest signature of the deletion for the members. Its earlier ones have the same version and replace no more. It is never modified.
	ForcedCopy *protocol.Write `sample:"-"`
	// IsForcedOnly says that the deletion had no version before ForcedCopy, and has no ordinary signature beside it. So that copy needs no limit.
	IsForcedOnly bool `sample:"-"`
	// PrecedesForcedCopy says that a later deletion of the key has had a copy, so the write gets no other version and no new copy.
	PrecedesForcedCopy bool `sample:"-"`
	// HasGap says that the pending write which this conditional one expected is gone, so its version does not imply its KnownVersion.
	HasGap bool `sample:"-"`
	// ConditionalVersion is 0, or the expected version plus 1 of a deletion that is IsUnconditional only so that it moves down behind a put without space.
	// Its copy replaces only KnownVersion, or the expected version if that is the next one.
	ConditionalVersion uint64 `sample:"-"`
	// Operation numbers the write in the client's operation log. It is 0 without a receipt.
	Operation uint64
}

// Code implements wire.Message.
func (r *Record) Code(c *wire.Codec) {
	c.Uint(&r.Sequence)
	r.Write.Code(c)
	c.Uint(&r.ValueBytes)
	r.codeState(c)
	r.Receipt.Code(c)
	c.Uint(&r.Operation)
}

// codeState packs the flags above the state's number, so a record of an earlier release has none of the later ones.
func (r *Record) codeState(c *wire.Codec) {
	const stateBits, stateMask = 3, 7
	hasKnownVersion, hasPreviousReceipt, hasCopyVersions := r.KnownVersion > 0, r.PreviousReceipt != Receipt{}, !r.CopyVersions.isEmpty()
	hasChainedVersions, hasCopy, hasCondition := !r.ChainedVersions.isEmpty(), r.ForcedCopy != nil, r.ConditionalVersion > 0
	flags := [...]*bool{
		&r.IsQueued, &r.IsUnconditional, &r.IsConfirmed, &r.IsReplacement, &r.IsDetached, &r.IsArchived, &hasKnownVersion, &r.MayBeRetried, &hasPreviousReceipt,
		&r.IsStopped, &hasCopyVersions, &r.HasMissingHolder, &hasChainedVersions, &r.HasForcedCopy, &hasCopy, &r.PrecedesForcedCopy, &r.IsForcedOnly, &r.HasGap,
		&hasCondition,
	}
	packed := slices.Index(StoredStates, r.State)
	for index, flag := range flags {
		if *flag {
			packed |= 1 << (stateBits + index)
		}
	}
	switch packed = c.Count(packed, 1<<(stateBits+len(flags))-1); {
	case packed&stateMask >= len(StoredStates):
		c.Failf("write has the unknown state %d", packed&stateMask)
	case c.Decoding():
		r.State = StoredStates[packed&stateMask]
		for index, flag := range flags {
			*flag = packed&(1<<(stateBits+index)) != 0
		}
	}
	if hasKnownVersion {
		if c.Uint(&r.KnownVersion); r.KnownVersion == 0 {
			c.Failf("write has the flag of a known version, but that version is 0")
		}
	}
	if hasPreviousReceipt {
		if r.PreviousReceipt.Code(c); r.PreviousReceipt == (Receipt{}) {
			c.Failf("write has the flag of a previous receipt, but that receipt is zero")
		}
	}
	if hasCopyVersions {
		r.CopyVersions.Code(c)
	}
	if hasChainedVersions {
		r.ChainedVersions.Code(c)
	}
	if hasCopy {
		if wire.Required(c, &r.ForcedCopy); !r.ForcedCopy.IsForced || r.ForcedCopy.Key != r.Write.Key || r.ForcedCopy.OperationID != r.Write.OperationID {
			c.Failf("write of key %q has a copy that is no forced deletion with its key and operation ID", r.Write.Key)
		}
	}
	if hasCondition {
		if c.Uint(&r.ConditionalVersion); r.ConditionalVersion == 0 {
			c.Failf("write has the flag of a conditional version, but that version is 0")
		}
	}
}

func (r *Record) getCost() int64 {
	return recordOverheadBytes + int64(len(r.Write.Key)) + int64(r.ValueBytes)
}

// isFinished reports whether the write has no receipt and is no longer sent.
func (r *Record) isFinished() bool {
	return r.State == Failed || r.State == Superseded || r.State == Withdrawn
}

// Status is a write at one time.
type Status struct {
	Record
	// Problem is why the write is finished or still pending, or nil. It is not stored.
	Problem error
}

// write is a write in the outbox.
type write struct {
	Status
	// storedState is the latest state that the store is known to hold. It is empty before the first commit.
	storedState State
	// value is nil once only the store needs to hold it.
	value []byte
	// task is not nil while a call waits for the write.
	task *task
	// forcing is nil unless the write is a deletion that the client may force.
	forcing *forcing
	// isRefused says that Problem is a refusal that no inspection has examined yet.
	isRefused bool
	// sender is the call whose running request has the write, or nil.
	sender *call
	// sentWrite and link are from the latest send.
	sentWrite          protocol.Write
	link               chainLink
	isDirty, isRemoved bool
	// isLoaded says that the write is from a store. isRestored says that it was there when the client started, so that store may be a copy.
	isLoaded, isRestored bool
}

func (w *write) isSigned() bool { return w.Write.Signature != protocol.Signature{} }

// isActive reports whether the write is in the pending list of its queue.
func (w *write) isActive() bool { return w.State == Pending && !w.IsStopped }

// canRetry reports whether the write may replace any record, because its caller still waits and has set no condition.
func (w *write) canRetry() bool {
	return w.task != nil && !w.task.IsConditional && !w.PrecedesForcedCopy && !w.HasMissingHolder
}

// awaitsCondition reports whether the write is conditional, unsent and has a caller, so that a read can still show the version that it expects.
func (w *write) awaitsCondition() bool {
	return w.task != nil && !w.IsUnconditional && !w.IsReplacement && !w.PrecedesForcedCopy && !w.mayApply()
}

// isDurable reports whether the write has a receipt that meets every confirmation policy.
func (w *write) isDurable() bool { return w.State == Saved || (w.State == Receipted && w.IsConfirmed) }

// getVisibleStatus returns what the application may see: nil before the write is stored, and no finished state before that is stored.
func (w *write) getVisibleStatus() *Status {
	if w.storedState == "" {
		return nil
	}
	if w.isFinished() && w.State != w.storedState {
		visible := Status{Record: w.Record}
		visible.State = w.storedState
		return &visible
	}
	return &w.Status
}
