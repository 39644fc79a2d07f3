package outbox

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A forced copy is one more signature of a deletion. Rules 10 to 14 of the package's documentation govern it.

// memberAnswer is a quorum of responses to a round.
type memberAnswer struct {
	ForceAnswered
	round *ForceRound
}

// selectClaim returns the (f+1)th largest claim, which lies between two honest ones.
func (a *memberAnswer) selectClaim(getClaim func(*protocol.ForceResponse) uint64) uint64 {
	claims := make([]uint64, len(a.Responses))
	for index := range claims {
		claims[index] = getClaim(&a.Responses[index])
	}
	slices.Sort(claims)
	return claims[len(claims)-1-a.Quorum/2]
}

func (a *memberAnswer) selectKeyState() protocol.KeyState {
	return protocol.KeyState{
		Version:             a.selectClaim(func(r *protocol.ForceResponse) uint64 { return r.Version }),
		RegistrationVersion: a.selectClaim(func(r *protocol.ForceResponse) uint64 { return r.RegistrationVersion }),
		WriteNonce:          a.selectClaim(func(r *protocol.ForceResponse) uint64 { return r.WriteNonce }),
		IsTombstone:         countResponses(a.Responses, func(r *protocol.ForceResponse) bool { return r.IsTombstone }) >= a.Quorum,
	}
}

// showsEarlierWrite reports whether the record of version is the client's own earlier write, about which the round has asked.
func (a *memberAnswer) showsEarlierWrite(version uint64) bool {
	return a.round.OperationID != a.round.Deletion && a.round.Version == version &&
		countResponses(a.Responses, func(r *protocol.ForceResponse) bool { return r.HasOperation && r.Version == version }) > a.Quorum/2
}

// exceedsOfferedLimit reports whether the round has offered forced, and version is above its limit.
func (a *memberAnswer) exceedsOfferedLimit(forced *protocol.Write, version uint64) bool {
	return a.round.Copy != nil && *a.round.Copy == *forced && forced.MaxChainStart > 0 && version > forced.MaxChainStart
}

// selectVersionBound returns the lowest version that 2f+1 claims do not exceed. Each confirmed write is in one of those that is honest.
func (a *memberAnswer) selectVersionBound() uint64 {
	versions := make([]uint64, len(a.Responses))
	for index := range versions {
		versions[index] = a.Responses[index].Version
	}
	slices.Sort(versions)
	return versions[a.Quorum-1]
}

// excludesUnknownWrite reports whether 2f+1 members show at most knownVersion, or the client's own earlier write. No other write was then confirmed before the round.
func (a *memberAnswer) excludesUnknownWrite(knownVersion uint64) bool {
	return countResponses(a.Responses, func(r *protocol.ForceResponse) bool {
		return r.Version <= knownVersion || (a.round.OperationID != a.round.Deletion && r.Version == a.round.Version && r.HasOperation)
	}) >= a.Quorum
}

// hasUnlimitedCopy reports whether the write has a copy that replaces any record below its version.
func (r *Record) hasUnlimitedCopy() bool {
	return r.ForcedCopy != nil && r.ForcedCopy.MaxChainStart == 0
}

// getLimit returns the MaxChainStart of the copy of own, or 0 if it has none for the log of its ordinary signature.
func (o *Outbox) getLimit(own *write) uint64 {
	if own.ForcedCopy == nil || (own.ForcedCopy.Binding.Nonce != o.config.Log.Binding.Nonce && o.HasFormat2()) {
		return 0
	}
	return own.ForcedCopy.MaxChainStart
}

// findHeldVersion returns the lowest version from minVersion on that an ordinary signature of the write may hold, in any log, or 0.
func (r *Record) findHeldVersion(minVersion uint64) (lowest uint64) {
	sent := VersionRange{}
	if !r.IsQueued {
		sent.add(r.Write.Version)
	}
	for _, versions := range []VersionRange{sent, r.ChainedVersions, r.CopyVersions} {
		if first := max(versions.First, minVersion); !versions.isEmpty() && first <= versions.Last && (lowest == 0 || first < lowest) {
			lowest = first
		}
	}
	return lowest
}

