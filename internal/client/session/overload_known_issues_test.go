package session_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func startWithholdingModel(t *testing.T, sessionCount int, sendsHints bool) *withholdingModel {
	m := &withholdingModel{shared: newHarness(t, manualConfig), random: rand.New(rand.NewPCG(1, 0)), sendsHints: sendsHints}
	for range sessionCount {
		m.sessions = append(m.sessions, m.startSession())
	}
	return m
}

// No member can tell a victim from the other sessions before its handshake.
func TestReportWithoutAHintIsAnsweredBeforeItsVictimExits(t *testing.T) {
	t.Parallel()
	const exitDelay = 5 * time.Second
	m := startWithholdingModel(t, modelSessionCount, false)
	m.runUntil(15 * time.Second)
	var err error
	if delay := m.getSlowestDelay(3*time.Second, 5*time.Second); delay > exitDelay {
		err = fmt.Errorf("the slowest reports take %v; expected at most %v", delay, exitDelay)
	}
	testutil.ExpectFailure(t, err)
}

// A hint passes the queue of handshakes, but not the other sessions' dials in the network. The first member may be faulty, so each dials a second one.
func TestWithholdingCostsOneDialForEachSessionWithHints(t *testing.T) {
	t.Parallel()
	m := startWithholdingModel(t, modelSessionCount, true)
	m.runUntil(8 * time.Second)
	var err error
	if m.dialCount > m.sessionCount {
		err = fmt.Errorf("%d sessions have made %d dials in 8 s", m.sessionCount, m.dialCount)
	}
	testutil.ExpectFailure(t, err)
}

// checkHandshakeCount fails if the members spend most of their time on dials that they never complete.
func checkHandshakeCount(t *testing.T, sessionCount int) error {
	const duration = 10 * time.Second
	m := startWithholdingModel(t, sessionCount, true)
	m.runUntil(duration)
	if capacity := len(m.members) * int(duration/modelHandshakeTime); m.handshakeCount < capacity/2 {
		return fmt.Errorf("%d dials have led to %d handshakes, of a capacity of %d", m.dialCount, m.handshakeCount, capacity)
	}
	return nil
}

func TestMembersKeepHalfTheirGoodputWith252000Sessions(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, checkHandshakeCount(t, modelSessionCount))
	testutil.ExpectFailure(t, checkHandshakeCount(t, modelSessionCount*252/108))
}

// An honest provider gets the cosignatures of saturated members late. A session cannot tell that from a fork, and its handshake adds to their load.
func TestLateConfirmationCausesNoDialOfAMember(t *testing.T) {
	h := newHarness(t, manualConfig)
	expectEqual(t, "outcome", describeOutcome(h.readKey(session.PolicyRequire, "key", 0, 1, 2)), "confirmed")
	h.advanceClock(time.Second)
	expectEqual(t, "report count after a confirmed read", len(h.requests.Reports), 0)
	h.log.AppendTick(h.config.GenerateHash())
	h.readKey(session.PolicyRequire, "key")
	h.advanceClock(2 * time.Second)
	var err error
	if count := len(h.requests.Reports); count > 0 {
		err = fmt.Errorf("the session has sent %d reports while the confirmation was 2 s late", count)
	}
	testutil.ExpectFailure(t, err)
}
