package outbox

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// ErrWithdrawn is documented under the same name in package client.
var ErrWithdrawn = errors.New("write was withdrawn")

// listUnresolved returns the withdrawn and then the pending writes of key.
func (o *Outbox) listUnresolved(key string) (writes []*write) {
	for _, finished := range o.finished {
		if finished.State == Withdrawn && finished.Write.Key == key {
			writes = append(writes, finished)
		}
	}
	if queue := o.queues[key]; queue != nil {
		writes = append(writes, queue.pending...)
	}
	return writes
}

// ListUnresolvedVersions returns the versions below keyVersion whose holders would decide a write of key, in ascending order.
func (o *Outbox) ListUnresolvedVersions(key string, keyVersion uint64) (versions []uint64) {
	for _, own := range o.listUnresolved(key) {
		for version := own.getFirstPossibleVersion(); version < keyVersion && version <= own.getLastPossibleVersion(); version++ {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// NeedsReceipt reports whether holder is a write of this outbox that is pending or withdrawn.
func (o *Outbox) NeedsReceipt(holder *protocol.Write) bool { return o.findUnresolved(holder) != nil }

func (o *Outbox) findUnresolved(holder *protocol.Write) *write {
	for _, own := range o.listUnresolved(holder.Key) {
		// A store from a backup may have an earlier version of the write.
		if own.Write == *holder || (own.isRestored && own.Write.OperationID == holder.OperationID && own.Write.Signer == holder.Signer &&
			own.Write.ValueHash == holder.ValueHash && o.config.Log.VerifyWriteSignature(holder) == nil) {
			return own
		}
	}
	return nil
}

// Proof shows a holder in a signed log.
type Proof struct {
	Receipt Receipt
	// Operation matters only if NeedsReceipt returns true for the holder.
	Operation uint64
	// IsConfirmed says that the log is confirmed or saved. For a send, FinishSend may say so later.
	IsConfirmed bool
	// IsInspected says that a read found the holder, and that MatchRetry has seen all holders of that read.
	IsInspected bool
}

// RecordHolder takes the verified fact that holder has its key and version in a log that the
// server signed. Unless that log is confirmed, it decides nothing about any other write.
func (o *Outbox) RecordHolder(holder *protocol.Write, proof Proof, now time.Duration) {
	queue := o.getQueue(holder.Key)
	if proof.IsConfirmed {
		o.recordPredecessors(queue, holder, proof.Receipt)
		o.restoreLostValue(queue, holder)
	}
	if own := o.findUnresolved(holder); own != nil {
		own.Write = *holder
		o.recordReceipt(queue, own, proof)
		o.ObserveVersion(holder.Key, holder.Version, now)
	} else {
		o.versions.remove(holder.Key)
		queue.isVersionRecent = false
	}
	if proof.IsConfirmed {
		o.resolveConflicts(queue, holder, proof.IsInspected)
	}
	if !queue.isSending { // The end of the step notes the changes of all its holders at once.
		o.recordChanges(queue)
	}
}

// recordPredecessors gives receipt to the confirmed writes that preceded holder in a previous log, if holder is from the successor's initial state.
// Any other holder proves nothing about them, because a migration without the aggregators can lose confirmed writes.
// A successor without a write nonce also accepts a replay of holder.
func (o *Outbox) recordPredecessors(queue *keyQueue, holder *protocol.Write, receipt Receipt) {
	index := slices.IndexFunc(queue.pending, func(own *write) bool {
		return (own.Write == *holder && o.isForEarlierLog(own)) || o.isMigrationTombstone(holder, own)
	})
	for _, earlier := range slices.Clone(queue.pending[:max(index, 0)]) {
		if earlier.IsConfirmed {
			o.recordReceipt(queue, earlier, Proof{Receipt: receipt, IsConfirmed: true})
		}
	}
}

// isMigrationTombstone reports whether holder is the tombstone by which a migration replaced lost for lack of its value.
func (o *Outbox) isMigrationTombstone(holder *protocol.Write, lost *write) bool {
	return holder.Tombstone && holder.Signer == o.config.Log.Owner &&
		lost.Write.OperationID == holder.OperationID && lost.Write.Version+1 == holder.Version && !lost.Write.Tombstone
}

// restoreLostValue moves a pending write above holder, if that is its migration tombstone.
func (o *Outbox) restoreLostValue(queue *keyQueue, holder *protocol.Write) {
	index := slices.IndexFunc(queue.pending, func(lost *write) bool { return o.isMigrationTombstone(holder, lost) })
	if index < 0 {
		return
	}
	for _, pending := range queue.pending[index:] {
		pending.KnownVersion, pending.IsQueued = max(pending.KnownVersion, holder.Version), pending.IsQueued || pending.Write.Version <= holder.Version
		o.markDirty(pending)
	}
	o.assignVersion(queue.pending[index], holder.Version+1)
	o.renumberQueued(queue, index+1, holder.Version+2)
}

func (o *Outbox) recordReceipt(queue *keyQueue, own *write, proof Proof) {
	o.assignReceipt(queue, own, proof)
	if o.setState(own, Receipted, nil); !own.isInFlight {
		o.completeWrite(own, nil)
	}
}

// assignReceipt takes own out of the unresolved writes. The caller sets its state.
func (o *Outbox) assignReceipt(queue *keyQueue, own *write, proof Proof) {
	if own.State == Withdrawn {
		o.finished = slices.DeleteFunc(o.finished, func(finished *write) bool { return finished == own })
	}
	queue.removePending(own)
	own.Receipt, own.Operation, own.IsConfirmed, own.IsQueued = proof.Receipt, proof.Operation, proof.IsConfirmed, false
	own.PreviousReceipt = Receipt{}
}

func newConflictError(holder *protocol.Write) error {
	return fmt.Errorf("%w: another write holds key %q version %d", clienterror.ErrConflict, holder.Key, holder.Version)
}

// failWithdrawn fails the withdrawn writes whose version a confirmed or saved holder has.
func (o *Outbox) failWithdrawn(holder *protocol.Write) {
	for _, finished := range o.finished {
		if finished.State != Withdrawn || finished.Write.Version != holder.Version || finished.Write.Key != holder.Key {
			continue
		}
		winner := o.findWrite(holder.OperationID)
		if finished.IsUnconditional && ((winner == nil && finished.IsQueued) || (winner != nil && winner.Sequence < finished.Sequence && finished.isRestored)) {
			// The original of a restored store may have sent it with a later version.
			finished.Write.Version, finished.Write.Signature, finished.IsQueued = holder.Version+1, protocol.Signature{}, true
			o.setState(finished, Withdrawn, finished.Problem)
		} else {
			o.setState(finished, finished.getFailureState(), newConflictError(holder))
		}
	}
}

// resolveConflicts decides the writes whose version a confirmed holder has. Without a waiting caller, a write moves up
// only behind an earlier one of the client: it must not overwrite what was written since, which may be a revocation.
func (o *Outbox) resolveConflicts(queue *keyQueue, holder *protocol.Write, isInspected bool) {
	if !isInspected && o.mayHaveCausedRetry(holder) {
		return
	}
	o.failWithdrawn(holder)
	index := slices.IndexFunc(queue.pending, func(pending *write) bool { return pending.Write.Version == holder.Version })
	if index < 0 {
		return
	}
	switch loser, winner := queue.pending[index], o.findWrite(holder.OperationID); {
	case winner == nil || winner.Write != *holder:
		o.retryOrFail(queue, loser, newConflictError(holder))
		o.failDependents(queue, queue.pending[index:], holder.Version)
	case winner.Sequence < loser.Sequence && loser.IsUnconditional:
		loser.IsQueued = true
	default:
		for _, overtaken := range slices.Clone(queue.pending[index:]) {
			if overtaken == loser || (overtaken.IsQueued && overtaken.Sequence < winner.Sequence) {
				o.failWrite(queue, overtaken, newConflictError(holder))
			}
		}
	}
	queue.version = max(queue.version, holder.Version)
	o.renumberQueued(queue, index, holder.Version+1)
}

// failDependents stops those of writes that were made without knowing foreignVersion, which another client holds.
func (o *Outbox) failDependents(queue *keyQueue, writes []*write, foreignVersion uint64) {
	for _, dependent := range slices.Clone(writes) {
		if dependent.KnownVersion >= foreignVersion {
			continue
		}
		reason := fmt.Sprintf("another client wrote key %q version %d while version %d was pending", queue.key, foreignVersion, dependent.Write.Version)
		if dependent.IsQueued {
			if dependent.task != nil && dependent.IsUnconditional { // After a crash during the retry, the stored signature must not apply.
				o.assignVersion(dependent, foreignVersion)
			}
			o.retryOrFail(queue, dependent, fmt.Errorf("%w: %s", clienterror.ErrConflict, reason))
		} else { // An earlier release has sent it, or a previous log held it.
			o.stopSending(queue, dependent, fmt.Errorf("%w: %s", ErrWithdrawn, reason))
		}
	}
}

// retryOrFail resolves a pending write whose signature can never apply. If its caller waits, the write waits for a new one.
func (o *Outbox) retryOrFail(queue *keyQueue, loser *write, problem error) {
	if loser.task == nil || (!loser.IsUnconditional && errors.Is(problem, clienterror.ErrConflict)) {
		o.failWrite(queue, loser, problem)
		return
	}
	queue.removePending(loser)
	loser.isRetrying, loser.isRefused, loser.task.hasRead = true, false, false
	queue.waiting = slices.Insert(queue.waiting, 0, loser.task)
}

// failWrite resolves a pending write that can never apply. It stays listed unless a caller gets the problem.
func (o *Outbox) failWrite(queue *keyQueue, failed *write, problem error) {
	queue.removePending(failed)
	if o.setState(failed, failed.getFailureState(), problem); failed.task == nil {
		o.retainFinished(failed)
		return
	}
	o.completeWrite(failed, problem)
	o.removeWrite(failed, true)
}

// Withdraw stops sending the write with that operation ID if it is pending, and returns its status, which
// is not stored yet. It has failed if it was certainly never sent. The queued writes behind it move down one version.
func (o *Outbox) Withdraw(id protocol.OperationID) (Status, bool) {
	withdrawn := o.findWrite(id)
	if withdrawn == nil {
		return Status{}, false
	}
	if withdrawn.State == Pending {
		queue := o.queues[withdrawn.Write.Key]
		if problem := fmt.Errorf("%w: key %q version %d was canceled", ErrWithdrawn, queue.key, withdrawn.Write.Version); withdrawn.isRetrying {
			o.failWaiting(withdrawn.task, problem)
		} else {
			index := slices.Index(queue.pending, withdrawn)
			o.stopSending(queue, withdrawn, problem)
			o.withdrawRestoredConditions(queue, index)
			o.renumberQueued(queue, index, withdrawn.Write.Version)
		}
		o.recordChanges(queue)
	}
	return withdrawn.Status, true
}

// stopSending fails a pending write that was never sent, and withdraws any other. A restored one may have been sent after a backup.
func (o *Outbox) stopSending(queue *keyQueue, stopped *write, problem error) {
	if stopped.IsQueued && !stopped.isRestored {
		o.failWrite(queue, stopped, problem)
		return
	}
	queue.removePending(stopped)
	stopped.IsDetached = true
	o.setState(stopped, Withdrawn, problem)
	o.completeWrite(stopped, problem)
	o.retainFinished(stopped)
}

// FailRevoked fails the withdrawn writes of key that a confirmed read of its registration, and then of key, shows never to apply.
func (o *Outbox) FailRevoked(key string, keyVersion, registrationVersion uint64) {
	for _, own := range o.listUnresolved(key) {
		if own.State == Withdrawn && isRevoked(&own.Write, keyVersion, registrationVersion) {
			o.setState(own, own.getFailureState(), own.Problem)
		}
	}
}

// SupersedeWithdrawn takes the facts that a confirmed read shows keyVersion, and that no node has the holders of the withdrawn writes below it.
// A queued write above keyVersion fails, because that read shows no sign that it was sent.
func (o *Outbox) SupersedeWithdrawn(key string, keyVersion uint64) {
	for _, own := range o.listUnresolved(key) {
		if own.State == Withdrawn && own.Write.Version < keyVersion {
			o.setState(own, Superseded, own.Problem)
		} else if own.State == Withdrawn && own.IsQueued {
			o.setState(own, own.getFailureState(), own.Problem)
		}
	}
}