// recordMemberAnswer decides whether the deletion of f has a copy to offer, and signs it if it is new.
func (o *Outbox) recordMemberAnswer(f *forcing, answer *memberAnswer) {
	state, previous := answer.selectKeyState(), f.getCopy()
	isOffered := previous != nil && answer.round.Copy != nil && *answer.round.Copy == *previous
	isNewlyAcknowledged := isOffered && !f.isAcknowledged && answer.round.isAcknowledged(answer.Responses, answer.Quorum)
	f.claimedVersion, f.isAcknowledged = answer.selectVersionBound(), f.isAcknowledged || isNewlyAcknowledged
	switch {
	case previous != nil && state.Version >= previous.Version: // Only a confirmed read can tell whether the copy holds that version.
		f.isIdle, f.queue.retryAt, o.searchBackoff.retryAt = true, 0, 0
		return
	case isOffered && !o.canSign(f.write) && (previous.RegistrationVersion == 0 || (o.config.IsOwner && f.write.IsForcedOnly)) && isSignerExcluded(previous, &state, answer):
		o.abandonCopy(f.write, fmt.Errorf("%w: the aggregators refuse the deletion of key %q, because its signer may no longer write it", ErrWithdrawn, previous.Key))
		return
	}
	next := o.planCopy(f, &state, answer)
	if f.isIdle = next == nil; f.isIdle {
		return
	}
	if previous != nil {
		next.Signature = previous.Signature
	}
	switch {
	case previous != nil && *next == *previous:
		f.mayOffer = !f.isAcknowledged
		f.isCopyStale = f.isCopyStale || answer.exceedsOfferedLimit(previous, state.Version)
	case isOffered && f.isAcknowledged && next.MaxChainStart > 0 && (isNewlyAcknowledged || state.Version <= previous.MaxChainStart):
		// Members also acknowledge a void copy until a confirmed head drops it. So the limit still rises, but only once in each poll interval.
	default:
		if o.signWrite(next); next.Signature != (protocol.Signature{}) {
			o.recordCopy(f, next, state.Version)
		}
	}
}

// isSignerExcluded reports whether a quorum has refused a copy in a state that it could replace. That stands in for
// a proof where a read of the registration gives none, so that the copy of a replaced key does not block the next key for ever.
func isSignerExcluded(offered *protocol.Write, state *protocol.KeyState, answer *memberAnswer) bool {
	return countResponses(answer.Responses, func(r *protocol.ForceResponse) bool {
		return !r.IsAcknowledged && r.Version == state.Version && r.WriteNonce == offered.Binding.Nonce && r.RegistrationVersion >= offered.RegistrationVersion
	}) >= answer.Quorum && state.Version > 0 && (offered.MaxChainStart == 0 || state.Version <= offered.MaxChainStart)
}

// planCopy returns the copy that the deletion of f should have in state, or nil if it must offer none. Its signature is not valid yet.
func (o *Outbox) planCopy(f *forcing, state *protocol.KeyState, answer *memberAnswer) *protocol.Write {
	if !o.mayReplaceRecord(f, state, answer) {
		return nil
	}
	own, current := f.write, f.findCopy(state.WriteNonce)
	expected, isConditional := f.getExpectedVersion()
	claimedVersion, limit := state.Version, expected+1
	if own != nil && own.expectsNextVersion() { // One copy replaces the known version and the expected one, and the ordinary signature keeps the latter.
		if limit = expected; claimedVersion == own.KnownVersion {
			claimedVersion = expected
		}
	}
	if own != nil && (own.PrecedesForcedCopy || !o.canSign(own) || (isConditional && (claimedVersion != expected || (current != nil && current.Version != expected+1)))) {
		if current == nil {
			return nil
		}
		return new(*current)
	}
	switch next := o.newCopy(f, state); {
	case next.RegistrationVersion == 0 && !o.config.IsOwner, isConditional && !f.mayForceCondition(claimedVersion, expected):
		return nil
	case isConditional: // This copy replaces no version above the expected one.
		next.Version, next.MaxChainStart = expected+1, limit
		return next
	default:
		next.Version = cmp.Or(f.getCopy().GetVersion(), f.selectVersion(state.Version, answer.VersionSkip))
		next.MaxChainStart = min(f.selectLimit(state, answer), next.Version-1)
		return next
	}
}

