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
// preceding version. If it has a later origin, the write was made without knowing it, and must not replace it.
func (o *Outbox) rebindFirstPending(queue *keyQueue, record *protocol.Write) {
	first := queue.pending[0]
	queue.retryState = retryState{}
	if record == nil || record.Binding.OriginGeneration <= first.Write.Binding.OriginGeneration {
		binding := o.config.Log.GetBinding()
		binding.OriginGeneration = min(binding.OriginGeneration, first.Write.Binding.OriginGeneration)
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
