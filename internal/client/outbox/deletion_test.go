package outbox_test

import (
	"maps"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestCancellationOfALostPutKeepsTheLaterWrites(t *testing.T) {
	for canceledIndex, expected := range []string{"[old b deleted]", "[old a deleted]"} {
		for _, isInterrupted := range []bool{false, true} {
			h := newHarness(t)
			h.writeAsOtherClient("key", "old")
			lost := []protocol.OperationID{h.put("key", "a").Write.OperationID, h.put("key", "b").Write.OperationID}
			h.put("key", "deleted")
			h.migrateKey(1)
			if h.prunedVersions["key"] = 1; isInterrupted {
				h.withdraw(lost[canceledIndex])
				h.restart()
			}
			h.cancel(lost[canceledIndex]) // It has an unknown outcome while an earlier write is pending.
			h.resendFor(time.Minute)
			h.expectError(h.cancel(lost[canceledIndex]).Err, nil)
			h.replayReceived()
			h.expectEqual("values", h.listValues("key"), expected)
		}
	}
}

func TestPutWithoutSpaceFailsNoSecondConditionalDeletion(t *testing.T) {
	h := newHarness(t)
	h.put("key", "old")
	h.isBlocked = true
	for _, value := range []string{"a", "b"} {
		deletion := h.newPut("key", "deleted")
		deletion.IsConditional, deletion.ExpectedVersion = true, h.put("key", value).Write.Version
		h.runCall(deletion)
	}
	h.isBlocked, h.maxRequestBytes, h.oversizeCode = false, 0, protocol.CodeNoSpace
	h.resendFor(time.Minute)
	h.maxRequestBytes = protocol.MaxValueBytes
	h.resendFor(time.Minute)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[old deleted deleted]")
}

func TestBackupFailsNoLostWriteThatMovedDown(t *testing.T) {
	h := newHarness(t)
	canceled, moved := h.put("key", "a").Write.OperationID, h.put("key", "deleted").Write.OperationID
	h.migrateKey(0)
	records, values := maps.Clone(h.records), maps.Clone(h.values)
	h.expectError(h.cancel(canceled).Err, nil)
	h.writeAsOtherClient("key", "other")
	h.records, h.values = records, values
	h.restart()
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[deleted other]")
	status, _ := h.FindWrite(moved)
	h.expectEqual("state", status.State, outbox.Superseded)
}

func TestBackupFailsNoWriteThatMovedUpBehindAReceipt(t *testing.T) {
	h := newHarness(t)
	h.prunedVersions["key"], h.isBlocked = 0, true
	withdrawn, moved := h.put("key", "a").Write.OperationID, h.put("key", "deleted").Write.OperationID
	h.withdraw(withdrawn)
	h.replayReceived()
	h.isBlocked, h.policyErr = false, errTimeout
	h.performRequest(outbox.Background, h.poll(outbox.Background).Request)
	h.commit()
	h.expectEqual("states", h.listStates(), "[receipted pending]")
	records := maps.Clone(h.records)
	h.resendFor(time.Minute)
	h.expectEqual("values", h.listValues("key"), "[a deleted]")
	h.writeAsOtherClient("key", "other")
	h.records = records
	h.restart()
	h.expectEqual("state", h.cancel(moved).State, outbox.Receipted)
}

// The successor makes the receipted write pending again, with the version to which the next one has moved down.
func TestBackupFailsNoWriteThatMovedUpBehindALostReceipt(t *testing.T) {
	h := newHarness(t)
	h.isBlocked = true
	withdrawn := h.put("key", "a").Write.OperationID
	h.put("key", "b")
	moved := h.put("key", "c").Write.OperationID
	h.withdraw(withdrawn)
	h.replayReceived()
	h.isBlocked, h.policyErr = false, errTimeout
	h.performRequest(outbox.Background, h.poll(outbox.Background).Request)
	h.policyErr = nil
	h.migrateKey(1)
	h.prunedVersions["key"] = 0
	h.commit()
	h.expectEqual("states", h.listStates(), "[pending pending pending]")
	records, values := maps.Clone(h.records), maps.Clone(h.values)
	h.resendFor(time.Minute)
	h.writeAsOtherClient("key", "other")
	h.expectEqual("values", h.listValues("key"), "[a b c other]")
	h.records, h.values = records, values
	h.restart()
	h.performRequest(outbox.Background, h.poll(outbox.Background).Request)
	h.expectEqual("state", h.cancel(moved).State, outbox.Receipted)
}
