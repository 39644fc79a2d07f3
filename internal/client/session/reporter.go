package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// After reportTimeout and receiptUploadTime for each receipt, an attempt is late, and the next member is asked. Its answer still counts.
	// The timeout does not depend on measured round trips, which the provider can inflate.
	reportTimeout = 1500 * time.Millisecond
	// requiredReportTimeout replaces it under PolicyRequire, whose reports start without Limits.ReportDelay. In a burst of reports, leaving a slow member costs a handshake.
	requiredReportTimeout = 2750 * time.Millisecond
	// An overloaded member gets the report again after one to two busyDelay, while that timeout lasts.
	busyDelay         = 400 * time.Millisecond
	receiptUploadTime = 25 * time.Millisecond
	// Once every member has failed, the delay between attempts is firstReportDelay. It doubles with each further round, at most maxReportDoublings times.
	firstReportDelay   = 250 * time.Millisecond
	maxReportDoublings = 4
	// Under PolicyRequire, an attempt waits for one to three overloadDelay once f+1 members are late or have dropped the connection.
	// An honest one is then overloaded, and further dials would prolong that.
	overloadDelay = 2 * time.Second
	// hintedOverloadDelay replaces it once f+1 members have had the view in a ClientHello. An honest one serves a victim first, so this is none.
	hintedOverloadDelay = 10 * time.Second
	// The provider is asked overloadProbeTime before such an attempt, because its answer saves a dial, and each pauseProbeInterval until then.
	overloadProbeTime = 600 * time.Millisecond
	// maxAttemptReceipts bounds an attempt, unless the previous one has failed. It then has the receipts of one full report.
	maxAttemptReceipts = 4 * protocol.MaxUploadedReceipts
	// readPauseDelay is the time without an acknowledged report, or of a call without a confirmation, after which reads under PolicyRequire pause.
	readPauseDelay = time.Second
)

// ErrReadsPaused refuses a read under PolicyRequire while an earlier view has no acknowledged report, or keeps a call waiting.
// The driver starts the read again after Effects.MayResumeReads or FinishedCalls.
var ErrReadsPaused = fmt.Errorf("%w, and reads pause because an earlier response is not confirmed", clienterror.ErrUnconfirmed)

// reportAttempt is the requests that are sent to one member together.
type reportAttempt struct {
	member       int
	reports      []*report
	pendingCount int
	// An answer after slowAt pauses the reads.
	slowAt, lateAt time.Duration
	// isBusy says that the member is overloaded, or that its peers are and lack the view.
	isBusy bool
	// isRelayed says that the requests are ViolationQueries, and that member has no meaning.
	isRelayed bool
}

// reporter sends the open reports to one member at a time, and keeps to a member that serves them.
type reporter struct {
	// reports are open, in the order of their next attempts.
	reports []*report
	// attempt is nil unless one is in flight and not late.
	attempt *reportAttempt
	// member is the next one to ask, modulo the size of the group. It is 0 before the first report.
	member int
	// stayUntil, unless it is 0, is the lateAt of the attempt that found member busy.
	stayUntil time.Duration
	// failureCount counts the consecutive attempts that have left a report open. repeatAt is the end of their backoff.
	failureCount int
	repeatAt     time.Duration
	// isOverloaded says that the backoff is for overloaded members, and needsProbe that the provider is still to be asked in it, at probeAt.
	isOverloaded, needsProbe bool
	probeAt                  time.Duration
	// waitingSince is when the first of the reports was opened, or the latest one acknowledged.
	waitingSince time.Duration
	// hasRelayFailed says that a relayed attempt has left a report open, and that the provider has confirmed no response since.
	hasRelayFailed bool
}

// drawDuration returns a random duration below limit.
func (c *Core) drawDuration(limit time.Duration) time.Duration {
	return limit * time.Duration(c.config.GenerateHash()[0]) / 256
}

