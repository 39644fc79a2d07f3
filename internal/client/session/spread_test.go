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

func TestUnconfirmedSessionAttestsAtTheBoundary(t *testing.T) {
	h := newHarness(t, session.Config{BoundaryOffset: 0.75})
	h.runSchedule(19*time.Second, newLedgerBoundaries(20*time.Second), true)
	h.advanceClock(20*time.Second - time.Millisecond - h.now)
	h.readKey(session.PolicyBackground, "a/key")
	h.advanceClock(time.Millisecond)
	expectEqual(t, "delivery count", len(h.collectRequests().Deliveries), 1)
}
