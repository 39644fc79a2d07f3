package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

var errUnconfirmedConflict = errors.New("a response that is not confirmed shows another write with this version")

func (e SendAnswered) apply(o *Outbox) {
	c := o.calls[e.Call]
	if c.request.answer = e; c.request.logID != o.config.Log.ID {
		return
	}
	// An unconfirmed holder must not end another call, which has its own confirmation policy and deadline.
	o.recordAnswer(slices.DeleteFunc(slices.Clone(e.Holders), func(holder Holder) bool {
		own := o.writesByID[holder.Write.OperationID]
		return !e.IsConfirmed && own != nil && own.isAwaitedByAnother(c) && (own.sender != c || c.requiresConfirmation)
	}), e.IsConfirmed)
}

func (o *Outbox) recordAnswer(holders []Holder, isConfirmed bool) {
	for index := range holders {
		o.recordHistory(o.changeQueue(holders[index].Write.Key), history{holders: holders[index : index+1], isConfirmed: isConfirmed})
	}
}

// isUnanswered reports whether the write of a send with that index still waits for the outcome of the signature that was sent.
// The failure of a chained signature may be that of its predecessor, so it does not count against the write.
func (r *request) isUnanswered(index int) bool {
	return r.sent[index].isActive() && r.sent[index].Write == r.Writes[index].Write
}

// Neither a refusal nor an unconfirmed holder proves anything, so an inspection must show what became of that write.
func (e SendFinished) apply(o *Outbox) {
	c := o.calls[e.Call]
	isCurrent := c.request.logID == o.config.Log.ID
	if isCurrent && e.IsConfirmed && !c.request.answer.IsConfirmed {
		o.recordAnswer(c.request.answer.Holders, true)
	}
	send := o.finishRequest(c)
	for index, sent := range send.sent {
		switch {
		case isCurrent && send.isUnanswered(index):
			sent.isRefused, sent.Problem = true, cmp.Or(send.answer.Refusals[index], errUnconfirmedConflict)
			queue := o.queues[sent.Write.Key]
			queue.isDraining = false
			if queue.refusedBy = append(queue.refusedBy, send.answer.Replica); len(queue.refusedBy) > o.config.MaxRefusals {
				queue.refusedBy = queue.refusedBy[1:]
			}
			if clienterror.IsPermanentRefusal(sent.Problem) {
				queue.permanentRefusalCount++
			}
		case sent.Receipt == Receipt{}:
		case e.PolicyErr != nil && sent.State != Saved && (isCurrent || !sent.IsConfirmed):
			o.detachWrite(sent, e.PolicyErr)
		default:
			o.completeWrite(sent, nil)
		}
	}
}

func (e RequestFailed) apply(o *Outbox) {
	c := o.calls[e.Call]
	failed := o.finishRequest(c)
	goesOn := e.IsRetryable || failed.isAborted
	switch failed.Kind {
	case Send:
		goesOn = o.failSend(failed, e.Err) || goesOn
	case Read:
		isSkipped := failed.IsOptional && errors.Is(e.Err, clienterror.ErrUnconfirmed) // Its writes keep their versions.
		for _, t := range failed.readers {
			t.hasRead = isSkipped
		}
		goesOn = goesOn || isSkipped
	case Inspect:
		for _, queue := range failed.busyQueues {
			if first := queue.getFirstPending(); first != nil {
				first.isRefused = false // Another replica may accept the write while no read is confirmed.
				o.postponeRetry(&queue.backoff)
			}
		}
		if len(failed.busyQueues) == 0 {
			o.postponeRetry(&o.searchBackoff)
		}
	case FetchValue:
		c.cancellation.copied = nil
	}
	if !goesOn {
		o.detachCall(c, e.Err)
	}
}

