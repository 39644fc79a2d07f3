package outbox

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

var errUnconfirmedConflict = errors.New("a response that is not confirmed shows another write with this version")

// SendResult is the verified response to a send.
type SendResult struct {
	Replica string
	Results []protocol.WriteResult
	// IsConfirmed says that the response's checkpoint is confirmed.
	IsConfirmed bool
	// PolicyErr, if not nil, is why the callers must not rely on the response. Their outcome is then unknown.
	PolicyErr error
}

// FinishSend ends a send once the wait for its confirmation is over. The driver has passed each holder to
// RecordHolder when the response arrived. Neither a refusal nor an unconfirmed holder proves anything, so a read must show what became of that write.
func (o *Outbox) FinishSend(step *Step, response SendResult) {
	for index, result := range response.Results {
		sent := &step.Writes[index]
		if result.Holder != nil && response.IsConfirmed && step.logCount == o.logCount {
			o.resolveConflicts(o.getQueue(sent.Write.Key), result.Holder.Entry.Write, false)
		}
		switch sent.source.isInFlight = false; {
		case step.logCount != o.logCount && sent.isUnresolved():
		case result.Refusal != nil && sent.isUnresolved():
			sent.source.isRefused, sent.source.Problem = true, &result.Refusal.Error
		case sent.isUnresolved():
			sent.source.isRefused, sent.source.Problem = true, errUnconfirmedConflict
		case sent.source.Receipt == Receipt{}:
		case response.PolicyErr != nil && sent.source.State != Saved:
			o.detachWrite(sent.source, response.PolicyErr)
		default:
			if response.IsConfirmed && !sent.source.IsConfirmed {
				sent.source.IsConfirmed = true
				o.markDirty(sent.source)
			}
			o.completeWrite(sent.source, nil)
		}
	}
	for _, queue := range step.queues {
		if queue.isSending = false; len(queue.pending) == 0 || !queue.pending[0].isRefused {
			continue
		}
		if queue.refusedBy = append(queue.refusedBy, response.Replica); len(queue.refusedBy) > o.config.MaxRefusals {
			queue.refusedBy = queue.refusedBy[1:]
		}
		if clienterror.IsPermanentRefusal(queue.pending[0].Problem) {
			queue.permanentRefusalCount++
		}
	}
	o.recordChanges(step.queues...)
}

func (w *OutgoingWrite) isUnresolved() bool {
	return w.source.State == Pending && !w.source.isRetrying && w.source.Write == w.Write
}

// FailSend ends a send without a verified response. It returns nil if the call
// goes on, and otherwise the cause with which its driver detaches it.
// One write may be the reason for err, so the writes of the request are next sent in halves.
func (o *Outbox) FailSend(step *Step, err error, now time.Duration) error {
	isTooLarge, lacksSpace, cost := protocol.HasCode(err, protocol.CodeTooLarge), protocol.HasCode(err, protocol.CodeNoSpace), int64(0)
	for index := range step.Writes {
		sent := &step.Writes[index]
		sent.source.isInFlight = false
		if cost += sent.getCost(); sent.isUnresolved() {
			sent.source.isRefused, sent.source.Problem = lacksSpace || (isTooLarge && len(step.Writes) == 1), err
		}
	}
	for _, queue := range step.queues {
		if queue.isSending = false; len(step.Writes) > 1 && (clienterror.IsPermanentRefusal(err) || cost > o.config.MinSplitBytes) {
			queue.maxRequestBytes = cost / 2
		}
		if lacksSpace {
			queue.permanentRefusalCount = o.config.MaxRefusals // The driver has already asked the other replicas.
		} else if !isTooLarge {
			o.postponeRetry(queue, now)
		}
	}
	if o.recordChanges(step.queues...); isTooLarge || lacksSpace {
		return nil
	}
	return err
}

