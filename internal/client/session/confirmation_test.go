package session_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

var (
	policies      = []session.Policy{session.PolicyRequire, session.PolicyWait, session.PolicyBackground}
	unknownQuorum = []protocol.ViewStatus{protocol.ViewUnknown, protocol.ViewUnknown, protocol.ViewUnknown}
	manualConfig  = session.Config{ManualAttestation: true}
)

func TestOnlyAQuorumOnAnExtensionConfirms(t *testing.T) {
	h := newHarness(t, manualConfig)
	for _, members := range [][]int{{0, 1}, {0, 1, 1}} {
		expectEqual(t, "outcome", describeOutcome(h.readKey(session.PolicyWait, "key", members...)), "waiting")
	}
	h.served = h.log.Fork()
	h.log.AppendTick(protocol.Hash{1})
	expectEqual(t, "outcome on a branch", describeOutcome(h.readKey(session.PolicyWait, "key", 0, 1, 2)), "waiting")
}

func TestReadBelowTheMinReadSizeIsRepeated(t *testing.T) {
	for name, confirmRead := range map[string]func(*harness) *session.Call{
		"own confirmation": func(h *harness) *session.Call { return h.readKey(session.PolicyRequire, "key", 0, 1, 2) },
		"later view": func(h *harness) *session.Call {
			call := h.readKey(session.PolicyRequire, "key")
			expectEqual(t, "the later read is confirmed", h.readKey(session.PolicyRequire, "key", 0, 1, 2).IsConfirmed, true)
			return call
		},
		"report": func(h *harness) *session.Call {
			call := h.readKey(session.PolicyRequire, "key")
			request := h.takeReport()
			answer := buildAnswer(request, protocol.ViewMatched)
			answer.Acknowledgments[0].Confirmation = h.confirmView(request.Message.View.TreeHead, 0, 1, 2)
			h.finishReport(request, answer)
			return call
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, manualConfig)
			h.readConfirmed()
			h.minReadSize = h.log.Checkpoint().Size + 2
			expectError(t, confirmRead(h).Err, session.ErrReadOutdated)
			expectEqual(t, "the repeat is confirmed", h.readKey(session.PolicyRequire, "key", 0, 1, 2).IsConfirmed, true)
		})
	}
}

// The other three members of the answer are a quorum without a minimum read size.
func TestOneMemberCannotExcludeEveryReadFromReports(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readConfirmed()
	h.minReadSize = protocol.MaxTreeSize
	call := h.readKey(session.PolicyRequire, "key")
	request := h.takeReport()
	answer := buildAnswer(request, protocol.ViewMatched)
	answer.Acknowledgments[0].Confirmation = h.confirmView(request.Message.View.TreeHead, 0, 1, 2, 3)
	h.finishReport(request, answer)
	expectError(t, call.Err, nil)
}

func TestRepeatOfAnExcludedReadIsReportedToAnotherMember(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readConfirmed()
	h.minReadSize = protocol.MaxTreeSize
	call := h.readKey(session.PolicyRequire, "key")
	request := h.takeReport()
	answer := buildAnswer(request, protocol.ViewMatched)
	answer.Acknowledgments[0].Confirmation = h.confirmView(request.Message.View.TreeHead, 0, 1, 2)
	h.finishReport(request, answer)
	expectError(t, call.Err, session.ErrReadOutdated)
	h.readKey(session.PolicyRequire, "key")
	expectEqual(t, "member of the repeat", h.takeReport().Member, request.Member+1)
}

func TestFirstCallOfASessionTakesEveryStep(t *testing.T) {
	for name, test := range map[string]struct {
		answers             []protocol.ViewStatus
		facts               session.LogFacts
		statusErr, expected error
	}{
		"valid log":             {answers: unknownQuorum},
		"no aggregators":        {},
		"no validators":         {answers: unknownQuorum[:2], statusErr: errTimeout},
		"one aggregator alone":  {answers: unknownQuorum[:1], statusErr: errTimeout, expected: errTimeout},
		"one false conflict":    {answers: []protocol.ViewStatus{protocol.ViewConflicting, protocol.ViewMatched, protocol.ViewMatched}},
		"convicted":             {facts: session.LogFacts{Convicted: true}, expected: clienterror.ErrViolation},
		"one validator's proof": {facts: session.LogFacts{Convicted: true}, statusErr: errTimeout, expected: clienterror.ErrViolation},
		"retired":               {answers: unknownQuorum, facts: session.LogFacts{Retired: true}, expected: clienterror.ErrRetired},
		"unverified":            {answers: unknownQuorum, facts: session.LogFacts{Unverified: true, DecidedEpochs: 1}, expected: clienterror.ErrUnverified},
	} {
		for _, policy := range policies {
			t.Run(fmt.Sprint(name, "/", policy), func(t *testing.T) {
				h := newHarness(t, manualConfig)
				call := h.readKey(policy, "key")
				h.answerReport(test.answers...)
				expectEqual(t, "outcome before the status", describeOutcome(call), "waiting")
				h.answerStatusQuery(test.facts, test.statusErr)
				expected := test.expected
				if expected == nil && policy == session.PolicyRequire {
					expected = clienterror.ErrUnconfirmed
				}
				expectEqual(t, "finished and confirmed", [2]bool{call.IsFinished, call.IsConfirmed}, [2]bool{true, false})
				expectError(t, call.Err, expected)
			})
		}
	}
}