// mayReplaceRecord reports whether the deletion of f needs a copy in state, and may offer one.
func (o *Outbox) mayReplaceRecord(f *forcing, state *protocol.KeyState, answer *memberAnswer) bool {
	switch own := f.write; {
	case state.Version == 0 || !(protocol.Binding{Nonce: state.WriteNonce}).HasFormat2():
		return false
	case f.getCopy() == nil && (state.IsTombstone || o.followsAnotherDeletion(f)):
		return false
	case own != nil && own.State == Receipted && state.Version >= own.Write.Version:
		return false
	case own != nil && own.ConditionalVersion > 0 && ((state.Version > own.KnownVersion && !own.expectsNextVersion()) || state.WriteNonce != own.Write.Binding.Nonce):
		return false // Its previous version is no longer the one that its caller expected, so another client's write with that number does not meet the condition.
	}
	return f.isRunning() || mayReplaceAfterCall(f, state, answer)
}

// isRunning reports whether the deletion may replace any record, because its caller still waits and has not deleted the key again.
func (f *forcing) isRunning() bool {
	return f.getCaller() != nil && (f.write == nil || (f.write.isActive() && !f.write.PrecedesForcedCopy))
}

// findCopy returns the deletion's copy if that is for the log with writeNonce, and otherwise nil.
func (f *forcing) findCopy(writeNonce uint64) *protocol.Write {
	if forced := f.getCopy(); forced != nil && forced.Binding.Nonce == writeNonce {
		return forced
	}
	return nil
}

// newCopy returns a copy without a version or a limit. Only a waiting caller moves it to a later registration.
func (o *Outbox) newCopy(f *forcing, state *protocol.KeyState) *protocol.Write {
	next := &protocol.Write{Key: f.queue.key, Tombstone: true, IsForced: true, OperationID: f.operationID, Signer: o.config.Signer}
	next.Binding = protocol.Binding{Nonce: state.WriteNonce, OriginGeneration: o.config.Log.Binding.OriginGeneration}
	if current := f.findCopy(state.WriteNonce); current != nil {
		next.Binding, next.RegistrationVersion = current.Binding, current.RegistrationVersion
	} else if f.write != nil {
		next.RegistrationVersion = f.write.Write.RegistrationVersion
	}
	if o.config.IsOwner {
		next.RegistrationVersion = 0
	} else if f.isRunning() {
		next.RegistrationVersion = max(next.RegistrationVersion, state.RegistrationVersion)
	}
	return next
}

// mayForceCondition reports whether the condition of f holds. It waits for each earlier copy that its own would not make void.
func (f *forcing) mayForceCondition(claimedVersion, expected uint64) bool {
	queue := f.queue
	return claimedVersion == expected && queue.version <= expected && (f.getCopy() != nil || !queue.hasCopyAbove(expected)) &&
		(f.write != nil || !slices.ContainsFunc(queue.pending, func(earlier *write) bool { return earlier.blocksConditionalCopy(expected) }))
}

// hasCopyAbove reports whether an unresolved copy of the queue has no limit, or one above version. No other can follow a tombstone of the next version.
func (q *keyQueue) hasCopyAbove(version uint64) bool {
	return slices.ContainsFunc(q.forcings, func(f *forcing) bool {
		return f.hasUnresolvedCopy() && (f.write.hasUnlimitedCopy() || f.getCopy().MaxChainStart > version)
	})
}

// blocksConditionalCopy reports whether a later deletion of expectedVersion must not take the next version from the pending write.
// That could then apply above the deletion, or is a deletion that the members are to enforce.
func (w *write) blocksConditionalCopy(expectedVersion uint64) bool {
	return w.KnownVersion > expectedVersion || (!w.IsQueued && w.Write.Version > expectedVersion+1) ||
		(w.forcing != nil && !w.forcing.isRemoved && !w.forcing.isIdle && !w.forcing.isCopyStale)
}

// selectLimit returns the MaxChainStart of an unconditional copy. One without a limit
// that reached no member could stay valid for ever, so it follows one with a limit that the members have seen.
func (f *forcing) selectLimit(state *protocol.KeyState, answer *memberAnswer) uint64 {
	switch own, current := f.write, f.findCopy(state.WriteNonce); {
	case own == nil:
		return state.Version + 1
	case current == nil:
		return raiseLimit(own, 0, f.isRunning(), state.Version, answer)
	case own.hasUnlimitedCopy() || (own.IsForcedOnly && f.isRunning() && answer.round.Copy != nil):
		return 0
	default:
		return raiseLimit(own, current.MaxChainStart, f.isRunning(), state.Version, answer)
	}
}

