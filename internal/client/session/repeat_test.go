package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestViewQueryIsRepeatedWhileTheValidatorsAreSilent(t *testing.T) {
	h := newHarness(t, session.Config{ManualAttestation: true})
	h.readConfirmed()
	h.readKey(session.PolicyBackground, "key")
	h.advanceClock(2 * time.Second)
	h.FinishViewQuery(h.now, takeFirst(t, &h.requests.ViewQueries), nil)
	h.advanceClock(500 * time.Millisecond)
	expectEqual(t, "repeats before the status", len(h.collectRequests().ViewQueries), 1)
	h.FinishStatusQuery(h.now, nil)
	h.advanceClock(time.Second)
	expectEqual(t, "repeats while the first one runs", len(h.collectRequests().ViewQueries), 1)
}

// Two sessions of one client follow each other. Each gets no answer to its first BoundaryQuery.
func TestAttestationRateHoldsAcrossSessions(t *testing.T) {
	const sessionDuration = 12 * time.Second
	h := newHarness(t, session.Config{})
	signingTimes := h.runSchedule(sessionDuration, func(now time.Duration) *session.Boundary {
		if now < 8*time.Second {
			return nil
		}
		return newLedgerBoundaries(10 * time.Second)(now)
	}, true)
	expectEqual(t, "signing times of the first session", fmt.Sprint(signingTimes), "[7.5s 10s]")
	h.restartCore()
	var err error
	if signingTimes = append(signingTimes, h.runSchedule(2*sessionDuration, func(time.Duration) *session.Boundary { return nil }, true)...); len(signingTimes) > 2 {
		err = fmt.Errorf("signing times are %v; expected at most 2 in one epoch", signingTimes)
	}
	testutil.ExpectFailure(t, err)
}
