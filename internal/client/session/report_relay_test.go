package session_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

func newRelayHarness(t *testing.T, config session.Config) *harness {
	h := newHarness(t, config)
	h.relaysNotices = true
	return h
}

// answerViolationQuery answers the oldest query with the notices of members.
func (h *harness) answerViolationQuery(members ...int) {
	h.t.Helper()
	query, relayed := takeFirst(h.t, &h.collectRequests().ViolationQueries), new(protocol.ViolationNotices)
	for _, member := range members {
		relayed.Notices = append(relayed.Notices, query.Cosigners.SignViolationNotice(query.View.TreeHead, member, getAggregatorKey(member)))
	}
	query.VerifyResponse(relayed)
	h.FinishViolationQuery(h.now, query)
}

func TestNoticesOfAQuorumReplaceTheReport(t *testing.T) {
	h := newRelayHarness(t, manualConfig)
	call := h.readKey(session.PolicyRequire, "key")
	h.answerViolationQuery(0, 1, 3)
	expectError(t, call.Err, clienterror.ErrViolation)
	h.advanceClock(time.Minute)
	expectEqual(t, "report count", len(h.requests.Reports), 0)
	expectEqual(t, "status query", h.requests.QueryStatus, false)
}

func TestFewerNoticesShowNothing(t *testing.T) {
	for _, members := range [][]int{{}, {0, 1}, {0, 1, 1}} {
		h := newRelayHarness(t, manualConfig)
		h.readKey(session.PolicyRequire, "key")
		h.answerViolationQuery(members...)
		expectEqual(t, "violation", h.GetViolation(), "")
		expectEqual(t, "receipt count", len(h.takeReport().Message.Receipts), 1)
	}
}

func TestHeldViolationQueryMovesNoDeadline(t *testing.T) {
	for policy, deadlines := range map[session.Policy][2]time.Duration{
		session.PolicyRequire:    {session.ViolationQueryTimeout, 3500 * time.Millisecond},
		session.PolicyBackground: {protocol.ViewQueryDeadline, 3500 * time.Millisecond},
	} {
		h := newRelayHarness(t, manualConfig)
		h.readConfirmed()
		h.readKey(policy, "key")
		h.advanceClock(deadlines[0])
		expectEqual(t, "reports at the first deadline", len(h.requests.Reports), 1)
		h.advanceClock(deadlines[1] - deadlines[0])
		expectEqual(t, "reports at the second deadline", len(h.requests.Reports), 2)
	}
}

func TestNoticesOfADecoyDoNotCoverALaterView(t *testing.T) {
	config := manualConfig
	config.ContinueAfterViolation = true
	h := newRelayHarness(t, config)
	h.readKey(session.PolicyWait, "decoy")
	h.answerViolationQuery(0, 1, 2)
	h.readKey(session.PolicyWait, "victim")
	h.answerViolationQuery()
	expectEqual(t, "reported view", h.takeReport().Message.View, h.log.Checkpoint())
}

func TestFailedRelayIsSkippedWhileAMemberAnswers(t *testing.T) {
	h := newRelayHarness(t, manualConfig)
	h.readKey(session.PolicyRequire, "first")
	h.answerViolationQuery()
	request := h.takeReport()
	answer := buildAnswer(request, protocol.ViewMatched)
	answer.Acknowledgments[0].Confirmation = h.confirmView(request.Message.View.TreeHead, 0, 1, 2)
	h.finishReport(request, answer)
	h.readKey(session.PolicyRequire, "second")
	h.takeReport()
	expectEqual(t, "queries beside a member that answers", len(h.requests.ViolationQueries), 0)

	h.advanceClock(3 * time.Second)
	expectEqual(t, "needs reports before the notices", h.NeedsReports(), true)
	h.answerViolationQuery(0, 1, 2)
	expectEqual(t, "needs reports after the notices", h.NeedsReports(), false)
}

func TestLateMemberThatAnswersFirstGetsTheNextReport(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyWait, "first")
	late := h.takeReport()
	h.advanceClock(2 * time.Second)
	abandoned, answer := h.takeReport(), buildAnswer(late, protocol.ViewMatched)
	answer.Acknowledgments[0].Confirmation = h.confirmView(late.Message.View.TreeHead, 0, 1, 2)
	h.finishReport(late, answer)
	h.FinishReport(h.now, abandoned, session.ReportResult{})
	h.readKey(session.PolicyWait, "second")
	expectEqual(t, "member", h.takeReport().Member, late.Member)
}
