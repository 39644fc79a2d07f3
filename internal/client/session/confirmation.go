package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// confirmationStep is the progress of one view toward its confirmation.
type confirmationStep uint8

const (
	// stepIdle has made no request, so a view that extends this one replaces it.
	stepIdle confirmationStep = iota
	// stepProvider has asked the provider. The ViewQuery follows at queryAt, whatever the provider does.
	stepProvider
	stepAggregators
	stepStatus
	// stepEnded stays unconfirmed, unless a later view that extends it is confirmed.
	stepEnded
	stepConfirmed
)

const (
	noOperation = wire.MaxUint
	// A ViewQuery that has not brought its view and receipts to an honest aggregator is repeated after a delay that doubles.
	// Otherwise a short overload or loss of signal would delay a conviction until the attestation.
	maxViewQueryRepeats = 4
	firstRepeatDelay    = 500 * time.Millisecond
)

// pendingView is a view without a confirmation. It stands for every earlier one that it is proven to extend.
type pendingView struct {
	checkpoint protocol.Checkpoint
	// extension is the latest head that is proven to extend checkpoint.
	extension protocol.TreeHead
	// firstOperation is a lower bound of the numbers of the operations under the view, or noOperation.
	firstOperation uint64
	// receivedAt is the time of the earliest of those operations.
	receivedAt time.Duration
	// providerAt and queryAt are the times of the ConfirmationQuery and of the ViewQuery.
	providerAt, queryAt time.Duration
	// queriedSequence is that of the configuration whose aggregators the ViewQuery asked.
	queriedSequence uint64
	origin          callOrigin
	step            confirmationStep
	// isAdopted says that f+1 aggregators, and so an honest one, have the view.
	isAdopted bool
	// acceptsSampledStatus says that f+1 aggregators have set IsStatusNormal. So an honest
	// one is in force and has read the same ledger, and the validators can add little. It is also set in an overload
	// of the aggregators, which must not spread to the ledger, but not for a session's first call: the provider can cause one.
	acceptsSampledStatus bool
	// mayReturnUnconfirmed says that a call under the view lacks PolicyRequire. The status then decides whether it returns a value, so no sample suffices.
	mayReturnUnconfirmed bool
	// remainingRepeats, unless it is 0, makes a view at stepStatus or stepEnded repeat its ViewQuery at queryAt.
	remainingRepeats uint8
	// retryAt is the time of the next retry at stepEnded, if a call still waits, and retryCount the number of earlier ones.
	retryAt    time.Duration
	retryCount uint
	// isRequired is that of ViewQuery.
	isRequired bool
	// err fails the calls that wait at stepEnded.
	err error
}

// confirmationState is not stored, except for Facts: a restarted client begins a session, and its attestation covers the earlier views.
type confirmationState struct {
	views []*pendingView
	// confirmedViews are among State.Views, while that has several. They are ascending by size.
	confirmedViews []protocol.Checkpoint
	// firstUnconfirmable is the least firstOperation of the views that nothing can confirm any more.
	firstUnconfirmable uint64
	// restoredUnconfirmable is the firstUnconfirmable of earlier Cores.
	restoredUnconfirmable uint64
	// sessionNumber counts the ended sessions, so that the views of one do not establish the next.
	sessionNumber uint32
	// readsEstablishedUntil is 0 until the steps have ended without an error for a read of this session, and then the time at which an idle
	// session expires. A write sets only writesEstablishedUntil: its response has no nonce, so it and its confirmation may be old.
	readsEstablishedUntil, writesEstablishedUntil time.Duration
	// lacksQuorum says that fewer than 2f+1 aggregators answered the latest ViewQuery, and that nothing was confirmed since.
	lacksQuorum bool
	nextQueryAt time.Duration

	isQueryingStatus, isAwaitingFirstStatus bool
	// isStatusSampled is Effects.IsStatusSampled of the latest query, and hasSampledStatus that of the latest result.
	isStatusSampled, hasSampledStatus bool
	// deferredResults wait for the first status, because the aggregators of the genesis file may have been replaced.
	deferredResults []func(now time.Duration)
	// statusErr is the result of the latest status query, which is reused until statusExpiresAt.
	statusErr       error
	statusExpiresAt time.Duration
	// statusRetryAt is until when a failed query also serves the calls that it fails. Repeating it at once would sustain an overload.
	statusRetryAt time.Duration
}

