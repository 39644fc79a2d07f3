package session_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// traceRelaySchedule returns the time of the first request to each relay, and of the schedule's last step.
// Each relay is "busy", "failed" or "unreachable" at once, or "silent".
func traceRelaySchedule(schedule *session.RelaySchedule, behaviors ...string) string {
	var steps []string
	for now, askedCount := time.Duration(0), 0; ; now = max(now, schedule.GetWakeTime()) {
		relays, startsDirect, err := schedule.Advance(now)
		if err != nil {
			return strings.Join(append(steps, fmt.Sprint("end ", now)), ", ")
		} else if startsDirect {
			return strings.Join(append(steps, fmt.Sprint("direct ", now)), ", ")
		}
		for _, relay := range relays {
			if relay == askedCount {
				if askedCount++; relay != session.RelayProvider {
					steps = append(steps, fmt.Sprint("member ", now))
				}
			}
			failures := map[string]session.RelayFailure{"busy": session.RelayBusy, "failed": session.RelayInvalid, "unreachable": session.RelayUnreachable}
			if failure, found := failures[behaviors[relay]]; found {
				schedule.RecordFailure(now, relay, failure)
			}
		}
	}
}

func TestRelayScheduleDefersEachFurtherDial(t *testing.T) {
	for _, test := range []struct {
		isConfirmed, isConnected bool
		groupSize                int
		jitter                   float64
		timeout                  time.Duration
		behaviors, expected      string
	}{
		{false, false, 4, 0, session.Never, "busy busy", "member 0s, direct 3.5s"},
		{false, false, 4, 1, session.Never, "silent failed", "member 1s, direct 1s"},
		{false, false, 4, 1, session.Never, "silent silent busy", "member 1s, member 3.5s, direct 3.5s"},
		{false, false, 4, 1, session.Never, "busy silent silent", "member 0s, member 3.5s, end 8.5s"},
		{false, false, 7, 1, session.Never, "silent silent silent failed", "member 1s, member 2.25s, member 3.5s, direct 3.5s"},
		{true, false, 4, 0, session.Never, "busy busy unreachable", "member 4s, member 4s, end 4s"},
		{true, false, 4, 0, session.Never, "busy busy silent", "member 4s, member 4s, end 12s"},
		{true, false, 4, 1, session.Never, "busy silent silent", "member 8s, member 10s, end 12s"},
		{true, false, 4, 0, session.Never, "unreachable unreachable", "member 0s, direct 0s"},
		{true, false, 4, 1, session.Never, "busy busy failed", "member 8s, member 8s, direct 8s"},
		{true, true, 4, 0, session.Never, "busy busy busy", "member 0s, member 4s, end 4s"},
		{true, false, 4, 0, session.Never, "failed failed", "member 0s, direct 0s"},
		{true, false, 4, 0, session.Never, "silent silent silent", "member 2s, member 6s, end 11s"},
		{true, false, 4, 0, session.Never, "silent silent busy", "member 2s, member 6s, direct 6s"},
		{true, true, 4, 0, session.Never, "silent busy", "member 1s, direct 5s"},
		{true, false, 4, 1, 3 * time.Second, "busy silent silent", "member 1s, member 1.5s, end 2.5s"},
		{false, false, 4, 0, session.Never, "busy unreachable", "member 0s, direct 0s"},
		{false, true, 4, 0, session.Never, "busy busy unreachable overloaded", "member 0s, member 3.5s, end 8.5s"},
		{false, true, 4, 0, session.Never, "busy failed overloaded", "member 0s, direct 0s"},
		{true, true, 4, 0, session.Never, "busy overloaded", "end 4s"},
		{true, true, 4, 0, session.Never, "unreachable silent silent overloaded", "member 0s, member 4s, end 9s"},
	} {
		h := newHarness(t, manualConfig)
		if h.readConfirmed(); !test.isConfirmed {
			h.readKey(session.PolicyBackground, "key")
		}
		schedule := h.sealSession()[0].NewRelaySchedule(session.RelayConfig{
			Ledger: &protocol.LedgerParameters{BlockIntervalMillis: 500, WindowBlocks: 16}, Group: make(protocol.AggregatorGroup, test.groupSize), Jitter: test.jitter,
			ProviderTimeout: session.RelayTimeout, DirectTimeout: 5 * time.Second, Timeout: test.timeout, IsMemberConnected: func() bool { return test.isConnected },
			AreMembersOverloaded: func() bool { return strings.HasSuffix(test.behaviors, "overloaded") },
		})
		if actual := traceRelaySchedule(schedule, strings.Fields(test.behaviors)...); actual != test.expected {
			t.Errorf("the steps of %+v are %q", test, actual)
		}
	}
}