// getExpectedVersion returns the only version that a conditional deletion may replace.
func (f *forcing) getExpectedVersion() (version uint64, isConditional bool) {
	if f.write == nil {
		return f.task.ExpectedVersion, f.task.IsConditional
	}
	if f.write.expectsNextVersion() {
		return f.write.KnownVersion + 1, true
	}
	return f.write.Write.GetPreviousVersion(), !f.write.IsUnconditional || f.write.ConditionalVersion > 0
}

// expectsNextVersion reports whether the write has moved down behind the only put that it expects. The provider may have kept that put.
func (r *Record) expectsNextVersion() bool { return r.ConditionalVersion == r.KnownVersion+2 }

// mayReplaceAfterCall reports whether the record in state is none that another client may have written after the deletion's call.
func mayReplaceAfterCall(f *forcing, state *protocol.KeyState, answer *memberAnswer) bool {
	own, knownVersion := f.write, f.write.KnownVersion
	if previous := own.ForcedCopy; previous != nil && previous.Binding.Nonce == state.WriteNonce {
		// Only its application ends an unlimited copy. That does no harm to a tombstone, or to a record that a later call is waiting to replace.
		if own.hasUnlimitedCopy() && (state.IsTombstone || f.hasLaterOverwrite()) {
			return true
		}
		knownVersion = max(knownVersion+1, previous.MaxChainStart) - 1
	} else if own.Write.Binding.Nonce != state.WriteNonce { // A successor may have given a known version to another write.
		return false
	}
	if answer.showsEarlierWrite(state.Version) {
		knownVersion = max(knownVersion, state.Version)
	}
	return answer.excludesUnknownWrite(knownVersion)
}

// hasLaterOverwrite reports whether the caller of a later unconditional write of the key waits.
func (f *forcing) hasLaterOverwrite() bool {
	return slices.ContainsFunc(f.queue.waiting, func(t *task) bool { return !t.IsConditional }) ||
		slices.ContainsFunc(f.queue.pending, func(later *write) bool { return later.Sequence > f.write.Sequence && later.canRetry() })
}

// selectVersion returns the version of a first copy. It is above those of the earlier copies, so none of them applies after it.
func (f *forcing) selectVersion(claimedVersion, skip uint64) uint64 {
	version := claimedVersion + skip
	if baseVersion := f.queue.getBaseVersion(); baseVersion >= version { // The members lack a forced deletion that the client knows.
		version = baseVersion + skip
	}
	for _, other := range f.queue.forcings {
		version = max(version, other.getCopy().GetVersion()+1)
	}
	return min(version, claimedVersion+protocol.MaxForcedSkip, wire.MaxUint)
}

// raiseLimit returns the highest MaxChainStart, from limit on, below which no ordinary signature of own has applied.
func raiseLimit(own *write, limit uint64, isRunning bool, claimedVersion uint64, answer *memberAnswer) uint64 {
	passedVersion, heldVersion := own.KnownVersion, own.findHeldVersion(limit)
	if isRunning {
		round := answer.round
		otherVersion := answer.selectClaim(func(r *protocol.ForceResponse) uint64 {
			if r.HasOperation {
				return 0
			}
			return r.Version
		})
		if passedVersion = max(passedVersion, claimedVersion); round.Copy != nil && round.OperationID == round.Deletion && round.Version == heldVersion && heldVersion > 0 && otherVersion >= heldVersion {
			heldVersion = own.findHeldVersion(heldVersion + 1)
		}
	} else if answer.showsEarlierWrite(claimedVersion) {
		passedVersion = max(passedVersion, claimedVersion)
	}
	if heldVersion > 0 {
		passedVersion = min(passedVersion, heldVersion-1)
	}
	return max(limit, passedVersion+1)
}