// openReports replaces the reports of view by new ones to the configuration in force.
func (c *Core) openReports(now time.Duration, view *pendingView) {
	r, cosigners := &c.reporter, c.log.GetCosigners()
	if len(r.reports) == 0 && r.failureCount == 0 {
		r.waitingSince = now
	}
	if r.member == 0 && c.config.SelectFirstMember != nil {
		r.member = len(cosigners.Group) + c.config.SelectFirstMember(cosigners.Group)
	} else if r.member == 0 {
		r.member = 1 + int(c.config.GenerateHash()[0])
	}
	view.dropReports()
	template := report{cosigners: cosigners, view: view, dueAt: Never, isAwaited: view.isAwaited, isRequired: view.isRequired, message: protocol.ViewReport{
		Log: c.log.ID, View: view.checkpoint, OmitsEvidence: c.state.Violation != "" && c.config.ContinueAfterViolation,
	}}
	view.reports = []*report{new(template)}
	for index := range c.receipts {
		offered := &c.receipts[index]
		if offered.view != view || (offered.isReported && offered.report.cosigners.ConfigurationSequence == cosigners.ConfigurationSequence) {
			continue
		}
		if len(view.reports[len(view.reports)-1].message.Receipts) == protocol.MaxUploadedReceipts {
			view.reports = append(view.reports, new(template))
		}
		offered.report, offered.isReported = view.reports[len(view.reports)-1], false
		offered.report.message.Receipts = append(offered.report.message.Receipts, offered.encoded)
	}
	if r.reports = append(r.reports, view.reports...); r.stayUntil == 0 {
		r.repeatAt = 0
	}
}

// getReportTime returns when advanceReports has work next.
func (c *Core) getReportTime() time.Duration {
	r := &c.reporter
	if r.attempt != nil {
		return c.getLateTime()
	}
	earliest := Never
	if len(r.reports) > 0 {
		earliest = r.repeatAt
	}
	if len(r.reports) > 0 && r.needsProbe {
		earliest = min(r.probeAt, r.repeatAt)
	}
	for _, view := range c.confirmation.views {
		if view.awaitsReport() {
			earliest = min(earliest, view.reportAt)
		}
	}
	return earliest
}

// advanceReports starts the next attempt if one is due. Views wait for the running one, so that linked ones share a report.
func (c *Core) advanceReports(now time.Duration) {
	r := &c.reporter
	if r.attempt != nil && r.attempt.isRelayed && now >= c.getLateTime() {
		c.endRelayedAttempt()
	} else if r.attempt != nil && now >= c.getLateTime() {
		for _, sent := range r.attempt.reports {
			sent.late |= 1 << r.attempt.member &^ (sent.answered | sent.failed)
		}
		c.endAttempt(now)
		c.applyReports(now)
	}
	if r.attempt != nil {
		return
	}
	for _, view := range c.confirmation.views {
		if view.awaitsReport() && now >= view.reportAt {
			dueAt := view.getDueTime()
			if view.reportAt = Never; view.step != stepEnded {
				view.step, view.reportedSequence = stepAggregators, c.log.FindConfiguration(c.log.Epoch).Sequence
			}
			c.openReports(now, view)
			view.reports[0].dueAt = dueAt
		}
	}
	if c.removeClosedReports(); len(r.reports) > 0 && r.needsProbe && now >= min(r.probeAt, r.repeatAt) {
		r.scheduleProbe(now)
		c.startViolationQueries(slices.Clone(r.reports))
		c.startProbe(r.reports[0])
	}
	if len(r.reports) > 0 && now >= r.repeatAt {
		c.startAttempt(now)
	}
}

func (r *reporter) scheduleProbe(now time.Duration) {
	lastAt := r.repeatAt - overloadProbeTime
	if r.probeAt, r.needsProbe = lastAt, now < lastAt; lastAt-now > 3*pauseProbeInterval/2 {
		r.probeAt = now + pauseProbeInterval
	}
}

// RecordHint records that a ClientHello to the member of request has named its view (journal/view-hints.md). A driver need not send any.
func (c *Core) RecordHint(now time.Duration, request *ReportRequest) {
	if request.isHintLost {
		return
	}
	wasHinted := c.areReportsHinted()
	// On a congested path, a connection can take longer than the attempt.
	if request.report.hinted |= 1 << request.Member; !wasHinted && c.areReportsHinted() && c.reporter.isOverloaded && c.reporter.attempt == nil {
		c.startOverloadBackoff(now)
	}
}

