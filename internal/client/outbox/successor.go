package outbox

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

var errEarlierLog = errors.New("it is signed for a log that has a successor")

// A successor starts with every saved write, and normally with every confirmed one. Any other write with a receipt is pending in it.
func (e LogReplaced) apply(o *Outbox) {
	o.versions.removeAll()
	o.registrations.removeAll()
	for _, queue := range o.queues {
		queue.version, queue.isVersionRecent, queue.retryState = 0, false, retryState{}
		for _, t := range queue.waiting {
			t.hasRead = false
		}
	}
	for _, c := range o.calls {
		if c.cancellation != nil {
			c.cancellation.copied = nil
		}
	}
	mayHaveLostWrites := map[string]bool{}
	for _, own := range o.writes {
		switch isConfirmed := own.State == Receipted && own.IsConfirmed; {
		case isConfirmed && o.isCovered(own, e.SavedSize): // An honest aggregator has both its head and the saved head in its log.
			o.setState(own, Saved, nil)
			continue
		case (isConfirmed && e.KeepsConfirmedWrites) || own.State == Saved || own.isFinished() || own.IsStopped:
			continue
		case own.State != Pending:
			own.PreviousReceipt, own.Receipt, own.Operation, own.IsDetached = own.Receipt, Receipt{}, 0, own.task == nil
			o.setState(own, Pending, nil)
			o.changeQueue(own.Write.Key).insertWrite(own)
			if own.task != nil { // Its queue may have been empty while it waited for a confirmation.
				own.task.queue = o.queues[own.Write.Key]
			}
			mayHaveLostWrites[own.Write.Key] = true
		}
		// The successor may give the versions of the client's earlier writes to another client.
		if queue := o.changeQueue(own.Write.Key); mayHaveLostWrites[queue.key] {
			own.KnownVersion = queue.inferKnownVersion(own)
			o.markDirty(own)
		}
	}
	o.config.Log = e.Log
	for _, f := range o.forcings {
		f.isAcknowledged, f.isIdle, f.isCopyStale, f.mayOffer, f.claimedVersion = false, false, false, false, 0
	}
	for _, own := range o.writes {
		o.trackDeletion(own, o.config.ForceDelay)
	}
	o.removeSaved(func(*write) bool { return true }, true) // No node may prove their receipts any more.
}

// isForEarlierLog reports whether the signature of own can never apply, because its log has a successor.
func (o *Outbox) isForEarlierLog(own *write) bool {
	return own.Write.Binding.Nonce != o.config.Log.Binding.Nonce
}

// recordSavedInPreviousLog resolves the writes that an earlier log saved before the client learned of it.
func (o *Outbox) recordSavedInPreviousLog(queue *keyQueue, savedReceipts []Receipt) {
	for _, own := range queue.listUnresolved() {
		if slices.Contains(savedReceipts, own.PreviousReceipt) {
			o.recordReceipt(queue, own, Saved, own.PreviousReceipt, true)
			o.removeWrite(own, true)
		}
	}
}

func (e PreviousReceiptSaved) apply(o *Outbox) {
	if own := o.writesByID[e.OperationID]; own != nil && own.State == Receipted && own.Receipt == e.Receipt {
		o.setState(own, Saved, nil)
	} else if own != nil {
		o.recordSavedInPreviousLog(o.changeQueue(own.Write.Key), []Receipt{e.Receipt})
	}
}

// recordPredecessors gives receipt to the confirmed writes that preceded inherited, a write of the initial state, in an earlier log.
// A stopped write can stay unresolved through several logs, so both must then have a receipt of the same one.
func (o *Outbox) recordPredecessors(queue *keyQueue, inherited *write, receipt Receipt) {
	for _, earlier := range queue.listUnresolved() {
		sharesLog := (earlier.isActive() && inherited.isActive()) || earlier.PreviousReceipt.Log == inherited.PreviousReceipt.Log
		if sharesLog && earlier.IsConfirmed && earlier.Sequence < inherited.Sequence && earlier.Write.Version < inherited.Write.Version {
			o.recordReceipt(queue, earlier, Receipted, receipt, true)
		}
	}
}