func TestBackgroundCallWaitsAgain(t *testing.T) {
	for name, endSession := range map[string]func(*harness){
		"after an attestation": func(h *harness) { h.EndSession() },
		"after an idle epoch":  func(h *harness) { h.advanceClock(30 * time.Second) },
		"after a restart":      (*harness).restartCore,
		"after a failed check": func(h *harness) {
			h.advanceClock(protocol.ViewQueryDeadline)
			h.answerReport()
			h.answerStatusQuery(session.LogFacts{}, errTimeout)
		},
		"after a late confirmation of the previous session": func(h *harness) {
			h.advanceClock(time.Second)
			h.EndSession()
			query := takeFirst(h.t, &h.requests.ConfirmationQueries)
			query.VerifyResponse(h.confirmView(query.View, 0, 1, 2))
			h.FinishConfirmationQuery(h.now, query)
		},
		"after a write that is answered with an old confirmation": func(h *harness) {
			h.EndSession()
			call, _ := h.StartCall(h.now, session.PolicyBackground, true)
			request, checkpoint := &protocol.WriteRequest{Views: call.Views.List()}, h.log.Checkpoint()
			proof, _ := request.Views.Prove(checkpoint.Size, nil, h.log.ReadNode)
			call.VerifyWrite(request, &protocol.WriteResponse{Checkpoint: checkpoint, Proof: proof}, &h.confirmView(checkpoint.TreeHead, 0, 1, 2).Confirmation)
			expectError(h.t, h.ReceiveResponse(h.now, call), nil)
			expectEqual(h.t, "outcome of the write", describeOutcome(call), "confirmed")
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, manualConfig)
			h.readConfirmed()
			expectEqual(t, "outcome within the session", describeOutcome(h.readKey(session.PolicyBackground, "key")), "unconfirmed")
			endSession(h)
			expectEqual(t, "outcome", describeOutcome(h.readKey(session.PolicyBackground, "key")), "waiting")
		})
	}
}

// The provider stalls every ConfirmationQuery, and the aggregators lack every view, while reads continue.
func TestEveryReceiptIsOfferedWithinTheDeadline(t *testing.T) {
	for _, interval := range []time.Duration{3 * time.Millisecond, 70 * time.Millisecond, 900 * time.Millisecond} {
		h := newHarness(t, manualConfig)
		h.readConfirmed()
		unoffered, queryCount, duration := map[string]time.Duration{}, 0, min(700*interval, 25*time.Second)
		for ; h.now < duration || len(unoffered) > 0; h.advanceClock(time.Millisecond) {
			if key := fmt.Sprint("key", h.now.Milliseconds()); h.now%interval == 0 && h.now < duration {
				h.readKey(session.PolicyBackground, key)
				unoffered[key] = h.now
			}
			for ; len(h.collectRequests().Reports) > 0; queryCount++ {
				request := h.takeReport()
				for _, key := range h.listOfferedKeys(request) {
					delete(unoffered, key)
				}
				if h.finishReport(request, buildAnswer(request, unknownQuorum...)); len(request.Message.Receipts) == protocol.MaxUploadedReceipts {
					queryCount-- // The next request has the same view.
				}
			}
			for key, readAt := range unoffered {
				if h.now-readAt >= protocol.ViewQueryDeadline {
					t.Fatalf("with a read every %s, the receipt of %q is not offered after %s", interval, key, h.now-readAt)
				}
			}
		}
		if limit := int(duration/session.DefaultLimits.ConfirmationDelay) + 1; queryCount > limit {
			t.Errorf("with a read every %s, there are %d view queries; expected at most %d", interval, queryCount, limit)
		}
	}
}

