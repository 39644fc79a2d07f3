package outbox

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// A store may be a backup, after which its writes got other versions: a queued one moves down if an earlier one is canceled,
// any moves up behind a withdrawn one that applies, and a running call signs its write again with any later version.

// maxRetryVersions bounds the versions in each direction whose holders are searched for such a write.
const maxRetryVersions = 16

// getLowestVersionAfterBackup returns the lowest version with which the original of a backup may have sent r.
func (r *Record) getLowestVersionAfterBackup() uint64 {
	if r.IsQueued && r.IsUnconditional {
		return min(r.KnownVersion+1, r.Write.Version)
	}
	return r.Write.Version
}

// getFirstPossibleVersion returns the lowest version whose holder is fetched to decide w.
func (w *write) getFirstPossibleVersion() uint64 {
	if w.isRestored {
		return max(min(w.lowestRestoredVersion, w.Write.Version), w.Write.Version-min(w.Write.Version, maxRetryVersions))
	}
	return w.Write.Version
}

// getLastPossibleVersion returns the highest version whose holder is fetched to decide w.
func (w *write) getLastPossibleVersion() uint64 {
	if w.isRestored && w.IsUnconditional {
		return w.Write.Version + maxRetryVersions
	}
	return w.Write.Version
}

// MatchRetry takes the holders of an inspection of one key, in ascending order, before RecordHolder
// takes the first. No conflict then fails a restored write that has applied with another version.
func (o *Outbox) MatchRetry(holders []*protocol.Write) {
	record, prunedVersion := holders[len(holders)-1], uint64(0)
	for _, version := range o.ListUnresolvedVersions(record.Key, holders[0].Version) {
		prunedVersion = version
	}
	for _, holder := range holders {
		if own := o.findUnresolved(holder); own != nil && own.isRestored {
			own.Write, own.KnownVersion, own.IsQueued = *holder, holder.Version-1, false
			o.markDirty(own)
		}
	}
	for _, own := range o.listUnresolved(record.Key) {
		mayHoldPruned := own.isRestored && own.lowestRestoredVersion <= prunedVersion
		own.hasUnsearchedVersions = own.hasUnsearchedVersions || mayHoldPruned || (own.MayBeRetried && record.Version > own.getLastPossibleVersion()+1)
	}
}

// mayHaveCausedRetry reports whether holder is another client's, and its key has a write that may be retried. Only an inspection then shows the later holders.
func (o *Outbox) mayHaveCausedRetry(holder *protocol.Write) bool {
	return slices.ContainsFunc(o.listUnresolved(holder.Key), func(own *write) bool { return own.MayBeRetried }) && o.findWrite(holder.OperationID) == nil
}

// withdrawRestoredConditions stops the restored conditional writes from firstIndex on, behind a canceled one. Only a read shows that they were not applied since.
func (o *Outbox) withdrawRestoredConditions(queue *keyQueue, firstIndex int) {
	for _, pending := range slices.Clone(queue.pending[firstIndex:]) {
		if pending.isRestored && pending.IsQueued && !pending.IsUnconditional && pending.Write.Version > pending.KnownVersion+1 {
			o.stopSending(queue, pending, fmt.Errorf("%w: key %q version %d expects a write that was canceled", ErrWithdrawn, queue.key, pending.Write.Version))
		}
	}
}

// getFailureState returns the state of w once its stored signature can never apply.
func (w *write) getFailureState() State {
	if w.hasUnsearchedVersions {
		return Superseded
	}
	return Failed
}
