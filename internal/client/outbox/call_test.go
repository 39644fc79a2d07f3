package outbox_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestCancellationCopiesTheCurrentValue(t *testing.T) {
	h, results := startWithBlockedWrites(t, "canceled")
	h.expectError(h.cancel(results[0].Write.OperationID).Err, nil)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[old old]")
	h.expectEqual("states", h.listStates(), "[failed receipted]")
	h.expectError(h.cancel(h.log["key"][1].OperationID).Err, clienterror.ErrConflict)
	h.expectError(h.cancel(h.createOperationID()).Err, clienterror.ErrNotFound)
}

func TestConditionalDeletionAppliesBehindAPutWithoutSpace(t *testing.T) {
	for _, expectedVersion := range []uint64{1, 2} {
		h := newHarness(t)
		h.put("key", "old")
		h.maxRequestBytes, h.oversizeCode = 0, protocol.CodeNoSpace
		h.expectEqual("state", h.put("key", "refused").State, outbox.Pending)
		deletion := h.newPut("key", "deleted")
		deletion.IsConditional, deletion.ExpectedVersion = true, expectedVersion
		h.expectError(h.runCall(deletion)[0].Err, nil)
		h.replayReceived()
		h.expectEqual("values", h.listValues("key"), "[old deleted]")
		h.expectEqual("states", h.listStates(), "[receipted failed receipted]")
	}
}

func TestConfirmedWriteKeepsItsReceiptInASuccessor(t *testing.T) {
	for _, isConfirmedLate := range []bool{false, true} {
		h := newHarness(t)
		if isConfirmedLate {
			h.policyErr = clienterror.ErrUnconfirmed
		}
		h.handle(outbox.OperationsConfirmed{Operation: h.put("key", "first").Operation})
		h.commit()
		h.writeAsOtherClient("key", "second")
		h.restart()
		h.replaceLog(outbox.LogReplaced{Log: newLog(1, true), KeepsConfirmedWrites: true})
		h.resendFor(time.Minute)
		h.expectEqual("states", h.listStates(), "[receipted]")
		h.handle(outbox.Progress{SavedSize: 1})
		h.commit()
		h.expectEqual("states", h.listStates(), "[saved]")
		h.handle(outbox.Progress{SavedSize: 1, ConsistentSize: 1})
		h.commit()
		h.expectEqual("stored value count", len(h.values), 0)
	}
}

func TestWriteThatAnEarlierLogSavedIsSaved(t *testing.T) {
	for _, replaced := range []outbox.LogReplaced{{SavedSize: 2}, {KeepsConfirmedWrites: true}, {}} {
		h := newHarness(t)
		deletion := h.put("key", "deleted")
		replaced.Log = newLog(1, true)
		if h.replaceLog(replaced); replaced.SavedSize == 0 {
			h.handle(outbox.PreviousReceiptSaved{OperationID: deletion.Write.OperationID, Receipt: deletion.Receipt})
		}
		h.resendFor(time.Minute)
		status, _ := h.FindWrite(deletion.Write.OperationID)
		h.expectEqual("state", status.State, outbox.Saved)
	}
}

func TestSearchForARetriedWriteCoversEveryRetainedVersion(t *testing.T) {
	for _, expected := range []outbox.State{outbox.Receipted, outbox.Failed, outbox.Superseded} {
		h := newHarness(t)
		clear(h.prunedVersions)
		h.handle(outbox.VersionRead{Key: "key"})
		for range 40 {
			h.writeAsOtherClient("key", "concurrent")
		}
		call := h.submit(h.newPut("key", "retried"))
		request := h.poll(call).Request
		h.commit()
		backup := maps.Clone(h.records)
		if expected == outbox.Receipted {
			h.performRequest(call, request)
			h.expectEqual("version", h.finishCall(call)[0].Write.Version, 41)
		}
		if h.writeAsOtherClient("key", "later"); expected == outbox.Superseded {
			h.prunedVersions["key"] = 3
		}
		h.records = backup
		h.restart()
		h.expectError(h.put("key", "deleted").Err, nil)
		h.expectEqual("states during the search", h.listStates(), "[pending receipted]")
		h.restart()
		h.resendFor(time.Minute)
		h.expectEqual("state", h.listStates()[0], expected)
	}
}

func TestClientsOfOneStoreCompleteEachOthersCalls(t *testing.T) {
	for _, expectedErr := range []error{nil, outbox.ErrWithdrawn, clienterror.ErrConflict, clienterror.ErrUnknownOutcome} {
		first, second := newHarness(t), newHarness(t)
		second.records, second.values, second.log, second.contents = first.records, first.values, first.log, first.contents
		first.handle(outbox.VersionRead{Key: "key"})
		call := first.submit(first.newPut("key", "value"))
		id := first.poll(call).Request.Writes[0].Write.OperationID
		first.commit()
		first.handle(outbox.RequestFailed{Call: call, Err: errTimeout, IsRetryable: true})
		switch second.handle(outbox.Load{Records: second.listRecords(), IsShared: true}); {
		case errors.Is(expectedErr, outbox.ErrWithdrawn):
			second.withdraw(id)
		case errors.Is(expectedErr, clienterror.ErrConflict):
			second.writeAsOtherClient("key", "other")
		case expectedErr != nil:
			second.policyErr = clienterror.ErrUnconfirmed
		}
		second.resendFor(time.Minute)
		first.handle(outbox.Load{Records: first.listRecords(), IsShared: true})
		first.expectError(first.finishCall(call)[0].Err, expectedErr)
		first.expectEqual("request count", first.requestCount, 0)
	}
}

func TestRepeatedSendsEndACall(t *testing.T) {
	h := newHarness(t)
	h.refusingReplicas = map[string]protocol.ErrorCode{"a": protocol.CodeUnavailable, "b": protocol.CodeUnavailable, "c": protocol.CodeUnavailable}
	h.handle(outbox.Submit{Call: 1, Mutations: []outbox.Mutation{h.newPut("key", "value")}, RepeatTimeout: time.Second})
	h.expectError(h.finishCall(1)[0].Err, clienterror.ErrUnavailable)
}

func TestSuspensionAgesTheKnownVersions(t *testing.T) {
	h := newHarness(t)
	h.put("key", "first")
	h.now += time.Millisecond
	h.handle(outbox.ClockSuspended{})
	h.expectEqual("request kind", h.poll(h.submit(h.newPut("key", "second"))).Request.Kind, outbox.Read)
}

func TestFinishedAndArchivedWritesAreBounded(t *testing.T) {
	h := newHarness(t)
	h.config.MaxFinishedWrites, h.config.MaxArchivedWrites, h.config.MaxKnownVersions, h.maxRequestBytes = 2, 3, 4, 10
	h.restart()
	for index := range 8 {
		h.expectError(h.put(fmt.Sprint(index), strings.Repeat("x", 20)).Err, outbox.ErrWithdrawn)
		h.expectError(h.put(fmt.Sprint(index), "small").Err, nil)
	}
	h.expectEqual("stored record count", len(h.records), 8+2+3)
}
