package session_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

type acknowledgments = []protocol.ReportAcknowledgment

func TestReportGoesToAnotherMemberUnlessTheAnswerSuffices(t *testing.T) {
	const matched, unknown, conflicting = protocol.ViewMatched, protocol.ViewUnknown, protocol.ViewConflicting
	for name, test := range map[string]struct {
		statuses   []protocol.ViewStatus
		edit       func(*harness, *session.ReportRequest, *protocol.ReportAnswer)
		isRepeated bool
		outcome    string
	}{
		"quorum lacks the view":    {unknownQuorum, nil, false, "waiting"},
		"forwarded to f peers":     {unknownQuorum[:2], nil, true, "waiting"},
		"confirmation is withheld": {[]protocol.ViewStatus{matched, matched, matched}, nil, true, "waiting"},
		"f+1 conflicts":            {[]protocol.ViewStatus{conflicting, conflicting, unknown}, nil, false, "failed"},
		"one conflict, repeated": {[]protocol.ViewStatus{conflicting}, func(_ *harness, _ *session.ReportRequest, answer *protocol.ReportAnswer) {
			answer.Acknowledgments = append(answer.Acknowledgments, answer.Acknowledgments[0], answer.Acknowledgments[0])
			answer.Acknowledgments[1].Member = 1
		}, true, "waiting"},
		"whole confirmation": {[]protocol.ViewStatus{matched}, func(h *harness, request *session.ReportRequest, answer *protocol.ReportAnswer) {
			answer.Acknowledgments[0].Confirmation = h.confirmView(request.Message.View.TreeHead, 1, 2, 3)
		}, false, "confirmed"},
		"joined confirmation": {[]protocol.ViewStatus{matched, matched}, func(h *harness, request *session.ReportRequest, answer *protocol.ReportAnswer) {
			answer.Acknowledgments[0].Confirmation = h.confirmView(request.Message.View.TreeHead, 0, 2)
			answer.Acknowledgments[1].Confirmation = h.confirmView(request.Message.View.TreeHead, 1)
		}, false, "confirmed"},
		"forwarded without the receipts": {nil, func(_ *harness, request *session.ReportRequest, answer *protocol.ReportAnswer) {
			stripped := *request
			stripped.Message.Receipts = nil
			*answer = *buildAnswer(&stripped, unknownQuorum...)
		}, true, "waiting"},
		"private evidence": {unknownQuorum[:1], func(h *harness, request *session.ReportRequest, answer *protocol.ReportAnswer) {
			other := h.log.SignCheckpoint(protocol.TreeHead{Size: request.Message.View.Size}, protocoltest.NewKey("server"))
			answer.Evidence = &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: other, Larger: request.Message.View}}
		}, true, "failed"},
		"invalid evidence": {unknownQuorum, func(_ *harness, request *session.ReportRequest, answer *protocol.ReportAnswer) {
			answer.Evidence = &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: request.Message.View, Larger: request.Message.View}}
		}, false, "waiting"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, manualConfig)
			call, request := h.readKey(session.PolicyRequire, "key"), h.takeReport()
			answer := buildAnswer(request, test.statuses...)
			if test.edit != nil {
				test.edit(h, request, answer)
			}
			h.finishReport(request, answer)
			expectEqual(t, "outcome", describeOutcome(call), test.outcome)
			h.advanceClock(2800 * time.Millisecond)
			isNext := func(repeat *session.ReportRequest) bool { return repeat.Member == (request.Member+1)%4 }
			expectEqual(t, "the next member is asked", slices.ContainsFunc(h.requests.Reports, isNext), test.isRepeated)
			h.restartCore()
			expectEqual(t, "the violation is stored", errors.Is(h.CheckOperation(), clienterror.ErrViolation), test.outcome == "failed")
		})
	}
}

func TestReportIsRepeatedWithJitteredBackoffUntilItIsSigned(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyWait, "key")
	delays, previousAt, count := map[time.Duration]bool{}, h.now, 0
	for ; h.now < 2*time.Minute; h.advanceClock(10 * time.Millisecond) {
		for ; len(h.collectRequests().Reports) > 0; count++ {
			expectEqual(t, "requests in flight", len(h.requests.Reports), 1)
			request, delay := h.takeReport(), h.now-previousAt
			expectEqual(t, "offered keys", fmt.Sprint(h.listOfferedKeys(request)), "[key]")
			if count >= 20 && (delay < 2*time.Second || delay > 4*time.Second) {
				t.Fatalf("the delay before repeat %d is %s; expected 2s to 4s", count, delay)
			}
			delays[delay], previousAt = true, h.now
			h.finishReport(request, buildAnswer(request))
		}
	}
	expectEqual(t, "delays differ", len(delays) > 20, true)
	h.advanceClock(4 * time.Second)
	h.answerReport(unknownQuorum...)
	h.advanceClock(time.Minute)
	expectEqual(t, "requests after the signatures", len(h.requests.Reports), 0)
}

