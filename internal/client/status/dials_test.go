package status

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// newSessionHarness returns a session with a valid status and no connection to an aggregator.
func newSessionHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.IsMemberConnected = func() bool { return false }
	h.Start(h.now)
	h.FinishRequest(h.now, h.expectRequest(SourceProvider, 0), nil)
	h.advance(2 * time.Second)
	return h
}

// runOutage calls event every 100 ms for duration, and fails each request with getError, or leaves it pending if that is nil.
// It returns the times of the requests to each source.
func (h *harness) runOutage(duration time.Duration, event func(time.Time) *Check, getError func(Source) error) map[Source][]time.Duration {
	times := map[Source][]time.Duration{}
	for start := h.now; h.now.Sub(start) < duration; h.advance(100 * time.Millisecond) {
		event(h.now)
		for _, request := range h.TakeEffects().Requests {
			times[request.Source] = append(times[request.Source], h.now.Sub(start))
			if err := getError(request.Source); err != nil {
				h.FinishRequest(h.now, request, err)
			}
		}
	}
	return times
}

func TestShortOutageOfTheProviderOrTheLedgerCausesNoDial(t *testing.T) {
	for _, err := range []error{ErrBusy, ErrUnreachable, ErrNotSigned, nil} {
		for _, isRenewal := range []bool{false, true} {
			h := newSessionHarness(t)
			event := h.StartAfterFailure
			if isRenewal {
				h.advance(epochDuration / 2)
				event = h.Renew
			}
			times := h.runOutage(4*time.Second, event, func(Source) error { return err })
			h.expect("only the provider is asked", len(times) == 1)
			h.expect("a provider that fails is asked again", err == nil || len(times[SourceProvider]) > 1)
			times = h.runOutage(2200*time.Millisecond, event, func(Source) error { return err })
			h.expect("an aggregator is asked within 6 s", len(times[SourceAggregator]) > 0)
		}
	}
}

func TestBusyAggregatorKeepsItsTurn(t *testing.T) {
	h := newHarness(t)
	times := h.runOutage(1400*time.Millisecond, h.Start, func(Source) error { return ErrBusy })
	h.expect("it is asked again", len(times[SourceAggregator]) > 1)
	h.expect("no other node is asked", h.latest.askedMemberCount == 1 && len(times) == 2)
}

func TestSilentAggregatorsSpreadTheSessionsOverTheirValidity(t *testing.T) {
	earlyCount := 0
	for range 200 {
		h := newSessionHarness(t)
		times := h.runOutage(epochDuration-2*time.Second, h.StartAfterFailure, func(Source) error { return nil })
		h.expect("a validator is asked before the status expires", len(times[SourceValidatorRelay]) == 1)
		if times[SourceValidatorRelay][0] < 10*time.Second {
			earlyCount++
		}
	}
	newHarness(t).expect("under half ask it within 10 s", earlyCount < 100)
}

// The process may exit after its first call, which has 10 s and starts the search after 1.5 s.
func TestNewSessionReachesAValidatorWithinItsFirstCall(t *testing.T) {
	for _, err := range []error{ErrBusy, ErrUnreachable, nil} {
		h := newHarness(t)
		h.IsMemberConnected = func() bool { return false }
		times := h.runOutage(7600*time.Millisecond, h.StartAfterFailure, func(Source) error { return err })
		h.expect("a validator's relay is asked within 6 s", times[SourceValidatorRelay][0] <= 6*time.Second)
		h.expect("a quorum is asked", len(times[SourceValidators]) == 1)
	}
}

func TestOutageOfAllNodesBacksOffTheDials(t *testing.T) {
	h := newHarness(t)
	times := h.runOutage(2*epochDuration, h.StartAfterFailure, func(Source) error { return ErrUnreachable })
	h.expect("the provider is asked every quarter of an epoch", len(times[SourceProvider]) >= 8)
	h.expect("the validators are asked again", len(times[SourceValidators]) >= 2)
	for index, later := range times[SourceValidators][1:] {
		h.expect("a backoff of half an epoch or more", later-times[SourceValidators][index] >= epochDuration/2)
	}
}

