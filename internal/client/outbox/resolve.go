package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// ErrWithdrawn is documented under the same name in package client.
var ErrWithdrawn = errors.New("write was withdrawn")

// NeedsReceipt reports whether holder is a write of this outbox that is pending or withdrawn.
func (o *Outbox) NeedsReceipt(holder *protocol.Write) bool {
	return slices.ContainsFunc(o.listUnresolved(holder), func(own *write) bool { return own.Write == *holder })
}

// listUnresolved returns the withdrawn and then the pending writes with the key and version of holder.
func (o *Outbox) listUnresolved(holder *protocol.Write) (writes []*write) {
	for _, finished := range o.finished {
		if finished.State == Withdrawn && finished.Write.Version == holder.Version && finished.Write.Key == holder.Key {
			writes = append(writes, finished)
		}
	}
	if queue := o.queues[holder.Key]; queue != nil {
		for _, pending := range queue.pending {
			if pending.Write.Version == holder.Version {
				writes = append(writes, pending)
			}
		}
	}
	return writes
}

// Proof is what a write gets when it is receipted.
type Proof struct {
	Receipt   Receipt
	Operation uint64
	// IsConfirmed matters only for a read, because FinishSend gives it for a send.
	IsConfirmed bool
}

// RecordHolder takes the verified fact that holder has its key and version in the
// current log. proof matters only if NeedsReceipt returns true for holder.
func (o *Outbox) RecordHolder(holder *protocol.Write, proof Proof, now time.Duration) {
	queue, isOwn := o.getQueue(holder.Key), o.NeedsReceipt(holder)
	followsWithdrawn := false
	for _, own := range o.listUnresolved(holder) {
		switch {
		case own.isRemoved || own.State == Failed: // as a dependent of an earlier one
		case own.Write == *holder:
			if followsWithdrawn = own.State == Withdrawn; followsWithdrawn {
				o.finished = slices.DeleteFunc(o.finished, func(finished *write) bool { return finished == own })
			}
			queue.removePending(own)
			own.Receipt, own.Operation, own.IsConfirmed = proof.Receipt, proof.Operation, proof.IsConfirmed
			if o.setState(own, Receipted, nil); !own.isInFlight {
				o.completeWrite(own, nil)
			}
		case own.State == Withdrawn:
			o.setState(own, Failed, newConflictError(holder))
		default:
			o.resolveConflict(queue, own, followsWithdrawn)
		}
	}
	for _, finished := range o.finished {
		if finished.State == Withdrawn && finished.Write.Version < holder.Version && finished.Write.Key == holder.Key {
			o.setState(finished, Superseded, finished.Problem)
		}
	}
	if queue.version = max(queue.version, holder.Version); isOwn {
		o.ObserveVersion(holder.Key, holder.Version, now)
	} else {
		o.versions.remove(holder.Key)
		queue.isVersionRecent = false
	}
	if !queue.isSending { // The end of the step notes the changes of all its holders at once.
		o.recordChanges(queue)
	}
}

func newConflictError(holder *protocol.Write) error {
	return fmt.Errorf("%w: another write holds key %q version %d", clienterror.ErrConflict, holder.Key, holder.Version)
}

// resolveConflict handles a pending write whose version another holds. Without a waiting caller, it
// moves to the next version only behind the client's own withdrawn write: it must not
// overwrite what another client has written since, which may be a revocation.
func (o *Outbox) resolveConflict(queue *keyQueue, loser *write, followsWithdrawn bool) {
	index, problem := slices.Index(queue.pending, loser), newConflictError(&loser.Write)
	if dependents := queue.listDependents(index); followsWithdrawn && index+len(dependents) == len(queue.pending)-1 {
		o.renumberWrites(queue, append([]*write{loser}, dependents...), loser.Write.Version+1, problem)
		return
	}
	o.failDependents(queue, loser)
	o.failWrite(queue, loser, problem, loser.IsUnconditional)
}

// failDependents fails the queued writes behind loser, whose version another client may have taken.
func (o *Outbox) failDependents(queue *keyQueue, loser *write) {
	for _, dependent := range queue.listDependents(slices.Index(queue.pending, loser)) {
		o.failWrite(queue, dependent, fmt.Errorf("%w: another client wrote key %q while version %d was waiting for version %d",
			clienterror.ErrConflict, queue.key, dependent.Write.Version, loser.Write.Version), true)
	}
}

// failWrite resolves a pending write that can never apply. If its caller waits and
// shouldRetry is set, the mutation waits for a new write. Otherwise it has failed with problem.
func (o *Outbox) failWrite(queue *keyQueue, failed *write, problem error, shouldRetry bool) {
	queue.removePending(failed)
	o.setState(failed, Failed, problem)
	if failed.task == nil {
		o.retainFinished(failed)
		return
	}
	if o.removeWrite(failed); !shouldRetry {
		o.completeWrite(failed, problem)
		return
	}
	retry := o.takeTask(failed)
	retry.hasRead = false
	index, _ := slices.BinarySearchFunc(queue.waiting, retry, func(a, b *task) int { return cmp.Compare(a.number, b.number) })
	queue.waiting = slices.Insert(queue.waiting, index, retry)
}

// Withdraw stops sending the write with that operation ID if it is pending, and returns its
// status. It has failed if it was never sent. The queued writes behind it move down one version.
func (o *Outbox) Withdraw(id protocol.OperationID) (Status, bool) {
	withdrawn := o.findWrite(id)
	if withdrawn == nil {
		return Status{}, false
	}
	if withdrawn.State == Pending {
		queue := o.queues[withdrawn.Write.Key]
		o.withdrawWrite(queue, withdrawn, withdrawn.Write.Version, fmt.Errorf("%w: key %q version %d was canceled", ErrWithdrawn, queue.key, withdrawn.Write.Version))
		o.recordChanges(queue)
	}
	return withdrawn.Status, true
}

// withdrawWrite stops sending a pending write, and gives its dependents the versions from freeVersion.
func (o *Outbox) withdrawWrite(queue *keyQueue, withdrawn *write, freeVersion uint64, problem error) {
	dependents, state := queue.listDependents(slices.Index(queue.pending, withdrawn)), Withdrawn
	if !withdrawn.wasSent {
		state = Failed
	}
	queue.removePending(withdrawn)
	o.setState(withdrawn, state, problem)
	o.completeWrite(withdrawn, problem)
	o.retainFinished(withdrawn)
	o.renumberWrites(queue, dependents, freeVersion, fmt.Errorf("%w: it was to follow key %q version %d, which was withdrawn", clienterror.ErrConflict, queue.key, withdrawn.Write.Version))
}