// DiscardSend ends a send that did not start because of err.
func (o *Outbox) DiscardSend(step *Step, err error, now time.Duration) {
	for _, unsent := range step.Writes {
		if unsent.source.isInFlight = false; unsent.isUnresolved() {
			unsent.source.Problem = err
		}
	}
	for _, queue := range step.queues {
		queue.isSending = false
		o.postponeRetry(queue, now)
	}
	o.recordChanges(step.queues...)
}

// FinishRead ends a read. records has the verified record of each of step.Keys, or nil for a key
// that was never written; records itself is nil if the read failed. If IsInspecting returns true, the driver has already passed to
// RecordHolder the holders of ListUnresolvedVersions that are not pruned, and then each record, with the read's tick as its receipt.
func (o *Outbox) FinishRead(step *Step, records map[string]*protocol.Write, now time.Duration) {
	isUsable := records != nil && step.logCount == o.logCount
	for index, queue := range step.queues {
		registrationKey, _ := protocol.GetRegistrationKey(queue.key)
		registration, wasRead := records[registrationKey]
		if isUsable {
			o.ObserveVersion(queue.key, records[queue.key].GetVersion(), now)
		}
		if !step.IsInspecting() {
			if step.waiting[index].hasRead = isUsable; isUsable && wasRead {
				o.checkRegistration(step.waiting[index], registrationKey, registration, now)
			}
		} else if queue.isSending = false; isUsable {
			o.registrations.remove(registrationKey)
			o.inspectRefusal(queue, records[queue.key], registration.GetVersion(), now)
		} else if len(queue.pending) > 0 {
			queue.pending[0].isRefused = false // Another replica may accept the write while no read is confirmed.
			o.postponeRetry(queue, now)
		}
	}
	o.recordChanges(step.queues...)
}

// SkipRead ends an optional read without a result, so its writes keep their versions.
func (o *Outbox) SkipRead(step *Step) {
	for _, waiting := range step.waiting {
		waiting.hasRead = true
	}
}

// IsInspecting reports whether a read looks for the outcome of refused writes.
func (s *Step) IsInspecting() bool { return len(s.Keys) > 0 && len(s.waiting) == 0 }

// checkRegistration fails waiting, unless registration names the signing key.
func (o *Outbox) checkRegistration(waiting *task, registrationKey string, registration *protocol.Write, now time.Duration) {
	if signer := o.config.SigningKey.Public(); registration != nil && registration.ValueHash == protocol.HashBytes(signer[:]) {
		o.registrations.add(registrationKey, registration.Version, now)
	} else if slices.Contains(waiting.queue.waiting, waiting) && !o.isOwner() {
		o.failWaiting(waiting, fmt.Errorf("%w: signing key %s is not registered as publisher %q",
			clienterror.ErrUnauthorized, signer, registrationKey[len(protocol.RegistrationPrefix):]))
	}
}

