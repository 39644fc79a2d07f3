package session_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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

func TestOneSlowMemberPausesNoReadForLong(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readThroughMember(2700 * time.Millisecond)
	h.advanceClock(4 * time.Second)
	testutil.ExpectFailure(t, h.startRequiredRead())
}

// dropReports drops each request for duration, after its hint if isHinted. It returns the number of requests and of the provider's probes.
func (h *harness) dropReports(duration time.Duration, isHinted bool) (requestCount, probeCount int) {
	for end := h.now + duration; h.now < end; h.advanceClock(10 * time.Millisecond) {
		for ; len(h.collectRequests().Reports) > 0; requestCount++ {
			request := h.takeReport()
			if isHinted {
				h.RecordHint(h.now, request)
			}
			h.FinishReport(h.now, request, session.ReportResult{IsDropped: true, IsHintRefused: isHinted})
		}
	}
	return requestCount, len(h.collectRequests().ConfirmationQueries)
}

func TestHintedReportMakesNoFurtherDialAndKeepsProbingTheProvider(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyRequire, "key")
	requestCount, probeCount := h.dropReports(5*time.Second, true)
	expectEqual(t, "requests", requestCount, 2)
	expectEqual(t, "probes", probeCount, 1)
	h.Close()
	requestCount, _ = h.dropReports(4900*time.Millisecond, true)
	expectEqual(t, "requests of the closing session", requestCount, 0)
	schedule := h.sealSession()[0].NewRelaySchedule(session.RelayConfig{
		Ledger: &h.genesis.Ledger, Group: make(protocol.AggregatorGroup, 4), ProviderTimeout: session.RelayTimeout, Timeout: session.Never,
		IsMemberConnected: func() bool { return false }, AreMembersOverloaded: func() bool { return true },
	})
	expectEqual(t, "steps of its attestation", traceRelaySchedule(schedule, "silent", "silent", "silent"), "end 2s")
	if requestCount, _ = h.dropReports(21*time.Second, true); requestCount == 0 {
		t.Error("the report is not repeated within 31 s")
	}
}

func TestHintAfterTheTimeoutExtendsTheBackoff(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyRequire, "key")
	h.advanceClock(6 * time.Second)
	for range 2 {
		h.RecordHint(h.now, h.takeReport())
	}
	requestCount, _ := h.dropReports(9900*time.Millisecond, true)
	expectEqual(t, "further requests", requestCount, 0)
}

func TestNewViewDoesNotWaitForTheBackoffOfAHintedDecoy(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyRequire, "decoy")
	h.dropReports(500*time.Millisecond, true)
	h.readKey(session.PolicyRequire, "key")
	requestCount, _ := h.dropReports(100*time.Millisecond, true)
	expectEqual(t, "the new view has gone to f+1 members", requestCount >= 2, true)
}

// A proxy accepts two connections, and closes them after dropDelay.
func TestLostHintsDoNotExtendTheBackoff(t *testing.T) {
	for _, dropDelay := range []time.Duration{0, 3 * time.Second} {
		h := newHarness(t, manualConfig)
		h.readKey(session.PolicyRequire, "key")
		var pending []*session.ReportRequest
		for range 2 {
			request := h.takeReport()
			h.RecordHint(h.now, request)
			if h.advanceClock(dropDelay); dropDelay == 0 {
				h.FinishReport(h.now, request, session.ReportResult{IsDropped: true})
				h.RecordHint(h.now, request) // The driver's goroutines may run in either order.
			} else {
				pending = append(pending, request)
			}
		}
		for _, request := range pending {
			h.FinishReport(h.now, request, session.ReportResult{IsDropped: true})
		}
		h.advanceClock(6 * time.Second)
		expectEqual(t, "a further report within 6 s", len(h.collectRequests().Reports) > 0, true)
	}
}
