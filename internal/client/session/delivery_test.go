package session_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestScheduledDeliverySkipsLedgerOnlyIfAnHonestAggregatorMatchesEveryView(t *testing.T) {
	newAcknowledgment := func(member int, status protocol.ViewStatus) session.Acknowledgment {
		return session.Acknowledgment{Aggregator: getAggregatorKey(member).Public(), Statuses: []protocol.ViewStatus{protocol.ViewMatched, status}}
	}
	matched := newAcknowledgment(0, protocol.ViewMatched)
	for name, test := range map[string]struct {
		acknowledgments []session.Acknowledgment
		expected        bool
	}{
		"f+1 members":      {[]session.Acknowledgment{matched, newAcknowledgment(1, protocol.ViewMatched)}, true},
		"no member":        {nil, false},
		"one member twice": {[]session.Acknowledgment{matched, matched}, false},
		"conflicting view": {[]session.Acknowledgment{matched, newAcknowledgment(1, protocol.ViewConflicting)}, false},
		"unknown view":     {[]session.Acknowledgment{matched, newAcknowledgment(1, protocol.ViewUnknown)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, session.Config{})
			h.readConfirmed()
			h.advanceClock(epochDuration)
			expectSkip := func(delivery *session.Delivery, expected bool) {
				delivery.SetLog(h.getGenesisStatus())
				delivery.ReceiveAcknowledgments(test.acknowledgments)
				expectEqual(t, "IsMatched", delivery.IsMatched, test.expected)
				expectEqual(t, "SkipsLedger", delivery.SkipsLedger(), expected)
				h.FinishDelivery(h.now, delivery)
				expectEqual(t, "outbox size", len(h.ListAttestations()), 1)
			}
			expectSkip(takeFirst(t, &h.collectRequests().Deliveries), test.expected)
			expectSkip(h.StartDeliveries()[0], false)
		})
	}
}

// An honest aggregator already has the earlier attestations, so the newest could show whether a quorum has returned.
func TestSessionsInAnOutageSendABoundedNumberOfAttestations(t *testing.T) {
	h := newHarness(t, manualConfig)
	var deliveries []*session.Delivery
	for range 8 {
		h.readConfirmed()
		_, err := h.Seal(h.now)
		expectError(t, err, nil)
		deliveries = h.StartDeliveries()
		for _, delivery := range deliveries {
			delivery.IsMatched = true
			h.FinishDelivery(h.now, delivery)
		}
	}
	if len(deliveries) > 2 {
		t.Errorf("the eighth session sent %d attestations; expected at most 2", len(deliveries))
	}
}

func TestUnmatchedAttestationIsNeverDeferred(t *testing.T) {
	const attestationCount = 3
	h := newHarness(t, manualConfig)
	for range attestationCount {
		h.startUnconfirmedSession()
		_, err := h.Seal(h.now)
		expectError(t, err, nil)
	}
	matched, conflicting := protocol.ViewMatched, protocol.ViewConflicting
	deliveries := h.StartDeliveries()
	for _, step := range []struct {
		name          string
		statuses      []protocol.ViewStatus
		expectedCount int
	}{
		{"no acknowledgment", nil, attestationCount},
		{"f matches", []protocol.ViewStatus{matched, protocol.ViewUnknown}, attestationCount},
		{"f+1 matches", []protocol.ViewStatus{matched, matched}, 1},
		{"an unanswered probe", nil, 1},
		{"a conflicting probe", []protocol.ViewStatus{matched, conflicting}, attestationCount},
	} {
		var acknowledgments []session.Acknowledgment
		for member, status := range step.statuses {
			acknowledgments = append(acknowledgments, session.Acknowledgment{Aggregator: getAggregatorKey(member).Public(), Statuses: []protocol.ViewStatus{status}})
		}
		for _, delivery := range deliveries {
			delivery.SetLog(h.getGenesisStatus())
			delivery.ReceiveAcknowledgments(acknowledgments)
			for _, deferred := range delivery.Deferred {
				expectEqual(t, "the probe is newer", delivery.Attestation.FirstOperation > deferred.Attestation.FirstOperation, true)
				deferred.InheritFailure(delivery)
				expectEqual(t, "SkipsPost after "+step.name, deferred.SkipsPost(), false)
				h.FinishDelivery(h.now, deferred)
			}
			h.FinishDelivery(h.now, delivery)
		}
		deliveries = h.StartDeliveries()
		expectEqual(t, "immediate deliveries after "+step.name, len(deliveries), step.expectedCount)
	}
}

func TestReplacedGroupCoversOnlyInItsSuccessorsFirstEpoch(t *testing.T) {
	for epoch, expected := range map[uint64]bool{1: true, 2: false} {
		h := newHarness(t, session.Config{})
		h.readConfirmed()
		h.advanceClock(epochDuration)
		delivery, next := takeFirst(t, &h.collectRequests().Deliveries), h.genesis.Log
		next.Sequence, next.FirstEpoch, next.AggregatorGroups = 1, 1, []protocol.AggregatorGroup{make(protocol.AggregatorGroup, 4)}
		h.GetLog().Epoch, h.GetLog().Configurations = epoch, []protocol.LogConfiguration{h.genesis.Log, next}
		h.relayAcknowledgments(delivery, protocol.ViewMatched, 0, 0, 0, 0)
		expectEqual(t, "IsCovered", delivery.IsCovered, expected)
	}
}

func TestDirectDeliveryAsksTheGroupOfTheClosingEpoch(t *testing.T) {
	replaced, next := protocol.AggregatorGroup{{URL: "replaced"}}, protocol.AggregatorGroup{{URL: "next"}}
	delivery := session.Delivery{Attestation: new(session.Attestation)}
	delivery.SetLog(&session.LogStatus{LogFacts: session.LogFacts{Epoch: 1}, Configurations: []protocol.LogConfiguration{
		{AggregatorGroups: []protocol.AggregatorGroup{replaced}}, {Sequence: 1, FirstEpoch: 1, AggregatorGroups: []protocol.AggregatorGroup{next}},
	}})
	expectEqual(t, "first group", delivery.GetGroup()[0], replaced[0])
	expectEqual(t, "IsGroupReplaced", delivery.IsGroupReplaced(), true)
	expectEqual(t, "another group follows a refusal", delivery.ReceiveAcknowledgments(nil), true)
	expectEqual(t, "second group", delivery.GetGroup()[0], next[0])
	expectEqual(t, "IsGroupReplaced", delivery.IsGroupReplaced(), false)
}
