package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// The first f members that get a view share one timeout, which starts when the view is due. So neither they
// nor earlier reports can keep it from an honest member until its page is closed (journal/bug-report-behind-a-decoy.md).
const (
	// reportDeadlineMargin is what receipts and the wait for an earlier attempt may add to that timeout. The next member then has the report within 3.5 s.
	reportDeadlineMargin = 600 * time.Millisecond
	// minAttemptTime applies even after the deadline.
	minAttemptTime = 500 * time.Millisecond
)

func getReportTimeout(isRequired bool) time.Duration {
	if isRequired {
		return requiredReportTimeout
	}
	return reportTimeout
}

// getDueTime returns Never unless the view waits for its first report to the aggregators in force.
func (v *pendingView) getDueTime() time.Duration {
	if v.step > stepProvider {
		return Never
	}
	return v.reportAt
}

// getDeadline returns when the member that is asked now is late at the latest, or Never. current has that member, or is empty.
func (r *report) getDeadline(current protocol.MemberSet) time.Duration {
	askedCount := ((r.answered | r.failed | r.late) &^ current).Count()
	if r.dueAt == Never || askedCount >= r.getFaultCount() {
		return Never
	}
	return r.dueAt + getReportTimeout(r.isRequired)*time.Duration(askedCount+1)/time.Duration(r.getFaultCount()) + reportDeadlineMargin
}

// prioritizeDueViews orders the reports by their deadlines, unless one attempt has room for all.
func (r *reporter) prioritizeDueViews(receiptLimit int) {
	for _, open := range r.reports {
		receiptLimit -= len(open.message.Receipts)
	}
	if receiptLimit < 0 {
		slices.SortStableFunc(r.reports, func(left, right *report) int { return cmp.Compare(left.getDeadline(0), right.getDeadline(0)) })
	}
}

// getLateTime returns when the attempt in flight is late, which is earlier if it keeps a due view waiting.
func (c *Core) getLateTime() time.Duration {
	attempt := c.reporter.attempt
	lateAt := attempt.lateAt
	for _, view := range c.confirmation.views {
		if dueAt := view.getDueTime(); dueAt != Never && attempt.isRelayed { // The provider alone can hold it, so it adds nothing to any view's delay.
			lateAt = min(lateAt, view.receivedAt+c.config.Limits.ReportDelay+c.config.Limits.MaxJitter)
		} else if dueAt != Never {
			lateAt = min(lateAt, dueAt+getReportTimeout(view.isRequired)/time.Duration(attempt.reports[0].getFaultCount()))
		}
	}
	return lateAt
}
