package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// The schedule is in fractions of an epoch. The comments give the times for a 30 s epoch.
const (
	queryDivisor     = 16 // 1.9 s: from the first unconfirmed operation to the BoundaryQuery, and the timeout of that and of a LinkQuery
	fallbackDivisor  = 4  // 7.5 s: from the first operation to the attestation if the query fails, and between retries of either
	earlyDivisor     = 3  // 10 s: how much a boundary may be delayed before the client attests for it again
	maxSessionEpochs = 2  // 60 s: how long a slow or halted ledger can postpone an attestation
)

// BoundaryQuery asks 2f+1 aggregators for the end of the current epoch.
type BoundaryQuery struct {
	Log     *LogStatus
	Timeout time.Duration
	// isRecheck says that the attestation is due, unless the boundary has moved.
	isRecheck bool
}

// Boundary is the end of an epoch.
type Boundary struct {
	Epoch uint64
	// Remaining is the time until Epoch ends. It is negative afterwards.
	Remaining time.Duration
	// ConfigurationSequence is that of the latest final configuration.
	ConfigurationSequence uint64
}

// SelectBoundary returns the median of the answers of 2f+1 aggregators, which a faulty one cannot move past an honest one's.
func SelectBoundary(ledger *protocol.LedgerParameters, answers []protocol.EpochResponse) Boundary {
	slices.SortFunc(answers, func(a, b protocol.EpochResponse) int {
		return cmp.Compare(a.ConfigurationSequence, b.ConfigurationSequence)
	})
	sequence := answers[len(answers)/2].ConfigurationSequence
	slices.SortFunc(answers, func(a, b protocol.EpochResponse) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.MillisToBoundary, b.MillisToBoundary))
	})
	median := answers[len(answers)/2]
	remaining := time.Duration(min(median.MillisToBoundary, uint64(ledger.EpochDuration().Milliseconds()))) * time.Millisecond
	return Boundary{Epoch: median.Epoch, Remaining: remaining, ConfigurationSequence: sequence}
}

// schedule leads a session to its attestation. The audit covers confirmed views without one, so it is due one epoch after
// the first operation. Once a view stays unconfirmed, it is due at the next boundary (journal/attestation-by-age.md).
//
// Whatever the aggregators answer, a client is never more than one attestation ahead
// of one per epoch. It uses that allowance only for a known boundary or unreachable members, because G2
// needs the attestation there even if the previous one came at another time.
type schedule struct {
	// While the schedule runs, either dueAt or query is set. At dueAt the client attests if isPlanned is set, and otherwise asks for the boundary.
	dueAt     time.Duration
	query     *BoundaryQuery
	isPlanned bool
	// needsBoundary says that a view has stayed unconfirmed. Until then, the client attests at dueAt without a query.
	needsBoundary bool
	// startedAt is the time of the first operation, or with needsBoundary that of the first unconfirmed one.
	startedAt time.Duration
	// dueEpoch is the epoch at whose start the attestation is planned, or 0 if the boundary is unknown.
	dueEpoch uint64

	// attestedEpoch is the epoch at whose start the schedule last attested.
	attestedEpoch uint64
	// nextAttestationAt is when the schedule may attest next at a rate of one per epoch.
	nextAttestationAt time.Duration
	// knownEpoch, unless it is 0, starts at knownEpochAt by the latest answer.
	knownEpoch   uint64
	knownEpochAt time.Duration
	// delayedEpoch is the latest epoch whose start came long after its announced time, or 0.
	delayedEpoch uint64
}

// startSchedule does nothing if the schedule is running.
func (c *Core) startSchedule(now time.Duration) {
	if s := &c.schedule; s.dueAt == Never && s.query == nil && !c.config.ManualAttestation && !c.isClosed {
		s.startedAt, s.dueAt, s.dueEpoch, s.isPlanned, s.needsBoundary = now, now+c.config.Ledger.EpochDuration(), 0, false, false
	}
}

func (c *Core) stopSchedule() { c.schedule.dueAt, c.schedule.query = Never, nil }

// advanceSchedule acts at getScheduleTime. While the ledger loses slots, every announced time is early, so
// the client then asks again before it attests. It also does if it is ahead of its rate.
func (c *Core) advanceSchedule(now time.Duration) {
	s, timeout := &c.schedule, c.config.Ledger.EpochDuration()/queryDivisor
	if unconfirmedAt := c.findUnconfirmedTime(); !s.needsBoundary && unconfirmedAt <= now-timeout {
		s.needsBoundary, s.startedAt = true, unconfirmedAt
	}
	needsRecheck := s.dueEpoch != 0 && (s.nextAttestationAt-now > timeout || (s.delayedEpoch != 0 && s.dueEpoch <= s.delayedEpoch+1))
	if !s.needsBoundary || (s.isPlanned && !needsRecheck) {
		c.attestIfAdmitted(now)
		return
	}
	s.dueAt, s.query = Never, &BoundaryQuery{Log: c.log, Timeout: timeout, isRecheck: s.isPlanned}
	c.getEffects().BoundaryQuery = s.query
}