// failSend reports whether the call goes on. One write may be the reason for err, so the writes of the request are next sent in halves.
func (o *Outbox) failSend(send *request, err error) bool {
	isTooLarge, lacksSpace, cost := protocol.HasCode(err, protocol.CodeTooLarge), protocol.HasCode(err, protocol.CodeNoSpace), int64(0)
	for _, sent := range send.sent {
		cost += sent.getCost()
	}
	for index, sent := range send.sent {
		if !send.isUnanswered(index) {
			if sent.isActive() && sent.link.previousID != 0 {
				sent.Problem = err
			} else if sent.isDurable() { // The response to another request has shown it.
				o.completeWrite(sent, nil)
			}
			continue
		}
		queue := o.queues[sent.Write.Key]
		queue.isDraining = false
		sent.isRefused, sent.Problem = lacksSpace || (isTooLarge && len(send.sent) == 1), err
		if len(send.sent) > 1 && (clienterror.IsPermanentRefusal(err) || cost > o.config.MinSplitBytes) {
			queue.maxRequestBytes = cost / 2
		}
		if lacksSpace {
			queue.permanentRefusalCount = o.config.MaxRefusals // The driver has already asked the other replicas.
		} else if !isTooLarge || (sent.isRefused && !o.canWithdraw(sent, protocol.CodeTooLarge)) {
			o.postponeRetry(&queue.backoff)
		}
	}
	return isTooLarge || lacksSpace
}

func (e ReadFinished) apply(o *Outbox) {
	c := o.calls[e.Call]
	read := o.finishRequest(c)
	if o.isOutdated(read) {
		return
	}
	holders, records := map[string][]Holder{}, map[string]*protocol.Write{}
	for index := range e.Holders {
		holder := &e.Holders[index]
		holders[holder.Write.Key], records[holder.Write.Key] = append(holders[holder.Write.Key], *holder), &holder.Write
	}
	for _, t := range read.readers {
		o.changeQueue(t.Key)
		o.recordVersion(t.Key, records[t.Key].GetVersion())
		registrationKey, _ := protocol.GetRegistrationKey(t.Key)
		isDenied := !o.config.IsOwner && slices.Contains(read.Keys, registrationKey) && !o.recordRegistration(registrationKey, records[registrationKey])
		if t.hasRead = true; isDenied && t.write == nil && !t.isDone {
			o.failTask(t, fmt.Errorf("%w: signing key %s is not registered as publisher %q",
				clienterror.ErrUnauthorized, o.config.Signer, registrationKey[len(protocol.RegistrationPrefix):]))
		}
	}
	for _, search := range read.Searches {
		queue := o.changeQueue(search.Key)
		registrationKey, _ := protocol.GetRegistrationKey(search.Key)
		found := inspection{
			history: history{holders: holders[search.Key], searchedVersions: search.Versions, isConfirmed: true, isSaved: e.IsSaved},
			record:  records[search.Key], registrationVersion: records[registrationKey].GetVersion(),
			isRegistered: o.recordRegistration(registrationKey, records[registrationKey]), signer: o.config.Signer,
		}
		o.recordSavedInPreviousLog(queue, e.SavedReceipts)
		o.recordInspection(queue, &found, slices.Contains(read.busyQueues, queue))
	}
	if read.Kind == Inspect && len(read.busyQueues) == 0 {
		if slices.ContainsFunc(read.Searches, func(search Search) bool { return o.queues[search.Key].needsSearchForCopy() }) {
			o.postponeRetry(&o.searchBackoff)
		} else {
			o.searchBackoff = backoff{}
		}
		if c.cancellation != nil {
			o.continueCancellation(c, records[read.Searches[0].Key])
		}
	}
}

// inspection is what a confirmed read of a key's registration, and then of the key, has shown.
type inspection struct {
	history
	// record is nil for a key that was never written.
	record              *protocol.Write
	registrationVersion uint64
	// isRegistered says that the registration names signer, which is that of the outbox.
	isRegistered bool
	signer       protocol.PublicKey
}

// isRevoked reports whether the registration excludes own, and its version was not taken before.
func (i *inspection) isRevoked(own *write) bool {
	return i.record.GetVersion() < own.Write.Version && i.excludesWrite(own)
}

