package outbox

import "slices"

// stateChange is one change of a write's state or version.
type stateChange struct {
	write  *write
	status Status
}

func (o *Outbox) setState(changed *write, state State, problem error) {
	changed.State, changed.Problem, changed.isRefused = state, problem, false
	o.markDirty(changed)
	if o.unstored = append(o.unstored, stateChange{changed, changed.Status}); !o.config.HasStore {
		o.FinishCommit(o.CountChanges())
	}
}

func (o *Outbox) markDirty(changed *write) {
	if o.config.HasStore && !changed.isDirty {
		changed.isDirty, o.dirty = true, append(o.dirty, changed)
	}
}

// CountChanges returns the number of state changes so far. The driver calls it when it starts to commit all effects.
func (o *Outbox) CountChanges() uint64 { return o.storedCount + uint64(len(o.unstored)) }

// FinishCommit takes the fact that the first changeCount changes are durable, and makes them visible.
func (o *Outbox) FinishCommit(changeCount uint64) {
	count := int(changeCount - o.storedCount)
	for _, change := range o.unstored[:count] {
		if !change.write.isDiscarded {
			change.write.storedState, o.effects.Events = change.status.State, append(o.effects.Events, change.status)
		}
	}
	o.unstored, o.storedCount = slices.Delete(o.unstored, 0, count), changeCount
}

// FailCommit takes the fact that a commit failed with err, and that no other is running. It discards each new write for whose
// sequence number mayBeStored returns false. The others stay pending, because a later client would send them. The driver repeats the commit.
func (o *Outbox) FailCommit(err error, mayBeStored func(sequence uint64) bool) {
	for _, change := range o.unstored {
		unstored := change.write
		if unstored.storedState != "" || unstored.isDiscarded {
			continue
		}
		if mayBeStored(unstored.Sequence) {
			unstored.storedState = Pending
		} else if waiter := o.takeTask(unstored); waiter != nil { // A write with a task is the last of its queue.
			unstored.State, unstored.Problem, unstored.isDiscarded = Failed, err, true
			waiter.queue.removePending(unstored)
			o.removeWrite(unstored, false)
			o.failWaiting(waiter, err)
			o.recordChanges(waiter.queue)
		}
	}
}
