package outbox

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// This file schedules the rounds in which the client asks the members. forced_copy.go has the rules of the copy itself.

// forcing is the progress of one deletion at the members. It is not stored, and no rule of safety depends on its survival.
type forcing struct {
	queue       *keyQueue
	operationID protocol.OperationID
	// write is nil until the deletion has an entry. Only until then does task matter.
	write *write
	task  *task
	// round is nil unless one is running.
	round *runningRound
	// retryAt is the start of the next round.
	backoff
	// startedAt is the start of the latest round.
	startedAt time.Duration
	// commitCount is the number of changes that must be stored before the copy is offered.
	commitCount uint64
	// remainingRounds counts down while the caller waits only for the forcing.
	remainingRounds int
	// claimedVersion bounds the key's version in the latest answer.
	claimedVersion uint64
	// mayOffer says that the latest answer permits the copy, and that no timer has run since.
	mayOffer bool
	// isAcknowledged says that 2f+1 members hold the present copy, or have its version.
	isAcknowledged bool
	// isCopyStale says that the key's version has exceeded the limit of the present copy, and that the answer to its offer could not raise that limit.
	isCopyStale bool
	// isIdle says that the latest answer has left nothing to offer. isUnanswered says that the latest offer got no quorum of responses.
	isIdle, isUnanswered  bool
	hasStarted, isRemoved bool
	// isCounted says that Outbox.forcedCount includes the deletion.
	isCounted bool
}

// runningRound is a ForceRound that has no ForceAnswered yet.
type runningRound struct {
	ForceRound
	logID protocol.Hash
}

func (f *forcing) getCaller() *task {
	if f.write != nil {
		return f.write.task
	}
	return f.task
}

func (f *forcing) getCopy() *protocol.Write {
	if f.write == nil {
		return nil
	}
	return f.write.ForcedCopy
}

func (f *forcing) hasUnresolvedCopy() bool {
	return f.getCopy() != nil && f.write.State == Pending && !f.write.isRemoved
}

// holdsSlot reports whether f counts against MaxForcingSlots.
func (f *forcing) holdsSlot() bool {
	return (f.round != nil || f.mayOffer || f.isUnanswered) && !f.isRevocation()
}

func (f *forcing) isRevocation() bool {
	return strings.HasPrefix(f.queue.key, protocol.RegistrationPrefix)
}

// isForcible reports whether the deletion of f may still need the members.
func (o *Outbox) isForcible(f *forcing) bool {
	if f.write == nil {
		return !f.task.isDone
	}
	return o.needsForcing(f.write)
}

func (o *Outbox) needsForcing(own *write) bool {
	switch {
	case own.isRemoved || (own.State != Pending && !own.awaitsConfirmation()):
		return false
	case own.ForcedCopy != nil:
		return true
	}
	return o.config.ForcesDeletions && own.Write.Tombstone && !own.IsReplacement && !own.IsStopped && !own.PrecedesForcedCopy && o.canSign(own)
}

// trackDeletion starts the forcing of own, which has none, if it needs one.
func (o *Outbox) trackDeletion(own *write, delay time.Duration) {
	if (own.forcing != nil && !own.forcing.isRemoved) || !o.needsForcing(own) {
		return
	}
	queue := o.changeQueue(own.Write.Key)
	if own.State == Receipted && own.Receipt.Log == o.config.Log.ID { // A later put must not get a version that a copy could replace.
		queue.version = max(queue.version, own.Write.Version)
	}
	if own.forcing = (&forcing{queue: queue, operationID: own.Write.OperationID, write: own}); own.task != nil {
		own.task.forcing = own.forcing
	}
	o.addForcing(own.forcing, o.now+delay)
}

func (o *Outbox) addForcing(added *forcing, startAt time.Duration) {
	added.retryAt = startAt
	o.forcings, added.queue.forcings = append(o.forcings, added), append(added.queue.forcings, added)
	o.scheduleForcing(added.queue, startAt)
}

// scheduleForcing starts the deletions of queue by startAt, because a later one may have to wait for an earlier one.
func (o *Outbox) scheduleForcing(queue *keyQueue, startAt time.Duration) {
	for _, f := range queue.forcings {
		if !f.hasStarted {
			f.retryAt = min(f.retryAt, startAt)
		}
	}
	o.wakeForcing(startAt)
}

// wakeForcing asks for a PollForcing, unless one is due by wakeAt.
func (o *Outbox) wakeForcing(wakeAt time.Duration) {
	if o.forcingWakeAt == 0 || wakeAt < o.forcingWakeAt {
		o.forcingWakeAt, o.effects.WakesForcing = wakeAt, true
	}
}

// settleForcings removes the forcings of queue that are over.
func (o *Outbox) settleForcings(queue *keyQueue) {
	queue.forcings = slices.DeleteFunc(queue.forcings, func(f *forcing) bool {
		f.isRemoved = f.round == nil && !o.isForcible(f)
		if f.isRemoved && f.holdsSlot() {
			o.wakeForcing(o.now)
		}
		return f.isRemoved
	})
}