// getScheduleTime returns when advanceSchedule is due. It spreads the attestations of a boundary over the start of the window. At one
// instant, 100,000 would exceed RelayTimeout, and even their timers would delay the reads of a process (journal/confirmation-cost.md).
func (c *Core) getScheduleTime() time.Duration {
	s, ledger := &c.schedule, c.config.Ledger
	if unconfirmedAt := c.findUnconfirmedTime(); !s.needsBoundary && s.dueAt != Never && unconfirmedAt != Never {
		return min(s.dueAt, unconfirmedAt+ledger.EpochDuration()/queryDivisor)
	}
	if unreachableAt := c.findUnreachableTime(); unreachableAt != Never {
		return min(s.dueAt, unreachableAt)
	}
	boundaryAt := s.knownEpochAt + time.Duration(int64(s.dueEpoch-s.knownEpoch))*ledger.EpochDuration()
	if !s.isPlanned || s.dueEpoch == 0 || boundaryAt > s.dueAt {
		return s.dueAt
	}
	spread := time.Duration(ledger.WindowBlocks) * ledger.BlockInterval() / 2
	if c.canChangeVerdict(boundaryAt) {
		spread /= 4 // The rest of the window is for the timeouts of the relay and the aggregators, and for the ledger.
	}
	return max(s.dueAt, boundaryAt+time.Duration(c.config.BoundaryOffset*float64(spread)))
}

// findUnconfirmedTime returns a lower bound of the time of the session's first unconfirmed view, or Never if it has none.
// A view of a protected session under PolicyRequire counts only once its reports have ended without a match. A withholding or a conviction leaves every session with one.
func (c *Core) findUnconfirmedTime() time.Duration {
	if c.confirmation.firstUnconfirmable != noOperation || len(c.state.UnlinkedViews) > 0 || c.state.RejectedCount > 0 {
		return c.schedule.startedAt
	}
	earliest, isProtected := Never, len(c.confirmation.views) > 0 && c.isProtected()
	for _, view := range c.confirmation.views {
		if !isProtected || !view.isRequired || (!view.isReporting() && !view.isMatched()) {
			earliest = min(earliest, view.receivedAt)
		}
	}
	return max(earliest, c.schedule.startedAt)
}

// findUnreachableTime returns when the session attests because the report of a view finds no honest member, or Never. The ledger
// is then the view's only way to the audit. A BoundaryQuery would fail too, or let the provider move the post beyond the window.
func (c *Core) findUnreachableTime() time.Duration {
	s, epochDuration, earliest := &c.schedule, c.config.Ledger.EpochDuration(), Never
	if s.needsBoundary || s.dueAt == Never || c.isBacklogged() {
		return Never
	}
	for _, view := range c.confirmation.views {
		if slices.ContainsFunc(view.reports, (*report).isUnreachable) {
			earliest = min(earliest, max(view.receivedAt, s.startedAt)+epochDuration/fallbackDivisor)
		}
	}
	return max(earliest, s.nextAttestationAt-epochDuration)
}

func (v *pendingView) isReporting() bool { return v.step <= stepAggregators || v.hasOpenReport() }

// hasUnreachableQuorum reports whether 2f+1 members have accepted no connection for the view, so that the others may feign an overload.
func (v *pendingView) hasUnreachableQuorum() bool {
	return slices.ContainsFunc(v.reports, func(sent *report) bool { return sent.isUnreachable() && sent.cosigners.IsQuorum(sent.unreachable) })
}

// isMatched reports whether an honest member has answered that its log has the view, and none that it lacks it.
func (v *pendingView) isMatched() bool {
	return len(v.reports) > 0 && !slices.ContainsFunc(v.reports, func(sent *report) bool {
		return !sent.isConfirmed() && (!sent.hasHonestMember(sent.matched) || sent.signed != sent.matched)
	})
}

// isProtected reports whether every result that has reached the application is confirmed, and no response was rejected.
func (c *Core) isProtected() bool {
	_, _, next := c.GetOperationRange()
	// A driver logs an operation when its response is valid, which is before the call under PolicyRequire has an outcome.
	hasOnlyHeldResults := !c.confirmation.hasReturnedUnconfirmed && c.confirmation.restoredUnconfirmable == noOperation
	return (hasOnlyHeldResults || c.GetConfirmedOperation()+1 >= next) && c.state.RejectedCount == 0
}

