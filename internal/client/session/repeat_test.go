package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
)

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
	if signingTimes = append(signingTimes, h.runSchedule(2*sessionDuration, func(time.Duration) *session.Boundary { return nil }, true)...); len(signingTimes) > 2 {
		t.Errorf("signing times are %v; expected at most 2 in one epoch", signingTimes)
	}
}

func TestWallClockPostponesNoAttestationAtAKnownBoundary(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, -5 * time.Second, 0, time.Hour} {
		h := newHarness(t, session.Config{OriginUnixMillis: 1 << 40})
		expectEqual(t, "signing times of the first session", fmt.Sprint(h.runSchedule(12*time.Second, func(time.Duration) *session.Boundary { return nil }, true)), "[7.5s]")
		h.advanceClock(5 * time.Second)
		h.config.OriginUnixMillis += step.Milliseconds()
		h.restartCore()
		expectEqual(t, fmt.Sprint("signing times after a step of ", step), fmt.Sprint(h.runSchedule(25*time.Second, newLedgerBoundaries(20*time.Second), true)), "[20s]")
	}
}

func TestReportIsRepeatedWhileTheValidatorsAreSilent(t *testing.T) {
	for _, isChecked := range []bool{false, true} {
		h := newHarness(t, manualConfig)
		h.Core = session.New(h.config, h.getGenesisStatus().Merge(session.LogFacts{IsChecked: isChecked}, nil))
		call := h.readKey(session.PolicyWait, "key")
		h.answerReport()
		h.advanceClock(500 * time.Millisecond)
		expectEqual(t, "repeats", len(h.collectRequests().Reports), 1)
		expectEqual(t, "the call is finished", call.IsFinished, false)
	}
}
