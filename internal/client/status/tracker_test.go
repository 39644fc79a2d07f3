package status

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

const epochDuration = 30 * time.Second

var errRefused = errors.New("refused")

type harness struct {
	Tracker
	t   *testing.T
	now time.Time
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, now: time.Unix(1e9, 0)}
	h.Config = Config{
		Ledger: &protocol.LedgerParameters{BlockIntervalMillis: 500, EpochBlocks: 60}, GenerateHash: protocol.GenerateHash,
		GetRoundTrip: func() time.Duration { return 0 }, GetMemberCount: func() int { return 2 },
		IsMemberConnected: func() bool { return true }, GetMemberLoad: func() MemberLoad { return MembersNormal },
	}
	return h
}

func (h *harness) advance(duration time.Duration) {
	h.now = h.now.Add(duration)
	h.Tick(h.now)
}

func (h *harness) expectRequest(source Source, member int) Request {
	h.t.Helper()
	requests := h.TakeEffects().Requests
	if len(requests) != 1 || requests[0].Source != source || (source == SourceAggregator && requests[0].Member != member) {
		h.t.Fatalf("the requests are %+v; expected one to source %d, member %d", requests, source, member)
	}
	return requests[0]
}

func (h *harness) expect(description string, holds bool) {
	h.t.Helper()
	if !holds {
		h.t.Fatal("expected: " + description)
	}
}

func (h *harness) expectNoRequest() {
	h.t.Helper()
	h.expect("no request", len(h.TakeEffects().Requests) == 0)
}

func TestPrefetchAsksOnlyTheProviderUntilACallWaits(t *testing.T) {
	h := newHarness(t)
	h.Prefetch(h.now)
	first := h.expectRequest(SourceProvider, 0)
	h.advance(3 * time.Second)
	h.FinishRequest(h.now, first, errRefused)
	h.expectNoRequest()

	h.Prefetch(h.now)
	second := h.expectRequest(SourceProvider, 0)
	h.expect("a new nonce", second.Body != first.Body)
	h.advance(time.Second)
	h.expect("the call joins the prefetch", h.Renew(h.now) == second.Check)
	h.advance(urgentHedgeDelay - 1)
	h.expectNoRequest()
	h.advance(1)
	h.expectRequest(SourceAggregator, 0)
}

func TestSilentSourcesAreHedgedInOrder(t *testing.T) {
	h := newHarness(t)
	h.GetRoundTrip = func() time.Duration { return time.Minute }
	check := h.Start(h.now)
	provider := h.expectRequest(SourceProvider, 0)
	h.expect("a bounded timeout", provider.Timeout == relayTimeout)
	h.advance(hedgeDelay)
	for member := range 2 {
		h.expectRequest(SourceAggregator, member)
		if member == 1 {
			h.FinishRequest(h.now, provider, errRefused)
		}
		h.advance(check.memberDelay - 1)
		h.expectNoRequest()
		h.advance(1)
	}
	h.expect("the aggregators have 3 to 3.3 s", 2*check.memberDelay >= 3*time.Second && 2*check.memberDelay <= 3300*time.Millisecond)
	h.expectRequest(SourceValidatorRelay, 0)
	h.advance(check.memberDelay)
	h.FinishRequest(h.now, h.expectRequest(SourceValidators, 0), errRefused)
	h.expect("the check waits for the aggregators", !check.IsFinished)
}

func TestStalledProviderKeepsItsSessionsUntilAResponseWaits(t *testing.T) {
	h := newHarness(t)
	h.StartAfterFailure(h.now)
	h.expectRequest(SourceProvider, 0)
	h.advance(2 * time.Second)
	h.expectNoRequest()
	h.Renew(h.now)
	h.advance(urgentHedgeDelay)
	h.expectRequest(SourceAggregator, 0)
}

