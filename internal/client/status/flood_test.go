package status

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// While finality stalls, every validator signs with the maximum lag. TestAnonymousCallersCannotUseUpARelaysStatusCalls in package ledger
// shows that a flood does not keep a relay from those signatures.
func TestFloodOfTheValidatorsFailsNoReadWhileFinalityStalls(t *testing.T) {
	h, genesis := newHarness(t), protocoltest.NewGenesis(1)
	check := h.Renew(h.now)
	request := h.expectRequest(SourceProvider, 0)
	collector := api.StatusCollector{Genesis: genesis, LedgerID: genesis.ID(), Request: request.Body}
	answer := api.SignedStatus{Status: protocol.LogStatus{Configurations: []protocol.LogConfiguration{genesis.Log}}, LagSlots: genesis.Ledger.GetMaxStatusLag()}
	var response protocol.StatusResponse
	for validator := range genesis.GetValidatorQuorum() {
		h.expect("no result without a quorum", response.Fresh == nil)
		answer.Signature = protocoltest.NewKey(fmt.Sprint("validator", validator)).Sign(answer.Status.FreshStatement(genesis.ID(), request.Body.Challenge, answer.LagSlots))
		var err error
		response.Fresh, err = collector.AddAnswer(validator, &answer)
		testutil.RequireNoError(t, err)
	}
	_, err := request.VerifyResponse(genesis, genesis.ID(), &response, nil)
	h.FinishRequest(h.now, request, err)
	h.expect("a status for an epoch", check.IsFinished && check.Err == nil && !h.Validity.IsExpired(h.now.Add(epochDuration-1)))
	h.expectNoRequest()

	signatures := response.Fresh.Signatures
	for count := range signatures {
		response.Fresh.Signatures = slices.Concat(signatures[:count], signatures[:len(signatures)-count])
		_, repeatedErr := request.VerifyResponse(genesis, genesis.ID(), &response, nil)
		response.Fresh.Signatures = signatures[:count]
		_, err := request.VerifyResponse(genesis, genesis.ID(), &response, nil)
		h.expect("an error for too few or repeated signers", err != nil && (count == 0 || repeatedErr != nil))
	}
}

// A failed check counts, so the session itself must find the validators silent.
func TestPauseOfTheValidatorsSendsNoNewSessionToAQuorum(t *testing.T) {
	h := newHarness(t)
	var err error
	if times := h.runOutage(4*time.Second, h.Renew, func(Source) error { return ErrNotSigned }); len(times[SourceValidators]) > 0 {
		err = fmt.Errorf("the session asked a quorum after %v", times[SourceValidators][0])
	}
	testutil.ExpectFailure(t, err)
}

// The signers lag, and the other validators have a final conviction. The response is the same as during a stall of finality.
func TestProviderCannotSelectAQuorumThatLacksAFinalBlock(t *testing.T) {
	h, genesis := newHarness(t), protocoltest.NewGenesis(1)
	h.Renew(h.now)
	request := h.expectRequest(SourceProvider, 0)
	collector := api.StatusCollector{Genesis: genesis, LedgerID: genesis.ID(), Request: request.Body}
	answer := api.SignedStatus{Status: protocol.LogStatus{Configurations: []protocol.LogConfiguration{genesis.Log}}, LagSlots: genesis.Ledger.GetMaxStatusLag()}
	var response protocol.StatusResponse
	var err error
	for validator := range genesis.GetValidatorQuorum() {
		answer.Signature = protocoltest.NewKey(fmt.Sprint("validator", validator)).Sign(answer.Status.FreshStatement(genesis.ID(), request.Body.Challenge, answer.LagSlots))
		response.Fresh, err = collector.AddAnswer(validator, &answer)
		testutil.RequireNoError(t, err)
	}
	_, err = request.VerifyResponse(genesis, genesis.ID(), &response, nil)
	h.FinishRequest(h.now, request, err)
	var failure error
	if !h.Validity.IsExpired(h.now) {
		failure = fmt.Errorf("the session relies on %d signers of unknown lag, and has asked no other validator", genesis.GetValidatorQuorum())
	}
	testutil.ExpectFailure(t, failure)
}

// A paused member accepts connections, so it looks overloaded. Under the policy wait, the read returns only when the check has ended.
func TestCheckEndsWithinACallWhileMembersAndValidatorsArePaused(t *testing.T) {
	const callTimeout = 10 * time.Second
	h := newHarness(t)
	h.GetMemberLoad = func() MemberLoad { return MembersOverloaded }
	start, check := h.now, h.Start(h.now)
	var running []Request
	for !check.IsFinished && h.now.Sub(start) < callTimeout {
		running = slices.DeleteFunc(append(running, h.TakeEffects().Requests...), func(request Request) bool {
			switch {
			case request.Source == SourceProvider:
				h.FinishRequest(h.now, request, ErrNotSigned)
			case h.now.Sub(request.sentAt) >= request.Timeout:
				h.FinishRequest(h.now, request, ErrBusy)
			default:
				return false
			}
			return true
		})
		h.advance(10 * time.Millisecond)
	}
	var failure error
	if !check.IsFinished {
		failure = fmt.Errorf("after %s, the check is still at source %d", callTimeout, check.latestSource)
	}
	testutil.ExpectFailure(t, failure)
}