// addPendingView records that the checkpoint of call, which extends prefixes, needs a confirmation.
func (c *Core) addPendingView(now time.Duration, call *Call, prefixes []protocol.Checkpoint) *pendingView {
	s, limits, head := &c.confirmation, c.config.Limits, call.checkpoint.TreeHead
	jitter := limits.MaxJitter * time.Duration(c.config.GenerateHash()[0]) / 256
	added := &pendingView{
		checkpoint: call.checkpoint, extension: head, origin: call.origin, firstOperation: noOperation,
		isRequired: call.policy == PolicyRequire, mayReturnUnconfirmed: call.policy != PolicyRequire,
		receivedAt: now, providerAt: now + limits.ConfirmationDelay + jitter, queryAt: now + limits.ViewQueryDelay + jitter,
	}
	if call.rejection == nil {
		_, _, added.firstOperation = c.GetOperationRange()
	}
	s.views = append(slices.DeleteFunc(s.views, func(view *pendingView) bool {
		if view.extension != head && !containsHead(prefixes, view.extension) {
			return false
		}
		if view.extension = head; view.step == stepIdle {
			added.providerAt, added.queryAt = min(added.providerAt, view.providerAt), min(added.queryAt, view.queryAt)
		} else if view.step != stepEnded {
			return false
		}
		c.replaceView(view, added)
		return true
	}), added)
	c.addReceipts(added, call.receipts)
	if count := len(c.receipts); count >= limits.UrgentReceipts && c.receipts[count-limits.UrgentReceipts].view == added {
		added.providerAt = now
	}
	if call.RequestsConfirmation || c.state.Violation != "" { // The provider would have attached a confirmation, or cannot have one.
		added.providerAt = Never
	}
	return added
}

func (c *Core) replaceView(view, replacement *pendingView) {
	replacement.receivedAt = min(replacement.receivedAt, view.receivedAt)
	replacement.firstOperation = min(replacement.firstOperation, view.firstOperation)
	replacement.isRequired = replacement.isRequired || view.isRequired
	replacement.mayReturnUnconfirmed = replacement.mayReturnUnconfirmed || (view.mayReturnUnconfirmed && view.step != stepEnded)
	for index := range c.receipts {
		if c.receipts[index].view == view {
			c.receipts[index].view = replacement
		}
	}
	for _, call := range c.calls {
		if call.view == view {
			call.view = replacement
		}
	}
}

// confirmViews records that head, which extends prefixes, is confirmed.
func (c *Core) confirmViews(now time.Duration, head protocol.TreeHead, prefixes []protocol.Checkpoint) {
	c.confirmation.lacksQuorum = false
	isConfirmed := func(other protocol.TreeHead) bool { return other == head || containsHead(prefixes, other) }
	for _, view := range c.confirmation.views {
		if isConfirmed(view.checkpoint.TreeHead) || isConfirmed(view.extension) {
			view.step = stepConfirmed
			c.establishSession(now, view.origin)
		}
	}
	c.pruneConfirmedViews(head)
	c.releaseViews()
}

// callOrigin says which session the view of a call can establish.
type callOrigin struct {
	sessionNumber uint32
	// hasNonce says that the view contains the nonce of the call.
	hasNonce bool
}

func (c *Core) establishSession(now time.Duration, origin callOrigin) {
	if s := &c.confirmation; origin.sessionNumber == s.sessionNumber {
		if s.writesEstablishedUntil = now + c.config.Ledger.EpochDuration(); origin.hasNonce {
			s.readsEstablishedUntil = s.writesEstablishedUntil
		}
	}
}

// isEstablished reports whether a call that starts at now may return before its steps have ended.
func (s *confirmationState) isEstablished(now time.Duration, isWrite bool) bool {
	return now < s.readsEstablishedUntil || (isWrite && now < s.writesEstablishedUntil)
}

