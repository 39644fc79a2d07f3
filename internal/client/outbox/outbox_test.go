package outbox_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// startWithBlockedWrites returns a restarted client whose key has the value "old", and whose later writes of values have all timed out.
func startWithBlockedWrites(t *testing.T, values ...string) (h *harness, results []outbox.Result) {
	h = newHarness(t)
	h.writeAsOtherClient("key", "old")
	h.isBlocked = true
	for index, value := range values {
		results = append(results, h.put("key", value))
		h.expectError(results[index].Err, clienterror.ErrUnknownOutcome)
		h.expectEqual("version", results[index].Write.Version, index+2)
		h.restart()
	}
	h.isBlocked = false
	return h, results
}

func TestDeletionFollowsATimedOutPutEvenWithoutTheSigningKey(t *testing.T) {
	h, _ := startWithBlockedWrites(t, "new", "deleted")
	h.config.Signer = protocol.PublicKey{}
	h.restart()
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[old new deleted]")
	h.expectEqual("states", h.listStates(), "[receipted receipted]")
}

func TestTimedOutPutsDoNotUndoAnotherClientsDeletion(t *testing.T) {
	h, _ := startWithBlockedWrites(t, "first", "second")
	h.writeAsOtherClient("key", "deleted")
	h.resendFor(time.Minute)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[old deleted]")
	h.expectEqual("states", h.listStates(), "[failed failed]")
}

func TestNewWriteSendsTheEarlierOnesOfItsKeyFirst(t *testing.T) {
	h, _ := startWithBlockedWrites(t, "first", "second")
	h.expectError(h.put("key", "deleted").Err, nil)
	h.expectEqual("values", h.listValues("key"), "[old first second deleted]")
}

func TestConditionIsEvaluatedAfterThePendingWrites(t *testing.T) {
	for expectedVersion, expectedErr := range []error{clienterror.ErrConflict, clienterror.ErrConflict, nil, clienterror.ErrConflict} {
		h, _ := startWithBlockedWrites(t, "pending")
		mutation := h.newPut("key", "conditional")
		mutation.IsConditional, mutation.ExpectedVersion = true, uint64(expectedVersion)
		h.expectError(h.runCall(mutation)[0].Err, expectedErr)
		h.resendFor(time.Minute)
		h.expectEqual("value of version 2", h.listValues("key")[1], "pending")
		h.expectEqual("the conditional write is applied", slices.Contains(h.listValues("key"), "conditional"), expectedErr == nil)
	}
}

func TestWriteBehindAWithdrawnOneAppliesInEitherCase(t *testing.T) {
	for replayCount, expected := range [][2]string{{"[old deleted]", "[failed receipted]"}, {"[old new deleted]", "[receipted receipted]"}} {
		h, results := startWithBlockedWrites(t, "new", "deleted")
		status := h.withdraw(results[0].Write.OperationID)
		h.expectEqual("state", status.State, outbox.Withdrawn)
		h.commit()
		if h.restart(); replayCount > 0 {
			h.replayReceived()
		}
		h.resendFor(time.Minute)
		h.expectEqual("values", h.listValues("key"), expected[0])
		h.expectEqual("states", h.listStates(), expected[1])
	}
}

func TestWithdrawingAnUnsentWriteFailsIt(t *testing.T) {
	h, results := startWithBlockedWrites(t, "first", "second", "third")
	status := h.withdraw(results[1].Write.OperationID)
	h.expectEqual("state of a restored write before a read", status.State, outbox.Withdrawn)
	status = h.cancel(results[1].Write.OperationID)
	h.expectEqual("state", status.State, outbox.Failed)
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[old first third]")
}

