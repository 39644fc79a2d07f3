package session_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// readThroughMember makes a read that a member confirms after delay, and returns that member.
func (h *harness) readThroughMember(delay time.Duration) int {
	h.t.Helper()
	call := h.readKey(session.PolicyRequire, "key")
	request := h.takeReport()
	h.advanceClock(delay)
	answer := buildAnswer(request, protocol.ViewMatched)
	answer.Acknowledgments[0].Confirmation = h.confirmView(request.Message.View.TreeHead, 0, 1, 2)
	h.finishReport(request, answer)
	expectEqual(h.t, "outcome", describeOutcome(call), "confirmed")
	return request.Member
}

func (h *harness) startRequiredRead() error {
	_, err := h.StartCall(h.now, session.PolicyRequire, false)
	return err
}

func (h *harness) confirmProbe() {
	h.t.Helper()
	query := takeFirst(h.t, &h.collectRequests().ConfirmationQueries)
	query.VerifyResponse(h.confirmView(query.View, 0, 1, 2))
	h.FinishConfirmationQuery(h.now, query)
}

func TestSlowReportPausesReadsForABoundedTime(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readThroughMember(900 * time.Millisecond)
	h.readThroughMember(2 * time.Second)
	h.advanceClock(5 * time.Second)
	expectError(t, h.startRequiredRead(), session.ErrReadsPaused)
	_, err := h.StartCall(h.now, session.PolicyRequire, true)
	expectError(t, err, nil)
	h.now = h.collectRequests().TickAt
	h.Tick(h.now)
	expectEqual(t, "MayResumeReads", h.TakeEffects().MayResumeReads, true)
	h.advanceClock(15 * time.Second)
	expectError(t, h.startRequiredRead(), nil)
}

func TestProviderEndsOnlyTheFirstOfTwoPauses(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readThroughMember(2700 * time.Millisecond)
	expectError(t, h.startRequiredRead(), session.ErrReadsPaused)
	h.confirmProbe()
	expectEqual(t, "MayResumeReads", h.TakeEffects().MayResumeReads, true)
	h.readThroughMember(2700 * time.Millisecond)
	expectError(t, h.startRequiredRead(), session.ErrReadsPaused)
	expectEqual(t, "probes", len(h.collectRequests().ConfirmationQueries), 0)
}

func TestRequiredReportBacksOffOnceAnHonestMemberDropsIt(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyRequire, "key")
	requestCount := 0
	for ; h.now < 8*time.Second; h.advanceClock(10 * time.Millisecond) {
		for ; len(h.collectRequests().Reports) > 0; requestCount++ {
			h.FinishReport(h.now, h.takeReport(), session.ReportResult{IsDropped: true})
		}
		if h.now == 0 {
			expectEqual(t, "requests at once", requestCount, 2)
		}
	}
	if requestCount < 3 || requestCount > 5 {
		t.Errorf("%d requests in 8 s; expected 3 to 5", requestCount)
	}
	h.confirmProbe()
	expectEqual(t, "needs reports after the provider's confirmation", h.NeedsReports(), false)
}

func TestMemberThatCausesAPauseGetsNoFurtherReport(t *testing.T) {
	h := newHarness(t, manualConfig)
	slow := h.readThroughMember(2400 * time.Millisecond)
	h.advanceClock(30 * time.Second)
	if next := h.readThroughMember(0); next == slow {
		t.Errorf("member %d has both reports; expected another one after the pause", slow)
	}
}

// The Go SDK logs a read before its call has an outcome.
func TestLoggedReadThatWaitsForItsReportNeedsNoBoundary(t *testing.T) {
	for policy, needsBoundary := range map[session.Policy]bool{session.PolicyRequire: false, session.PolicyBackground: true} {
		h := newHarness(t, session.Config{})
		h.readConfirmed()
		if call := h.readKey(policy, "key"); !call.IsFinished {
			h.LogOperation(h.now, &protocol.Operation{Key: "key", Head: h.log.Checkpoint().TreeHead})
		}
		h.advanceClock(5 * time.Second)
		expectEqual(t, "boundary query under "+string(policy), h.requests.BoundaryQuery != nil, needsBoundary)
	}
}
