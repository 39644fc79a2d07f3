package outbox

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// In entry format 2, a queued write may also be sent with a chained signature, which names the signature of the previous write as its
// predecessor. That signature applies only if the client's earlier writes hold every version between KnownVersion and its own.
// So at most one signature of a write applies, and the write keeps its queued one for the time when it is the first of its key.

// chainLink describes the latest send of a write. It is not stored.
type chainLink struct {
	// id numbers the sent writes of the outbox from 1. previousID is that of the predecessor's send, or 0 without a predecessor.
	id, previousID uint64
}

// mayApply reports whether a server may hold a valid signature of the write.
func (w *write) mayApply() bool { return !w.IsQueued || !w.ChainedVersions.isEmpty() }

// isChainedForm reports whether holder is the write with one of its ChainedVersions and any predecessor. Each send has another chained
// signature, and the store has none of them. A forged one gains nothing: a server can put the real one into any unconfirmed log.
func (w *write) isChainedForm(holder *protocol.Write) bool {
	expected := w.Write
	expected.Version, expected.Predecessor, expected.ChainDepth, expected.Signature = holder.Version, holder.Predecessor, holder.ChainDepth, holder.Signature
	return expected == *holder && !holder.Predecessor.IsZero() && w.ChainedVersions.contains(holder.Version)
}

// isInFlight reports whether a running request has the write with its present version, binding and registration.
func (w *write) isInFlight() bool {
	sent := &w.sentWrite
	return w.sender != nil && w.mayApply() && sent.Version == w.Write.Version && sent.Binding == w.Write.Binding && sent.RegistrationVersion == w.Write.RegistrationVersion
}

// countInFlight returns the number of leading pending writes that the running requests can apply one after the other.
// A write that follows any other would be refused too, so each later one would take two round trips.
func (q *keyQueue) countInFlight() int {
	for index, next := range q.pending {
		if !next.isInFlight() || (index > 0 && next.link.previousID != q.pending[index-1].link.id && next.KnownVersion+1 < next.Write.Version) {
			return index
		}
	}
	return len(q.pending)
}

// canExtendChain reports whether a write of valueBytes may be sent behind the first count pending writes of queue.
// A server stages a large value only once the version before it is taken.
func (o *Outbox) canExtendChain(queue *keyQueue, count int, valueBytes uint64) bool {
	return count > 0 && count < o.config.MaxChainWrites && o.HasFormat2() && queue.findUnresolvedCopy() == nil &&
		max(valueBytes, queue.pending[count-1].ValueBytes) <= o.config.MaxChainedValueBytes
}

// findChainable returns the pending write after the first count, which are in flight, if it may be sent behind them.
// It is sent once for each send of its predecessor, so it needs no backoff. A conditional write is not, because it could not move down.
// Both must have the same KnownVersion, so that a holder which breaks the chain of one breaks that of the other.
func (o *Outbox) findChainable(queue *keyQueue, count int) *write {
	if count == len(queue.pending) || !o.canExtendChain(queue, count, queue.pending[count].ValueBytes) {
		return nil
	}
	previous, next := queue.pending[count-1], queue.pending[count]
	if previous.task == nil && previous.link.previousID == 0 && next.ChainedVersions.isEmpty() && !queue.isDraining {
		return nil // During an outage no chain starts behind a write whose call has failed, so the later one can still be canceled at once.
	}
	if next.sender != nil || next.link.previousID == previous.link.id || !next.IsQueued || !next.IsUnconditional || !o.canSign(next) || o.isSignerFailing() ||
		next.Write.Version != previous.Write.Version+1 || next.KnownVersion != previous.KnownVersion ||
		o.isForEarlierLog(next) || next.Write.RegistrationVersion != previous.Write.RegistrationVersion {
		return nil
	}
	return next
}

// findChainStart returns the write with which a further request of queue may start behind the running ones, or nil.
func (o *Outbox) findChainStart(queue *keyQueue) *write {
	count, requestCount := queue.countInFlight(), 0
	for index, sent := range queue.pending[:count] {
		if index == 0 || sent.sender != queue.pending[index-1].sender {
			requestCount++
		}
	}
	if requestCount >= o.config.MaxChainRequests {
		return nil
	}
	return o.findChainable(queue, count)
}

