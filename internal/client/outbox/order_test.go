package outbox_test

import (
	"strings"
	"testing"
	"time"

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
