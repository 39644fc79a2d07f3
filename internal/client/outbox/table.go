package outbox

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// table holds every write, and knows which of its changes are stored.
type table struct {
	// writes is ascending by sequence number. finished is the subset that isFinished, in the order of eviction.
	writes, finished []*write
	// archived has left writes, and is in the order of eviction.
	archived []*write
	// unconfirmed has every write whose receipt is not confirmed, and perhaps others.
	unconfirmed  []*write
	writesByID   map[protocol.OperationID]*write
	byteCount    int64
	nextSequence uint64

	// dirty are the writes that the current event has changed.
	dirty []*write
	// unstored are the changes of state that wait for a commit. storedCount counts the earlier ones.
	unstored    []stateChange
	storedCount uint64
}

// stateChange is one change of a write's state or version. write is nil once that is discarded.
type stateChange struct {
	write  *write
	status Status
	// hasCopy says that the change is only a new forced copy, which is not reported.
	hasCopy bool
}

func (e Load) apply(o *Outbox) {
	receiptedVersions := map[string]uint64{}
	for _, record := range e.Records {
		queue, loaded := o.changeQueue(record.Write.Key), o.writesByID[record.Write.OperationID]
		if loaded == nil {
			loaded = new(write)
		} else {
			o.unlinkWrite(loaded)
		}
		loaded.isRestored = loaded.isRestored || !e.IsShared
		if loaded.Record, loaded.storedState, loaded.isLoaded = record, record.State, true; record.State == Receipted {
			receiptedVersions[queue.key] = max(receiptedVersions[queue.key], record.Write.Version)
		}
		if o.insertWrite(loaded); loaded.isActive() {
			// The store lacks the known version of a write of an earlier release, and its rise after an earlier write's receipt.
			loaded.KnownVersion = max(loaded.KnownVersion, queue.inferKnownVersion(loaded))
			loaded.ChainedVersions.removeUpTo(loaded.KnownVersion)
		}
		if !e.IsShared && (loaded.State == Pending || loaded.State == Withdrawn) && !loaded.IsStopped {
			o.assumeCopiedStore(queue, loaded, receiptedVersions[queue.key])
		}
		if queue.insertWrite(loaded); loaded.task != nil && !loaded.isActive() {
			o.completeSharedWrite(loaded)
		}
		if e.IsShared {
			o.trackDeletion(loaded, o.config.ForceDelay)
		} else { // The provider has had an earlier run's time, and this run may be short.
			o.trackDeletion(loaded, o.config.MinForceDelay/2)
		}
	}
}

// assumeCopiedStore sets the versions with which the original of the store may have sent loaded. There, an unconditional write moves down if
// an earlier one is canceled, and up behind each stopped one that applies. A call that was still running signs it, and so moves the later ones, to any higher version.
func (o *Outbox) assumeCopiedStore(queue *keyQueue, loaded *write, receiptedVersion uint64) {
	versions := VersionRange{loaded.Write.Version, loaded.Write.Version}
	if loaded.IsUnconditional {
		if versions.Last += uint64(len(queue.stopped)); loaded.IsQueued {
			versions.First = min(versions.First, loaded.KnownVersion+1)
		}
		// A stopped write has an unconfirmed receipt, which moves nothing yet. It will move the first pending write, and so the later ones.
		if knownVersion := min(loaded.KnownVersion, cmp.Or(queue.getFirstPending(), loaded).KnownVersion); loaded.State == Pending && receiptedVersion > knownVersion {
			versions.Last += receiptedVersion - knownVersion
		}
		// Once a successor has made that stopped write pending again, only the overlap of the versions shows the move.
		if previous := queue.getLastPending(); previous != nil && loaded.State == Pending {
			versions.Last = max(versions.Last, min(previous.CopyVersions.Last+1, wire.MaxUint))
		}
		if loaded.MayBeRetried = loaded.MayBeRetried || (loaded.State == Pending && !loaded.IsDetached); loaded.MayBeRetried ||
			(loaded.State == Pending && o.HasFormat2() && slices.ContainsFunc(queue.pending, func(earlier *write) bool { return earlier.MayBeRetried })) {
			versions.Last = wire.MaxUint
		}
	}
	// The original may have forced a deletion since, over the holder of its version. searchCopyVersions follows that holder's chain.
	if o.needsForcing(loaded) && loaded.IsUnconditional && loaded.Write.Binding.HasFormat2() {
		versions.Last = min(versions.Last+1, wire.MaxUint)
	}
	if stored := loaded.CopyVersions; !stored.isEmpty() {
		versions = VersionRange{min(versions.First, stored.First), max(versions.Last, stored.Last)}
	}
	loaded.CopyVersions, loaded.IsDetached, loaded.IsStopped = versions, true, loaded.State == Withdrawn
}