func (s *confirmationState) resetEstablishment() {
	s.readsEstablishedUntil, s.writesEstablishedUntil = 0, 0
}

// endView leaves view unconfirmed. After an error, calls wait again under every policy.
func (c *Core) endView(now time.Duration, view *pendingView, err error) {
	if view.step != stepStatus {
		view.scheduleRepeat(now)
	}
	view.retryAt = now + firstRepeatDelay
	if view.step, view.err = stepEnded, err; err != nil {
		c.confirmation.resetEstablishment()
	} else if !view.acceptsSampledStatus {
		c.establishSession(now, view.origin)
	}
}

func (v *pendingView) scheduleRepeat(now time.Duration) {
	v.queryAt = now + firstRepeatDelay<<(maxViewQueryRepeats-v.remainingRepeats)
}

// awaitsViewQuery reports whether a ViewQuery is due at queryAt.
func (v *pendingView) awaitsViewQuery() bool {
	return v.step <= stepProvider || v.hasRepeats()
}

// hasRepeats does not depend on the status query, so that slow validators delay no conviction.
func (v *pendingView) hasRepeats() bool {
	return (v.step == stepStatus || v.step == stepEnded) && v.remainingRepeats > 0
}

// stopConfirming takes no further step for the selected views, unless a call waits for them.
func (c *Core) stopConfirming(isSelected func(*pendingView) bool) {
	for _, view := range c.confirmation.views {
		if isSelected(view) && !c.isAwaited(view) {
			view.step, view.remainingRepeats = stepEnded, 0
		}
	}
	c.releaseViews()
}

// releaseViews finishes the calls that need not wait any longer, and removes the receipts and views that have no further use.
func (c *Core) releaseViews() {
	c.finishCalls()
	c.removeReceipts(func(r receipt) bool {
		return r.view.step == stepConfirmed || (r.view.step == stepEnded && r.isAttested)
	})
	s := &c.confirmation
	s.views = deleteAndRelease(s.views, func(view *pendingView) bool {
		if view.step != stepEnded || view.remainingRepeats > 0 || containsHead(c.state.Views.checkpoints, view.extension) || c.isAwaited(view) {
			return view.step == stepConfirmed
		}
		s.firstUnconfirmable = min(s.firstUnconfirmable, view.firstOperation)
		return true
	})
}

// GetConfirmedOperation returns the number up to which every operation is known to be confirmed.
func (c *Core) GetConfirmedOperation() uint64 {
	_, _, first := c.GetOperationRange()
	for _, view := range c.confirmation.views {
		first = min(first, view.firstOperation)
	}
	return min(first, c.confirmation.firstUnconfirmable, c.confirmation.restoredUnconfirmable) - 1
}

// getConfirmationTime returns when startDueQueries has work next.
func (c *Core) getConfirmationTime() time.Duration {
	earliest := c.getRetryTime()
	for _, view := range c.confirmation.views {
		if view.step == stepIdle {
			earliest = min(earliest, view.providerAt)
		}
		if view.awaitsViewQuery() {
			earliest = min(earliest, max(view.queryAt, c.confirmation.nextQueryAt))
		}
	}
	return earliest
}

func (c *Core) startDueQueries(now time.Duration) {
	c.startDueRetries(now)
	s := &c.confirmation
	mayQuery := now >= s.nextQueryAt
	for _, view := range s.views {
		switch {
		case view.awaitsViewQuery() && now >= view.queryAt && mayQuery:
			query := &ViewQuery{Cosigners: c.log.GetCosigners(), View: view.checkpoint, view: view}
			query.receipts = c.offerReceipts(view, query.Cosigners.ConfigurationSequence)
			query.FollowsViolation = c.state.Violation != "" && c.config.ContinueAfterViolation
			query.IsRequired = view.isRequired
			if view.queryAt = Never; !view.hasRepeats() {
				view.step, view.queriedSequence, view.remainingRepeats = stepAggregators, query.Cosigners.ConfigurationSequence, maxViewQueryRepeats
			}
			s.nextQueryAt = now + c.config.Limits.ViewQueryInterval
			c.getEffects().ViewQueries = append(c.getEffects().ViewQueries, query)
		case view.step == stepIdle && now >= view.providerAt:
			view.step = stepProvider
			query := &ConfirmationQuery{Log: c.log, View: view.checkpoint.TreeHead, view: view}
			c.getEffects().ConfirmationQueries = append(c.getEffects().ConfirmationQueries, query)
		}
	}
}

