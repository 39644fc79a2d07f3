package session

import (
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
	// stepProvider has asked the provider. The report follows at reportAt, whatever the provider does.
	stepProvider
	stepAggregators
	stepStatus
	// stepEnded stays unconfirmed, unless a later view that extends it is confirmed.
	stepEnded
	stepConfirmed
)

const noOperation = wire.MaxUint

// pendingView is a view without a confirmation. It stands for every earlier one that it is proven to extend.
type pendingView struct {
	checkpoint protocol.Checkpoint
	// extension is the latest head that is proven to extend checkpoint.
	extension protocol.TreeHead
	// firstOperation is a lower bound of the numbers of the operations under the view, or noOperation.
	firstOperation uint64
	// receivedAt is the time of the earliest of those operations.
	receivedAt time.Duration
	// providerAt and reportAt are the times of the ConfirmationQuery and of the report.
	providerAt, reportAt time.Duration
	// reportedSequence is that of the configuration whose aggregators got the report.
	reportedSequence uint64
	// reports are the latest ones. Together they have the receipts that no earlier one has delivered.
	reports []*report
	origin  callOrigin
	step    confirmationStep
	// isAdopted says that f+1 aggregators, and so an honest one, have the view.
	isAdopted bool
	// retryAt is the time of the next retry at stepEnded, if a call still waits, and retryCount the number of earlier ones.
	retryAt    time.Duration
	retryCount uint
	// isAwaited says that a call has waited for the view, and isRequired that one has PolicyRequire.
	isAwaited, isRequired bool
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
	// lacksQuorum says that fewer than 2f+1 aggregators signed the latest report, and that nothing was confirmed since.
	lacksQuorum bool
	// hasReturnedUnconfirmed says that a call has succeeded without a confirmation.
	hasReturnedUnconfirmed bool

	isQueryingStatus, isAwaitingFirstStatus bool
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
	jitter := c.drawDuration(limits.MaxJitter)
	added := &pendingView{
		checkpoint: call.checkpoint, extension: head, origin: call.origin, firstOperation: noOperation,
		isRequired: call.policy == PolicyRequire, isAwaited: call.rejection == nil && c.mustWait(call),
		receivedAt: now, providerAt: now + limits.ConfirmationDelay + jitter, reportAt: now + limits.ReportDelay + jitter,
	}
	if call.rejection == nil {
		_, _, added.firstOperation = c.GetOperationRange()
	}
	s.views = append(slices.DeleteFunc(s.views, func(view *pendingView) bool {
		if view.extension != head && !containsHead(prefixes, view.extension) {
			return false
		}
		if view.extension = head; view.step == stepIdle {
			added.providerAt, added.reportAt = min(added.providerAt, view.providerAt), min(added.reportAt, view.reportAt)
		} else if view.step != stepEnded {
			return false
		} else if view.hasOpenReport() {
			added.reportAt = min(added.reportAt, max(now, c.reporter.repeatAt))
		}
		c.replaceView(view, added)
		return true
	}), added)
	c.addReceipts(added, call.receipts)
	if count := len(c.receipts); count >= limits.UrgentReceipts && c.receipts[count-limits.UrgentReceipts].view == added {
		added.providerAt = now
	}
	if c.state.Violation != "" && !c.reporter.hasRelayFailed { // The ViolationQuery replaces the ConfirmationQuery.
		added.reportAt = min(added.reportAt, added.providerAt)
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
	replacement.isAwaited = replacement.isAwaited || c.isAwaited(view)
	view.dropReports()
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

// confirmViews records that head, which extends prefixes, is confirmed by cosignatures with minReadSize.
func (c *Core) confirmViews(now time.Duration, head protocol.TreeHead, prefixes []protocol.Checkpoint, minReadSize uint64) {
	c.confirmation.lacksQuorum = false
	isConfirmed := func(other protocol.TreeHead) bool { return other == head || containsHead(prefixes, other) }
	for _, view := range c.confirmation.views {
		if isConfirmed(view.checkpoint.TreeHead) || isConfirmed(view.extension) {
			view.step = stepConfirmed
			c.establishSession(now, view.origin)
		}
	}
	for _, call := range c.calls {
		if call.view != nil && call.view.step == stepConfirmed {
			call.minReadSize = max(call.minReadSize, minReadSize)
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
	view.retryAt = now + firstRepeatDelay
	if view.step, view.err = stepEnded, err; err != nil {
		c.confirmation.resetEstablishment()
	} else {
		c.establishSession(now, view.origin)
	}
}

// awaitsReport reports whether a report is due at reportAt.
func (v *pendingView) awaitsReport() bool {
	return v.step <= stepProvider || (v.step == stepEnded && v.retryCount > 0 && v.reportAt != Never)
}

func (v *pendingView) hasOpenReport() bool { return slices.ContainsFunc(v.reports, (*report).isOpen) }

// dropReports ends the repeats. Answers in flight still count as confirmations and as evidence.
func (v *pendingView) dropReports() {
	for _, sent := range v.reports {
		sent.view = nil
	}
	v.reports = nil
}

// restartReport takes the view to the aggregators again, because others are in force.
func (v *pendingView) restartReport(now time.Duration) {
	if v.dropReports(); v.step != stepConfirmed {
		v.step, v.reportAt = stepProvider, now
	}
}

// stopSteps leaves the view unconfirmed.
func (v *pendingView) stopSteps() {
	v.dropReports()
	v.step, v.reportAt = stepEnded, Never
}

// stopConfirming takes no further step for the selected views, unless a call waits for them.
func (c *Core) stopConfirming(isSelected func(*pendingView) bool) {
	for _, view := range c.confirmation.views {
		if isSelected(view) && !c.isAwaited(view) {
			view.stopSteps()
		}
	}
	c.releaseViews()
}

// releaseViews finishes the calls that need not wait any longer, and removes the receipts and views that have no further use.
func (c *Core) releaseViews() {
	c.finishCalls()
	c.removeClosedReports()
	c.removeReceipts(func(r receipt) bool {
		return r.view.step == stepConfirmed || (r.view.step == stepEnded && r.isAttested)
	})
	s := &c.confirmation
	s.views = deleteAndRelease(s.views, func(view *pendingView) bool {
		if view.step != stepEnded || view.hasOpenReport() || containsHead(c.state.Views.checkpoints, view.extension) || c.isAwaited(view) {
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
	earliest := min(c.getRetryTime(), c.getReportTime())
	for _, view := range c.confirmation.views {
		if view.step == stepIdle {
			earliest = min(earliest, view.providerAt)
		}
	}
	return earliest
}

func (c *Core) startDueQueries(now time.Duration) {
	c.startDueRetries(now)
	c.advanceReports(now)
	for _, view := range c.confirmation.views {
		if view.step == stepIdle && now >= view.providerAt {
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
		c.recordProviderConfirmation(now)
		c.confirmViews(now, query.View, nil, query.minReadSize)
		return
	}
	if query.view != nil && query.view.step == stepProvider { // A retry has none, because the backoff decides when it asks the aggregators.
		query.view.reportAt = min(query.view.reportAt, now)
	}
	c.startDueQueries(now)
}