func TestDelayedStatusExpiresAnEpochAfterItsNonce(t *testing.T) {
	h := newHarness(t)
	start := h.now
	h.Prefetch(start)
	request := h.expectRequest(SourceProvider, 0)
	h.advance(3 * time.Second)
	h.FinishRequest(h.now, request, nil)
	h.expect("validity for an epoch", !h.Validity.IsExpired(start.Add(epochDuration-1)) && h.Validity.IsExpired(start.Add(epochDuration)))
	h.expect("no reuse of the delayed result", h.Start(h.now) != request.Check)
}

func TestRenewalMakesNoCallWait(t *testing.T) {
	h := newHarness(t)
	h.Renew(h.now)
	h.FinishRequest(h.now, h.expectRequest(SourceProvider, 0), nil)
	h.advance(epochDuration/2 - 1)
	h.Renew(h.now)
	h.expectNoRequest()
	h.advance(1)
	h.expect("no wait", h.Renew(h.now) == nil)
	h.expectRequest(SourceProvider, 0)
	h.expect("expiry after the clock is set back", h.Validity.IsExpired(h.now.Add(-2*epochDuration)))
}

func TestLedgerOutageCostsOneAggregatorRequestPerEpoch(t *testing.T) {
	h := newHarness(t)
	for round := range 2 * failedRenewalDivisor {
		h.Renew(h.now)
		h.FinishRequest(h.now, h.expectRequest(SourceProvider, 0), ErrNotSigned)
		if round%failedRenewalDivisor == 0 {
			h.FinishRequest(h.now, h.expectRequest(SourceAggregator, 0), ErrNotSigned)
		}
		h.FinishRequest(h.now, h.expectRequest(SourceValidators, 0), errRefused)
		h.expect("the failed check counts", !h.Validity.IsExpired(h.now))
		h.advance(epochDuration / failedRenewalDivisor)
	}
}

func TestFailedCheckOfAnOfflineClientDoesNotCount(t *testing.T) {
	h := newHarness(t)
	check := h.Start(h.now)
	for !check.IsFinished {
		request := h.TakeEffects().Requests[0]
		h.FinishRequest(h.now, request, fmt.Errorf("source %d: %w", request.Source, errRefused))
	}
	h.expect("the validators' error", check.Err.Error() == fmt.Sprintf("source %d: refused", SourceValidators))
	h.expect("no validity", h.Validity.IsExpired(h.now))
}

func TestFailuresCauseFewChecks(t *testing.T) {
	h, checkCount := newHarness(t), 0
	for range 2 * epochDuration / time.Second {
		h.StartAfterFailure(h.now)
		for _, request := range h.TakeEffects().Requests {
			h.FinishRequest(h.now, request, nil)
			checkCount++
		}
		h.advance(time.Second)
	}
	h.expect(fmt.Sprint("9 checks, not ", checkCount), checkCount == 9)
}

func TestResponseServesOnlyItsRequestAndStatus(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	request := Request{Body: protocol.NewStatusRequest(protocol.Hash{1})}
	convicted := protocol.LogStatus{Configurations: []protocol.LogConfiguration{genesis.Log}, Convicted: true}
	for name, change := range map[string]func(*protocol.StatusResponse){
		"": func(*protocol.StatusResponse) {},
		"replayed": func(r *protocol.StatusResponse) {
			*r = *protocoltest.SignFreshStatus(genesis, convicted, protocol.NewStatusRequest(protocol.Hash{2}))
		},
		"signatures of a status proof": func(r *protocol.StatusResponse) {
			for index, signed := range protocoltest.ProveLogStatus(genesis, convicted).Signatures {
				r.Fresh.Signatures[index].ValidatorSignature = signed
			}
		},
		"hidden conviction": func(r *protocol.StatusResponse) { r.Fresh.Status.Convicted = false },
		"too few signers":   func(r *protocol.StatusResponse) { r.Fresh.Signatures = r.Fresh.Signatures[1:] },
		"repeated signer":   func(r *protocol.StatusResponse) { r.Fresh.Signatures[1] = r.Fresh.Signatures[0] },
		"another path":      func(r *protocol.StatusResponse) { r.Fresh.Path.Siblings = []protocol.Hash{{}} },
		"absent":            func(r *protocol.StatusResponse) { r.Fresh = nil },
	} {
		response := protocoltest.SignFreshStatus(genesis, convicted, request.Body)
		change(response)
		if _, err := request.VerifyResponse(genesis, genesis.ID(), response, nil); (err == nil) != (name == "") {
			t.Errorf("response %q: the error is %v", name, err)
		}
	}
}

