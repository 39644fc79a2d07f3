package outbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

func (h *harness) replaceLog(event outbox.LogReplaced) {
	h.config.Log = event.Log
	h.handle(event)
	h.commit()
}

// migrateKey starts a successor with a write nonce and the first keptCount versions of "key".
func (h *harness) migrateKey(keptCount int) {
	h.log["key"] = h.log["key"][:keptCount]
	h.replaceLog(outbox.LogReplaced{Log: newLog(h.config.Log.Binding.Nonce+1, true)})
}

func TestOutboxMatchesItsModelWithWriteNonces(t *testing.T) { checkModelSeeds(t, true) }

func TestLostWritesAreRestoredOnce(t *testing.T) {
	for keptCount := range 4 {
		h := newHarness(t)
		h.put("key", "a")
		h.put("key", "b")
		h.put("key", "deleted")
		for range 2 {
			h.migrateKey(keptCount)
			h.restart()
			h.resendFor(time.Minute)
			h.replayReceived()
			h.expectEqual("values", h.listValues("key"), "[a b deleted]")
			h.expectEqual("states", h.listStates(), "[receipted receipted receipted]")
		}
	}
}

func TestLostWriteDoesNotReplaceAWriteOfASuccessor(t *testing.T) {
	for laterMigrationCount := range 2 {
		h := newHarness(t)
		h.writeAsOtherClient("key", "lost")
		h.put("key", "a")
		h.put("key", "b")
		h.migrateKey(0)
		h.writeAsOtherClient("key", "deleted")
		for range laterMigrationCount {
			h.migrateKey(1)
		}
		h.resendFor(time.Minute)
		h.expectEqual("values", h.listValues("key"), "[deleted]")
		h.expectEqual("states", h.listStates(), "[failed failed]")
		h.expectError(h.put("key", "new").Err, nil)
	}
}

func TestLostDeletionFollowsAWriteThatAnotherClientRestored(t *testing.T) {
	writer, revoker := newHarness(t), newHarness(t)
	revoker.log, revoker.contents = writer.log, writer.contents
	revoker.idCount = 1000 // It needs other operation IDs.
	writer.put("key", "stolen")
	revoker.put("key", "deleted")
	writer.migrateKey(0)
	revoker.migrateKey(0)
	for _, h := range []*harness{revoker, writer, revoker} {
		h.resendFor(time.Minute)
	}
	writer.expectEqual("values", writer.listValues("key"), "[stolen deleted]")
}

func TestReplayedLaterWriteGivesALostWriteNoReceipt(t *testing.T) {
	for _, hasNonce := range []bool{true, false} {
		t.Run(fmt.Sprint("hasNonce=", hasNonce), func(t *testing.T) {
			h := newHarness(t)
			h.put("key", "a")
			h.put("key", "b")
			h.log["key"] = nil
			h.replaceLog(outbox.LogReplaced{Log: newLog(1, hasNonce)})
			h.writeAsOtherClient("key", "deleted")
			h.replayReceived()
			h.refusingReplicas = map[string]protocol.ErrorCode{"a": protocol.CodeConflict, "b": protocol.CodeConflict, "c": protocol.CodeConflict}
			h.resendFor(time.Minute)
			if states := h.listStates(); states[0] == outbox.Receipted {
				t.Errorf("the states are %v, but the log has %v", states, h.listValues("key"))
			}
		})
	}
}

func TestWritesWithoutAReceiptFollowEachOtherOnASuccessor(t *testing.T) {
	h, _ := startWithBlockedWrites(t, "new", "deleted")
	h.migrateKey(1)
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[old new deleted]")
}

func TestMigratedUnconfirmedWriteGivesItsConfirmedPredecessorAReceipt(t *testing.T) {
	h := newHarness(t)
	h.put("key", "confirmed")
	h.policyErr = errTimeout
	h.put("key", "unconfirmed")
	h.policyErr = nil
	h.migrateKey(2)
	h.refusingReplicas = map[string]protocol.ErrorCode{"a": protocol.CodeConflict, "b": protocol.CodeConflict, "c": protocol.CodeConflict}
	h.resendFor(time.Minute)
	h.expectEqual("states", h.listStates(), "[receipted receipted]")
}

func TestMigratedWithdrawnWriteGivesItsConfirmedPredecessorAReceipt(t *testing.T) {
	h := newHarness(t)
	h.put("key", "confirmed")
	h.put("key", "canceled")
	h.migrateKey(2)
	status := h.withdraw(h.log["key"][1].OperationID)
	h.expectEqual("state of the canceled write", status.State, "withdrawn")
	h.commit()
	h.refusingReplicas = map[string]protocol.ErrorCode{"a": protocol.CodeConflict, "b": protocol.CodeConflict, "c": protocol.CodeConflict}
	h.resendFor(time.Minute)
	h.expectEqual("states", h.listStates(), "[receipted receipted]")
}

func TestRevokedSignerStopsNoWriteOfAnother(t *testing.T) {
	h := newHarness(t)
	h.isBlocked = true
	h.put("demo/key", "deleted")
	h.writeAsOtherClient("_publishers/demo", "publisher")
	h.config.Signer, h.config.SignerHash, h.config.IsOwner = protocol.PublicKey{2}, h.log["_publishers/demo"][0].ValueHash, false
	h.restart()
	h.put("demo/key", "later")
	h.writeAsOtherClient("_publishers/demo", "deleted")
	h.migrateKey(0)
	h.resendFor(time.Second)
	h.expectEqual("states", h.listStates(), "[pending pending]")
}

// Only the original of a copied store can have moved the second write down to version 1, whose entry the successor lacks.
func TestSharedLoadDoesNotSupersedeAWriteAboveAMissingVersion(t *testing.T) {
	for isShared, expected := range map[bool]string{true: "[superseded failed]", false: "[superseded superseded]"} {
		t.Run(fmt.Sprint("isShared=", isShared), func(t *testing.T) {
			h := newHarness(t)
			h.put("key", "lost")
			h.isBlocked = true
			h.put("key", "sent")
			if h.isBlocked = false; !isShared {
				h.restart()
			}
			h.handle(outbox.Load{Records: h.listRecords(), IsShared: true})
			h.migrateKey(0)
			h.writeAsOtherClient("key", "first")
			h.writeAsOtherClient("key", "second")
			h.resendFor(time.Minute)
			h.expectEqual("states", h.listStates(), expected)
		})
	}
}

// A conditional write expects a pending put. A migration loses that put, and another client takes its version in the successor.
func TestConditionalWriteFailsOverAnotherWriteOfASuccessor(t *testing.T) {
	h := newHarness(t)
	h.isBlocked = true
	conditional := h.newPut("key", "conditional")
	conditional.IsConditional, conditional.ExpectedVersion = true, h.put("key", "lost").Write.Version
	call := h.submit(conditional)
	h.poll(call)
	h.handle(outbox.RequestFailed{Call: call, Err: errTimeout, IsRetryable: true})
	h.isBlocked = false
	h.migrateKey(0)
	h.writeAsOtherClient("key", "other")
	result := h.finishCall(call)[0]
	h.expectError(result.Err, clienterror.ErrConflict)
	h.expectEqual("state", result.State, outbox.Failed)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[other]")
}
