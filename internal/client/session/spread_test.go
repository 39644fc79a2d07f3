package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
)

func TestConfirmedSessionAttestsAtItsOffset(t *testing.T) {
	signingTimes := newHarness(t, session.Config{BoundaryOffset: 0.75}).runSchedule(4*epochDuration, newLedgerBoundaries(20*time.Second), true)
	expectEqual(t, "signing times", fmt.Sprint(signingTimes), "[23s 53s 1m23s 1m53s]")
}

func TestUnconfirmedSessionAttestsEarlyUnlessTheLogIsInvalid(t *testing.T) {
	for violation, dueAt := range map[string]time.Duration{"": 20750 * time.Millisecond, "it is convicted": 23 * time.Second} {
		h := newHarness(t, session.Config{BoundaryOffset: 0.75, ContinueAfterViolation: true})
		h.runSchedule(19*time.Second, newLedgerBoundaries(20*time.Second), true)
		h.advanceClock(20*time.Second - time.Millisecond - h.now)
		if h.readKey(session.PolicyBackground, "a/key"); violation != "" {
			h.RecordViolation(violation)
		}
		h.advanceClock(dueAt - time.Millisecond - h.now)
		expectEqual(t, "delivery count before the offset", len(h.collectRequests().Deliveries), 0)
		h.advanceClock(time.Millisecond)
		expectEqual(t, "delivery count", len(h.collectRequests().Deliveries), 1)
	}
}

func TestNoTimerFiresAtTheBoundary(t *testing.T) {
	h := newHarness(t, session.Config{BoundaryOffset: 0.75})
	h.runSchedule(19*time.Second, newLedgerBoundaries(20*time.Second), true)
	expectEqual(t, "TickAt", h.collectRequests().TickAt, 23*time.Second)
}

func TestReadAfterTheBoundaryDoesNotAdvanceTheAttestation(t *testing.T) {
	h := newHarness(t, session.Config{BoundaryOffset: 0.75})
	h.runSchedule(19*time.Second, newLedgerBoundaries(20*time.Second), true)
	h.advanceClock(22*time.Second - h.now)
	h.readKey(session.PolicyBackground, "a/key")
	h.advanceClock(time.Second - time.Millisecond)
	expectEqual(t, "delivery count before the offset", len(h.collectRequests().Deliveries), 0)
	h.advanceClock(time.Millisecond)
	expectEqual(t, "delivery count", len(h.collectRequests().Deliveries), 1)
}
