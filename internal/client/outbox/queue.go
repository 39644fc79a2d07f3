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

// keyQueue holds the unresolved writes of one key.
type keyQueue struct {
	key string
	// pending and stopped are ascending by sequence number. Only the first pending write is sent without a predecessor.
	pending, stopped []*write
	// waiting follows pending, and is not signed yet.
	waiting []*task
	// forcings are those of the key's deletions, with or without a write, in order of creation.
	forcings []*forcing
	// retryingCalls have an open task of the key, and repeat a failed confirmation.
	retryingCalls []CallID
	// version is a lower bound of the key's version. isVersionRecent says that it is probably the current one.
	version         uint64
	isVersionRecent bool
	// isBusy says that a request sends or inspects the first pending write.
	isBusy, isUnsettled bool
	// isDraining says that the latest send of the key has ended with a receipt.
	isDraining bool
	retryState
}

// retryState is what the failures of a key's first pending write have left.
type retryState struct {
	// refusedBy has the latest replicas that refused the write.
	refusedBy []string
	// permanentRefusalCount omits the refusals that may end by themselves.
	permanentRefusalCount int
	// maxRequestBytes, unless it is 0, bounds a request that carries the write together with any other.
	maxRequestBytes int64
	backoff
}

type backoff struct{ retryAt, retryDelay time.Duration }

// postponeRetry lets the first retry start at once, and doubles the delay of each later one.
func (o *Outbox) postponeRetry(b *backoff) {
	b.retryAt, b.retryDelay = o.now+b.retryDelay, min(max(2*b.retryDelay, o.config.MinResendDelay), o.config.MaxResendDelay)
}

// changeQueue returns the queue of key, which is settled before the event ends.
func (o *Outbox) changeQueue(key string) *keyQueue {
	queue := o.queues[key]
	if queue == nil {
		queue = &keyQueue{key: key}
		o.queues[key] = queue
	}
	if !queue.isUnsettled {
		queue.isUnsettled, o.unsettled = true, append(o.unsettled, queue)
	}
	return queue
}

func (q *keyQueue) insertWrite(added *write) {
	if added.IsStopped {
		q.stopped = insertBySequence(q.stopped, added)
	} else if added.State == Pending {
		q.pending = insertBySequence(q.pending, added)
	}
}

func (q *keyQueue) removeWrite(removed *write) {
	if q.getFirstPending() == removed {
		q.retryState = retryState{}
	}
	q.pending, q.stopped = removeElement(q.pending, removed), removeElement(q.stopped, removed)
}

func (q *keyQueue) listUnresolved() []*write { return slices.Concat(q.stopped, q.pending) }

func (q *keyQueue) getFirstPending() *write {
	if len(q.pending) == 0 {
		return nil
	}
	return q.pending[0]
}

func (q *keyQueue) getLastPending() *write {
	if len(q.pending) == 0 {
		return nil
	}
	return q.pending[len(q.pending)-1]
}

// getBaseVersion returns the key's version once all its pending writes have applied.
func (q *keyQueue) getBaseVersion() uint64 {
	if last := q.getLastPending(); last != nil {
		return max(q.version, last.Write.Version)
	}
	return q.version
}

// inferKnownVersion returns the KnownVersion that the version of next and the pending writes before it imply.
func (q *keyQueue) inferKnownVersion(next *write) uint64 {
	if next.HasGap {
		return next.KnownVersion
	}
	if index, _ := slices.BinarySearchFunc(q.pending, next, compareSequences); index > 0 && q.pending[index-1].Write.Version+1 == next.Write.Version {
		return q.pending[index-1].KnownVersion
	}
	return next.Write.Version - 1
}

// needsResend reports whether no call is sending the first pending write or waiting for it.
func (q *keyQueue) needsResend() bool {
	return len(q.pending) > 0 && q.pending[0].task == nil && q.pending[0].sender == nil && !q.isBusy
}

// needsSearch reports whether only the holders of its CopyVersions, or a forced copy, keep a stopped write from its outcome.
func (q *keyQueue) needsSearch() bool {
	return slices.ContainsFunc(q.stopped, func(stopped *write) bool { return !stopped.mayApply() }) || q.needsSearchForCopy()
}

// needsSearchForCopy reports whether a stopped write has a copy, or has a version that a copy may have skipped or that ends its chain.
func (q *keyQueue) needsSearchForCopy() bool {
	return slices.ContainsFunc(q.stopped, func(stopped *write) bool {
		mayMissHolder := stopped.PrecedesForcedCopy || stopped.HasForcedCopy || !stopped.ChainedVersions.isEmpty()
		return stopped.ForcedCopy != nil || (mayMissHolder && stopped.mayApply() && stopped.findHeldVersion(0) <= q.version)
	})
}

// stopWrite ends the sending of a pending write for good.
func (o *Outbox) stopWrite(stopped *write, problem error) {
	queue := o.changeQueue(stopped.Write.Key)
	queue.removeWrite(stopped)
	stopped.IsStopped, stopped.Problem, stopped.isRefused = true, problem, false
	queue.insertWrite(stopped)
	o.markDirty(stopped)
}

// reopenWrite has settleQueue sign a pending write again, above knownVersion. No server must be able to apply its present signature.
func (o *Outbox) reopenWrite(reopened *write, knownVersion uint64, binding protocol.Binding) {
	if queue := o.changeQueue(reopened.Write.Key); queue.getFirstPending() == reopened {
		queue.retryState = retryState{}
	}
	reopened.KnownVersion, reopened.Write.Version, reopened.Write.Binding, reopened.IsQueued, reopened.isRefused = knownVersion, 0, binding, true, false
}