// recordLostHint ends a backoff that has relied on the hint of request.
func (c *Core) recordLostHint(now time.Duration, request *ReportRequest) {
	r, wasHinted := &c.reporter, c.areReportsHinted()
	request.isHintLost = true
	if request.report.hinted &^= 1 << request.Member; wasHinted && !c.areReportsHinted() && r.isOverloaded && r.attempt == nil {
		r.repeatAt = min(r.repeatAt, now+c.drawDuration(overloadDelay))
		r.scheduleProbe(now)
	}
}

func (c *Core) startOverloadBackoff(now time.Duration) {
	r, delay := &c.reporter, overloadDelay
	if c.areReportsHinted() {
		delay = hintedOverloadDelay
	}
	r.repeatAt, r.isOverloaded = now+delay+c.drawDuration(2*delay), true
	r.scheduleProbe(now)
}

// areReportsHinted reports whether there is an open report, and each has isHinted.
func (c *Core) areReportsHinted() bool {
	return c.NeedsReports() && !slices.ContainsFunc(c.reporter.reports, func(open *report) bool { return open.isOpen() && !open.isHinted() })
}

func (c *Core) startAttempt(now time.Duration) {
	r := &c.reporter
	for _, open := range r.reports { // Replaced members may never answer.
		if view := open.view; view != nil && open.cosigners.ConfigurationSequence != c.log.FindConfiguration(c.log.Epoch).Sequence {
			view.reportedSequence = c.log.FindConfiguration(c.log.Epoch).Sequence
			c.openReports(now, view)
		}
	}
	if c.removeClosedReports(); c.startRelayedAttempt(now) {
		return
	}
	group, receiptCount, receiptLimit := r.reports[0].cosigners.Group, 0, maxAttemptReceipts
	if r.failureCount > 0 {
		receiptLimit = protocol.MaxUploadedReceipts
	}
	r.prioritizeDueViews(receiptLimit)
	first := r.reports[0]
	if first.hasAllMembers(first.round) {
		first.round = 0
	}
	if r.stayUntil != 0 && now >= r.stayUntil {
		r.member, r.stayUntil = r.member+1, 0
	}
	for r.stayUntil == 0 && first.round&(1<<(r.member%len(group))) != 0 {
		r.member++
	}
	attempt := &reportAttempt{member: r.member % len(group)}
	for _, open := range r.reports {
		if count := len(open.message.Receipts); receiptCount+count <= receiptLimit {
			attempt.reports, receiptCount = append(attempt.reports, open), receiptCount+count
		}
	}
	// Reports that keep failing must not hold up the others.
	r.reports = append(slices.DeleteFunc(r.reports, func(open *report) bool { return slices.Contains(attempt.reports, open) }), attempt.reports...)
	for _, sent := range attempt.reports {
		sent.round |= 1 << attempt.member
		for member := range group {
			if member == attempt.member || (c.isClosed && !sent.isHinted()) { // A closing client cannot repeat it.
				request := &ReportRequest{Cosigners: sent.cosigners, Member: member, Message: sent.message, report: sent, attempt: attempt}
				request.IsUnmatched = sent.view.hasUnmatchedReports()
				request.Message.NeedsForwarding = member == attempt.member
				c.getEffects().Reports, attempt.pendingCount = append(c.getEffects().Reports, request), attempt.pendingCount+1
			}
		}
	}
	if r.failureCount > 0 && !r.isOverloaded && !c.isClosed { // The members may be slow because a failure of the relay has sent them every session.
		c.startViolationQueries(attempt.reports)
	}
	if r.failureCount >= len(group) && !r.isOverloaded {
		c.startProbe(first)
	}
	timeout := getReportTimeout(!slices.ContainsFunc(attempt.reports, func(sent *report) bool { return !sent.isRequired }))
	uploadedAt := now + time.Duration(receiptCount)*receiptUploadTime
	attempt.slowAt, attempt.lateAt, r.attempt = uploadedAt+readPauseDelay, uploadedAt+timeout, attempt
	for _, sent := range attempt.reports {
		attempt.lateAt = min(attempt.lateAt, max(sent.getDeadline(1<<attempt.member), now+minAttemptTime))
	}
	if r.stayUntil != 0 {
		attempt.lateAt = min(attempt.lateAt, r.stayUntil)
	}
}