// mayCarry reports whether a request of c that has the predecessor of next may also have next. It gets the confirmation policy of c.
func (c *call) mayCarry(next *write) bool {
	return !next.isAwaitedByAnother(c) ||
		(c.id != Background && c.cancellation == nil && c.requiresConfirmation == next.task.call.requiresConfirmation && c.skipsConfirmation == next.task.call.skipsConfirmation)
}

// isAwaitedByAnother reports whether a call other than c waits for the write.
func (w *write) isAwaitedByAnother(c *call) bool { return w.task != nil && w.task.call != c }

// prepareSend gives the pending write of queue with that index to the request of c.
func (o *Outbox) prepareSend(c *call, queue *keyQueue, index int) {
	next := queue.pending[index]
	o.sentCount++
	next.sender, next.sentWrite, next.link = c, next.Write, chainLink{id: o.sentCount}
	if index > 0 {
		previous := queue.pending[index-1]
		next.sentWrite.SetPredecessor(&previous.sentWrite)
		next.link.previousID = previous.link.id
		o.signWrite(&next.sentWrite)
		next.ChainedVersions.add(next.Write.Version)
		o.markDirty(next)
	} else if next.IsQueued {
		next.IsQueued = false
		o.markDirty(next)
	}
}

// breakChains takes the fact that version has a holder in a confirmed log, after the client's own holders have been resolved.
// Another holder of a later version decides nothing, because a lower version may have the write.
func (o *Outbox) breakChains(queue *keyQueue, version uint64) {
	for _, own := range queue.listUnresolved() {
		if own.KnownVersion < version && version <= own.ChainedVersions.First {
			o.clearChainedVersions(own)
		}
	}
}

// clearChainedVersions takes the fact that no chained signature of own has applied or can apply.
func (o *Outbox) clearChainedVersions(own *write) {
	if !own.ChainedVersions.isEmpty() {
		own.ChainedVersions = VersionRange{}
		o.markDirty(own)
	}
}

// moveWritesUp signs the first pending write of queue again, above every version that the client knows.
// A later write follows it only if its own caller still waits.
func (o *Outbox) moveWritesUp(queue *keyQueue) {
	for _, pending := range slices.Clone(queue.pending) {
		switch {
		case pending.KnownVersion >= queue.version:
		case pending.awaitsCondition() && queue.version < pending.Write.Version:
		case pending.canRetry() && !pending.mayApply():
			o.reopenWrite(pending, queue.version, o.config.Log.Binding)
		default:
			o.stopWrite(pending, newConflictError(queue.key, queue.version))
		}
	}
}

// needsHolder reports whether moveWritesUp would stop a write of queue for a version that an earlier write of the client may hold.
// The first pending write then keeps its version, and the response to it shows the holder.
func (o *Outbox) needsHolder(queue *keyQueue) bool {
	return slices.ContainsFunc(queue.pending, func(pending *write) bool {
		return pending.KnownVersion < queue.version && (!pending.canRetry() || pending.mayApply())
	}) && (queue.findUnresolvedCopy() != nil || slices.ContainsFunc(o.writes, func(own *write) bool {
		return own.Write.Key == queue.key && own.Sequence < queue.pending[0].Sequence && own.mayApply() &&
			(own.Write.Version == queue.version || own.ChainedVersions.contains(queue.version))
	}))
}

// isEvictable reports whether the outbox may forget finished. If a withdrawn write were forgotten and then
// applied, it would pass for another client's, and so for the proof that the chained writes behind it cannot apply.
func (o *Outbox) isEvictable(finished *write) bool {
	return finished.State != Withdrawn || !slices.ContainsFunc(o.queues[finished.Write.Key].listUnresolved(), func(later *write) bool {
		return later.Sequence > finished.Sequence && !later.ChainedVersions.isEmpty()
	})
}