func TestOverloadedMemberIsLeftOnlyAtTheTimeout(t *testing.T) {
	for policy, timeout := range map[session.Policy]time.Duration{session.PolicyRequire: 2800 * time.Millisecond, session.PolicyWait: 1550 * time.Millisecond} {
		h := newHarness(t, manualConfig)
		h.readKey(policy, "key")
		request, refusalCount := h.takeReport(), 0
		for first := request.Member; request.Member == first; request = h.takeReport() {
			h.FinishReport(h.now, request, session.ReportResult{IsOverloaded: true})
			for refusalCount++; len(h.collectRequests().Reports) == 0; {
				h.advanceClock(10 * time.Millisecond)
			}
		}
		if h.now > timeout || refusalCount < 2 || refusalCount > 7 {
			t.Errorf("under %s the member is left after %s and %d refusals; expected at most %s, and 2 to 7", policy, h.now, refusalCount, timeout)
		}
	}
}

func TestLateAnswerCountsAndLinkedViewsShareAReport(t *testing.T) {
	h := newHarness(t, manualConfig)
	first, slow := h.readKey(session.PolicyWait, "first"), h.takeReport()
	h.readKey(session.PolicyWait, "second")
	h.readKey(session.PolicyWait, "third")
	h.advanceClock(time.Second)
	expectEqual(t, "requests while one is in flight", len(h.requests.Reports), 0)
	h.advanceClock(time.Second)
	repeated, linked := h.takeReport(), h.takeReport()
	expectEqual(t, "keys", fmt.Sprint(h.listOfferedKeys(repeated), h.listOfferedKeys(linked)), "[first] [second third]")
	expectEqual(t, "members", [2]int{repeated.Member, linked.Member}, [2]int{(slow.Member + 1) % 4, (slow.Member + 1) % 4})
	h.finishReport(slow, buildAnswer(slow, protocol.ViewConflicting, protocol.ViewConflicting))
	expectError(t, first.Err, clienterror.ErrViolation)
}

func TestReceiptsThatNobodyKeepsNeedAQuorumAndStayForTheAttestation(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.config.Limits.MaxOfferedReceipts = 0
	h.readKey(session.PolicyWait, "key")
	for member := range 3 {
		request := h.takeReport()
		checked := request.Cosigners.AcknowledgeReport(&request.Message, member, protocol.ViewUnknown, false, getAggregatorKey(member))
		h.finishReport(request, &protocol.ReportAnswer{Acknowledgments: acknowledgments{checked}})
		h.advanceClock(time.Second)
	}
	expectEqual(t, "further requests", len(h.collectRequests().Reports), 0)
	expectEqual(t, "attested receipts", len(h.sealSession()[0].Attestation.Receipts), 1)
}

func TestOnlyRequiredReadsPauseWhileAReportIsUnacknowledged(t *testing.T) {
	h := newHarness(t, manualConfig)
	startCall := func(policy session.Policy, isWrite bool) error {
		_, err := h.StartCall(h.now, policy, isWrite)
		return err
	}
	h.readKey(session.PolicyRequire, "key")
	h.advanceClock(time.Second)
	expectError(t, startCall(session.PolicyRequire, false), nil)
	h.advanceClock(time.Millisecond)
	expectError(t, startCall(session.PolicyRequire, false), session.ErrReadsPaused)
	expectError(t, errors.Join(startCall(session.PolicyRequire, true), startCall(session.PolicyWait, false)), nil)
	request := h.takeReport()
	h.finishReport(request, buildAnswer(request, unknownQuorum[:2]...))
	expectEqual(t, "MayResumeReads", h.TakeEffects().MayResumeReads, true)
	expectError(t, startCall(session.PolicyRequire, false), nil)
}

func TestReadsPauseWhileAnEarlierCallWaitsForItsConfirmation(t *testing.T) {
	h := newHarness(t, manualConfig)
	call := h.startRetryingRead(nil, unknownQuorum...)
	h.advanceClock(1100 * time.Millisecond)
	_, err := h.StartCall(h.now, session.PolicyRequire, false)
	expectError(t, err, session.ErrReadsPaused)
	h.StopRetries(call)
	_, err = h.StartCall(h.now, session.PolicyRequire, false)
	expectError(t, err, nil)
}

func TestRelayCoversAnUnmatchedViewOnlyIfItsReceiptsAreReported(t *testing.T) {
	for _, statuses := range [][]protocol.ViewStatus{nil, unknownQuorum} {
		h := newHarness(t, manualConfig)
		h.readKey(session.PolicyWait, "key")
		h.answerReport(statuses...)
		delivery := h.sealSession()[0]
		h.relayAcknowledgments(delivery, protocol.ViewUnknown, 0, 1, 1, 1)
		expectEqual(t, "covered", delivery.IsCovered, statuses != nil)
	}
}

func TestClosingClientSendsAnOpenReportToEveryMember(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyRequire, "key")
	h.takeReport()
	h.Close()
	h.advanceClock(0)
	var members protocol.MemberSet
	for _, request := range h.requests.Reports {
		members |= 1 << request.Member
	}
	expectEqual(t, "member count", members.Count(), 4)
}

func TestUnavailableAggregatorsCostOneStatusQueryAtATime(t *testing.T) {
	h := newHarness(t, manualConfig)
	for _, isQueried := range []bool{true, false, true} {
		call := h.readKey(session.PolicyWait, "key")
		h.answerReport()
		if expectEqual(t, "status is queried", h.collectRequests().QueryStatus, isQueried); isQueried {
			h.answerStatusQuery(session.LogFacts{}, errTimeout)
		}
		expectError(t, call.Err, clienterror.ErrUnconfirmed)
		h.advanceClock(time.Second)
	}
}