func TestOnlyTheWriteThatIsTooLargeIsWithdrawn(t *testing.T) {
	for _, timesOutFirst := range []bool{false, true} {
		h := newHarness(t)
		h.maxRequestBytes, h.isBlocked = 1<<20, timesOutFirst
		medium := strings.Repeat("x", 600<<10)
		results := h.runCall(h.newPut("a", "small"), h.newPut("large", strings.Repeat("x", 2<<20)), h.newPut("b", medium), h.newPut("c", medium))
		if h.isBlocked = false; !timesOutFirst {
			for index, expected := range []error{nil, outbox.ErrWithdrawn, nil, nil} {
				h.expectError(results[index].Err, expected)
			}
		}
		h.restart()
		h.resendFor(time.Second)
		h.expectEqual("states", h.listStates(), "[receipted withdrawn receipted receipted]")
		h.expectEqual("version of the next write", h.put("large", "small").Write.Version, 1)
		h.expectEqual("state of the superseded write", h.listStates()[1], outbox.Failed)
	}
}

func TestRefusalOfOneWriteFailsOver(t *testing.T) {
	for _, code := range []protocol.ErrorCode{protocol.CodePruned, protocol.CodeForbidden, protocol.CodeUnavailable} {
		h := newHarness(t)
		h.put("key", "first")
		h.writeAsOtherClient("key", "second")
		h.writeAsOtherClient("key", "third")
		h.refusingReplicas = map[string]protocol.ErrorCode{"a": code, "b": code}
		h.expectError(h.put("key", "fourth").Err, nil)
		h.expectEqual("values", h.listValues("key"), "[first second third fourth]")
		h.expectEqual("the call backed off", h.now >= h.config.MinResendDelay, false)
	}
}

func TestRefusalByEveryReplicaLeavesTheOutcomeUnknown(t *testing.T) {
	h := newHarness(t)
	h.refusingReplicas = map[string]protocol.ErrorCode{"a": protocol.CodePruned, "b": protocol.CodePruned, "c": protocol.CodePruned}
	h.expectError(h.put("key", "value").Err, clienterror.ErrUnknownOutcome)
	h.expectEqual("request count", h.requestCount, 3)
	h.resendFor(time.Minute)
	h.expectEqual("the retries back off", h.requestCount < 20, true)
	h.expectEqual("states", h.listStates(), "[pending]")
	h.writeAsOtherClient("key", "first")
	h.writeAsOtherClient("key", "second")
	h.resendFor(time.Minute)
	h.expectEqual("states", h.listStates(), "[superseded]")
}

func TestConcurrentPutsShareTheNextRequest(t *testing.T) {
	h := newHarness(t)
	h.handle(outbox.VersionRead{Key: "key"})
	first := h.submit(h.newPut("key", "0"))
	inFlight := h.poll(first).Request
	var later []outbox.CallID
	for _, value := range []string{"1", "2", "3"} {
		later = append(later, h.submit(h.newPut("key", value)))
		h.expectEqual("a request starts during another", h.poll(later[len(later)-1]).Request != nil, false)
	}
	h.handle(outbox.Detach{Call: later[1], Cause: errTimeout})
	h.expectEqual("state of a mutation that timed out unsigned", h.finishCall(later[1])[0].State, "")
	h.performRequest(first, inFlight)
	h.finishCall(later[0])
	h.finishCall(later[2])
	h.expectEqual("values", h.listValues("key"), "[0 1 3]")
	h.expectEqual("request count for one key", h.requestCount, 3)

	// Only puts of different keys share a request.
	h.isBlocked = true
	for _, key := range []string{"a", "b", "c"} {
		h.put(key, "value")
	}
	h.isBlocked, h.requestCount = false, 0
	h.resendFor(time.Minute)
	h.expectEqual("pending writes", slices.Contains(h.listStates(), outbox.Pending), false)
	h.expectEqual("request count for three keys", h.requestCount, 1)
}

func TestEachCallGetsTheResultOfItsOwnConfirmationPolicy(t *testing.T) {
	h := newHarness(t)
	relaxed, strict := h.submit(h.newPut("key", "0")), h.submit(h.newPut("key", "1"))
	h.expectError(h.finishCall(relaxed)[0].Err, nil)
	h.expectEqual("values", h.listValues("key"), "[0]")
	h.policyErr = clienterror.ErrUnconfirmed
	result := h.finishCall(strict)[0]
	h.expectError(result.Err, clienterror.ErrUnknownOutcome)
	h.expectError(result.Err, clienterror.ErrUnconfirmed)
	h.expectEqual("state", result.State, outbox.Receipted)
}

