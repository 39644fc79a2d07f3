package outbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// forcingHarness adds four honest members, which have the servers' log.
type forcingHarness struct {
	*harness
	// offered are the copies that have left the client.
	offered        []protocol.Write
	areMembersDown bool
	// keepsVoidCopies acknowledges a copy that has been offered before, as members do while no head is confirmed.
	keepsVoidCopies bool
	// editResponses, if set, replaces the members' responses.
	editResponses func([]protocol.ForceResponse) []protocol.ForceResponse
}

// newForcingHarness has a log of entry format 2, in which the client has written version 1 of "key".
func newForcingHarness(t *testing.T) *forcingHarness {
	h := &forcingHarness{harness: newHarness(t)}
	h.config.Log.Binding.Nonce, h.config.ForcesDeletions, h.prunedVersions = format2Nonce, true, map[string]uint64{}
	h.restart()
	h.expectError(h.put("key", "first").Err, nil)
	return h
}

// startDeletion starts a call that has a version and has sent it in vain, or one that has neither.
func (h *forcingHarness) startDeletion(isSigned bool) (outbox.CallID, protocol.OperationID) {
	deletion := h.newPut("key", "deleted")
	call := h.submit(deletion)
	if isSigned {
		h.expectEqual("first request", h.poll(call).Request.Kind, outbox.Send)
		h.commit()
		record, _ := h.FindWrite(deletion.OperationID)
		h.received = append(h.received, record.Write)
		h.handle(outbox.RequestFailed{Call: call, Err: errTimeout, IsRetryable: true})
	}
	return call, deletion.OperationID
}

// endCall is the deadline of call.
func (h *forcingHarness) endCall(call outbox.CallID) outbox.Result {
	h.handle(outbox.Detach{Call: call, Cause: errTimeout})
	h.commit()
	return h.handle(outbox.Collect{Call: call}).Results[0]
}

// forceFor performs the rounds that are due within duration.
func (h *forcingHarness) forceFor(duration time.Duration) {
	for deadline := h.now + duration; h.now < deadline; h.commit() {
		polled := h.handle(outbox.PollForcing{})
		for _, round := range polled.Rounds {
			h.answerRound(round)
		}
		if h.now += 10 * time.Millisecond; len(polled.Rounds) == 0 {
			h.now = max(h.now, min(deadline, polled.WakeAt))
		}
		if polled.IsDone {
			h.now = deadline
		}
	}
}

// storeCopy runs the first round of a deletion that is due, and commits its copy without offering it.
func (h *forcingHarness) storeCopy() {
	h.now += h.config.ForceDelay
	h.answerRound(h.handle(outbox.PollForcing{}).Rounds[0])
	h.commit()
}

func (h *forcingHarness) answerRound(round outbox.ForceRound) {
	answer, written := outbox.ForceAnswered{Deletion: round.Deletion, Quorum: 3, VersionSkip: h.config.MinVersionSkip}, h.log[round.Key]
	response := protocol.ForceResponse{KeyState: protocol.KeyState{Version: uint64(len(written)), WriteNonce: h.config.Log.Binding.Nonce}}
	if response.Version > 0 {
		response.IsTombstone, response.IsAcknowledged = written[len(written)-1].ValueHash.IsZero(), round.Copy != nil && (h.isCopyValid(round.Copy) || (h.keepsVoidCopies && slices.Contains(h.offered, *round.Copy)))
	}
	if version := round.Version; 0 < version && version <= response.Version {
		response.HasOperation = written[version-1].OperationID == round.OperationID || (version < response.Version && version <= h.prunedVersions[round.Key])
	}
	if !h.areMembersDown {
		if answer.Responses = slices.Repeat([]protocol.ForceResponse{response}, 4); round.Copy != nil {
			h.offered = append(h.offered, *round.Copy)
		}
	}
	if h.editResponses != nil {
		answer.Responses = h.editResponses(answer.Responses)
	}
	h.handle(answer)
}

func (h *forcingHarness) isCopyValid(forced *protocol.Write) bool {
	written := h.log[forced.Key]
	return len(written) > 0 && uint64(len(written)) < forced.Version && forced.CheckReplacedRecord(&written[len(written)-1]) == nil &&
		forced.Binding.Nonce == h.config.Log.Binding.Nonce && forced.Signer != h.replacedSigner
}

// applyCopies is a provider that applies every copy that it can.
func (h *forcingHarness) applyCopies() {
	for _, forced := range h.offered {
		if h.isCopyValid(&forced) {
			h.log[forced.Key] = appendHolder(h.log[forced.Key], forced)
		}
	}
}

// startSuccessor starts a log with the present state, and without its entries.
func (h *forcingHarness) startSuccessor() {
	h.prunedVersions["key"] = uint64(len(h.log["key"]))
	h.config.Log = outbox.Log{ID: protocol.Hash{2}, Binding: protocol.Binding{Nonce: format2Nonce + 1, OriginGeneration: 1}}
	h.handle(outbox.LogReplaced{Log: h.config.Log, KeepsConfirmedWrites: true})
	h.commit()
}

// expectEntries compares the values of the entries of "key", after the provider has applied all that it can.
func (h *forcingHarness) expectEntries(expected string) {
	h.t.Helper()
	h.applyCopies()
	h.replayReceived()
	var values []string
	for _, write := range slices.Compact(slices.Clone(h.log["key"])) {
		values = append(values, h.contents[write.ValueHash])
	}
	h.expectEqual("entries", values, expected)
}

func (h *forcingHarness) expectState(id protocol.OperationID, expected outbox.State) {
	h.t.Helper()
	status, _ := h.FindWrite(id)
	h.expectEqual("state", status.State, expected)
}
