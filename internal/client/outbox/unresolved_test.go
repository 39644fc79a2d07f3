package outbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// A forced deletion skips up to 2^20 versions, and a migration or pruning removes the entry that proves it.
func TestSearchForARetriedWriteEndsAtManyPrunedVersions(t *testing.T) {
	h := newHarness(t)
	h.handle(outbox.VersionRead{Key: "key"})
	h.poll(h.submit(h.newPut("key", "interrupted")))
	h.commit()
	for range 1000 {
		h.writeAsOtherClient("key", "other")
	}
	h.restart()
	h.resendFor(100 * time.Millisecond) // at most 10 requests
	h.expectEqual("states", h.listStates(), "[superseded]")
}

func TestWriteOfAReplacedOwnerKeyIsWithdrawn(t *testing.T) {
	h := newHarness(t)
	h.replacedSigner = h.config.Signer
	h.expectError(h.put("key", "old key").Err, outbox.ErrWithdrawn)
	h.expectEqual("states", h.listStates(), "[withdrawn]")
}

func TestPendingWriteOfAReplacedOwnerKeyBlocksNoWriteOfTheNextKey(t *testing.T) {
	for pendingCount := 1; pendingCount <= 2; pendingCount++ {
		h := newHarness(t)
		h.isBlocked = true
		for index := range pendingCount {
			h.put("key", fmt.Sprint("old key ", index))
		}
		h.isBlocked, h.replacedSigner, h.config.Signer = false, h.config.Signer, protocol.PublicKey{2}
		h.restart()
		h.expectError(h.put("key", "next key").Err, nil)
		h.resendFor(time.Minute)
		h.replayReceived()
		h.expectEqual("values", h.listValues("key"), "[next key]")
	}
}

func TestChainOfAReplacedOwnerKeyBlocksNoWriteOfTheNextKey(t *testing.T) {
	h := newChainHarness(t)
	h.failSends(h.startSends("a", "b", "c")...)
	h.replacedSigner, h.config.Signer = h.config.Signer, protocol.PublicKey{2}
	h.restart()
	h.expectError(h.put("key", "next key").Err, nil)
	h.resendFor(time.Minute)
	h.replayReceived()
	h.expectEqual("values", h.listValues("key"), "[first next key]")
	h.expectEqual("states", h.listStates(), "[receipted failed failed failed receipted]")
}

// Only a pending deletion is forced by a later run, so a provider could otherwise veto it with a refusal.
func TestNoRefusalWithdrawsAStoredDeletion(t *testing.T) {
	for _, code := range []protocol.ErrorCode{protocol.CodeForbidden, protocol.CodeTooLarge} {
		h := newHarness(t)
		h.put("key", "stolen")
		deletion := h.newPut("key", "")
		deletion.Value, deletion.ValueHash, h.isBlocked = nil, protocol.Hash{}, true
		h.runCall(deletion)
		h.isBlocked, h.refusingReplicas = false, map[string]protocol.ErrorCode{"a": code, "b": code, "c": code}
		h.restart()
		h.resendFor(5 * time.Second)
		h.expectEqual("states", h.listStates(), "[receipted pending]")
		maxRequestBytes := h.maxRequestBytes
		h.maxRequestBytes, h.requestCount = -1, 0 // Every request is refused with 413.
		h.restart()
		h.resendFor(time.Minute)
		h.expectEqual("states after refused requests", h.listStates(), "[receipted pending]")
		h.expectEqual("fewer than 50 requests in a minute", h.requestCount < 50, true)
		h.maxRequestBytes, h.refusingReplicas, h.replacedSigner, h.config.Signer = maxRequestBytes, nil, h.config.Signer, protocol.PublicKey{2}
		h.restart()
		h.resendFor(time.Minute)
		h.expectEqual("states with the next owner key", h.listStates(), "[receipted withdrawn]")
	}
}