// FinishConfirmationQuery ends query, whether or not the provider answered.
func (c *Core) FinishConfirmationQuery(now time.Duration, query *ConfirmationQuery) {
	if s := &c.confirmation; s.isAwaitingFirstStatus {
		s.deferredResults = append(s.deferredResults, func(now time.Duration) { c.FinishConfirmationQuery(now, query) })
		return
	}
	if query.isConfirmed && query.Log.ID == c.log.ID && c.log.isCosigning(query.confirmedSequence) {
		c.confirmViews(now, query.View, nil)
		return
	}
	if query.view != nil { // A retry has none, because the backoff decides when it asks the aggregators.
		query.view.queryAt = min(query.view.queryAt, now)
	}
	c.startDueQueries(now)
}

// FinishViewQuery ends query with the verified answers so far: when they are complete, when no aggregator is left, or at the timeout.
func (c *Core) FinishViewQuery(now time.Duration, query *ViewQuery, answers []ViewAnswer) {
	if query.Cosigners.Log.ID != c.log.ID {
		return
	}
	s, view, tally := &c.confirmation, query.view, query.countAnswers(answers)
	// A result that trusts no aggregator needs no status, so slow validators do not delay the repeat.
	if s.isAwaitingFirstStatus && tally.trustsAggregators() {
		s.deferredResults = append(s.deferredResults, func(now time.Duration) { c.FinishViewQuery(now, query, answers) })
		return
	}
	if !c.log.isCosigning(query.Cosigners.ConfigurationSequence) {
		tally = answerSummary{hasEvidence: tally.hasEvidence}
	}
	if tally.isConflicting {
		c.RecordViolation(fmt.Sprintf("more than f aggregators report that its checkpoint of size %d conflicts with its log", query.View.Size))
		if containsHead(c.state.Views.checkpoints, query.View.TreeHead) { // The server could never extend it.
			c.addUnlinkedView(query.View)
			c.state.Views, c.isStateChanged = c.state.Views.remove(query.View), true
		}
	}
	if tally.hasEvidence {
		c.RecordViolation("an aggregator holds valid evidence against it")
	}
	if tally.isConfirmed {
		c.confirmViews(now, query.View.TreeHead, nil)
	}
	c.recordOffer(now, query, tally.hasReceipts, tally.isConfirmed || (c.state.Violation != "" && query.IsComplete(answers)))
	if view.step == stepAggregators {
		s.lacksQuorum, view.isAdopted, view.step = !tally.hasQuorum, tally.isAdopted, stepStatus
		view.scheduleRepeat(now)
		view.acceptsSampledStatus = (tally.isStatusNormal || (query.IsOverloaded && !tally.isAdopted && s.isEstablished(now, false))) && c.log.IsChecked && !view.mayReturnUnconfirmed
		switch {
		case c.state.Violation != "":
			c.endView(now, view, nil)
		case (s.statusErr == nil || view.isAdopted || now < s.statusRetryAt) && now < s.statusExpiresAt && (view.acceptsSampledStatus || !s.hasSampledStatus):
			c.applyStatus(now, view)
		default:
			c.startStatusQuery(view.acceptsSampledStatus)
		}
	}
	c.evictReceipts()
	c.releaseViews()
}

// recordOffer ends the repeats of query if no aggregator needs it any more, and otherwise plans the next.
func (c *Core) recordOffer(now time.Duration, query *ViewQuery, isUploaded, isDecided bool) {
	if view := query.view; isUploaded || isDecided {
		view.remainingRepeats = 0
		c.markDelivered(query, isUploaded)
	} else if view.hasRepeats() {
		view.remainingRepeats--
		view.scheduleRepeat(now)
	}
}
