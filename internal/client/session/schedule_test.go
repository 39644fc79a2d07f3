package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

const epochDuration = 30 * time.Second

// boundarySource returns the aggregators' answer at a time, or nil.
type boundarySource func(now time.Duration) *session.Boundary

// newLedgerBoundaries returns the answers of a healthy ledger whose first epoch ends at firstBoundary.
func newLedgerBoundaries(firstBoundary time.Duration) boundarySource {
	return func(now time.Duration) *session.Boundary {
		elapsed := now + epochDuration - firstBoundary
		return &session.Boundary{Epoch: uint64(elapsed / epochDuration), Remaining: epochDuration - elapsed%epochDuration}
	}
}

// startUnconfirmedSession leaves one view unconfirmed.
func (h *harness) startUnconfirmedSession() {
	h.readConfirmed()
	h.readKey(session.PolicyBackground, "key")
}

// runSchedule runs sessions until end, and returns the times at which attestations were signed.
// Each session has a view that stays unconfirmed until its first boundary query.
func (h *harness) runSchedule(end time.Duration, source boundarySource, isAcknowledged bool) (signingTimes []time.Duration) {
	for h.startUnconfirmedSession(); h.collectRequests().TickAt <= end; {
		h.advanceClock(h.requests.TickAt - h.now)
		if query := h.requests.BoundaryQuery; query != nil {
			h.requests.BoundaryQuery = nil
			h.readConfirmed()
			h.FinishBoundaryQuery(h.now, query, source(h.now))
		}
		for len(h.collectRequests().Deliveries) > 0 {
			delivery := takeFirst(h.t, &h.requests.Deliveries)
			if isAcknowledged {
				h.relayAcknowledgments(delivery, protocol.ViewMatched, 0, 0, 0, 0)
			}
			if h.FinishDelivery(h.now, delivery); delivery.Attestation.SignedAt == h.now {
				signingTimes = append(signingTimes, h.now)
				h.startUnconfirmedSession()
			}
		}
	}
	return signingTimes
}

func TestSchedule(t *testing.T) {
	noAnswer := func(time.Duration) *session.Boundary { return nil }
	// The announced time recedes, as if the ledger had halted.
	newHaltedBoundaries := func(remaining time.Duration) boundarySource {
		return func(time.Duration) *session.Boundary { return &session.Boundary{Remaining: remaining} }
	}
	switchSource := func(at time.Duration, before, after boundarySource) boundarySource {
		return func(now time.Duration) *session.Boundary {
			if now < at {
				return before(now)
			}
			return after(now)
		}
	}
	for name, test := range map[string]struct {
		source   boundarySource
		expected string
	}{
		"each boundary":                       {newLedgerBoundaries(20 * time.Second), "[20s 50s 1m20s 1m50s]"},
		"boundary passes before the query":    {newLedgerBoundaries(time.Second), "[1.875s 31s 1m1s 1m31s]"},
		"no answer":                           {noAnswer, "[7.5s 37.5s 1m7.5s 1m37.5s]"},
		"answers stop":                        {switchSource(5*time.Second, newLedgerBoundaries(5*time.Second), noAnswer), "[5s 35s 1m5s 1m35s]"},
		"first boundary after an unknown one": {switchSource(8*time.Second, noAnswer, newLedgerBoundaries(10*time.Second)), "[7.5s 10s 40s 1m10s 1m40s]"},
		"a fork delays the boundary":          {switchSource(5*time.Second, newLedgerBoundaries(5*time.Second), newLedgerBoundaries(8*time.Second)), "[5s 38s 1m8s 1m38s]"},
		"halted ledger":                       {newHaltedBoundaries(15 * time.Second), "[16.875s 1m16.875s]"},
		"boundary is always near":             {newHaltedBoundaries(3 * time.Second), "[4.875s 39.75s 1m38.625s]"},
	} {
		for _, isAcknowledged := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/acknowledged=", isAcknowledged), func(t *testing.T) {
				signingTimes := newHarness(t, session.Config{}).runSchedule(4*epochDuration, test.source, isAcknowledged)
				for index, signedAt := range signingTimes {
					if index > int(signedAt/epochDuration)+1 {
						t.Fatalf("signing times are %v; expected at most one more than one per epoch", signingTimes)
					}
				}
				expectEqual(t, "signing times", fmt.Sprint(signingTimes), test.expected)
			})
		}
	}
}

func TestOneAggregatorCannotMoveTheBoundary(t *testing.T) {
	ledger := protocol.DefaultLedgerParameters()
	for _, faulty := range []protocol.EpochResponse{{}, {Epoch: 9, MillisToBoundary: 1 << 40, ConfigurationSequence: 7}} {
		honest := protocol.EpochResponse{Epoch: 3, MillisToBoundary: 20_000, ConfigurationSequence: 1}
		boundary := session.SelectBoundary(&ledger, []protocol.EpochResponse{honest, faulty, honest})
		expectEqual(t, "boundary", boundary, session.Boundary{Epoch: 3, Remaining: 20 * time.Second, ConfigurationSequence: 1})
	}
}

func TestNextSessionCoversAnAbandonedOne(t *testing.T) {
	h := newHarness(t, session.Config{})
	h.readConfirmed()
	h.readKey(session.PolicyBackground, "key")
	h.Abandon()
	expectEqual(t, "next tick", h.collectRequests().TickAt, session.Never)
	h.readConfirmed()
	h.advanceClock(epochDuration)
	expectEqual(t, "operation count", takeFirst(t, &h.requests.Deliveries).Attestation.Operations.Size, 3)
	expectEqual(t, "next tick of an idle client", h.requests.TickAt, session.Never)
}

func TestConfirmedSessionAttestsOncePerEpochOfItsAge(t *testing.T) {
	h := newHarness(t, session.Config{})
	h.advanceClock(7 * time.Second)
	for range 100 {
		h.startUnconfirmedSession() // The next iteration confirms the view in time.
		h.advanceClock(time.Second)
	}
	var signingTimes []time.Duration
	for _, delivery := range h.requests.Deliveries {
		signingTimes = append(signingTimes, delivery.Attestation.SignedAt)
	}
	expectEqual(t, "signing times", fmt.Sprint(signingTimes), "[37s 1m7s 1m37s]")
	expectEqual(t, "boundary query", h.requests.BoundaryQuery, nil)
}

func TestLaterUnconfirmedViewMovesTheAttestationToTheBoundary(t *testing.T) {
	h := newHarness(t, session.Config{})
	h.readConfirmed()
	h.advanceClock(10 * time.Second)
	h.startUnconfirmedSession()
	h.advanceClock(epochDuration / 16)
	if h.requests.BoundaryQuery == nil {
		t.Fatal("no boundary query 1/16 of an epoch after an unconfirmed view")
	}
	h.FinishBoundaryQuery(h.now, h.requests.BoundaryQuery, newLedgerBoundaries(15*time.Second)(h.now))
	h.advanceClock(epochDuration)
	expectEqual(t, "signing time", takeFirst(t, &h.requests.Deliveries).Attestation.SignedAt, 15*time.Second)
}