// canChangeVerdict is false if the audit covers the operations before boundaryAt without an attestation, or if the log is known to be invalid.
func (c *Core) canChangeVerdict(boundaryAt time.Duration) bool {
	isConfirmed := c.confirmation.firstUnconfirmable == noOperation &&
		!slices.ContainsFunc(c.confirmation.views, func(view *pendingView) bool { return view.receivedAt <= boundaryAt })
	return len(c.state.Views.checkpoints) != 1 || len(c.state.UnlinkedViews) > 0 || (!isConfirmed && c.state.Violation == "")
}

// FinishBoundaryQuery ends query. boundary is nil if fewer than 2f+1 aggregators answered.
func (c *Core) FinishBoundaryQuery(now time.Duration, query *BoundaryQuery, boundary *Boundary) {
	s, epochDuration := &c.schedule, c.config.Ledger.EpochDuration()
	if boundary != nil {
		s.knownEpoch, s.knownEpochAt = boundary.Epoch+1, now+boundary.Remaining
		if boundary.ConfigurationSequence > c.log.GetSequence() {
			c.startStatusQuery()
		}
	}
	if s.query != query {
		return
	}
	s.query, s.isPlanned = nil, true
	epoch, remaining := c.estimateNextEpoch(now, boundary != nil)
	if !query.isRecheck {
		var delay time.Duration
		delay, s.dueEpoch = c.planAttestation(now-s.startedAt, epoch, remaining)
		s.dueAt = now + max(delay, 0)
		return
	}
	delay := min(remaining, s.startedAt+maxSessionEpochs*epochDuration-now)
	if epoch == 0 || epoch > s.dueEpoch || delay < epochDuration/queryDivisor {
		c.attestIfAdmitted(now)
		return
	}
	s.delayedEpoch, s.dueAt = s.dueEpoch, now+delay
}

// estimateNextEpoch returns the next epoch and the time until its start, or 0 if that is unknown. Without a fresh answer, a
// boundary of less than an epoch ago gives the earliest time of its successor, so that an overload does not multiply the attestations.
func (c *Core) estimateNextEpoch(now time.Duration, isFresh bool) (epoch uint64, remaining time.Duration) {
	s, epochDuration := &c.schedule, c.config.Ledger.EpochDuration()
	switch remaining = s.knownEpochAt - now; {
	case s.knownEpoch == 0 || remaining < -epochDuration:
		return 0, 0
	case remaining < 0 && !isFresh:
		return s.knownEpoch + 1, remaining + epochDuration
	}
	return s.knownEpoch, remaining
}

// planAttestation returns the time until the first boundary after a session's first operation, and the epoch that starts there,
// or 0 if that is unknown. It skips the start of attestedEpoch: a fork delays a boundary after its time was announced.
func (c *Core) planAttestation(sessionAge time.Duration, nextEpoch uint64, remaining time.Duration) (delay time.Duration, epoch uint64) {
	s, ledger := &c.schedule, c.config.Ledger
	epochDuration, window := ledger.EpochDuration(), time.Duration(ledger.WindowBlocks)*ledger.BlockInterval()
	switch {
	case nextEpoch == 0:
		return epochDuration/fallbackDivisor - sessionAge, 0
	case nextEpoch == s.attestedEpoch && remaining+sessionAge < epochDuration/earlyDivisor:
		return remaining + epochDuration, nextEpoch + 1
	case nextEpoch == s.attestedEpoch:
		s.delayedEpoch = nextEpoch
	case epochDuration-remaining < min(sessionAge, window/2) && (s.attestedEpoch == 0 || nextEpoch-1 != s.attestedEpoch):
		return 0, nextEpoch - 1 // that boundary has just passed, and its window is still open
	}
	return remaining, nextEpoch
}

// attestIfAdmitted counts an attestation toward the rate and seals it, or else plans it again for later.
func (c *Core) attestIfAdmitted(now time.Duration) {
	s, epochDuration := &c.schedule, c.config.Ledger.EpochDuration()
	earliest, retryAt := s.nextAttestationAt, now+epochDuration/fallbackDivisor
	if s.dueEpoch != 0 || now >= c.findUnreachableTime() {
		earliest -= epochDuration
	}
	switch {
	case c.isBacklogged():
		s.dueAt, s.isPlanned = retryAt, false
	case now < earliest:
		s.dueAt, s.isPlanned = min(earliest, retryAt), false
	default:
		s.attestedEpoch, s.nextAttestationAt = s.dueEpoch, max(s.nextAttestationAt, now)+epochDuration
		c.storeSchedule(now)
		if query := c.startLinkQuery(c.sealSession(now, true)); query != nil {
			c.getEffects().LinkQueries = append(c.getEffects().LinkQueries, query)
		}
		c.startRetries()
	}
}
