package outbox

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// isForEarlierLog reports whether the signature of pending can never apply, because its log has a successor.
func (o *Outbox) isForEarlierLog(pending *write) bool {
	return pending.Write.Binding.Nonce != o.config.Log.WriteNonce
}

// rebindFirstPending signs the first pending write of queue, which is for an earlier log, for the current one. record has the
// preceding version. If it is another client's and has a later origin, the write was made without knowing it, and must not replace it.
func (o *Outbox) rebindFirstPending(queue *keyQueue, record *protocol.Write) {
	first := queue.pending[0]
	queue.retryState = retryState{}
	if record == nil || record.Binding.OriginGeneration <= first.Write.Binding.OriginGeneration || o.isOwnPredecessor(record, first) {
		binding := o.config.Log.GetBinding()
		// Without a receipt, the write may be later than the lost writes of its key, so none of them may replace it.
		if first.PreviousReceipt != (Receipt{}) {
			binding.OriginGeneration = min(binding.OriginGeneration, first.Write.Binding.OriginGeneration)
		}
		first.Write.Binding = binding
		o.assignVersion(first, first.Write.Version)
		return
	}
	for _, pending := range queue.pending {
		if o.isForEarlierLog(pending) {
			pending.KnownVersion, pending.IsQueued = min(pending.KnownVersion, record.Version-1), true
		}
	}
	o.retryOrFail(queue, first, fmt.Errorf("%w: key %q version %d was written after the migration that lost version %d",
		clienterror.ErrConflict, queue.key, record.Version, first.Write.Version))
	o.failDependents(queue, queue.pending, record.Version)
	o.renumberQueued(queue, 0, record.Version+1)
}

func (o *Outbox) isOwnPredecessor(record *protocol.Write, pending *write) bool {
	own := o.findWrite(record.OperationID)
	return own != nil && own.Sequence <= pending.Sequence
}

// ListPreviousReceipts returns the unresolved writes of key below keyVersion that have a PreviousReceipt.
// The successor has no entry of such a write, so only the saved head of the earlier log can decide it.
func (o *Outbox) ListPreviousReceipts(key string, keyVersion uint64) (records []Record) {
	for _, own := range o.listUnresolved(key) {
		if own.PreviousReceipt != (Receipt{}) && own.Write.Version < keyVersion {
			records = append(records, own.Record)
		}
	}
	return records
}

// RecordSavedInPreviousLog takes the fact that the log of the PreviousReceipt of record, from ListPreviousReceipts, has saved its entry.
func (o *Outbox) RecordSavedInPreviousLog(record *Record) {
	own := o.findUnresolved(&record.Write)
	if own == nil || own.PreviousReceipt != record.PreviousReceipt {
		return
	}
	queue := o.getQueue(own.Write.Key)
	o.assignReceipt(queue, own, Proof{Receipt: own.PreviousReceipt, IsConfirmed: true})
	o.setState(own, Saved, nil)
	o.completeWrite(own, nil)
	o.removeWrite(own, true)
	o.recordChanges(queue)
}