func TestOverloadedAggregatorsGetNoBackgroundCheckWhileTheStatusIsValid(t *testing.T) {
	for _, err := range []error{ErrBusy, errRefused, nil} {
		h := newSessionHarness(t)
		h.GetMemberLoad = func() MemberLoad { return MembersOverloaded }
		startAndRenew := func(now time.Time) *Check { h.Renew(now); return h.StartAfterFailure(now) }
		times := h.runOutage(epochDuration-2*time.Second, startAndRenew, func(Source) error { return err })
		h.expect("only the provider is asked, at most every 10 s", len(times) == 1 && len(times[SourceProvider]) <= 3)
		h.expect("no deferred check counts", h.Validity.IsExpired(h.now))
		times = h.runOutage(4*time.Second, h.Renew, func(source Source) error {
			return map[Source]error{SourceProvider: err, SourceAggregator: ErrUnreachable}[source]
		})
		h.expect("an expired status costs one dial", len(times[SourceAggregator]) == 1)
		times = h.runOutage(epochDuration, h.Renew, func(Source) error { return nil })
		h.expect("a feigned overload does not keep the client from the validators", len(times[SourceValidatorRelay]) > 0)
	}
}

func TestDialMonitorTellsAnOverloadFromAnOutageAndFromOneSlowMember(t *testing.T) {
	h, m := newHarness(t), DialMonitor{}
	expectLoad := func(description string, delay time.Duration, expected MemberLoad) {
		t.Helper()
		h.now = h.now.Add(delay)
		h.expect(description, m.GetLoad(h.now, 0) == expected)
	}
	first, slow, fast := h.now, protocol.PublicKey{1}, protocol.PublicKey{2}
	m.StartDial(first, slow)
	expectLoad("a new dial is normal", time.Second, MembersNormal)
	expectLoad("silence without a connection", time.Second, MembersSilent)
	m.RecordAcceptance(h.now)
	expectLoad("an overload during a slow handshake", 0, MembersOverloaded)
	m.StartDial(h.now, fast)
	m.FinishDial(h.now, h.now, fast, 0, true, false)
	m.FinishDial(h.now, first, slow, 0, false, true)
	expectLoad("a later fast dial ends it", time.Second, MembersNormal)
	m.StartDial(h.now, slow)
	expectLoad("the slow member cannot start it again", 2*time.Second, MembersNormal)
	m.StartDial(h.now, fast)
	m.FinishDial(h.now, h.now, fast, 0, false, false)
	expectLoad("a refused dial changes nothing", 2*time.Second, MembersNormal)
	m.StartDial(h.now, fast)
	m.RecordAcceptance(h.now)
	m.FinishDial(h.now, h.now, fast, 0, false, true)
	expectLoad("an overload after a dropped handshake", loadLifetime-1, MembersOverloaded)
	expectLoad("it expires", 1, MembersNormal)
}

func TestSearchWithAValidStatusAsksOneValidatorAtARandomTime(t *testing.T) {
	for _, err := range []error{ErrUnreachable, ErrNotSigned} {
		earlyCount := 0
		for range 200 {
			h := newSessionHarness(t)
			times := h.runOutage(epochDuration-2100*time.Millisecond, h.StartAfterFailure, func(Source) error { return err })
			if h.expect("no quorum before the expiry", len(times[SourceValidators]) == 0); slices.ContainsFunc(times[SourceValidatorRelay], func(at time.Duration) bool { return at < 12*time.Second }) {
				earlyCount++
			}
			times = h.runOutage(4*time.Second, h.Start, func(Source) error { return err })
			h.expect("a response that waits ends the deferral", len(times[SourceValidators]) > 0 || len(times[SourceValidatorRelay]) > 0)
		}
		newHarness(t).expect("under half ask it within 12 s", earlyCount < 100)
	}
}

// A session returns an unconfirmed result after any failed check, so a deferral would hide a conviction or a retirement.
func TestOneSlowMemberNeitherDefersNorHoldsAnUrgentCheck(t *testing.T) {
	h := newSessionHarness(t)
	h.GetMemberLoad = func() MemberLoad { return MembersOverloaded }
	deferred := h.StartAfterFailure(h.now)
	h.FinishRequest(h.now, h.expectRequest(SourceProvider, 0), ErrBusy)
	h.expect("a background check is deferred", deferred.IsFinished)
	check := h.Start(h.now)
	h.FinishRequest(h.now, h.expectRequest(SourceProvider, 0), errRefused)
	h.expectRequest(SourceAggregator, 0)
	h.advance(5 * time.Second)
	h.FinishRequest(h.now, h.expectRequest(SourceAggregator, 1), nil)
	h.expect("the second member proves the status", check.IsFinished && check.Err == nil)
}

// The call has waited 5.5 of its 10 s for two reports.
func TestWaitingResponseReachesAValidatorWhileTheStatusIsValid(t *testing.T) {
	for range 20 {
		h := newSessionHarness(t)
		times := h.runOutage(4*time.Second, h.Start, func(source Source) error { return map[Source]error{SourceProvider: errRefused}[source] })
		h.expect("a validator is asked within 4 s", len(times[SourceValidatorRelay]) == 1)
	}
}

