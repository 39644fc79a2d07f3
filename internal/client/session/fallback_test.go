package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// answerWithNormalStatus ends the oldest view query with two answers, of which the first normalCount have IsStatusNormal.
func (h *harness) answerWithNormalStatus(normalCount int) {
	query := takeFirst(h.t, &h.collectRequests().ViewQueries)
	var answers []session.ViewAnswer
	for member := range 2 {
		answers = append(answers, h.verifyAnswer(query, member, protocol.ViewMatched, func(answer *protocol.ViewAnswer) {
			answer.IsStatusNormal = member < normalCount
		}))
	}
	h.FinishViewQuery(h.now, query, answers)
}

func TestStatusIsSampledOnlyIfAnHonestAggregatorFindsItNormal(t *testing.T) {
	for normalCount, isSampled := range []bool{false, false, true} {
		h := newHarness(t, manualConfig)
		call := h.readKey(session.PolicyRequire, "key")
		h.answerWithNormalStatus(normalCount)
		expectEqual(t, fmt.Sprint("sampled after normal answers: ", normalCount), h.collectRequests().IsStatusSampled, isSampled)
		h.answerStatusQuery(session.LogFacts{Convicted: true}, nil)
		expectError(t, call.Err, clienterror.ErrViolation)
	}
}

func TestNoUnconfirmedValueRestsOnOneValidator(t *testing.T) {
	for _, policy := range []session.Policy{session.PolicyWait, session.PolicyBackground} {
		for _, followsSample := range []bool{false, true} {
			h := newHarness(t, manualConfig)
			if followsSample {
				h.readKey(session.PolicyRequire, "first")
				h.answerWithNormalStatus(2)
				h.answerStatusQuery(session.LogFacts{}, nil)
				h.advanceClock(session.DefaultLimits.ViewQueryInterval)
			}
			call := h.readKey(policy, "key")
			h.answerWithNormalStatus(2)
			expectEqual(t, "outcome", describeOutcome(call), "waiting")
			expectEqual(t, "status is sampled", h.collectRequests().IsStatusSampled, false)
			h.answerStatusQuery(session.LogFacts{Retired: true}, nil)
			expectError(t, call.Err, clienterror.ErrRetired)
		}
	}
}

func TestSampledStatusDoesNotServeOtherViews(t *testing.T) {
	for _, isSampleRunning := range []bool{false, true} {
		h := newHarness(t, manualConfig)
		h.readKey(session.PolicyRequire, "first")
		h.answerWithNormalStatus(2)
		if !isSampleRunning {
			h.answerStatusQuery(session.LogFacts{}, nil)
		}
		call := h.readKey(session.PolicyRequire, "second")
		h.advanceClock(session.DefaultLimits.ViewQueryInterval)
		h.answerViewQuery(unknownQuorum...)
		if isSampleRunning {
			h.answerStatusQuery(session.LogFacts{}, nil)
		}
		expectEqual(t, "outcome", describeOutcome(call), "waiting")
		expectEqual(t, "status is sampled", h.collectRequests().IsStatusSampled, false)
		h.answerStatusQuery(session.LogFacts{Retired: true}, nil)
		expectError(t, call.Err, clienterror.ErrRetired)
	}
}

func TestViewQueryIsRepeatedUntilAnHonestAggregatorAnswers(t *testing.T) {
	for failureCount, expected := range map[int]string{0: "[0s]", 2: "[0s 500ms 1.5s]", 9: "[0s 500ms 1.5s 3.5s 7.5s]"} {
		h := newHarness(t, manualConfig)
		call := h.readKey(session.PolicyWait, "key")
		var queryTimes []time.Duration
		for ; h.now < time.Minute; h.advanceClock(100 * time.Millisecond) {
			if len(h.collectRequests().ViewQueries) == 0 {
				continue
			}
			statuses := unknownQuorum
			if queryTimes = append(queryTimes, h.now); len(queryTimes) <= failureCount {
				statuses = statuses[:1]
			}
			expectEqual(t, "offered keys", fmt.Sprint(h.listOfferedKeys(h.answerViewQuery(statuses...))), "[key]")
			if len(queryTimes) == 1 {
				h.answerStatusQuery(session.LogFacts{}, nil)
			}
			expectEqual(t, "outcome", describeOutcome(call), "unconfirmed")
			expectEqual(t, "status is queried again", h.collectRequests().QueryStatus, false)
		}
		expectEqual(t, "query times", fmt.Sprint(queryTimes), expected)
	}
}

func TestOverloadSamplesTheStatusOnlyInAnEstablishedSessionWithoutAnswers(t *testing.T) {
	for _, test := range []struct {
		isEstablished bool
		answerCount   int
		isSampled     bool
	}{{true, 0, true}, {true, 1, true}, {true, 2, false}, {false, 0, false}} {
		h := newHarness(t, manualConfig)
		if test.isEstablished {
			h.readKey(session.PolicyWait, "first")
			h.answerViewQuery(unknownQuorum...)
			h.answerStatusQuery(session.LogFacts{}, nil)
			h.advanceClock(5 * time.Second) // The status expires.
		}
		h.readKey(session.PolicyRequire, "key")
		query := takeFirst(t, &h.collectRequests().ViewQueries)
		var answers []session.ViewAnswer
		for member := range test.answerCount {
			answers = append(answers, h.verifyAnswer(query, member, protocol.ViewUnknown, func(*protocol.ViewAnswer) {}))
		}
		query.IsOverloaded = true
		h.FinishViewQuery(h.now, query, answers)
		expectEqual(t, "status is queried", h.collectRequests().QueryStatus, true)
		expectEqual(t, fmt.Sprintf("status is sampled for %+v", test), h.requests.IsStatusSampled, test.isSampled)
	}
}

func TestOverloadedAggregatorsCostOneStatusQueryAtATime(t *testing.T) {
	h := newHarness(t, manualConfig)
	for _, isQueried := range []bool{true, false, true} {
		call := h.readKey(session.PolicyWait, "key")
		query := h.collectRequests().ViewQueries[len(h.requests.ViewQueries)-1]
		query.IsOverloaded = true
		h.FinishViewQuery(h.now, query, nil)
		if expectEqual(t, "status is queried", h.collectRequests().QueryStatus, isQueried); isQueried {
			h.answerStatusQuery(session.LogFacts{}, errTimeout)
		}
		expectError(t, call.Err, clienterror.ErrUnconfirmed)
		h.advanceClock(time.Second)
	}
}
