package status

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A call that has its response waits urgentHedgeDelay and the round trips for the provider, which answers within 600 ms.
	urgentHedgeDelay = 750 * time.Millisecond
	// hedgeDelay bounds that time, and is the time for which an aggregator may be silent.
	hedgeDelay = 1500 * time.Millisecond
	// backgroundHedgeDelay applies to the provider otherwise, so that its stall does not move its sessions to the other nodes.
	backgroundHedgeDelay = 3 * time.Second
	// validatorTimeout does not include the round trips.
	validatorTimeout = 2 * time.Second
	// relayTimeout bounds the age of a status that a relay has held back.
	relayTimeout = 4 * time.Second
	// connectionRoundTrips is what TCP, TLS 1.3 and one request take.
	connectionRoundTrips = 3
)

// ErrNotSigned is a relay's answer that too few validators have signed for it.
var ErrNotSigned = errors.New("too few validators signed the log's status for the relay")

// ErrRefused says that the validators run, but are too overloaded to prove the status. Anyone can cause that, so it is no outage of the ledger.
var ErrRefused = errors.New("the validators are overloaded")

var errExpired = errors.New("the relayed status is over an epoch old")

// Source is the receiver of a Request.
type Source uint8

// The sources, in the order in which a check asks them.
const (
	// SourceProvider is the edge or server to which the client is connected.
	SourceProvider Source = iota
	SourceAggregator
	// SourceValidators asks a quorum of them on protocol.RouteLogStatus, and takes the latest status. CheckProofCount gives the result.
	SourceValidators
)

// Check is one search for the log's final status.
type Check struct {
	IsFinished bool
	// Err is nil if a finished check has found the status.
	Err error

	request protocol.StatusRequest
	// resultTime is when the check failed, or else when it chose its nonce, because a relay can hold back a response.
	resultTime time.Time
	// lag is by how much the status was outdated at resultTime, at most.
	lag time.Duration
	// The next source is asked hedgeAge after hedgeStart.
	hedgeStart time.Time
	hedgeAge   time.Duration

	isAwaited, countsIfFailed, hasAskedValidators bool
	askedMemberCount, pendingCount                int
	// latestRequest is the Request.number of the source that was asked last.
	latestRequest int
}

// Request is one call of a Check.
type Request struct {
	Check  *Check
	Source Source
	// Member counts the aggregators that the check has asked before.
	Member int
	// Body goes to protocol.RouteRelayStatus, unless Source is SourceValidators.
	Body    protocol.StatusRequest
	Timeout time.Duration

	number int
	// lagSlots is that of the verified response.
	lagSlots uint64
}

// VerifyResponse returns the status in a relay's response, and records its lag in r. cache may be nil.
func (r *Request) VerifyResponse(genesis *protocol.Genesis, ledgerID protocol.Hash, response *protocol.StatusResponse, cache *protocol.SignatureCache) (*protocol.LogStatus, error) {
	if response.Fresh == nil {
		return nil, ErrNotSigned
	}
	if err := response.Fresh.Verify(genesis, ledgerID, r.Body, cache); err != nil {
		return nil, err
	}
	r.lagSlots = response.Fresh.GetLagSlots()
	return &response.Fresh.Status, nil
}

// CheckProofCount returns the result of a request to the validators, of which proofCount have proven a status, and refusalCount
// others have answered that they are overloaded. cause is the error that ended the request.
// A proof has no age, so fewer than a quorum may be those of the faulty validators and a partitioned one. They suffice only in an outage.
func CheckProofCount(genesis *protocol.Genesis, proofCount, refusalCount int, cause error) error {
	switch witnessCount := genesis.GetValidatorWitnessCount(); {
	case proofCount >= genesis.GetValidatorQuorum():
		return nil
	case refusalCount > 0 && proofCount+refusalCount >= witnessCount:
		return fmt.Errorf("%w: %d proved the log's status, and %d refused: %w", ErrRefused, proofCount, refusalCount, cause)
	case proofCount < witnessCount:
		return fmt.Errorf("%d validators proved the log's status; expected %d: %w", proofCount, witnessCount, cause)
	}
	return nil
}

