package outbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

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
// RecordHolder when the response arrived. A refusal is unsigned, so a read must show what became of that write.
func (o *Outbox) FinishSend(step *Step, response SendResult) {
	for index, result := range response.Results {
		sent := &step.Writes[index]
		switch sent.source.isInFlight = false; {
		case result.Refusal != nil && sent.isUnresolved():
			sent.source.isRefused, sent.source.Problem = true, &result.Refusal.Error
		case sent.source.Receipt == Receipt{}:
		case response.PolicyErr != nil:
			o.detachWrite(sent.source, response.PolicyErr)
		default:
			sent.source.IsConfirmed = response.IsConfirmed
			o.completeWrite(sent.source, nil)
		}
	}
	for _, queue := range step.queues {
		queue.isSending = false
		index := slices.IndexFunc(queue.pending, func(pending *write) bool { return pending.isRefused })
		if index < 0 {
			continue
		}
		if queue.refusedBy = append(queue.refusedBy, response.Replica); len(queue.refusedBy) > o.config.MaxRefusals {
			queue.refusedBy = queue.refusedBy[1:]
		}
		if clienterror.IsPermanentRefusal(queue.pending[index].Problem) {
			queue.permanentRefusalCount++
		}
	}
	o.recordChanges(step.queues...)
}

func (w *OutgoingWrite) isUnresolved() bool {
	return w.source.State == Pending && w.source.Write == w.Write
}

// FailSend ends a send without a verified response. It returns nil if the call
// goes on, and otherwise the cause with which its driver detaches it.
// One write may be the reason for err, so the writes of the request are next sent in halves.
func (o *Outbox) FailSend(step *Step, err error, now time.Duration) error {
	isTooLarge, cost := protocol.HasCode(err, protocol.CodeTooLarge), int64(0)
	for index := range step.Writes {
		sent := &step.Writes[index]
		sent.source.isInFlight = false
		if cost += sent.getCost(); sent.isUnresolved() {
			sent.source.isRefused, sent.source.Problem = isTooLarge && len(step.Writes) == 1, err
		}
	}
	for _, queue := range step.queues {
		if queue.isSending = false; len(step.Writes) > 1 && (clienterror.IsPermanentRefusal(err) || cost > o.config.MinSplitBytes) {
			queue.maxRequestBytes = cost / 2
		}
		if !isTooLarge {
			o.postponeRetry(queue, now)
		}
	}
	if o.recordChanges(step.queues...); isTooLarge {
		return nil
	}
	return err
}

// DiscardSend ends a send that did not start, because the store failed with err. A write that was never sent is
// removed if its caller waits. That caller's result is the pending write and err, because the store may hold it still.
func (o *Outbox) DiscardSend(step *Step, err error, now time.Duration) {
	for _, unsent := range slices.Backward(step.Writes) {
		discarded := unsent.source
		if discarded.isInFlight = false; !unsent.isUnresolved() {
			continue
		}
		if discarded.Problem = err; unsent.isFirstSend && discarded.task != nil {
			queue := o.queues[discarded.Write.Key]
			o.renumberWrites(queue, queue.listDependents(slices.Index(queue.pending, discarded)), discarded.Write.Version, err)
			o.completeWrite(discarded, err)
			queue.removePending(discarded)
			o.setState(discarded, Failed, err)
			o.removeWrite(discarded)
		}
	}
	for _, queue := range step.queues {
		queue.isSending = false
		o.postponeRetry(queue, now)
	}
	o.recordChanges(step.queues...)
}