func TestSuccessorLogGetsTheWritesAgainAndAGapBlocksNothing(t *testing.T) {
	h := newHarness(t)
	h.writeAsOtherClient("gap", "lost")
	for _, value := range []string{"first", "second"} {
		h.runCall(h.newPut("key", value), h.newPut("gap", value))
	}
	clear(h.log)
	h.replaceLog(outbox.LogReplaced{Log: newLog(1, false)})
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[first second]")
	h.expectEqual("states", h.listStates(), "[receipted pending receipted pending]")
	h.expectError(h.put("gap", "deleted").Err, nil)
	h.expectEqual("values", h.listValues("gap"), "[deleted]")
}

func TestFinishedWritesNeverFillTheOutbox(t *testing.T) {
	h := newHarness(t)
	h.config.MaxBytes, h.maxRequestBytes = 5000, 1000
	h.restart()
	for index := range 5 {
		h.expectError(h.put(fmt.Sprint(index), strings.Repeat("x", 1500)).Err, outbox.ErrWithdrawn)
	}
	h.expectError(h.put("key", strings.Repeat("x", 5000)).Err, clienterror.ErrOutboxFull)
	h.expectEqual("stored value count", len(h.values), 2)
}

func TestWritesApplyInOrderOrAreReportedUnderRandomFaults(t *testing.T) {
	for seed := range uint64(300) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		h.maxRequestBytes = 100
		var results []outbox.Result
		for index := range 30 {
			switch h.isBlocked, h.losesResponses = random.IntN(2) == 0, random.IntN(4) == 0; random.IntN(10) {
			case 0:
				h.writeAsOtherClient("key", "other")
			case 1:
				h.restart()
			case 2:
				h.replayReceived()
			case 3:
				h.resendFor(time.Duration(random.IntN(50)) * time.Millisecond)
			case 4:
				if len(results) > 0 {
					h.withdraw(results[max(0, len(results)-1-random.IntN(3))].Write.OperationID)
					h.commit()
				}
			default:
				results = append(results, h.put("key", fmt.Sprintf("%02d%s", index, strings.Repeat(" ", random.IntN(110)))))
			}
		}
		h.isBlocked, h.losesResponses = false, false
		h.resendFor(time.Minute)
		h.replayReceived()
		applied := slices.DeleteFunc(h.listValues("key"), func(value string) bool { return value == "other" })
		if !slices.IsSorted(applied) || len(slices.Compact(slices.Clone(applied))) != len(applied) {
			t.Fatalf("seed %d: the writes applied in the order %v", seed, strings.Fields(strings.Join(applied, " ")))
		}
		for _, result := range results {
			status, _ := h.FindWrite(result.Write.OperationID)
			isApplied := slices.Contains(applied, h.contents[result.Write.ValueHash])
			isUnknown := status.State == outbox.Withdrawn || status.State == outbox.Superseded
			if !isUnknown && status.State != map[bool]outbox.State{true: outbox.Receipted, false: outbox.Failed}[isApplied] {
				t.Fatalf("seed %d: write %.2s is %q; applied is %t", seed, h.contents[result.Write.ValueHash], status.State, isApplied)
			}
		}
	}
}

func TestBacklogOfOneKeyDrainsWithLinearlyManyWakeups(t *testing.T) {
	const callCount = 16 * protocol.MaxRequestWrites
	h := newHarness(t)
	var calls []outbox.CallID
	for range callCount {
		calls = append(calls, h.submit(h.newPut("key", "value")))
	}
	// Like a driver, it advances a call that waits only after an effect wakes it.
	h.woken = calls[:1:1]
	for index := 0; index < len(h.woken); index++ { //nolint:intrange // The loop appends to h.woken.
		for request := h.poll(h.woken[index]).Request; request != nil; request = h.poll(h.woken[index]).Request {
			h.performRequest(h.woken[index], request)
		}
		h.commit()
	}
	h.expectEqual("applied writes", len(h.log["key"]), callCount)
	if len(h.woken) > 5*callCount {
		t.Errorf("%d calls were woken %d times", callCount, len(h.woken))
	}
}