// Timers stop while a device sleeps, so neither a timeout nor Tick ends the request.
func TestStatusFromBeforeASleepReleasesNoCall(t *testing.T) {
	h := newHarness(t)
	h.Prefetch(h.now)
	held := h.expectRequest(SourceProvider, 0)
	h.now = h.now.Add(epochDuration)
	check := h.Renew(h.now)
	h.FinishRequest(h.now, held, nil)
	h.expect("the call waits", !check.IsFinished)
	next := h.expectRequest(SourceAggregator, 0)
	h.expect("a new nonce, because replaced aggregators can have the provider's copy of the status", next.Body != held.Body)
	h.FinishRequest(h.now, next, nil)
	h.expect("the new status releases the call", check.IsFinished && check.Err == nil)
	h.expect("validity for an epoch", !h.Validity.IsExpired(h.now.Add(epochDuration-1)))
}

func TestLaggingStatusIsValidUntilItIsAnEpochOld(t *testing.T) {
	h, genesis := newHarness(t), protocoltest.NewGenesis(1)
	h.Ledger = &genesis.Ledger
	h.Prefetch(h.now)
	request, maxLag := h.expectRequest(SourceProvider, 0), h.Ledger.GetMaxStatusLag()
	signStatus := func(lagSlots uint64) *protocol.StatusResponse {
		return protocoltest.SignLaggingStatus(genesis, protocol.LogStatus{Configurations: []protocol.LogConfiguration{genesis.Log}}, request.Body, lagSlots)
	}
	_, err := request.VerifyResponse(genesis, genesis.ID(), signStatus(maxLag), nil)
	h.expect("an error for the maximum lag", err != nil)
	response := signStatus(0)
	response.Fresh.Signatures[1] = signStatus(maxLag - 1).Fresh.Signatures[1] // The other signers are faulty.
	_, err = request.VerifyResponse(genesis, genesis.ID(), response, nil)
	h.FinishRequest(h.now, request, err)
	expiry := h.now.Add(time.Duration(h.Ledger.EpochBlocks-maxLag+1) * h.Ledger.BlockInterval())
	h.expect("validity for an epoch minus the lag", !h.Validity.IsExpired(expiry.Add(-1)) && h.Validity.IsExpired(expiry))
	response.Fresh.Signatures[1].LagSlots = 0
	_, err = request.VerifyResponse(genesis, genesis.ID(), response, nil)
	h.expect("an error for an edited lag", err != nil)
}

func TestOnlyAnOutageExcusesAMissingQuorumOfProofs(t *testing.T) {
	genesis := &protocol.Genesis{Validators: make([]protocol.Endpoint, 7)}
	for counts, expected := range map[[2]int]string{
		{5, 2}: "checked", {3, 0}: "checked", {2, 0}: "outage", {0, 2}: "outage", {1, 1}: "outage", {0, 3}: "refused", {2, 1}: "refused", {4, 3}: "refused",
	} {
		h, err := newHarness(t), CheckProofCount(genesis, counts[0], counts[1], errRefused)
		check := h.Renew(h.now)
		h.FinishRequest(h.now, h.expectRequest(SourceProvider, 0), ErrNotSigned)
		h.FinishRequest(h.now, h.expectRequest(SourceAggregator, 0), ErrNotSigned)
		h.FinishRequest(h.now, h.expectRequest(SourceValidators, 0), err)
		if (err == nil) != (expected == "checked") || h.Validity.IsExpired(h.now) != (expected == "refused") || (h.Renew(h.now) == check) != (expected == "refused") {
			t.Errorf("%d proofs and %d refusals give error %v and validity %+v; expected %s", counts[0], counts[1], err, h.Validity, expected)
		}
	}
}