// recordCopy stores signed with the entry of f, which it creates if the deletion has no version yet. The same commit ends the retries of the key's earlier writes.
func (o *Outbox) recordCopy(f *forcing, signed *protocol.Write, claimedVersion uint64) {
	queue, isFirst := f.queue, f.getCopy() == nil
	if t := f.task; f.write == nil {
		for queue.waiting[0] != t {
			o.failTask(queue.waiting[0], fmt.Errorf("key %q was not written, because a later deletion of it is forced: %w", queue.key, clienterror.ErrUnavailable))
		}
		for _, earlier := range slices.Clone(queue.pending) {
			if t.IsConditional && earlier.Write.Version > t.ExpectedVersion { // The deletion competes with it for the next version.
				o.stopWrite(earlier, fmt.Errorf("%w: a later deletion of key %q expects version %d, and is forced", clienterror.ErrConflict, queue.key, t.ExpectedVersion))
			}
		}
		o.createWrite(t)
		f.write.Write.RegistrationVersion, f.write.IsForcedOnly = signed.RegistrationVersion, !t.IsConditional
		o.reopenWrite(f.write, max(queue.version, claimedVersion), signed.Binding)
	}
	// In a successor log, a backup of the store may have signed the ordinary form.
	if f.write.ForcedCopy, f.write.IsForcedOnly = signed, f.write.IsForcedOnly && signed.Binding == f.write.Write.Binding; f.write.IsForcedOnly {
		f.write.Write.RegistrationVersion = signed.RegistrationVersion
	}
	for index := 0; isFirst && o.writes[index] != f.write; index++ {
		if earlier := o.writes[index]; earlier.Write.Key == queue.key && !earlier.PrecedesForcedCopy && (earlier.State == Pending || earlier.State == Receipted || earlier.State == Dropped) {
			earlier.PrecedesForcedCopy = true
			o.markDirty(earlier)
		}
	}
	o.markDirty(f.write)
	o.unstored = append(o.unstored, stateChange{hasCopy: true})
	f.commitCount, f.mayOffer, f.isAcknowledged, f.isCopyStale = o.CountChanges(), true, false, false
}

// findUnresolvedCopy returns the earliest unresolved write of the queue that has a copy, or nil.
func (q *keyQueue) findUnresolvedCopy() (found *write) {
	for _, f := range q.forcings {
		if f.hasUnresolvedCopy() && (found == nil || f.write.Sequence < found.Sequence) {
			found = f.write
		}
	}
	return found
}

// awaitsCopy reports whether only an inspection can advance the queue, because a copy could replace its first pending write.
func (q *keyQueue) awaitsCopy() bool {
	first, forced := q.getFirstPending(), q.findUnresolvedCopy()
	return forced != nil && (first == nil || forced.Sequence < first.Sequence || first.IsForcedOnly)
}

// clearCopy takes the fact that the copy of own has not applied, and cannot apply.
func (o *Outbox) clearCopy(own *write) {
	if own.ForcedCopy, own.IsForcedOnly = nil, false; own.forcing != nil {
		own.forcing.isAcknowledged, own.forcing.mayOffer, own.forcing.isCopyStale = false, false, false
	}
	o.markDirty(own)
}

// abandonCopy stops own, whose copy can replace no later write of the client, but has no provable outcome.
func (o *Outbox) abandonCopy(own *write, problem error) {
	o.clearCopy(own)
	if own.HasForcedCopy = true; !own.IsStopped {
		o.stopWrite(own, problem)
	}
}

// examineCopy ends the copy of own if found shows that no later write needs to wait for it. A holder of its version has already ended it.
func (o *Outbox) examineCopy(own *write, found *inspection) {
	forced, version := own.ForcedCopy, found.record.GetVersion()
	if forced == nil || version >= forced.Version {
		return
	}
	isUnregistered := forced.RegistrationVersion > 0 && found.registrationVersion >= forced.RegistrationVersion && o.canSign(own) != found.isRegistered
	switch {
	case isUnregistered && (own.IsForcedOnly || own.Write.RegistrationVersion == found.registrationVersion): // The members' claim did not name the signer.
		own.IsQueued, own.ChainedVersions = true, VersionRange{}
		if o.clearCopy(own); !own.IsStopped {
			o.stopWrite(own, fmt.Errorf("%w: signing key %s is not registered as the publisher of key %q", clienterror.ErrUnauthorized, forced.Signer, forced.Key))
		}
	case isUnregistered, forced.RegistrationVersion > 0 && found.registrationVersion > forced.RegistrationVersion,
		o.HasFormat2() && forced.Binding.Nonce != o.config.Log.Binding.Nonce:
		o.clearCopy(own)
	case own.hasUnlimitedCopy() || version < forced.MaxChainStart:
	case own.IsStopped || (own.IsForcedOnly && !o.mayRaiseLimit(own, version)):
		o.abandonCopy(own, newConflictError(forced.Key, version))
	}
}

// mayRaiseLimit reports whether own can still get a copy above version. Without its signing key, it waits only while it blocks no call.
func (o *Outbox) mayRaiseLimit(own *write, version uint64) bool {
	return own.canRetry() || (version <= own.KnownVersion && !own.PrecedesForcedCopy && (o.canSign(own) || len(o.queues[own.Write.Key].waiting) == 0))
}