func (o *Outbox) settleQueues() {
	for len(o.unsettled) > 0 {
		queue := o.unsettled[0]
		o.settleQueue(queue)
		queue.isUnsettled, o.unsettled = false, o.unsettled[1:]
		o.evictFinished()
	}
}

// settleQueue derives the versions and states of a key's writes from their facts, and wakes whoever can advance them.
func (o *Outbox) settleQueue(queue *keyQueue) {
	o.assignVersions(queue)
	for _, stopped := range slices.Clone(queue.stopped) {
		o.settleStopped(queue, stopped)
	}
	o.settleForcings(queue)
	for _, stopped := range queue.stopped {
		if stopped.task != nil && queue.awaitsCopy() {
			o.wakeCall(stopped.task.call.id)
		}
	}
	if index := slices.IndexFunc(queue.pending, func(pending *write) bool { return pending.task != nil }); index >= 0 {
		o.wakeCall(queue.pending[index].task.call.id)
	}
	if next := o.findChainStart(queue); next != nil && next.task != nil {
		o.wakeCall(next.task.call.id)
	}
	if len(queue.waiting) > 0 && (o.isNext(queue.waiting[0]) || queue.waiting[0].isBehindCopy()) {
		o.wakeCall(queue.waiting[0].call.id)
	}
	if queue.needsResend() || queue.needsSearch() {
		o.wakeCall(Background)
	}
	if len(queue.pending)+len(queue.stopped)+len(queue.waiting)+len(queue.forcings) == 0 && !queue.isBusy {
		delete(o.queues, queue.key)
	}
}

// assignVersions gives each queued write the version after its known one and the previous pending write's.
// A higher one would let a server keep the write and apply it later. A write that must keep its version is stopped instead.
func (o *Outbox) assignVersions(queue *keyQueue) {
	for index, previousVersion := 0, uint64(0); index < len(queue.pending); {
		next := queue.pending[index]
		// Below the limit of its forced copy, or above that copy, a deletion could apply twice.
		version := max(previousVersion+1, next.KnownVersion+1, o.getLimit(next))
		if forced := next.ForcedCopy; forced != nil && next.IsQueued && forced.Version < version {
			if version = forced.Version; next.Write.Version == version { // It counts as sent, so only the holder of that version lets it pass.
				next.IsQueued = false
				o.markDirty(next)
			}
		}
		if hasGap := version < next.Write.Version && next.awaitsCondition(); hasGap != next.HasGap {
			next.HasGap = hasGap
			o.markDirty(next)
		}
		if next.IsQueued && version != next.Write.Version && !next.HasGap {
			if !next.IsUnconditional && next.Write.Version != 0 {
				o.stopWrite(next, fmt.Errorf("%w: key %q will have version %d; expected %d", clienterror.ErrConflict, queue.key, version-1, next.Write.Version-1))
				continue
			}
			if next.PrecedesForcedCopy && next.Write.Version != 0 {
				o.stopWrite(next, fmt.Errorf("%w: key %q version %d needs another version, but a later deletion of it is forced", clienterror.ErrConflict, queue.key, next.Write.Version))
				continue
			}
			next.IsQueued = !next.IsUnconditional || version != next.ForcedCopy.GetVersion()
			next.Write.Version, next.Write.Signature, next.IsConfirmed, next.PreviousReceipt = version, protocol.Signature{}, false, Receipt{}
			o.signIfPossible(next)
			o.setState(next, Pending, nil)
		}
		index, previousVersion = index+1, max(previousVersion, next.Write.Version)
	}
}

// settleStopped gives a stopped write its outcome once no signature of it can apply, and none may have applied unnoticed.
func (o *Outbox) settleStopped(queue *keyQueue, stopped *write) {
	wasListed, hasCaller := stopped.State == Withdrawn, stopped.task != nil
	switch isDecided := !stopped.mayApply() && stopped.CopyVersions.isEmpty(); {
	case stopped.ForcedCopy != nil:
		return
	case isDecided && (stopped.HasMissingHolder || stopped.HasForcedCopy):
		o.setState(stopped, Superseded, stopped.Problem)
		o.detachWrite(stopped, stopped.Problem)
	case isDecided:
		o.setState(stopped, Failed, stopped.Problem)
	case !wasListed && (stopped.mayApply() || errors.Is(stopped.Problem, ErrWithdrawn)):
		stopped.IsDetached = true
		o.setState(stopped, Withdrawn, stopped.Problem)
		if o.abortSend(stopped); !errors.Is(stopped.Problem, ErrWithdrawn) { // Any other error would say that it never applies.
			o.detachWrite(stopped, stopped.Problem)
		}
	default:
		return
	}
	if o.completeWrite(stopped, stopped.Problem); stopped.State != Withdrawn {
		stopped.IsStopped = false
		queue.removeWrite(stopped)
	}
	if stopped.State == Failed && hasCaller {
		o.removeWrite(stopped, true) // Its caller has the problem, so it is not listed.
	} else if !wasListed {
		o.finished = append(o.finished, stopped)
	}
}

// canSign reports whether the outbox has the signing key of pending. Several signing keys may share one store.
func (o *Outbox) canSign(pending *write) bool { return o.config.Signer == pending.Write.Signer }

func (o *Outbox) signIfPossible(pending *write) {
	if !pending.isSigned() && o.canSign(pending) && !pending.IsForcedOnly {
		pending.Write.Predecessor, pending.Write.ChainDepth = protocol.Hash{}, 0
		pending.Write.IsForced, pending.Write.MaxChainStart, pending.Write.ReplacedVersion = false, 0, 0
		o.signWrite(&pending.Write)
	}
}