// excludesWrite reports whether the registration is later than that of own, or names another signer.
// A forced deletion takes its registration version from the members, whose claims name no signer.
func (i *inspection) excludesWrite(own *write) bool {
	version := own.Write.RegistrationVersion
	return version > 0 && (i.registrationVersion > version || (i.registrationVersion == version && (own.Write.Signer == i.signer) != i.isRegistered))
}

func (o *Outbox) recordInspection(queue *keyQueue, found *inspection, examinesRefusal bool) {
	first, awaitsCopy := queue.getFirstPending(), examinesRefusal && queue.awaitsCopy()
	if examinesRefusal = examinesRefusal && !awaitsCopy && first != nil && first.isRefused; examinesRefusal {
		if !first.isSigned() {
			queue.permanentRefusalCount = o.config.MaxRefusals
		} else if o.isForEarlierLog(first) { // No replica accepts it, so it is not sent.
			queue.permanentRefusalCount++
		}
		// Until then, a replica that the search has missed may answer a send with the entry.
		found.isExhaustive = queue.permanentRefusalCount >= o.config.MaxRefusals || o.isForEarlierLog(first) || protocol.HasCode(first.Problem, protocol.CodeTooLarge)
	}
	o.recordHistory(queue, found.history)
	o.recordVersion(queue.key, found.record.GetVersion())
	for _, own := range queue.listUnresolved() {
		if found.record.GetVersion() < own.ChainedVersions.First && (found.excludesWrite(own) || o.isForEarlierLog(own)) {
			o.clearChainedVersions(own)
		}
		o.examineCopy(own, found)
	}
	if examinesRefusal && first.isRefused {
		o.examineRefusal(queue, first, found)
	}
	o.assignVersions(queue) // It may stop further writes, which this inspection can decide.
	for _, stopped := range queue.stopped {
		o.searchCopyVersions(stopped, &found.history)
		// If the search ends at a missing version, a million more may follow it, which a forced deletion has skipped.
		if next := stopped.CopyVersions.First; next > found.record.GetVersion() || (stopped.HasMissingHolder && found.isMissing(next-1)) {
			stopped.CopyVersions = VersionRange{}
		}
		stopped.IsQueued = stopped.IsQueued || found.isRevoked(stopped)
		o.examineCopy(stopped, found)
	}
	if awaitsCopy && queue.awaitsCopy() {
		o.postponeRetry(&queue.backoff)
	}
}

