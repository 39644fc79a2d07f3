package outbox_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// newChainHarness has a log of entry format 2, in which the client has written version 1 of "key".
func newChainHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.config.Log.Binding.Nonce, h.prunedVersions = format2Nonce, map[string]uint64{}
	h.restart()
	h.expectError(h.put("key", "first").Err, nil)
	return h
}

// runningSend is a request that has not reached the server yet.
type runningSend struct {
	call    outbox.CallID
	request *outbox.Request
}

// startSends starts one call for each value, and requires that each sends its write without a read or a wait.
func (h *harness) startSends(values ...string) (sends []runningSend) {
	for _, value := range values {
		call := h.submit(h.newPut("key", value))
		request := h.poll(call).Request
		h.expectEqual("the first request of "+value+" is a send", request != nil && request.Kind == outbox.Send, true)
		sends = append(sends, runningSend{call, request})
	}
	return sends
}

func (h *harness) performSends(sends ...runningSend) {
	for _, send := range sends {
		h.performRequest(send.call, send.request)
	}
}

func (h *harness) failSends(sends ...runningSend) {
	h.isBlocked = true
	h.performSends(sends...)
	h.isBlocked = false
}

func (h *harness) expectSuccess(sends ...runningSend) {
	for _, send := range sends {
		h.expectError(h.finishCall(send.call)[0].Err, nil)
	}
}

func TestWritesOfOneKeyAreInFlightTogether(t *testing.T) {
	h := newChainHarness(t)
	h.now += 9 * time.Minute
	sends := h.startSends("a", "deleted", "b")
	h.performSends(sends...)
	h.expectSuccess(sends...)
	h.expectEqual("values", h.listValues("key"), "[first a deleted b]")
	h.expectEqual("request count", h.requestCount, 4)
}

func TestBrokenChainIsSentAgainWithoutARead(t *testing.T) {
	h := newChainHarness(t)
	for range 3 {
		h.writeAsOtherClient("key", "other")
	}
	sends := h.startSends("a", "b")
	h.performSends(sends...)
	retry := runningSend{sends[0].call, h.poll(sends[0].call).Request}
	h.expectEqual("writes in the retry", len(retry.request.Writes), 2)
	h.performSends(retry)
	h.expectSuccess(sends...)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[first other other other a b]")
}

func TestTimedOutChainDoesNotUndoAnotherClientsDeletion(t *testing.T) {
	h := newChainHarness(t)
	h.failSends(h.startSends("a", "b", "c")...)
	h.writeAsOtherClient("key", "deleted")
	h.replayReceived()
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[first deleted]")
	h.expectEqual("states", h.listStates(), "[receipted failed failed failed]")
}

func TestDeletionBehindACanceledPutAppliesOnce(t *testing.T) {
	for isReplayed, expected := range []string{"[first deleted]", "[first a deleted]"} {
		h := newChainHarness(t)
		sends := h.startSends("a", "deleted")
		h.failSends(sends...)
		if h.withdraw(sends[0].request.Writes[0].Write.OperationID); isReplayed == 1 {
			h.replayReceived()
		}
		h.restart()
		h.resendFor(time.Minute)
		h.replayReceived()
		h.expectEqual("values", h.listValues("key"), expected)
	}
}

func TestCanceledChainedWriteIsNotFailedWhileItCanApply(t *testing.T) {
	h := newChainHarness(t)
	sends := h.startSends("a", "b")
	h.failSends(sends...)
	canceledID := sends[1].request.Writes[0].Write.OperationID
	h.expectEqual("state", h.withdraw(canceledID).State, outbox.Withdrawn)
	h.resendFor(time.Minute)
	h.expectError(h.cancel(canceledID).Err, nil)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[first a a]")
}

// Behind a request that the server will refuse, every later write would also take two round trips.
func TestNewWriteWaitsUntilAChainIsWholeAgain(t *testing.T) {
	h := newChainHarness(t)
	sends := h.startSends("a", "b", "c")
	h.performSends(sends[1])
	later := h.submit(h.newPut("key", "d"))
	h.expectEqual("the later call waits", h.poll(later).Request == nil, true)
	h.expectEqual("the refused call waits", h.poll(sends[1].call).Request == nil, true)
	h.performSends(sends[0], sends[2])
	h.expectSuccess(append(sends, runningSend{call: later})...)
	h.expectEqual("values", h.listValues("key"), "[first a b c d]")
}

func TestPendingWritesOfOneKeyShareARequest(t *testing.T) {
	h := newChainHarness(t)
	h.failSends(h.startSends("a", "b", "c")...)
	h.requestCount = 0
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[first a b c]")
	h.expectEqual("request count", h.requestCount, 1)
}