func TestProvidersConfirmationCoversEarlierViews(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readConfirmed()
	for range 3 {
		h.readKey(session.PolicyBackground, "key")
	}
	h.advanceClock(time.Second)
	h.readKey(session.PolicyBackground, "later")
	expectEqual(t, "confirmed operation", h.GetConfirmedOperation(), 1)
	query := takeFirst(t, &h.requests.ConfirmationQueries)
	query.VerifyResponse(h.confirmView(query.View, 1, 2, 3))
	h.FinishConfirmationQuery(h.now, query)
	expectEqual(t, "confirmed operation", h.GetConfirmedOperation(), 4)
	h.readConfirmed()
	expectEqual(t, "confirmed operation", h.GetConfirmedOperation(), 6)
	expectEqual(t, "next tick", h.collectRequests().TickAt, session.Never)
	expectEqual(t, "view query count", len(h.requests.Reports), 0)
	h.restartCore()
	expectEqual(t, "receipt count", len(h.sealSession()[0].Attestation.Receipts), 0)
}

func TestWaitActsAsBackgroundWithoutAQuorum(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyWait, "key")
	h.answerReport(unknownQuorum[:2]...)
	h.answerStatusQuery(session.LogFacts{}, nil)
	expectEqual(t, "outcome without a quorum", describeOutcome(h.readKey(session.PolicyWait, "key")), "unconfirmed")
	h.advanceClock(protocol.ViewQueryDeadline)
	h.answerReport(unknownQuorum...)
	expectEqual(t, "a recent status is queried again", h.collectRequests().QueryStatus, false)
	expectEqual(t, "outcome with a quorum", describeOutcome(h.readKey(session.PolicyWait, "key")), "waiting")
}

func TestClientWithoutStateChecksTheStatusInParallel(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.Core = session.New(h.config, h.getGenesisStatus())
	call := h.readKey(session.PolicyBackground, "key", 0, 1, 2)
	expectEqual(t, "outcome before the status", describeOutcome(call), "waiting")
	h.answerStatusQuery(session.LogFacts{}, errTimeout)
	expectEqual(t, "outcome without validators", describeOutcome(call), "confirmed")
	h.advanceClock(4 * time.Second)
	h.readConfirmed()
	h.answerStatusQuery(session.LogFacts{Retired: true}, nil)
	expectError(t, h.CheckOperation(), clienterror.ErrRetired)
}

func TestReplacedAggregatorsConfirmNothingAfterTheHandOver(t *testing.T) {
	h := newHarness(t, manualConfig)
	next := h.genesis.Log
	next.Sequence, next.FirstEpoch = 1, 5
	call := h.readKey(session.PolicyRequire, "key")
	h.answerReport()
	h.UpdateLog(h.now, h.GetLog().Merge(session.LogFacts{}, []protocol.LogConfiguration{h.genesis.Log, next}))
	h.answerStatusQuery(session.LogFacts{Epoch: 5}, nil)
	expectEqual(t, "sequence of the repeated query", h.takeReport().Cosigners.ConfigurationSequence, 1)
	h.readConfirmed()
	expectEqual(t, "outcome during the hand-over", describeOutcome(call), "confirmed")
	h.UpdateLog(h.now, h.GetLog().Merge(session.LogFacts{Epoch: 6}, nil))
	expectEqual(t, "outcome afterwards", describeOutcome(h.readKey(session.PolicyWait, "key", 0, 1, 2)), "waiting")
}

func TestSuccessorEndsAWaitingCallAndItsViewIsAttested(t *testing.T) {
	h := newHarness(t, manualConfig)
	call, successor := h.readKey(session.PolicyWait, "key"), h.genesis.Log
	h.collectRequests() // The report is in flight.
	successor.Sequence, successor.Descriptor.Generation = 1, 1
	h.UpdateLog(h.now, session.NewLogStatus(h.genesis.ID(), []protocol.LogConfiguration{successor}, nil))
	expectError(t, call.Err, session.ErrLogReplaced)
	h.answerReport(protocol.ViewConflicting, protocol.ViewConflicting)
	expectError(t, h.CheckOperation(), nil)
	expectEqual(t, "attested view", h.StartDeliveries()[0].Attestation.Views[0], h.log.Checkpoint())
}

func TestRejectedCheckpointGoesToTheAggregatorsAtOnce(t *testing.T) {
	h := newHarness(t, manualConfig)
	call, _ := h.StartCall(h.now, session.PolicyBackground, false)
	checkpoint := h.log.AppendTick(protocol.Hash{})
	call.Reject(checkpoint, errTimeout)
	expectError(t, h.ReceiveResponse(h.now, call), clienterror.ErrRejected)
	expectEqual(t, "queried view", h.takeReport().Message.View, checkpoint)
}