// FinishRead ends a read. records has the verified record of each of step.Keys, or nil for a key
// that was never written; records itself is nil if the read failed. The driver has already passed
// each record for which IsInspecting returns true to RecordHolder, with the read's tick as its receipt.
func (o *Outbox) FinishRead(step *Step, records map[string]*protocol.Write, now time.Duration) {
	isUsable := records != nil && step.logCount == o.logCount
	for _, waiting := range step.waiting {
		waiting.hasRead = waiting.hasRead || isUsable
	}
	for _, queue := range step.queues {
		registrationKey, _ := protocol.GetRegistrationKey(queue.key)
		if isUsable {
			o.ObserveVersion(queue.key, records[queue.key].GetVersion(), now)
		}
		if registration, wasRead := records[registrationKey]; !step.IsInspecting() {
			if queue.isReading = false; isUsable && wasRead {
				o.checkRegistration(queue, registrationKey, registration, now)
			}
		} else if queue.isSending = false; isUsable {
			o.registrations.remove(registrationKey)
			o.inspectRefusals(queue, records[queue.key].GetVersion(), registration.GetVersion(), now)
		} else {
			o.postponeRetry(queue, now)
		}
	}
	o.recordChanges(step.queues...)
}

// IsInspecting reports whether a read looks for the outcome of refused writes.
func (s *Step) IsInspecting() bool { return len(s.Keys) > 0 && len(s.waiting) == 0 }

// checkRegistration fails the tasks that were waiting before the read, unless registration names the signing key.
func (o *Outbox) checkRegistration(queue *keyQueue, registrationKey string, registration *protocol.Write, now time.Duration) {
	signer := o.config.SigningKey.Public()
	if registration != nil && registration.ValueHash == protocol.HashBytes(signer[:]) {
		o.registrations.add(registrationKey, registration.Version, now)
		return
	}
	for len(queue.waiting) > 0 && queue.waiting[0].hasRead {
		o.failWaiting(queue.waiting[0], fmt.Errorf("%w: signing key %s is not registered as publisher %q",
			clienterror.ErrUnauthorized, signer, registrationKey[len(protocol.RegistrationPrefix):]))
	}
}

// inspectRefusals decides about the refused writes of queue, none of which has keyVersion.
func (o *Outbox) inspectRefusals(queue *keyQueue, keyVersion, registrationVersion uint64, now time.Duration) {
	isExhausted := queue.permanentRefusalCount >= o.config.MaxRefusals
	for _, refused := range slices.Clone(queue.pending) {
		if !refused.isRefused {
			continue
		}
		refused.isRefused = false
		signed, refusal := refused.Write, refused.Problem
		switch isTooLarge := protocol.HasCode(refusal, protocol.CodeTooLarge); {
		case keyVersion < signed.Version && signed.RegistrationVersion > 0 && registrationVersion > signed.RegistrationVersion:
			problem := fmt.Errorf("%w: the publisher's registration changed before key %q version %d was applied", clienterror.ErrUnauthorized, signed.Key, signed.Version)
			o.renumberWrites(queue, queue.listDependents(slices.Index(queue.pending, refused)), signed.Version, problem)
			o.failWrite(queue, refused, problem, true)
		case !isExhausted && !isTooLarge: // Another replica may accept the write, or hold the entry that tells its outcome.
		case keyVersion > signed.Version:
			o.failDependents(queue, refused)
			queue.removePending(refused)
			o.setState(refused, Superseded, refusal)
			o.detachWrite(refused, refusal)
			o.retainFinished(refused)
		case isTooLarge:
			o.withdrawWrite(queue, refused, signed.Version, fmt.Errorf("%w: a server or a proxy refuses key %q version %d, with a value of %d bytes, as too large: %.300q",
				ErrWithdrawn, signed.Key, signed.Version, refused.ValueBytes, refusal.Error()))
		case refused == queue.pending[0] && signed.Version > queue.version+1 && (len(queue.waiting) > 0 || queue.getLastPending().IsQueued):
			// A successor log lacks the previous version, and later mutations would wait for it without end.
			o.withdrawWrite(queue, refused, queue.version+1, fmt.Errorf("%w: key %q has version %d, so version %d cannot apply", ErrWithdrawn, signed.Key, queue.version, signed.Version))
		default:
			o.detachWrite(refused, refusal)
		}
	}
	if len(queue.refusedBy) >= o.config.MaxRefusals {
		o.postponeRetry(queue, now)
	}
}
