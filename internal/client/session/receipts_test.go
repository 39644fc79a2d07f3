package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// provePadded returns a proof of the served log with a cut at every entry.
func (h *harness) provePadded() protocol.RangeProof {
	var positions []uint64
	for position := range h.served.Size() {
		positions = append(positions, position)
	}
	return h.served.Prove(h.served.Size(), positions...)
}

func (h *harness) appendTicks(tickCount int) {
	for range tickCount {
		h.served.AppendTick(protocol.Hash{})
	}
}

// deleteUnconfirmed deletes keys in one request, whose response has a padded proof.
func (h *harness) deleteUnconfirmed(keys ...string) {
	call, err := h.StartCall(h.now, session.PolicyWait, true)
	expectError(h.t, err, nil)
	request, response := protocol.WriteRequest{Views: call.Views.List()}, protocol.WriteResponse{}
	for _, key := range keys {
		holder := &protocol.IndexedEntry{Index: h.served.Size()}
		holder.Entry = h.served.AppendWrite(h.served.NewWrite("owner", key, nil))
		request.Writes = append(request.Writes, protocol.WriteWithValue{Write: *holder.Entry.Write})
		response.Results = append(response.Results, protocol.WriteResult{Holder: holder})
	}
	response.Checkpoint = h.served.AppendTick(protocol.Hash{})
	response.Proof = h.provePadded()
	call.VerifyWrite(&request, &response, nil)
	expectError(h.t, h.ReceiveResponse(h.now, call), nil)
}

// takeOfferedReceipts returns the receipts of the oldest report.
func (h *harness) takeOfferedReceipts() []protocol.Observation {
	return h.decodeReceipts(h.takeReport())
}

func (h *harness) expectNarrowReceipts(expectedKeys ...string) {
	h.t.Helper()
	var keys []string
	for _, observation := range h.takeOfferedReceipts() {
		_, err := h.log.VerifyObservation(&observation)
		expectError(h.t, err, nil)
		expectEqual(h.t, fmt.Sprint("the bound on ", len(observation.Proof.Cuts), " cuts"), len(observation.Proof.Cuts) <= 3, true)
		keys = append(keys, observation.Key)
	}
	expectEqual(h.t, "keys", fmt.Sprint(keys), fmt.Sprint(expectedKeys))
}

func TestEachWriteOfABatchKeepsANarrowReceipt(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.appendTicks(200)
	h.deleteUnconfirmed("first", "second")
	h.expectNarrowReceipts("first", "second")
}

func TestRejectedResponseKeepsNarrowReceipts(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.appendTicks(200)
	call, err := h.StartCall(h.now, session.PolicyWait, false)
	expectError(t, err, nil)
	request := call.NewReadRequest(protocol.Hash{}, []protocol.KeyQuery{{Key: "key"}})
	response := h.served.Read(&request)
	response.Proof, response.Results[0].Value = h.provePadded(), []byte("unexpected")
	call.VerifyRead(&request, response, nil)
	expectError(t, h.ReceiveResponse(h.now, call), clienterror.ErrRejected)
	h.expectNarrowReceipts("key")
}

func TestCallsNeedAConfirmationAtTheReceiptLimit(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.config.Limits.MaxKeptReceipts = 1
	for _, expected := range []string{"unconfirmed", "failed"} {
		call := h.readKey(session.PolicyWait, expected)
		expectEqual(t, "offered keys", fmt.Sprint(h.listOfferedKeys(h.answerReport())), "[unconfirmed]")
		if h.collectRequests().QueryStatus {
			h.answerStatusQuery(session.LogFacts{}, nil)
		}
		expectEqual(t, "outcome", describeOutcome(call), expected)
	}
	h.readConfirmed()
	expectEqual(t, "outcome afterwards", describeOutcome(h.readKey(session.PolicyBackground, "key")), "unconfirmed")
}

// A provider can give a deletion a higher index, on one hidden branch, than a later read on another.
// An honest one assigns such indexes if the read came first, so they must not convict (journal/signing-last.md).
func TestReadBelowAnUnconfirmedWriteIsNoEvidence(t *testing.T) {
	publisher, reader := newHarness(t, manualConfig), newHarness(t, manualConfig)
	publisher.appendTicks(10)
	publisher.deleteUnconfirmed("key")
	reader.readKey(session.PolicyWait, "key")
	if reader.takeOfferedReceipts()[0].Contradicts(&publisher.takeOfferedReceipts()[0]) {
		t.Error("the receipt of a read contradicts that of a deletion with a higher index")
	}
}

func TestReceiptIsOfferedUntilTheAggregatorsInForceHaveIt(t *testing.T) {
	failUploads := func(h *harness) { h.answerReport(protocol.ViewUnknown) }
	for name, test := range map[string]struct {
		finishQuery  func(*harness)
		expectedKeys string
	}{
		"uploaded":                        {func(h *harness) { h.answerReport(unknownQuorum...) }, "[second]"},
		"failed upload":                   {failUploads, "[first second]"},
		"failed upload after a violation": {func(h *harness) { h.RecordViolation("fork"); failUploads(h) }, "[first second]"},
		"later configuration": {func(h *harness) {
			h.answerReport(unknownQuorum...)
			h.answerStatusQuery(session.LogFacts{}, nil)
			current := h.genesis.Log
			current.Sequence = 1
			h.UpdateLog(h.now, h.GetLog().Merge(session.LogFacts{}, []protocol.LogConfiguration{current}))
		}, "[first second]"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, session.Config{ManualAttestation: true, ContinueAfterViolation: true})
			h.readKey(session.PolicyWait, "first")
			if test.finishQuery(h); h.collectRequests().QueryStatus {
				h.answerStatusQuery(session.LogFacts{}, nil)
			}
			h.advanceClock(200 * time.Millisecond)
			h.readKey(session.PolicyWait, "second")
			h.advanceClock(protocol.ViewQueryDeadline)
			expectEqual(t, "offered keys", fmt.Sprint(h.listOfferedKeys(h.answerReport())), test.expectedKeys)
		})
	}
}

// The evidence behind a violation may name no key, and the receipt is then the only proof of the stale read.
func TestCoveredAttestationKeepsItsRefusedReceiptsAfterAViolation(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readKey(session.PolicyBackground, "key")
	h.RecordViolation("fork")
	delivery := h.sealSession()[0]
	acknowledgments := make([]session.Acknowledgment, 3)
	for member := range acknowledgments {
		acknowledgments[member] = session.Acknowledgment{Aggregator: getAggregatorKey(member).Public(), Statuses: []protocol.ViewStatus{protocol.ViewConflicting}}
		session.MarkUploadFailed(&acknowledgments[member])
	}
	delivery.ReceiveAcknowledgments(acknowledgments)
	h.FinishDelivery(h.now, delivery)
	expectEqual(t, "IsCovered", delivery.IsCovered, true)
	expectEqual(t, "stored attestations", len(h.ListAttestations()), 1)
}