// inspectRefusal decides about the first pending write of queue, if it is refused and no holder has resolved it.
func (o *Outbox) inspectRefusal(queue *keyQueue, record *protocol.Write, registrationVersion uint64, now time.Duration) {
	if len(queue.pending) == 0 || !queue.pending[0].isRefused {
		return
	}
	refused := queue.pending[0]
	refused.isRefused = false
	signed, refusal, keyVersion := refused.Write, refused.Problem, record.GetVersion()
	isExhausted := queue.permanentRefusalCount >= o.config.MaxRefusals || !refused.isSigned()
	if isExhausted || len(queue.refusedBy) >= o.config.MaxRefusals {
		o.postponeRetry(queue, now)
	}
	switch isTooLarge := protocol.HasCode(refusal, protocol.CodeTooLarge); {
	case isRevoked(&signed, keyVersion, registrationVersion):
		o.retryOrFail(queue, refused, fmt.Errorf("%w: the publisher's registration changed before key %q version %d was applied", clienterror.ErrUnauthorized, signed.Key, signed.Version))
		o.renumberQueued(queue, 0, signed.Version)
	case keyVersion+1 == signed.Version && o.isForEarlierLog(refused):
		o.rebindFirstPending(queue, record)
	case keyVersion < signed.Version && o.isForEarlierLog(refused) && refused.task != nil && refused.IsUnconditional:
		o.retryOrFail(queue, refused, refusal) // The migration has lost the known version, and the caller cannot wait for its return.
	case keyVersion > signed.Version && o.isForEarlierLog(refused):
		o.supersedePending(queue, keyVersion, refusal) // No replica accepts it, and the inspection has asked every node for the entry.
	case keyVersion < signed.Version && o.blocksOtherSigner(queue):
		o.failWrite(queue, refused, fmt.Errorf("%w: a later write of key %q has another signer, and only the signing key %s can sign version %d again",
			clienterror.ErrConflict, signed.Key, signed.Signer, signed.Version))
		o.renumberQueued(queue, 0, signed.Version)
	case o.blocksDeletion(queue, keyVersion):
		o.stopSending(queue, refused, fmt.Errorf("%w: key %q version %d blocks a deletion, and a server has no space for it", ErrWithdrawn, signed.Key, signed.Version))
		o.renumberQueued(queue, 0, signed.Version)
	case !isExhausted && !isTooLarge: // Another replica may accept the write, or hold the entry that tells its outcome.
	case keyVersion > signed.Version:
		o.supersedePending(queue, keyVersion, refusal)
	case isTooLarge:
		o.stopSending(queue, refused, fmt.Errorf("%w: a server or a proxy refuses key %q version %d, with a value of %d bytes, as too large: %.300q",
			ErrWithdrawn, signed.Key, signed.Version, refused.ValueBytes, refusal.Error()))
		o.renumberQueued(queue, 0, signed.Version)
	case signed.Version > queue.version+1 && (len(queue.waiting) > 0 || queue.getLastPending().IsQueued):
		o.closeGap(queue)
	default:
		o.detachRefused(queue, refusal)
	}
}

// detachRefused ends the call of the first pending write. After CodeNoSpace it
// also ends that of a later write, whose timeout each repeated upload would postpone.
func (o *Outbox) detachRefused(queue *keyQueue, refusal error) {
	if o.detachWrite(queue.pending[0], refusal); protocol.HasCode(refusal, protocol.CodeNoSpace) {
		o.detachWrite(queue.getLastPending(), refusal)
	}
}

// isRevoked reports whether the registration of signed has changed before its version was taken. The registration must not be read after the key.
func isRevoked(signed *protocol.Write, keyVersion, registrationVersion uint64) bool {
	return keyVersion < signed.Version && signed.RegistrationVersion > 0 && registrationVersion > signed.RegistrationVersion
}

// supersedePending resolves the pending writes below keyVersion, whose holders no node has.
func (o *Outbox) supersedePending(queue *keyQueue, keyVersion uint64, refusal error) {
	for _, pending := range slices.Clone(queue.pending) {
		if pending.Write.Version < keyVersion && (!pending.IsQueued || pending.isRestored) {
			queue.removePending(pending)
			o.setState(pending, Superseded, refusal)
			o.detachWrite(pending, refusal)
			o.retainFinished(pending)
		}
	}
	isOwnVersion := slices.ContainsFunc(slices.Concat(o.writes, o.archived), func(own *write) bool {
		return own.Write.Version == keyVersion && own.Write.Key == queue.key && own.Receipt != Receipt{}
	})
	if !isOwnVersion {
		o.failDependents(queue, queue.pending, keyVersion)
	}
	o.renumberQueued(queue, 0, keyVersion+1)
}

// closeGap withdraws the sent writes whose previous version a successor log lacks, because later ones would wait for it without end.
func (o *Outbox) closeGap(queue *keyQueue) {
	for _, pending := range slices.Clone(queue.pending) {
		if pending.KnownVersion = min(pending.KnownVersion, queue.version); !pending.IsQueued {
			o.stopSending(queue, pending, fmt.Errorf("%w: key %q has version %d, so version %d cannot apply", ErrWithdrawn, queue.key, queue.version, pending.Write.Version))
		}
	}
	o.renumberQueued(queue, 0, queue.version+1)
}