func TestOfferedReceiptsAreBounded(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.config.Limits.MaxOfferedReceipts = 2
	h.readConfirmed()
	for _, expected := range [][]string{{"a", "b", "c"}, {"d", "e", "f"}, {"g"}} {
		for _, key := range expected {
			h.readKey(session.PolicyBackground, key)
		}
		h.advanceClock(4 * time.Second)
		if keys := h.listOfferedKeys(h.answerReport(unknownQuorum...)); !slices.Equal(keys, expected) {
			t.Fatalf("offered keys are %q; expected %q", keys, expected)
		}
		h.answerStatusQuery(session.LogFacts{}, nil)
	}
	var attestedKeys []string
	for _, observation := range h.sealSession()[0].ListUploads(session.Acknowledgment{Statuses: unknownQuorum[:1]})[0].Observations {
		attestedKeys = append(attestedKeys, observation.Key)
	}
	expectEqual(t, "attested keys", fmt.Sprint(attestedKeys), "[f g]")
}

func TestOlderStatusChangesNothing(t *testing.T) {
	status := newHarness(t, manualConfig).GetLog().Merge(session.LogFacts{Epoch: 3, DecidedEpochs: 3, Unverified: true, Retired: true, Convicted: true}, nil)
	expectEqual(t, "status", status.Merge(session.LogFacts{Epoch: 2, DecidedEpochs: 2}, status.Configurations), status)
	expectEqual(t, "unverified after a later verdict", status.Merge(session.LogFacts{DecidedEpochs: 4}, nil).Unverified, false)
}

func TestAggregatorsOfAnOutdatedGenesisFileDecideNothing(t *testing.T) {
	for name, startCall := range map[string]func(*harness) *session.Call{
		"attached confirmation": func(h *harness) *session.Call { return h.readKey(session.PolicyBackground, "key", 0, 1, 2) },
		"confirming answer": func(h *harness) *session.Call {
			call := h.readKey(session.PolicyBackground, "key")
			request := h.takeReport()
			answer := buildAnswer(request, protocol.ViewMatched)
			answer.Acknowledgments[0].Confirmation = h.confirmView(request.Message.View.TreeHead, 0, 1, 2)
			h.finishReport(request, answer)
			return call
		},
		"conflicting answers": func(h *harness) *session.Call {
			defer h.answerReport(protocol.ViewConflicting, protocol.ViewConflicting)
			return h.readKey(session.PolicyBackground, "key")
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, manualConfig)
			h.Core = session.New(h.config, h.getGenesisStatus())
			call, current := startCall(h), h.genesis.Log
			current.Sequence = 1
			h.UpdateLog(h.now, h.GetLog().Merge(session.LogFacts{}, []protocol.LogConfiguration{current}))
			h.answerStatusQuery(session.LogFacts{}, nil)
			expectEqual(t, "outcome", describeOutcome(call), "waiting")
			h.advanceClock(time.Second)
			query := h.takeReport()
			expectEqual(t, "queried sequence", query.Cosigners.ConfigurationSequence, 1)
			expectEqual(t, "offered keys", fmt.Sprint(h.listOfferedKeys(query)), "[key]")
		})
	}
}

func TestClientThatContinuesAfterAConvictionSendsOneCheapQuery(t *testing.T) {
	h := newHarness(t, session.Config{ManualAttestation: true, ContinueAfterViolation: true})
	h.UpdateLog(h.now, h.GetLog().Merge(session.LogFacts{Convicted: true}, nil))
	for range 3 {
		expectEqual(t, "outcome", describeOutcome(h.readKey(session.PolicyBackground, "key")), "unconfirmed")
		h.advanceClock(protocol.ViewQueryDeadline / 3)
	}
	expectEqual(t, "query counts", [2]int{len(h.requests.ConfirmationQueries), len(h.requests.Reports)}, [2]int{0, 1})
	first := h.takeReport()
	h.finishReport(first, buildAnswer(first, protocol.ViewUnknown))
	h.advanceClock(time.Second)
	expectEqual(t, "OmitsEvidence of the repeat", h.answerReport(unknownQuorum...).Message.OmitsEvidence, true)
	h.readKey(session.PolicyWait, "key")
	matched := h.takeReport()
	h.finishReport(matched, buildAnswer(matched, protocol.ViewMatched))
	expectEqual(t, "status is queried", h.collectRequests().QueryStatus, false)
	h.advanceClock(time.Minute)
	expectEqual(t, "view query count after the answer", len(h.requests.Reports), 0)
	expectEqual(t, "outcome under wait", describeOutcome(h.readKey(session.PolicyWait, "key")), "unconfirmed")
	expectEqual(t, "query counts at once under wait", [2]int{len(h.collectRequests().ConfirmationQueries), len(h.requests.Reports)}, [2]int{0, 1})
}
