package outbox_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
)

// runOverlappingCalls submits one call for each value before any of them takes a step.
func (h *harness) runOverlappingCalls(values ...string) (results []outbox.Result) {
	var calls []*outbox.Call
	for _, value := range values {
		calls = append(calls, h.Submit([]outbox.Mutation{h.newPut("key", value)}, h.now))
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
	h.Withdraw(results[0].Write.OperationID)
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[second]")
}