func (v *pendingView) hasUnmatchedReports() bool {
	return len(v.reports) > 1 && slices.ContainsFunc(v.reports, func(sent *report) bool { return sent.signed != sent.matched })
}

// startProbe asks the provider for the confirmation of open. A client that reaches no aggregator must still learn of one, or its reads would pause for ever.
func (c *Core) startProbe(open *report) {
	if c.state.Violation == "" {
		c.getEffects().ConfirmationQueries = append(c.getEffects().ConfirmationQueries, &ConfirmationQuery{Log: c.log, View: open.message.View.TreeHead})
	}
}

// endAttempt selects the next member if the attempt has left a report open. A call that waits for the first answers waits for no backoff.
func (c *Core) endAttempt(now time.Duration) {
	r, attempt := &c.reporter, c.reporter.attempt
	r.attempt, r.stayUntil, r.isOverloaded = nil, 0, false
	hasFailed := func(sent *report) bool { return sent.isOpen() || (sent.view == nil && !sent.isDelivered()) }
	if !slices.ContainsFunc(attempt.reports, hasFailed) {
		r.failureCount = 0
		return
	}
	if repeatAt := now + busyDelay + c.drawDuration(busyDelay); attempt.isBusy && repeatAt+busyDelay < attempt.lateAt && !c.isClosed {
		r.repeatAt, r.stayUntil = repeatAt, attempt.lateAt
		return
	}
	r.member, r.failureCount = r.member+1, r.failureCount+1
	if first := attempt.reports[0]; first.isRequired && first.signed == 0 && first.hasOverloadedMember() && (!c.isClosed || c.areReportsHinted()) {
		c.startOverloadBackoff(now)
		return
	}
	if slices.ContainsFunc(r.reports, func(open *report) bool { return open.isOpen() && open.isAwaited && !open.isDecided() }) {
		return
	}
	if doublingCount := r.failureCount/len(attempt.reports[0].cosigners.Group) - 1; doublingCount >= 0 || c.isClosed {
		delay := firstReportDelay << min(max(doublingCount, 0), maxReportDoublings)
		r.repeatAt = now + delay/2 + c.drawDuration(delay/2)
	}
}

func (c *Core) removeClosedReports() {
	r := &c.reporter
	count := len(r.reports)
	if r.reports = deleteAndRelease(r.reports, func(open *report) bool { return !open.isOpen() }); len(r.reports) < count {
		c.getEffects().MayResumeReads = true
	}
	if len(r.reports) == 0 && !slices.ContainsFunc(c.confirmation.views, func(view *pendingView) bool { return view.step != stepConfirmed && view.awaitsReport() }) {
		r.failureCount, r.stayUntil, r.isOverloaded, r.needsProbe = 0, 0, false, false
	}
}

// areReadsPaused keeps a provider that confirms nothing from turning every read into load on the aggregators.
func (c *Core) areReadsPaused(now time.Duration) bool {
	isUnacknowledged := func(open *report) bool { return open.isOpen() && !open.hasHonestMember(open.signed) }
	// The retries of such a call notice when confirmations are back.
	isOverdue := func(call *Call) bool { return call.isRetrying() && now-call.startedAt > readPauseDelay }
	return (now-c.reporter.waitingSince > readPauseDelay && slices.ContainsFunc(c.reporter.reports, isUnacknowledged)) || slices.ContainsFunc(c.calls, isOverdue)
}

// NeedsReports is false while no report is open. The driver then ends the requests that still wait for a connection, and closes their dials.
func (c *Core) NeedsReports() bool { return slices.ContainsFunc(c.reporter.reports, (*report).isOpen) }

