package session

import (
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Evidence ends the cosigning for all sessions at once, and their reports would delay those of further victims.
// So a session first asks its provider for the members' notices that its view shows no further violation (journal/violation-notices.md).

// ViolationQueryTimeout is for how long a provider can hold the query, which moves no deadline of a report.
const ViolationQueryTimeout = 750 * time.Millisecond

// ViolationQuery asks the provider for the notices of View, on protocol.RouteRelayViolation.
type ViolationQuery struct {
	Cosigners *protocol.Cosigners
	View      protocol.Checkpoint

	attempt *reportAttempt
	signers protocol.MemberSet
}

// VerifyResponse checks the provider's response. The driver calls it only with a recent status of the log, because replaced members may all be faulty.
func (q *ViolationQuery) VerifyResponse(response *protocol.ViolationNotices) {
	q.signers, _ = q.Cosigners.VerifyViolationNotices(q.View.TreeHead, response) // An invalid response has no signers.
}

// startRelayedAttempt reports whether it has sent the open reports' views to the provider. None is then reported later than it would be without a call that waits.
func (c *Core) startRelayedAttempt(now time.Duration) bool {
	r, limits := &c.reporter, c.config.Limits
	isDue := func(open *report) bool { return open.round != 0 || now >= open.view.receivedAt+limits.ReportDelay }
	if r.hasRelayFailed || c.isClosed || slices.ContainsFunc(r.reports, isDue) {
		return false
	}
	r.attempt = c.startViolationQueries(slices.Clone(r.reports))
	r.attempt.lateAt = now + ViolationQueryTimeout
	for _, open := range r.reports {
		r.attempt.lateAt = min(r.attempt.lateAt, open.view.receivedAt+limits.ReportDelay+limits.MaxJitter)
	}
	return true
}

// startViolationQueries asks once for each view of reports, which are open.
func (c *Core) startViolationQueries(reports []*report) *reportAttempt {
	attempt := &reportAttempt{isRelayed: true, reports: reports}
	for index, open := range reports {
		if !slices.ContainsFunc(reports[:index], func(earlier *report) bool { return earlier.view == open.view }) {
			query := &ViolationQuery{Cosigners: open.cosigners, View: open.message.View, attempt: attempt}
			c.getEffects().ViolationQueries, attempt.pendingCount = append(c.getEffects().ViolationQueries, query), attempt.pendingCount+1
		}
	}
	return attempt
}

// FinishViolationQuery ends query, whether or not the provider answered. The notices of a quorum count as its acknowledgments of a matched view.
func (c *Core) FinishViolationQuery(now time.Duration, query *ViolationQuery) {
	r := &c.reporter
	if query.signers != 0 && query.Cosigners.Log.ID == c.log.ID && c.log.isCosigning(query.Cosigners.ConfigurationSequence) {
		for _, sent := range query.attempt.reports {
			if sent.message.View == query.View {
				sent.addTally(reportTally{signed: query.signers, matched: query.signers, keeping: query.signers, hasEvidence: true})
				c.markReported(sent)
			}
		}
		r.waitingSince, r.hasRelayFailed = now, false
		c.RecordViolation("the aggregators hold evidence against it")
	}
	if query.attempt.pendingCount--; r.attempt == query.attempt && r.attempt.pendingCount == 0 {
		c.endRelayedAttempt()
	}
	c.applyReports(now)
	c.advanceReports(now)
}

func (c *Core) endRelayedAttempt() {
	r := &c.reporter
	r.attempt, r.hasRelayFailed = nil, slices.ContainsFunc(r.attempt.reports, (*report).isOpen)
}