// After an outage of all nodes, every session has such a search.
func TestSearchAsksNoQuorumWhileTheAuditorsRecover(t *testing.T) {
	for err, load := range map[error]MemberLoad{nil: MembersOverloaded, ErrNotSigned: MembersNormal} {
		h := newHarness(t)
		h.IsMemberConnected = func() bool { return false }
		h.GetMemberLoad = func() MemberLoad { return map[bool]MemberLoad{true: load}[h.latest.askedMemberCount > 0] }
		times := h.runOutage(13*time.Second, h.StartAfterFailure, func(Source) error { return err })
		h.expect("no quorum", len(times[SourceValidators]) == 0)
		h.expect("one validator within the first call", times[SourceValidatorRelay][0] <= 6*time.Second)
		times = h.runOutage(4*epochDuration/3, h.StartAfterFailure, func(Source) error { return err })
		h.expect("a quorum after three validators", len(times[SourceValidators]) == 1)
	}
}

func TestResponseSendsARunningSearchBackToTheProvider(t *testing.T) {
	h := newHarness(t)
	h.runOutage(time.Second, h.StartAfterFailure, func(source Source) error { return map[Source]error{SourceProvider: ErrUnreachable}[source] })
	h.now = h.now.Add(time.Second) // The aggregator's turn has ended.
	check := h.Renew(h.now)
	request := h.expectRequest(SourceProvider, 0)
	h.advance(urgentHedgeDelay - 1)
	h.expectNoRequest()
	h.FinishRequest(h.now, request, nil)
	h.expect("the provider proves the status", check.IsFinished && check.Err == nil)
}

func TestOnlyACheckThatAResponseNeedsRedialsAValidator(t *testing.T) {
	for _, isSearch := range []bool{true, false} {
		h := newHarness(t)
		map[bool]func(time.Time) *Check{true: h.StartAfterFailure, false: h.Renew}[isSearch](h.now)
		request := h.expectRequest(SourceProvider, 0)
		for ; request.Source != SourceValidators; request = h.TakeEffects().Requests[0] {
			h.FinishRequest(h.now, request, ErrUnreachable)
		}
		h.expect("SkipsUnreachable in a search only", request.SkipsUnreachable == isSearch)
	}
}

// In a withholding, every session's status expires.
func TestOverloadSendsACheckToOneValidatorAtATime(t *testing.T) {
	for _, err := range []error{ErrBusy, nil} {
		h := newHarness(t)
		h.GetMemberLoad = func() MemberLoad { return MembersOverloaded }
		var validators []int
		for start := h.now; h.latest == nil || h.latest.latestSource != SourceValidators; h.advance(100 * time.Millisecond) {
			h.Renew(h.now)
			for _, request := range h.TakeEffects().Requests {
				if request.Source == SourceValidatorRelay {
					validators = append(validators, request.Member)
				}
				h.expect("no quorum within an epoch", request.Source != SourceValidators || h.now.Sub(start) > epochDuration)
				if request.Source != SourceValidators && err != nil {
					h.FinishRequest(h.now, request, err)
				}
			}
			h.expect("a quorum within three epochs", h.now.Sub(start) < 3*epochDuration)
		}
		h.expect("three validators in succession", slices.Equal(slices.Compact(validators), []int{0, 1, 2}))
	}
}

// In an outage of the ledger every new session dials the aggregators, so those dials are slow.
func TestSlowDialsKeepNoFirstCallFromAQuorum(t *testing.T) {
	for _, memberErr := range []error{ErrNotSigned, nil} {
		h := newHarness(t)
		h.IsMemberConnected = func() bool { return false }
		h.GetMemberLoad = func() MemberLoad { return map[bool]MemberLoad{true: MembersOverloaded}[h.latest.askedMemberCount > 0] }
		times := h.runOutage(6500*time.Millisecond, h.Renew, func(source Source) error {
			return map[Source]error{SourceProvider: ErrNotSigned, SourceAggregator: memberErr}[source]
		})
		h.expect("a quorum within 6.5 s", len(times[SourceValidators]) == 1)
	}
}

func TestOverloadedMemberReportsAnOutageOfTheLedger(t *testing.T) {
	h := newHarness(t)
	h.GetMemberLoad = func() MemberLoad { return MembersOverloaded }
	times := h.runOutage(time.Second, h.Renew, func(source Source) error { return map[bool]error{true: ErrNotSigned}[source != SourceValidators] })
	h.expect("a quorum at once", len(times[SourceValidators]) == 1)
}