// followsAnotherDeletion reports whether an earlier deletion of the key, whose caller waits, is being forced. That protects the key, and keeps the two in order.
// One with a stale copy protects nothing: its ordinary signature may have applied, and another write has followed.
func (o *Outbox) followsAnotherDeletion(f *forcing) bool {
	for _, earlier := range f.queue.forcings {
		if earlier == f {
			break
		} else if earlier.getCaller() != nil && !earlier.isIdle && !earlier.isCopyStale && o.isForcible(earlier) {
			return f.getCopy() == nil
		}
	}
	return false
}

func (e PollForcing) apply(o *Outbox) {
	var due []*forcing
	slotCount, isDone := 0, true
	o.forcings = slices.DeleteFunc(o.forcings, func(f *forcing) bool { return f.isRemoved })
	for _, f := range o.forcings {
		if f.round == nil && !o.isForcible(f) {
			f.mayOffer, f.isUnanswered = false, false
			o.changeQueue(f.queue.key)
			continue
		} else if f.round == nil && e.IsResendPaused && f.getCaller() == nil && len(f.queue.waiting) == 0 {
			f.mayOffer = false
			continue
		}
		if isDone = false; f.holdsSlot() {
			slotCount++
		}
		if f.round != nil || f.commitCount > o.storedCount {
			continue
		}
		if f.retryAt <= o.now && o.followsAnotherDeletion(f) {
			f.retryAt = o.now + o.config.MinResendDelay
		}
		switch {
		case f.retryAt > o.now:
			o.waitForRetry(f.backoff)
		case f.holdsSlot() || f.isRevocation():
			o.startRound(f)
		default:
			due = append(due, f)
		}
	}
	for ; slotCount < o.config.MaxForcingSlots && len(due) > 0; slotCount++ {
		next := slices.MinFunc(due, compareForcings)
		o.startRound(next)
		due = removeElement(due, next)
	}
	o.effects.IsDone, o.forcingWakeAt = isDone, o.effects.WakeAt
}

// compareForcings puts the deletions with a caller first, and then those that have been due for longer.
func compareForcings(a, b *forcing) int {
	switch hasCaller := a.getCaller() != nil; {
	case hasCaller == (b.getCaller() != nil):
		return int(a.retryAt - b.retryAt)
	case hasCaller:
		return -1
	}
	return 1
}

func (o *Outbox) startRound(f *forcing) {
	round := ForceRound{Deletion: f.operationID, Key: f.queue.key, OperationID: f.operationID, IsRepeated: f.hasStarted}
	if own := f.write; own != nil {
		round.IsDetached = own.task == nil
		// Without a caller, the copy could replace a write that has followed the call. So only a fresh answer lets it out.
		if own.task != nil || (f.mayOffer && o.now-f.retryAt <= o.config.MaxOfferAge && o.now-f.startedAt <= o.config.MaxQueryAge && o.suspendedAt <= f.startedAt) {
			round.Copy = own.ForcedCopy
		}
		if earlier := f.findEarlierWrite(f.claimedVersion); own.task == nil && earlier != nil {
			round.Version, round.OperationID = f.claimedVersion, earlier.Write.OperationID
		} else {
			round.Version = own.findHeldVersion(o.getLimit(own))
		}
	}
	f.round, f.hasStarted, f.startedAt, f.mayOffer = &runningRound{ForceRound: round, logID: o.config.Log.ID}, true, o.now, false
	o.rounds[f.operationID], o.effects.Rounds = f, append(o.effects.Rounds, round)
}

// findEarlierWrite returns an unresolved write before the deletion of f that may hold version, if the deletion does not know that version yet.
func (f *forcing) findEarlierWrite(version uint64) *write {
	for _, earlier := range slices.Backward(f.queue.listUnresolved()) {
		if version > f.write.KnownVersion && earlier.Sequence < f.write.Sequence && earlier.findHeldVersion(version) == version {
			return earlier
		}
	}
	return nil
}

// NewRequest returns the request of the round.
func (r *ForceRound) NewRequest(logID, nonce protocol.Hash) *protocol.ForceRequest {
	return &protocol.ForceRequest{Log: logID, Nonce: nonce, Key: r.Key, Version: r.Version, OperationID: r.OperationID, Deletion: r.Copy}
}

// IsDecided reports whether no further member's response to the round is worth waiting for.
func (r *ForceRound) IsDecided(responses []protocol.ForceResponse, quorum int) bool {
	return r.NeedsNoSignature(responses, quorum) || (r.Copy == nil && hasFinalKeyState(responses, quorum))
}

// NeedsLateMember reports whether an undecided round should wait for as long as MaxQueryAge allows, because a faulty and a lagging member may
// have hidden the key's record. Only a caller's first round goes on sooner, if its quorum shows a record for which to sign a copy.
func (r *ForceRound) NeedsLateMember(responses []protocol.ForceResponse, quorum int) bool {
	return r.IsDetached || r.IsRepeated || countResponses(responses, func(response *protocol.ForceResponse) bool { return response.Version > 0 }) <= quorum/2
}