func TestWritesBeyondTheRequestLimitShareOne(t *testing.T) {
	for _, policyErr := range []error{nil, errTimeout} {
		h := newChainHarness(t)
		h.config.MaxChainRequests = 2
		h.restart()
		h.handle(outbox.VersionRead{Key: "key", Version: 1})
		sends := h.startSends("a", "b")
		carrier, rider := h.submit(h.newPut("key", "c")), h.submit(h.newPut("key", "d"))
		h.expectEqual("both calls wait", h.poll(carrier).Request == nil && h.poll(rider).Request == nil, true)
		h.performSends(sends[0])
		shared := runningSend{carrier, h.poll(carrier).Request}
		h.expectEqual("writes in the shared request", len(shared.request.Writes), 2)
		h.performSends(sends[1])
		h.policyErr = policyErr
		h.performSends(shared)
		// The end of the call that sent the request does not end the other.
		h.policyErr = nil
		h.expectError(h.finishCall(carrier)[0].Err, policyErr)
		result := h.finishCall(rider)[0]
		h.expectEqual("result of the other call", fmt.Sprint(result.Err, result.IsConfirmed), "<nil> true")
		h.expectEqual("values", h.listValues("key"), "[first a b c d]")
	}
}

func TestWriteBehindAFailedCallStaysUnsent(t *testing.T) {
	h := newChainHarness(t)
	h.isBlocked = true
	h.put("key", "a")
	h.expectEqual("state", h.withdraw(h.put("key", "b").Write.OperationID).State, outbox.Failed)
}

func TestConditionalAndLargeWritesAreNotChained(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		h := newChainHarness(t)
		h.startSends("a")
		next := h.newPut("key", strings.Repeat("x", int(h.config.MaxChainedValueBytes)+1))
		if !isLarge {
			next = h.newPut("key", "b")
			next.IsConditional, next.ExpectedVersion = true, 2
		}
		h.expectEqual("the call waits", h.poll(h.submit(next)).Request == nil, true)
	}
}
func TestBacklogOfEndedCallsDrainsInChains(t *testing.T) {
	h := newChainHarness(t)
	h.isBlocked = true
	for index := range 20 {
		h.put("key", fmt.Sprint(index))
	}
	h.isBlocked, h.requestCount = false, 0
	h.resendFor(time.Minute)
	h.expectEqual("version", len(h.log["key"]), 21)
	h.expectEqual("request count", h.requestCount, 2)
}

// answerUnconfirmed ends send with a response that shows holder, and that is never confirmed.
func (h *harness) answerUnconfirmed(send runningSend, holder protocol.Write) {
	h.commit()
	holders := []outbox.Holder{{Write: holder, Receipt: newReceipt(h.config.Log, &holder), Operation: 7}}
	h.handle(outbox.SendAnswered{Call: send.call, Holders: holders, Refusals: make([]error, len(send.request.Writes))})
	h.handle(outbox.SendFinished{Call: send.call})
	h.commit()
}

// resendAppliedChainedWrite applies version 3 with its chained signature, loses that response, and starts the resend with the ordinary one.
func (h *harness) resendAppliedChainedWrite(shouldRestart bool) runningSend {
	sends := h.startSends("a", "b")
	h.performSends(sends[0])
	h.losesResponses = true
	h.performSends(sends[1])
	if h.losesResponses = false; shouldRestart {
		h.commit()
		h.restart()
	}
	h.now += time.Second
	resend := runningSend{outbox.Background, h.poll(outbox.Background).Request}
	h.expectEqual("the resend has the applied signature", resend.request.Writes[0].Write == h.log["key"][2], false)
	return resend
}

func TestUnconfirmedResponseShowsAnEarlierChainedSignature(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		h := newChainHarness(t)
		resend := h.resendAppliedChainedWrite(shouldRestart)
		h.answerUnconfirmed(resend, h.log["key"][2])
		status, _ := h.FindWrite(resend.request.Writes[0].Write.OperationID)
		h.expectEqual("state, confirmation and operation", fmt.Sprintln(status.State, status.IsConfirmed, status.Operation), "receipted false 7\n")
	}
}

func TestUnconfirmedHolderWithAnUnsentVersionIsNoReceipt(t *testing.T) {
	for _, forgeHolder := range []func(*protocol.Write){
		func(holder *protocol.Write) { holder.Version++ },
		func(holder *protocol.Write) { holder.ValueHash[0]++ },
		func(holder *protocol.Write) { holder.RegistrationVersion++ },
		func(holder *protocol.Write) { holder.Binding.OriginGeneration++ },
	} {
		h := newChainHarness(t)
		resend, holder := h.resendAppliedChainedWrite(false), h.log["key"][2]
		forgeHolder(&holder)
		h.answerUnconfirmed(resend, holder)
		h.expectEqual("states", h.listStates(), "[receipted receipted pending]")
	}
}

func TestInspectionOfASavedLogSavesTheWrite(t *testing.T) {
	h := newChainHarness(t)
	h.refusingReplicas = map[string]protocol.ErrorCode{"a": protocol.CodeForbidden}
	send := h.startSends("a")[0]
	h.performSends(send)
	h.replayReceived()
	inspection := h.poll(send.call).Request
	h.handle(outbox.ReadFinished{Call: send.call, Holders: listHolders(inspection, h.config.Log, h.log, h.prunedVersions), IsSaved: true})
	h.expectEqual("state", h.finishCall(send.call)[0].State, outbox.Saved)
}