// hasWritesToRebind reports whether rebindWrite may still need to recognize the record of key as the client's own.
func (o *Outbox) hasWritesToRebind(key string) bool {
	queue := o.queues[key]
	return queue != nil && slices.ContainsFunc(queue.pending, o.isForEarlierLog)
}

// canFollow reports whether the write may be signed again directly above keyVersion. A lost copy then takes its ordinary form.
func (w *write) canFollow(keyVersion uint64) bool {
	return keyVersion == w.Write.GetPreviousVersion() && (!w.Write.IsForced || !w.PrecedesForcedCopy)
}

// rebindWrite signs the first pending write of queue, which is for an earlier log, for the current one. record has the
// preceding version. If it is another client's and has a later origin, the write was made without knowing it, and must not replace it.
func (o *Outbox) rebindWrite(queue *keyQueue, first *write, record *protocol.Write) {
	if record != nil && record.Binding.OriginGeneration > first.Write.Binding.OriginGeneration {
		if own := o.writesByID[record.OperationID]; own == nil || own.Sequence > first.Sequence {
			for _, pending := range queue.pending {
				if o.isForEarlierLog(pending) {
					pending.KnownVersion, pending.IsQueued = min(pending.KnownVersion, record.Version-1), true
				}
			}
			// A condition on that version meant the write that the migration has lost.
			if o.recordTakenVersion(queue, record.Version); first.isActive() && first.awaitsCondition() {
				o.stopWrite(first, newConflictError(queue.key, record.Version))
			}
			return
		}
	}
	binding := o.config.Log.Binding
	// Without a receipt, the write may be later than the lost writes of its key, so none of them may replace it.
	if first.PreviousReceipt != (Receipt{}) {
		binding.OriginGeneration = min(binding.OriginGeneration, first.Write.Binding.OriginGeneration)
	}
	o.reopenWrite(first, record.GetVersion(), binding)
}

// hasStoppedWrites reports whether a stopped write has each version above keyVersion and below that of next.
func (q *keyQueue) hasStoppedWrites(keyVersion uint64, next *write) bool {
	for version := keyVersion + 1; version < next.Write.Version; version++ {
		if !slices.ContainsFunc(q.stopped, func(stopped *write) bool { return stopped.Write.Version == version }) {
			return false
		}
	}
	return true
}

// moveWritesDown lets the leading pending writes with consecutive versions follow keyVersion. No server must be able to apply their signatures.
func (q *keyQueue) moveWritesDown(keyVersion uint64) {
	for index, pending := range q.pending {
		if pending.Write.Version != q.pending[0].Write.Version+uint64(index) {
			return
		}
		pending.KnownVersion, pending.IsQueued = keyVersion, true
	}
}

// mayHaveMovedDown reports whether moveWritesDown may have given version to own in the original of a copied store.
func (o *Outbox) mayHaveMovedDown(own *write, version uint64) bool {
	return own.isRestored && own.IsUnconditional && o.isForEarlierLog(own) && own.KnownVersion < version && version < own.Write.Version
}

// closeGap withdraws the sent writes whose previous version a successor log lacks, because later ones would wait for it without end.
func (o *Outbox) closeGap(queue *keyQueue) {
	for _, pending := range slices.Clone(queue.pending) {
		if pending.ChainedVersions.isEmpty() { // A chained signature may follow any holder of KnownVersion.
			pending.KnownVersion = min(pending.KnownVersion, queue.version)
		}
		if pending.mayApply() {
			o.stopWrite(pending, fmt.Errorf("%w: key %q has version %d, so version %d cannot apply", ErrWithdrawn, queue.key, queue.version, pending.Write.Version))
		}
	}
}