func TestBusyRelayKeepsOnlyARedundantAttestationFromTheLedger(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		for _, isBusy := range []bool{false, true} {
			h := newHarness(t, session.Config{ManualAttestation: true, IsDurable: true})
			if h.readConfirmed(); !isConfirmed {
				h.readKey(session.PolicyBackground, "key")
			}
			for _, delivery := range h.sealSession() {
				delivery.ReceiveRelaySchedule(&session.RelaySchedule{HasBusyRelay: isBusy})
				expectEqual(t, "SkipsPost", delivery.SkipsPost(), isConfirmed && isBusy)
				h.FinishDelivery(h.now, delivery)
			}
			h.restartCore()
			expectEqual(t, "IsRedundant after a restart", h.StartDeliveries()[0].IsRedundant(), isConfirmed)
		}
	}
}

func TestOverloadPostponesThePostOnlyOfAProtectedSession(t *testing.T) {
	for policy, expected := range map[session.Policy][3]bool{session.PolicyRequire: {true, true, false}, session.PolicyBackground: {}} {
		h := newHarness(t, manualConfig)
		h.readConfirmed()
		h.readKey(policy, "key")
		var actual [3]bool
		for index := range actual {
			delivery := h.sealSession()[0]
			delivery.ReceiveRelaySchedule(&session.RelaySchedule{HasBusyRelay: true, HasOverload: true})
			actual[index] = delivery.SkipsPost()
			h.FinishDelivery(h.now, delivery)
		}
		expectEqual(t, fmt.Sprint("SkipsPost of three deliveries under ", policy), actual, expected)
	}
}

func TestProtectedSessionAsksForTheBoundaryOnlyAfterItsReport(t *testing.T) {
	for policy, expected := range map[session.Policy]bool{session.PolicyRequire: false, session.PolicyBackground: true} {
		h := newHarness(t, session.Config{})
		h.readConfirmed()
		h.readKey(policy, "key")
		for range 20 {
			h.advanceClock(100 * time.Millisecond)
		}
		expectEqual(t, fmt.Sprint("a query during the report under ", policy), h.collectRequests().BoundaryQuery != nil, expected)
		h.answerReport(protocol.ViewUnknown, protocol.ViewUnknown, protocol.ViewUnknown)
		h.advanceClock(time.Millisecond)
		expectEqual(t, "a query after the report", h.collectRequests().BoundaryQuery != nil, true)
	}
}

func TestMatchedReportSparesAProtectedSessionTheBoundaryAndTheLedger(t *testing.T) {
	for policy, expected := range map[session.Policy]bool{session.PolicyRequire: true, session.PolicyBackground: false} {
		h := newHarness(t, session.Config{})
		h.readConfirmed()
		h.readKey(policy, "key")
		h.advanceClock(1500 * time.Millisecond)
		h.answerReport(protocol.ViewMatched, protocol.ViewMatched, protocol.ViewMatched)
		h.RecordViolation("it is convicted on the ledger")
		h.advanceClock(time.Second)
		expectEqual(t, fmt.Sprint("no query under ", policy), h.collectRequests().BoundaryQuery == nil, expected)
		expectEqual(t, fmt.Sprint("IsRedundant under ", policy), h.sealSession()[0].IsRedundant(), expected)
	}
}

