package session_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// startRetryingRead returns a call whose steps have ended with statusErr and answers.
func (h *harness) startRetryingRead(statusErr error, answers ...protocol.ViewStatus) *session.Call {
	call := h.readKey(session.PolicyRequire, "key")
	call.RetriesConfirmation = true
	h.answerReport(answers...)
	h.answerStatusQuery(session.LogFacts{}, statusErr)
	expectEqual(h.t, "outcome after the steps", describeOutcome(call), "waiting")
	return call
}

func TestRetriesBackOffAndEndWithTheirCall(t *testing.T) {
	h := newHarness(t, manualConfig)
	call, viewQueryCount := h.startRetryingRead(nil, unknownQuorum...), 0
	for range 100 {
		for h.advanceClock(100 * time.Millisecond); len(h.requests.Reports) > 0; viewQueryCount++ {
			h.answerReport(unknownQuorum...)
		}
	}
	expectEqual(t, "reports in 10 s", viewQueryCount, 1)
	expectEqual(t, "provider queries in 10 s", len(h.requests.ConfirmationQueries), 6)
	expectEqual(t, "status is queried", h.requests.QueryStatus, false)
	h.StopRetries(call)
	expectError(t, call.Err, clienterror.ErrUnconfirmed)
	expectEqual(t, "next tick", h.collectRequests().TickAt, session.Never)
}

func TestRetryingCallTakesAnyLaterResult(t *testing.T) {
	for name, test := range map[string]struct {
		event    func(*harness)
		expected string
	}{
		"later response": {(*harness).readConfirmed, "confirmed"},
		"provider": {func(h *harness) {
			query := takeFirst(h.t, &h.requests.ConfirmationQueries)
			query.VerifyResponse(h.confirmView(query.View, 0, 1, 2))
			h.FinishConfirmationQuery(h.now, query)
		}, "confirmed"},
		"conflict":   {func(h *harness) { h.answerReport(protocol.ViewConflicting, protocol.ViewConflicting) }, "failed"},
		"retirement": {func(h *harness) { h.UpdateLog(h.now, h.GetLog().Merge(session.LogFacts{Retired: true}, nil)) }, "failed"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, session.Config{ManualAttestation: true, ContinueAfterViolation: true})
			call := h.startRetryingRead(errTimeout)
			h.advanceClock(time.Second)
			test.event(h)
			expectEqual(t, "outcome", describeOutcome(call), test.expected)
		})
	}
}
