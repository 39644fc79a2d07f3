package outbox_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
)

// runOverlappingCalls submits one call for each value before any of them takes a step.
func (h *harness) runOverlappingCalls(values ...string) (results []outbox.Result) {
	var calls []outbox.CallID
	for _, value := range values {
		calls = append(calls, h.submit(h.newPut("key", value)))
	}
	for _, call := range calls {
		results = append(results, h.finishCall(call)...)
	}
	return results
}

func TestDeletionAppliesBehindAnOverlappingPutThatIsTooLarge(t *testing.T) {
	h := newHarness(t)
	h.maxRequestBytes = 100
	results := h.runOverlappingCalls(strings.Repeat("x", 200), "deleted")
	h.expectError(results[0].Err, outbox.ErrWithdrawn)
	h.expectError(results[1].Err, nil)
	h.expectEqual("values", h.listValues("key"), "[deleted]")
}

func TestOverlappingPutsDoNotUndoAnotherClientsDeletion(t *testing.T) {
	h := newHarness(t)
	h.isBlocked = true
	h.runOverlappingCalls("first", "second")
	h.isBlocked = false
	h.writeAsOtherClient("key", "deleted")
	h.resendFor(time.Minute)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[deleted]")
}

func TestCancelingOneOfTwoOverlappingPutsKeepsTheOther(t *testing.T) {
	h := newHarness(t)
	h.isBlocked = true
	results := h.runOverlappingCalls("first", "second")
	h.isBlocked = false
	h.withdraw(results[0].Write.OperationID)
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[second]")
}

// A second read could outlast the call, and the write would then fail because of the client's own withdrawn one.
func TestUnsentWriteMovesUpWithoutAnotherRead(t *testing.T) {
	h, results := startWithBlockedWrites(t, "canceled")
	h.withdraw(results[0].Write.OperationID)
	h.handle(outbox.VersionRead{Key: "key", Version: 1})
	h.replayReceived()
	h.now += h.config.MaxSentVersionAge
	call := h.submit(h.newPut("key", "deleted"))
	h.performRequest(call, h.poll(call).Request)
	h.now += h.config.VersionLifetime
	request := h.poll(call).Request
	h.expectEqual("writes of the next request", len(request.Writes), 1)
	h.expectEqual("version", request.Writes[0].Write.Version, 3)
}

// The client's put of version 2 has timed out, and another client holds that version.
func TestConditionalWriteOutlivesThePendingWriteThatItExpected(t *testing.T) {
	for _, isWritten := range []bool{true, false} {
		for _, isCanceled := range []bool{true, false} {
			h := newChainHarness(t)
			h.isBlocked = true
			pending := h.put("key", "lost").Write.OperationID
			if isWritten {
				h.writeAsOtherClient("key", "other")
			}
			conditional := h.newPut("key", "last")
			conditional.IsConditional, conditional.ExpectedVersion = true, 2
			call := h.submit(conditional)
			h.poll(call)
			h.handle(outbox.RequestFailed{Call: call, Err: errTimeout, IsRetryable: true})
			if h.isBlocked = false; isCanceled {
				h.withdraw(pending)
			}
			var expected error
			if isCanceled && !isWritten {
				expected = clienterror.ErrConflict
			}
			h.expectError(h.finishCall(call)[0].Err, expected)
			h.expectEqual("the last value is the conditional one", h.listValues("key")[len(h.log["key"])-1] == "last", expected == nil)
		}
	}
}

func TestConditionalWriteIsNotSentAboveAGapAfterARestart(t *testing.T) {
	h := newChainHarness(t)
	h.isBlocked = true
	h.put("key", "kept")
	canceled := h.put("key", "canceled").Write.OperationID
	conditional := h.newPut("key", "conditional")
	conditional.IsConditional, conditional.ExpectedVersion = true, 3
	call := h.submit(conditional)
	h.poll(call)
	h.handle(outbox.RequestFailed{Call: call, Err: errTimeout, IsRetryable: true})
	h.withdraw(canceled)
	h.isBlocked = false
	h.restart()
	h.resendFor(time.Minute)
	h.expectError(h.put("key", "last").Err, nil)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[first kept last]")
}

// The request of the first call also has the write of the second, and still waits for its confirmation.
func TestCallThatEndsAfterItsWriteIsSavedSucceeds(t *testing.T) {
	h := newChainHarness(t)
	calls := []outbox.CallID{h.createCallID(), h.createCallID()}
	for _, call := range calls {
		h.handle(outbox.Submit{Call: call, Mutations: []outbox.Mutation{h.newPut("key", "value")}})
		h.poll(call)
	}
	for _, call := range calls {
		h.handle(outbox.RequestFailed{Call: call, Err: errTimeout, IsRetryable: true})
	}
	h.now += time.Second
	answer, progress := outbox.SendAnswered{Call: calls[0], Refusals: make([]error, 2)}, outbox.Progress{SavedSize: 2}
	for _, sent := range h.poll(calls[0]).Request.Writes {
		receipt := newReceipt(h.config.Log, &sent.Write)
		answer.Holders, progress.SavedReceipts = append(answer.Holders, outbox.Holder{Write: sent.Write, Receipt: receipt}), append(progress.SavedReceipts, receipt)
	}
	h.commit()
	h.handle(answer)
	h.handle(progress)
	h.handle(outbox.Detach{Call: calls[1], Cause: errTimeout})
	result := h.finishCall(calls[1])[0]
	h.expectEqual("state", result.State, outbox.Saved)
	h.expectError(result.Err, nil)
}