// completeSharedWrite ends the task of a write that another client of the store has decided.
func (o *Outbox) completeSharedWrite(decided *write) {
	switch {
	case decided.State == Failed:
		o.completeWrite(decided, newConflictError(decided.Write.Key, decided.Write.Version))
	case decided.State == Withdrawn:
		o.completeWrite(decided, ErrWithdrawn)
	case decided.State == Saved, decided.State == Receipted && (decided.IsConfirmed || !decided.task.call.requiresConfirmation):
		o.completeWrite(decided, nil)
	case decided.State == Pending && decided.ForcedCopy != nil: // The copy can still give it a receipt.
	case decided.sender == nil:
		o.detachWrite(decided, clienterror.ErrUnconfirmed)
	}
}

func (o *Outbox) insertWrite(added *write) {
	o.writesByID[added.Write.OperationID], o.nextSequence = added, max(o.nextSequence, added.Sequence+1)
	if added.IsArchived {
		o.archived = append(o.archived, added)
		return
	}
	o.writes, o.byteCount = insertBySequence(o.writes, added), o.byteCount+added.getCost()
	if added.isFinished() {
		o.finished = append(o.finished, added)
	} else if added.State == Receipted && !added.IsConfirmed {
		o.unconfirmed = append(o.unconfirmed, added)
	}
}

func insertBySequence(writes []*write, added *write) []*write {
	index, _ := slices.BinarySearchFunc(writes, added, compareSequences)
	return slices.Insert(writes, index, added)
}

// unlinkWrite takes a write out of its queue and the table's lists.
func (o *Outbox) unlinkWrite(removed *write) {
	o.changeQueue(removed.Write.Key).removeWrite(removed)
	if removed.IsArchived {
		o.archived = removeElement(o.archived, removed)
		return
	}
	index, _ := slices.BinarySearchFunc(o.writes, removed, compareSequences)
	o.writes, o.finished, o.byteCount = slices.Delete(o.writes, index, index+1), removeElement(o.finished, removed), o.byteCount-removed.getCost()
}

func (o *Outbox) removeWrite(removed *write, shouldArchive bool) {
	o.unlinkWrite(removed)
	o.releaseWrite(removed, shouldArchive)
}

// releaseWrite archives or deletes a write that is in no list.
func (o *Outbox) releaseWrite(released *write, shouldArchive bool) {
	if o.markDirty(released); !shouldArchive {
		released.isRemoved = true
		delete(o.writesByID, released.Write.OperationID)
		return
	}
	if o.config.HasStore && released.ValueBytes > 0 {
		o.effects.Values = append(o.effects.Values, Value{Sequence: released.Sequence})
	}
	released.IsArchived, released.value = true, nil
	if o.archived = append(o.archived, released); len(o.archived) > o.config.MaxArchivedWrites {
		o.releaseWrite(o.archived[0], false)
		o.archived = slices.Delete(o.archived, 0, 1)
	}
}