// hasFinalKeyState reports whether f+1 of a quorum of responses have the largest claims, so that the f others cannot change selectKeyState.
// Any other quorum may consist of faulty members and ones from which the provider withholds its log.
func hasFinalKeyState(responses []protocol.ForceResponse, quorum int) bool {
	var largest protocol.KeyState
	for index := range responses {
		state := &responses[index].KeyState
		largest.Version, largest.WriteNonce = max(largest.Version, state.Version), max(largest.WriteNonce, state.WriteNonce)
		largest.RegistrationVersion = max(largest.RegistrationVersion, state.RegistrationVersion)
	}
	countClaims := func(hasOperation bool) int {
		return countResponses(responses, func(r *protocol.ForceResponse) bool { return r.KeyState == largest && r.HasOperation == hasOperation })
	}
	return len(responses) >= quorum && (countClaims(true) > quorum/2 || (countClaims(true) == 0 && countClaims(false) > quorum/2))
}

// NeedsNoSignature reports whether a quorum holds the round's copy, or shows a key for which no first copy is signed.
func (r *ForceRound) NeedsNoSignature(responses []protocol.ForceResponse, quorum int) bool {
	if r.Copy != nil {
		return r.isAcknowledged(responses, quorum)
	}
	return countResponses(responses, func(response *protocol.ForceResponse) bool {
		return response.IsTombstone || response.Version == 0 || !(protocol.Binding{Nonce: response.WriteNonce}).HasFormat2()
	}) >= quorum
}

func (r *ForceRound) isAcknowledged(responses []protocol.ForceResponse, quorum int) bool {
	return r.Copy != nil && countResponses(responses, func(response *protocol.ForceResponse) bool {
		return response.IsAcknowledged || (r.Copy.MaxChainStart+1 < r.Copy.Version && response.Version >= r.Copy.Version)
	}) >= quorum
}

func countResponses(responses []protocol.ForceResponse, matches func(*protocol.ForceResponse) bool) (count int) {
	for index := range responses {
		if matches(&responses[index]) {
			count++
		}
	}
	return count
}

func (e ForceAnswered) apply(o *Outbox) {
	f := o.rounds[e.Deletion]
	round, previousVersion := f.round, f.claimedVersion
	delete(o.rounds, e.Deletion)
	f.round, f.isIdle, f.isUnanswered, f.remainingRounds = nil, false, false, max(0, f.remainingRounds-1)
	o.changeQueue(f.queue.key)
	o.forcingWakeAt, o.effects.WakesForcing = o.now, true
	if caller := f.getCaller(); caller != nil && caller.deferredCause != nil {
		o.wakeCall(caller.call.id)
	}
	switch {
	case !o.isForcible(f) || round.logID != o.config.Log.ID:
		f.retryAt = o.now
		return
	case len(e.Responses) < e.Quorum || e.Quorum == 0:
		f.isUnanswered = round.Copy != nil && !f.isAcknowledged && f.getCaller() != nil
	default:
		o.recordMemberAnswer(f, &memberAnswer{ForceAnswered: e, round: &round.ForceRound})
		if f.write != nil && !f.isCounted && (f.isAcknowledged || f.isIdle) {
			f.isCounted, o.forcedCount = true, o.forcedCount+1
		}
	}
	switch delay := min(max(2*f.retryDelay, o.config.MinResendDelay), o.config.MaxForcingDelay); {
	case f.mayOffer && (round.Copy == nil || *round.Copy != *f.getCopy()):
		f.retryAt = o.now
	case f.getCaller() == nil && f.claimedVersion != previousVersion && f.findEarlierWrite(f.claimedVersion) != nil:
		f.retryAt, f.mayOffer = o.now, false
	case f.getCaller() == nil:
		f.retryAt, f.retryDelay, f.mayOffer = o.now+delay, delay, false
	case f.isAcknowledged || f.isIdle:
		f.retryAt, f.mayOffer = o.now+o.config.AcknowledgedPollInterval, false
	default:
		f.retryAt, f.mayOffer = o.now+o.config.MinResendDelay, false
	}
}

// CountForcedDeletions returns the number of entries whose copy the members have acknowledged since the start, or that have needed none.
func (o *Outbox) CountForcedDeletions() uint64 { return o.forcedCount }

// deferFailure keeps the caller of a deletion waiting after cause, until the members have been asked. It reports whether it does.
func (o *Outbox) deferFailure(t *task, cause error) bool {
	f := t.forcing
	if f == nil || t.call.isDetached || !o.isForcible(f) {
		return false
	}
	if t.deferredCause == nil {
		t.deferredCause, f.remainingRounds = cause, o.config.MaxFinalRounds
		o.scheduleForcing(t.queue, o.now)
		o.wakeCall(t.call.id)
	}
	return true
}

// finishDeferredTask ends t once its forcing has nothing more to tell the caller.
func (o *Outbox) finishDeferredTask(t *task) {
	if f := t.forcing; f.isAcknowledged || f.isIdle || f.remainingRounds == 0 || !o.isForcible(f) || o.followsAnotherDeletion(f) || (o.isSignerFailing() && f.getCopy() == nil) {
		o.endTask(t, t.deferredCause)
	}
}