// examineRefusal decides about the first pending write of queue, which was refused and which no holder has resolved.
func (o *Outbox) examineRefusal(queue *keyQueue, refused *write, found *inspection) {
	signed, refusal, keyVersion := refused.Write, refused.Problem, found.record.GetVersion()
	isExhausted := queue.permanentRefusalCount >= o.config.MaxRefusals
	if refused.isRefused = false; isExhausted || len(queue.refusedBy) >= o.config.MaxRefusals {
		o.postponeRetry(&queue.backoff)
	}
	switch {
	case keyVersion >= signed.Version: // Another replica may hold the entry that tells its outcome.
	case found.isRevoked(refused) && found.isRegistered && refused.task != nil:
		refused.Write.RegistrationVersion, refused.Write.Signature, refused.IsQueued, queue.retryState = found.registrationVersion, protocol.Signature{}, true, retryState{}
	case found.isRevoked(refused):
		refused.IsQueued = true
		o.stopWrite(refused, fmt.Errorf("%w: the publisher's registration changed before key %q version %d was applied", clienterror.ErrUnauthorized, signed.Key, signed.Version))
	case o.isForEarlierLog(refused) && refused.canFollow(keyVersion):
		o.rebindWrite(queue, refused, found.record)
	case o.isForEarlierLog(refused) && refused.canRetry(): // The migration has lost the known version, and the caller cannot wait for its return.
		o.reopenWrite(refused, keyVersion, o.config.Log.Binding)
	case o.isForEarlierLog(refused) && queue.hasStoppedWrites(keyVersion, refused):
		queue.moveWritesDown(keyVersion)
	case o.blocksAnotherSigner(queue, refused, found):
		o.stopWrite(refused, fmt.Errorf("%w: a later write of key %q has another signer, and only the signing key %s can sign version %d again",
			clienterror.ErrConflict, signed.Key, signed.Signer, signed.Version))
	case !signed.Tombstone && protocol.HasCode(refusal, protocol.CodeNoSpace) && o.releaseDeletion(queue, keyVersion):
		o.stopWrite(refused, fmt.Errorf("%w: key %q version %d blocks a deletion, and a server has no space for it", ErrWithdrawn, signed.Key, signed.Version))
	case o.canWithdraw(refused, protocol.CodeTooLarge):
		o.stopWrite(refused, fmt.Errorf("%w: a server or a proxy refuses key %q version %d, with a value of %d bytes, as too large: %.300q",
			ErrWithdrawn, signed.Key, signed.Version, refused.ValueBytes, refusal.Error()))
	case !isExhausted: // Another replica may accept the write.
	case o.isRefusedAsOwner(refused): // It has not failed, because a later policy may name its signer again.
		o.stopWrite(refused, fmt.Errorf("%w: the servers refuse key %q version %d, because its signer is not the owner's current key: %.300q",
			ErrWithdrawn, signed.Key, signed.Version, refusal.Error()))
	case signed.Version > queue.version+1 && (len(queue.waiting) > 0 || queue.getLastPending().IsQueued):
		o.closeGap(queue)
	default:
		// After CodeNoSpace, each repeated upload would also postpone the timeout of a later write's call.
		if o.detachWrite(refused, refusal); protocol.HasCode(refusal, protocol.CodeNoSpace) {
			o.detachWrite(queue.getLastPending(), refusal)
		}
	}
}

func (o *Outbox) isRefusedAsOwner(refused *write) bool {
	return refused.Write.RegistrationVersion == 0 && o.canWithdraw(refused, protocol.CodeForbidden)
}

// canWithdraw reports whether the refusal of refused has code, and may withdraw it. A deletion is forced only as long as it is not withdrawn.
func (o *Outbox) canWithdraw(refused *write, code protocol.ErrorCode) bool {
	awaitsEnforcement := refused.task == nil && refused.Write.Tombstone && refused.IsUnconditional && !refused.IsReplacement && o.canSign(refused)
	awaitsEnforcement = awaitsEnforcement || (o.needsForcing(refused) && o.canSign(refused) && refused.Write.Binding.HasFormat2())
	return protocol.HasCode(refused.Problem, code) && !awaitsEnforcement
}

// releaseDeletion reports whether a deletion applies if the first pending write is withdrawn. One that expects the pending writes
// may then take a lower version: it still replaces only a version that its caller knew, and the key ends as if all had applied.
func (o *Outbox) releaseDeletion(queue *keyQueue, keyVersion uint64) (isReleased bool) {
	for _, later := range queue.pending {
		if later.Write.Tombstone && !later.IsReplacement && o.canSign(later) && (later.IsUnconditional || later.ForcedCopy == nil) {
			if !later.IsUnconditional {
				later.ConditionalVersion = later.Write.Version
			}
			later.IsUnconditional, isReleased = true, true
			o.markDirty(later)
		}
	}
	return isReleased || slices.ContainsFunc(queue.waiting, func(t *task) bool {
		return t.ValueHash.IsZero() && t.IsConditional && t.ExpectedVersion == keyVersion && t.call.cancellation == nil
	})
}

// blocksAnotherSigner reports whether refused lacks a signature, and so delays an unconditional write that this client may sign.
func (o *Outbox) blocksAnotherSigner(queue *keyQueue, refused *write, found *inspection) bool {
	return !refused.isSigned() && !o.canSign(refused) && (o.config.IsOwner || found.isRegistered) &&
		slices.ContainsFunc(queue.pending, func(later *write) bool { return later.IsUnconditional && o.canSign(later) })
}
