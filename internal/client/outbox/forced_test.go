package outbox_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// startForcedDeletion returns the call of an unsigned deletion of "key", and its forced copy of version 2.
func (h *harness) startForcedDeletion() (outbox.CallID, protocol.Write) {
	deletion := outbox.Mutation{Key: "key", OperationID: h.createOperationID()}
	call := h.submit(deletion)
	h.handle(outbox.DeletionForced{Key: "key", OperationID: deletion.OperationID, Version: 2})
	return call, protocol.Write{
		Key: "key", Version: 2, Tombstone: true, IsForced: true, ReplacedVersion: 1, OperationID: deletion.OperationID, Signer: h.config.Signer, Binding: h.config.Log.Binding,
	}
}

func TestDeletionIsNotSignedAboveItsForcedCopy(t *testing.T) {
	h := newChainHarness(t)
	h.writeAsOtherClient("key", "other")
	h.restart()
	call, forced := h.startForcedDeletion()
	h.log["key"] = append(h.log["key"][:1], forced)
	h.writeAsOtherClient("key", "later")
	result := h.finishCall(call)[0]
	h.expectError(result.Err, nil)
	h.expectEqual("version", result.Write.Version, 2)
	h.expectEqual("entry count", len(h.log["key"]), 3)
}

func TestDeletionPassesAForcedVersionThatAnotherWriteHolds(t *testing.T) {
	h := newChainHarness(t)
	h.restart()
	call, _ := h.startForcedDeletion()
	h.writeAsOtherClient("key", "second")
	h.writeAsOtherClient("key", "third")
	result := h.finishCall(call)[0]
	h.expectError(result.Err, nil)
	h.expectEqual("version", result.Write.Version, len(h.log["key"]))
}

func TestDeletionWithAForcedCopyNeverFails(t *testing.T) {
	h := newChainHarness(t)
	deletion := outbox.Mutation{Key: "key", OperationID: h.createOperationID()}
	call := h.submit(deletion)
	h.expectEqual("the deletion is sent", h.poll(call).Request.Kind, outbox.Send)
	h.handle(outbox.DeletionForced{Key: "key", OperationID: deletion.OperationID, Version: 1000})
	h.handle(outbox.RequestFailed{Call: call, Err: clienterror.ErrUnavailable})
	h.expectError(h.finishCall(call)[0].Err, clienterror.ErrUnknownOutcome)
	h.restart()
	h.writeAsOtherClient("key", "other")
	h.resendFor(time.Minute)
	states := h.listStates()
	h.expectEqual("state", states[len(states)-1], outbox.Superseded)
}