// FinishReport ends request. The driver then calls TrustReport.
func (c *Core) FinishReport(now time.Duration, request *ReportRequest, result ReportResult) {
	r, sent := &c.reporter, request.report
	wasOpen := sent.isOpen()
	if sent.addTally(result.reportTally); result.signed != 0 {
		sent.answered |= 1 << request.Member
	} else {
		sent.failed |= 1 << request.Member
	}
	if sent.unreachable &^= 1 << request.Member; result.IsUnreachable {
		sent.unreachable |= 1 << request.Member
	}
	if result.signed == 0 && !result.IsHintRefused {
		c.recordLostHint(now, request)
	}
	if result.IsDropped {
		sent.dropped |= 1 << request.Member
	}
	if sent.hasHonestMember(result.signed) {
		r.waitingSince, c.getEffects().MayResumeReads = now, true
	}
	if result.hasEvidence && request.Message.Log == c.log.ID {
		c.RecordViolation("an aggregator holds valid evidence against it")
	}
	request.attempt.isBusy = request.attempt.isBusy || result.IsOverloaded || (result.signed != result.matched && !result.hasEvidence && !sent.isDelivered())
	c.markReported(sent)
	if wasOpen && !sent.isOpen() && result.signed != 0 {
		c.recordAnswerTime(now, request)
	}
	if request.attempt.pendingCount--; r.attempt == request.attempt && r.attempt.pendingCount == 0 {
		c.endAttempt(now)
	}
	if !sent.needsTrust() {
		c.applyReports(now)
	}
	c.advanceReports(now)
}

// recordAnswerTime selects the member for the next report, after the answer to request has closed this one.
func (c *Core) recordAnswerTime(now time.Duration, request *ReportRequest) {
	r, sent, answering := &c.reporter, request.report, len(request.Cosigners.Group)+request.Member
	switch {
	case sent.isRequired && sent.hasOverloadedMember():
		r.member = answering
		c.recordSlowReport(now, sent, maxReadPause)
	case sent.isRequired && now > request.attempt.slowAt:
		r.member = answering + 1 // A faulty member would cause each further pause too.
		c.recordSlowReport(now, sent, now-request.attempt.slowAt)
	case r.attempt != request.attempt:
		r.member = answering // It has its connection, and the next one may not.
	}
}

// needsTrust reports whether the answers decide the calls only if their signers are in force.
func (r *report) needsTrust() bool { return r.isConfirmed() || r.hasHonestMember(r.conflicting) }

// TrustReport applies the confirmation or the conflict that the answers to request show. The driver calls
// it once it has a recent status of the log, because replaced members may all be faulty.
func (c *Core) TrustReport(now time.Duration, request *ReportRequest) {
	s, sent, view := &c.confirmation, request.report, request.Message.View
	if !sent.needsTrust() || request.Message.Log != c.log.ID {
		return
	}
	if s.isAwaitingFirstStatus {
		s.deferredResults = append(s.deferredResults, func(now time.Duration) { c.TrustReport(now, request) })
		return
	}
	if !sent.isTrusted && sent.minReadSize > view.Size && c.reporter.member%len(sent.cosigners.Group) == request.Member {
		c.reporter.member++ // The read is repeated, and a faulty member would exclude each repeat too.
	}
	switch sent.isTrusted = true; {
	case !c.log.isCosigning(sent.cosigners.ConfigurationSequence):
		if sent.view != nil {
			sent.view.restartReport(now)
		}
	case sent.isConfirmed():
		c.confirmViews(now, view.TreeHead, nil, sent.minReadSize)
	default:
		c.RecordViolation(fmt.Sprintf("more than f aggregators report that its checkpoint of size %d conflicts with its log", view.Size))
		if containsHead(c.state.Views.checkpoints, view.TreeHead) { // The server could never extend it.
			c.addUnlinkedView(view)
			c.state.Views, c.isStateChanged = c.state.Views.remove(view), true
		}
	}
	c.applyReports(now)
	c.advanceReports(now)
}

// applyReports takes the views whose reports are decided to the last step.
func (c *Core) applyReports(now time.Duration) {
	s := &c.confirmation
	for _, view := range s.views {
		isUndecided := func(sent *report) bool {
			return (sent.needsTrust() && !sent.isTrusted) || (sent.isOpen() && !sent.isDecided())
		}
		if view.step != stepAggregators || slices.ContainsFunc(view.reports, isUndecided) {
			continue
		}
		first := view.reports[0]
		s.lacksQuorum, view.isAdopted, view.step = !first.cosigners.IsQuorum(first.signed), first.hasHonestMember(first.signed), stepStatus
		switch {
		case c.state.Violation != "":
			c.endView(now, view, nil)
		case (s.statusErr == nil || view.isAdopted || now < s.statusRetryAt) && now < s.statusExpiresAt:
			c.applyStatus(now, view)
		default:
			c.startStatusQuery()
		}
	}
	c.evictReceipts()
	c.releaseViews()
}
