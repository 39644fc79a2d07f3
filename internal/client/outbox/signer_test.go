package outbox_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestTimeInTheSignerDoesNotMakeADeletionLate(t *testing.T) {
	h := newForcingHarness(t)
	h.startDeletion(true)
	h.now += time.Minute
	h.handle(outbox.SignerWaited{Duration: time.Minute})
	h.forceFor(2 * time.Second)
	h.expectEqual("copies within the delay", len(h.offered), 0)
	h.forceFor(2 * time.Second)
	h.expectEntries("[first deleted]")
}

func TestDeniedSignatureEndsItsCallWithoutAnotherPrompt(t *testing.T) {
	for _, value := range []string{"value", "deleted"} {
		h, promptCount := newForcingHarness(t), 0
		h.config.Sign = func(*protocol.Write) { promptCount++ }
		h.Outbox = outbox.New(h.config)
		call := h.submit(h.newPut("key", value))
		h.expectEqual("the call is done", h.runFor(call, time.Second), true)
		h.forceFor(time.Second)
		h.expectError(h.finishCall(call)[0].Err, clienterror.ErrUnknownOutcome)
		h.expectEqual("prompt count", promptCount, 1)
	}
}
