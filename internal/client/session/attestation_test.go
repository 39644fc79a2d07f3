package session_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRelayCoversOnlyAMatchedQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		status    protocol.ViewStatus
		sequence  uint64
		epochs    []uint64
		isCovered bool
	}{
		"quorum":                {protocol.ViewMatched, 0, []uint64{1, 2, 2}, true},
		"replaced outlier":      {protocol.ViewMatched, 0, []uint64{9, 2, 2, 2}, true},
		"outlier":               {protocol.ViewMatched, 0, []uint64{9, 2, 2}, false},
		"no quorum":             {protocol.ViewMatched, 0, []uint64{2, 2}, false},
		"unknown view":          {protocol.ViewUnknown, 0, []uint64{2, 2, 2}, false},
		"unknown configuration": {protocol.ViewMatched, 1, []uint64{2, 2, 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, manualConfig)
			h.readConfirmed()
			delivery := h.sealSession()[0]
			h.relayAcknowledgments(delivery, test.status, test.sequence, test.epochs...)
			expectEqual(t, "covered", delivery.IsCovered, test.isCovered)
			expectEqual(t, "covered by epoch 2", delivery.Epoch == 2, test.isCovered)
		})
	}
}

func TestStalledRelayDoesNotDelayTheReportOfAClosingClient(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.readConfirmed()
	h.readKey(session.PolicyBackground, "key")
	h.advanceClock(time.Second)
	h.Close()
	h.sealSession()
	h.advanceClock(protocol.ViewQueryDeadline - time.Second)
	expectEqual(t, "offered key", h.listOfferedKeys(h.takeReport())[0], "key")
}

func TestPostedAttestationIsRetriedUntilItIsCovered(t *testing.T) {
	h := newHarness(t, session.Config{})
	h.readConfirmed()
	delivery := h.sealSession()[0]
	delivery.IsPosted = true
	expectEqual(t, "is first", h.FinishDelivery(h.now, delivery), true)
	h.advanceClock(7500 * time.Millisecond)
	expectEqual(t, "is first", h.FinishDelivery(h.now, takeFirst(t, &h.requests.Deliveries)), false)
	h.restartCore()
	h.advanceClock(0)
	delivery = takeFirst(t, &h.requests.Deliveries)
	h.relayAcknowledgments(delivery, protocol.ViewMatched, 0, 0, 0, 0)
	expectEqual(t, "is first", h.FinishDelivery(h.now, delivery), true)
	h.restartCore()
	expectEqual(t, "delivery count", len(h.StartDeliveries()), 0)
}

func TestEachAttestationHasItsOwnKeyAndCanBePostedAfterARestart(t *testing.T) {
	seed := protocol.Hash{7}
	h := newHarness(t, session.Config{ManualAttestation: true, KeySeed: seed, Key: protocol.NewKeyFromSeed(seed)}) // as the first release signed
	for range 3 {
		h.readConfirmed()
		h.sealSession()
		h.config.Key = nil
		h.restartCore()
	}
	senders := map[protocol.PublicKey]bool{}
	for _, delivery := range h.sealSession() {
		transaction, err := protocol.OpenTransaction(delivery.NewTransaction(), h.genesis.ID(), nil)
		expectError(t, err, nil)
		expectEqual(t, "sender", transaction.Sender, delivery.Attestation.Client)
		senders[transaction.Sender] = true
	}
	expectEqual(t, "key count", len(senders), 3)
}

func TestFullCollectionsRefuseCallsAndLoseNoView(t *testing.T) {
	h := newHarness(t, manualConfig)
	h.config.Limits.MaxAttestations, h.config.Limits.MaxUnattestedViews = 2, protocol.MaxViews+2
	unattested := map[protocol.Checkpoint]bool{}
	for h.CheckOperation() == nil {
		call, _ := h.StartCall(h.now, session.PolicyWait, false)
		checkpoint := h.log.AppendTick(protocol.Hash{})
		call.Reject(checkpoint, errTimeout)
		expectError(t, h.ReceiveResponse(h.now, call), clienterror.ErrRejected)
		unattested[checkpoint] = true
		_, err := h.Seal(h.now)
		expectEqual(t, "the outbox is full", err != nil, len(unattested) > 2)
	}
	expectError(t, h.CheckOperation(), clienterror.ErrOutboxFull)
	h.restartCore()
	for deliveries := h.StartDeliveries(); len(deliveries) > 0; deliveries = h.sealSession() {
		for _, delivery := range deliveries {
			h.relayAcknowledgments(delivery, protocol.ViewMatched, 0, 0, 0, 0)
			h.FinishDelivery(h.now, delivery)
			for _, view := range delivery.Attestation.Views {
				delete(unattested, view)
			}
		}
	}
	expectEqual(t, "unattested view count", len(unattested), 0)
	expectError(t, h.CheckOperation(), nil)
}