func (t *Tracker) startCheck(now time.Time) *Check {
	t.latest = &Check{request: protocol.NewStatusRequest(t.GenerateHash()), resultTime: now}
	t.sendRequest(SourceProvider)
	return t.latest
}

func (t *Tracker) sendRequest(source Source) {
	check := t.latest
	check.pendingCount++
	check.latestRequest++
	timeout := relayTimeout
	if source == SourceValidators {
		timeout = validatorTimeout + connectionRoundTrips*t.GetRoundTrip()
	}
	t.effects.Requests = append(t.effects.Requests, Request{
		Check: check, Source: source, Member: check.askedMemberCount, Body: check.request,
		Timeout: timeout, number: check.latestRequest,
	})
}

func (c *Check) isInProviderTurn() bool {
	return !c.IsFinished && c.askedMemberCount == 0 && !c.hasAskedValidators
}

// ChangeProvider repeats the request of an awaited check once, because the client has moved to another edge or server. That gets no more time.
func (t *Tracker) ChangeProvider() {
	if check := t.latest; check != nil && check.isAwaited && check.isInProviderTurn() && check.latestRequest == 1 {
		t.sendRequest(SourceProvider)
	}
}

// awaitCheck lets the check ask other nodes once the provider has been silent for providerDelay.
func (t *Tracker) awaitCheck(now time.Time, providerDelay time.Duration) *Check {
	check := t.findReusable(now)
	if check == nil {
		check = t.startCheck(now)
	}
	if check.isInProviderTurn() && (!check.isAwaited || providerDelay < check.hedgeAge-GetAge(now, check.hedgeStart)) {
		check.isAwaited = true
		t.scheduleHedge(now, providerDelay)
	}
	return check
}

func (t *Tracker) scheduleHedge(now time.Time, delay time.Duration) {
	t.latest.hedgeStart, t.latest.hedgeAge, t.effects.TickAfter = now, delay, delay
}

// askNextSource skips the aggregators for an epoch after one has reported an outage of the ledger, in which checks are frequent.
func (t *Tracker) askNextSource(now time.Time) {
	check := t.latest
	if check.askedMemberCount < t.GetMemberCount() && GetAge(now, t.outageReportedAt) >= t.Ledger.EpochDuration() {
		t.sendRequest(SourceAggregator)
		check.askedMemberCount++
		t.scheduleHedge(now, hedgeDelay)
	} else {
		t.sendRequest(SourceValidators)
		check.hasAskedValidators = true
	}
}

// Tick asks the next source if the previous one is late.
func (t *Tracker) Tick(now time.Time) {
	check := t.latest
	if check == nil || check.IsFinished || !check.isAwaited || check.hasAskedValidators {
		return
	}
	if remaining := check.hedgeAge - GetAge(now, check.hedgeStart); remaining > 0 {
		t.effects.TickAfter = remaining
	} else {
		t.askNextSource(now)
	}
}

// FinishRequest ends request. err is nil if the driver has adopted a status that VerifyResponse or enough validators have proven.
func (t *Tracker) FinishRequest(now time.Time, request Request, err error) {
	check := request.Check
	if check.IsFinished {
		return
	}
	check.pendingCount--
	lag := time.Duration(request.lagSlots) * t.Ledger.BlockInterval()
	// Timeouts stop while a device sleeps, so a relay can deliver a status from before a sleep of any duration.
	if err == nil && request.Source != SourceValidators && GetAge(now, check.resultTime) >= t.Ledger.EpochDuration()-lag {
		err = errExpired
	}
	if request.Source == SourceAggregator && errors.Is(err, ErrNotSigned) {
		t.outageReportedAt = now
	}
	if err == nil || request.Source == SourceValidators || !check.isAwaited {
		check.Err, check.lag = err, lag
	}
	switch {
	case err == nil || (check.hasAskedValidators && check.pendingCount == 0):
		t.finishCheck(now, check)
	case !check.isAwaited: // The next check asks the replica that has answered the call.
		t.finishCheck(now, check)
		t.latest = nil
	case !check.hasAskedValidators && request.number == check.latestRequest:
		t.askNextSource(now)
	}
}

func (t *Tracker) finishCheck(now time.Time, check *Check) {
	if check.IsFinished, t.effects.Finished = true, check; check.Err != nil {
		check.resultTime = now
	}
	t.updateValidity(now, check)
}