// evictFinished enforces both limits on finished writes. It takes a withdrawn write last, because that has no outcome yet.
func (o *Outbox) evictFinished() {
	for len(o.finished) > o.config.MaxFinishedWrites || (len(o.finished) > 0 && o.byteCount > o.config.MaxBytes) {
		index := slices.IndexFunc(o.finished, func(finished *write) bool { return finished.State != Withdrawn })
		if index < 0 {
			if index = slices.IndexFunc(o.finished, o.isEvictable); index < 0 {
				return
			}
		}
		o.removeWrite(o.finished[index], o.finished[index].State != Withdrawn)
	}
}

func (m *Mutation) getCost() int64 { return recordOverheadBytes + int64(len(m.Key)+len(m.Value)) }

// HasCapacity reports whether the writes of mutations fit without an eviction.
func (o *Outbox) HasCapacity(mutations []Mutation) bool {
	byteCount := o.byteCount
	for index := range mutations {
		byteCount += mutations[index].getCost()
	}
	return byteCount <= o.config.MaxBytes
}

// checkCapacity fails if cost does not fit even without the finished writes.
func (o *Outbox) checkCapacity(cost int64) error {
	unfinishedBytes := o.byteCount
	for _, finished := range o.finished {
		unfinishedBytes -= finished.getCost()
	}
	if unfinishedBytes+cost <= o.config.MaxBytes {
		return nil
	}
	return fmt.Errorf("%w: it holds %d bytes that no consistent epoch covers; %d more would exceed the limit of %d",
		clienterror.ErrOutboxFull, unfinishedBytes, cost, o.config.MaxBytes)
}

func (o *Outbox) setState(changed *write, state State, problem error) {
	changed.State, changed.Problem, changed.isRefused = state, problem, false
	o.markDirty(changed)
	o.unstored = append(o.unstored, stateChange{write: changed, status: changed.Status})
}

func (o *Outbox) markDirty(changed *write) {
	if o.config.HasStore && !changed.isDirty {
		changed.isDirty, o.dirty = true, append(o.dirty, changed)
	}
}

func (o *Outbox) storeDirtyWrites() {
	if !o.config.HasStore {
		Committed{o.CountChanges()}.apply(o)
	}
	for _, changed := range o.dirty {
		if changed.isDirty = false; changed.isRemoved {
			o.effects.Removed = append(o.effects.Removed, changed.Record)
		} else {
			o.effects.Stored = append(o.effects.Stored, changed.Record)
		}
	}
	o.dirty = nil
}

// CountChanges returns the number of state changes so far.
func (o *Outbox) CountChanges() uint64 { return o.storedCount + uint64(len(o.unstored)) }

// ListUnstored returns the sequence numbers of the writes that no successful commit has had.
func (o *Outbox) ListUnstored() (sequences []uint64) {
	for _, change := range o.unstored {
		if change.write != nil && change.write.storedState == "" {
			sequences = appendDistinct(sequences, change.write.Sequence)
		}
	}
	return sequences
}

func (e Committed) apply(o *Outbox) {
	count := int(e.ChangeCount - o.storedCount)
	for _, change := range o.unstored[:count] {
		if change.write != nil {
			change.write.storedState, o.effects.Reports = change.status.State, append(o.effects.Reports, change.status)
		}
	}
	if slices.ContainsFunc(o.unstored[:count], func(change stateChange) bool { return change.hasCopy }) {
		o.forcingWakeAt, o.effects.WakesForcing = o.now, true
	}
	o.unstored, o.storedCount = slices.Delete(o.unstored, 0, count), e.ChangeCount
}

// A new write that the store may have stays pending, because a later client would send it. Any other is discarded if its caller can still be told.
func (e CommitFailed) apply(o *Outbox) {
	for index := range o.unstored {
		switch unstored := o.unstored[index].write; {
		case unstored == nil || unstored.storedState != "":
		case !slices.Contains(e.AbsentSequences, unstored.Sequence):
			unstored.storedState = Pending
		case unstored.task != nil:
			o.abortSend(unstored)
			o.completeTask(o.takeTask(unstored), Result{Err: e.Err})
			o.removeWrite(unstored, false)
			unstored.State, o.unstored[index].write = Failed, nil
		case unstored.isRemoved:
			o.unstored[index].write = nil
		}
	}
}