func TestRestoredReceiptsPassSilentMembers(t *testing.T) {
	for _, isSealedFirst := range []bool{false, true} {
		for _, isOverloaded := range []bool{false, true} {
			h := newHarness(t, manualConfig)
			h.readConfirmed()
			if h.readKey(session.PolicyBackground, "key"); isSealedFirst {
				h.sealSession()
			}
			h.restartCore()
			delivery := h.sealSession()[0]
			delivery.IsPosted = isOverloaded
			schedule := delivery.NewRelaySchedule(session.RelayConfig{
				Ledger: &h.genesis.Ledger, Group: make(protocol.AggregatorGroup, 4), ProviderTimeout: session.RelayTimeout, DirectTimeout: 5 * time.Second, Timeout: session.Never,
				IsMemberConnected: func() bool { return false }, AreMembersOverloaded: func() bool { return isOverloaded },
			})
			expectEqual(t, "steps", traceRelaySchedule(schedule, "silent", "silent", "silent"), "member 1s, direct 3.5s")
		}
	}
}

// failReports gives each report the result for its member, until the session attests or duration has passed.
func (h *harness) failReports(duration time.Duration, getResult func(member int) session.ReportResult) (elapsed time.Duration) {
	for ; len(h.collectRequests().Deliveries) == 0 && elapsed < duration; elapsed += 10 * time.Millisecond {
		for len(h.collectRequests().Reports) > 0 {
			request := h.takeReport()
			h.FinishReport(h.now, request, getResult(request.Member))
		}
		h.advanceClock(10 * time.Millisecond)
	}
	return elapsed
}

// The previous attestation is recent, and one member feigns an overload.
func TestRequiredViewThatReachesNoMemberGoesToTheLedgerEarly(t *testing.T) {
	h := newHarness(t, session.Config{})
	epoch := h.genesis.Ledger.EpochDuration()
	h.readConfirmed()
	h.advanceClock(epoch)
	previous := takeFirst(t, &h.collectRequests().Deliveries)
	previous.IsCovered = true
	h.FinishDelivery(h.now, previous)
	h.readKey(session.PolicyRequire, "key")
	elapsed := h.failReports(epoch, func(member int) session.ReportResult {
		return session.ReportResult{IsDropped: member == 0, IsUnreachable: member != 0}
	})
	expectEqual(t, "time to the attestation", elapsed, epoch/4)
	delivery := takeFirst(t, &h.requests.Deliveries)
	delivery.ReceiveRelaySchedule(&session.RelaySchedule{HasOverload: true})
	expectEqual(t, "SkipsPost", delivery.SkipsPost(), false)
}

func TestRequiredViewAtOverloadedMembersStartsNoEarlyAttestation(t *testing.T) {
	h := newHarness(t, session.Config{})
	epoch := h.genesis.Ledger.EpochDuration()
	h.readConfirmed()
	h.readKey(session.PolicyRequire, "key")
	elapsed := h.failReports(2*epoch, func(member int) session.ReportResult {
		return session.ReportResult{IsDropped: member < 2, IsUnreachable: member >= 2}
	})
	expectEqual(t, "time to the attestation", elapsed, epoch)
}

// A middlebox that accepts connections and forwards nothing looks like an overload.
func TestRequiredViewGoesToTheLedgerEarlyIfNoHandshakeEnds(t *testing.T) {
	h := newHarness(t, session.Config{})
	h.readConfirmed()
	h.readKey(session.PolicyRequire, "key")
	var err error
	if h.dropReports(h.genesis.Ledger.EpochDuration()/2, true); len(h.requests.Deliveries) == 0 {
		err = errors.New("there is no attestation after half an epoch")
	}
	testutil.ExpectFailure(t, err)
}
