package status

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Each source has a turn, after which a check also asks the next. A jitter is the largest random addition to a delay.
const (
	// A call that has its response waits urgentHedgeDelay and the round trips for the provider, which answers within 600 ms.
	urgentHedgeDelay = 750 * time.Millisecond
	// hedgeDelay bounds that time. It is also the turn of each later relay in a search for replaced nodes without
	// a valid status: that must end within one call, because the process may not make another.
	hedgeDelay = 1500 * time.Millisecond
	// backgroundHedgeDelay is the provider's turn in that search.
	backgroundHedgeDelay = 3 * time.Second
	// While the status is valid, the provider's turn outlasts a short stall of any role.
	validHedgeDelay, validHedgeJitter = 4 * time.Second, 2 * time.Second
	// Otherwise the f+1 aggregators share membersDelay, which includes a handshake, and a validator's relay has as long as one of them.
	// If all are silent, a call that has waited for two members' reports still has time for a validator.
	membersDelay, membersJitter = 3 * time.Second, 300 * time.Millisecond
	// A busy relay is asked again after one to two retry delays. Those double up to maxRetryDelay, from minRetryDelay in an urgent check.
	minRetryDelay, backgroundRetryDelay, maxRetryDelay = 250 * time.Millisecond, time.Second, 2 * time.Second
	// With MembersOverloaded, each retry has overloadRetryDelay, and the first f aggregators three times their turn.
	// Each later relay has one to two times an epoch divided by overloadTurnDivisor.
	overloadRetryDelay, overloadTurnDivisor = 6 * time.Second, 4
	// While the auditors are congested, so many validators' relays have that turn in succession, before a quorum is asked.
	maxValidatorRelays = 3
	// validatorTimeout does not include the round trips.
	validatorTimeout = 2 * time.Second
	// relayTimeout bounds the age of a status that a relay has held back.
	relayTimeout = 4 * time.Second
	// connectionRoundTrips is what TCP, TLS 1.3 and one request take.
	connectionRoundTrips = 3
)

// The driver wraps these around the error of a relay.
var (
	// ErrBusy says that the relay has refused with status 429 or 503, or has reached Request.Timeout.
	ErrBusy = errors.New("the relay is busy")
	// ErrUnreachable says that the request had no connection.
	ErrUnreachable = errors.New("the relay is unreachable")
)

// ErrNotSigned is a relay's answer that too few validators have signed for it.
var ErrNotSigned = errors.New("too few validators signed the log's status for the relay")

// ErrRefused says that the validators run, but are too overloaded to prove the status. Anyone can cause that, so it is no outage of the ledger.
var ErrRefused = errors.New("the validators are overloaded")

// errDeferred ends a check that the provider has failed, if the status is still valid and the members are overloaded. It does not count either.
// No caller of Start gets it, because the result of that decides whether an unconfirmed response reaches the application.
var errDeferred = fmt.Errorf("the provider relays no status, and the aggregators are slow: %w", ErrRefused)

var errExpired = errors.New("the relayed status is over an epoch old")

// Source is the receiver of a Request.
type Source uint8

// The sources, in the order in which a check asks them.
const (
	// SourceProvider is the edge or server to which the client is connected.
	SourceProvider Source = iota
	SourceAggregator
	// SourceValidatorRelay is the validator that SourceValidators asks first. It costs one dial instead of a quorum's.
	SourceValidatorRelay
	// SourceValidators asks a quorum of them on protocol.RouteLogStatus, and takes the latest status. CheckProofCount gives the result.
	SourceValidators
)

// Check is one search for the log's final status.
type Check struct {
	IsFinished bool
	// Err is nil if a finished check has found the status.
	Err error

	// seed is secret. It gives the check's jitter and the nonce of each of its sentCount requests.
	seed      protocol.Hash
	sentCount uint64
	// resultTime is when the check failed, or else when it sent the request that succeeded, because a relay can hold back a response.
	resultTime time.Time
	// lag is by how much the status was outdated at resultTime, at most.
	lag time.Duration
	// The next source is asked hedgeAge after hedgeStart.
	hedgeStart time.Time
	hedgeAge   time.Duration
	// memberDelay is the turn of each relay after the provider.
	memberDelay time.Duration
	retries     []retry

	// isUrgent says that a caller of Start waits.
	isAwaited, isUrgent, countsIfFailed bool
	// hasOverload says that the provider's turn has ended with MembersOverloaded.
	hasOverload bool
	// latestSource was asked last, with the Request.number latestRequest.
	latestSource  Source
	latestRequest int
	// pendingCount does not include retries, so they do not prolong a check that has failed.
	askedMemberCount, askedValidatorCount, pendingCount int
	// notSignedCount counts the answers with ErrNotSigned.
	notSignedCount int
}

// retry is a request that is sent again Request.retryDelay after failedAt.
type retry struct {
	Request
	failedAt time.Time
}

// addJitter returns base and the check's random share of maxJitter.
func (c *Check) addJitter(base, maxJitter time.Duration) time.Duration {
	return base + maxJitter*time.Duration(c.seed[0])/256
}

// Request is one call of a Check.
type Request struct {
	Check  *Check
	Source Source
	// Member counts the aggregators, or for SourceValidatorRelay the validators, that the check has asked before.
	Member int
	// Body goes to protocol.RouteRelayStatus, unless Source is SourceValidators.
	Body    protocol.StatusRequest
	Timeout time.Duration
	// SkipsUnreachable says that a validator whose dial has failed is not dialed again, because no response waits for the check.
	SkipsUnreachable bool

	number int
	sentAt time.Time
	// retryDelay is 0 for the first request to a source.
	retryDelay time.Duration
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
	r.lagSlots = response.Fresh.GetLagSlots(genesis)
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
	t.latest = &Check{seed: t.GenerateHash()}
	t.sendRequest(now, SourceProvider)
	return t.latest
}

func (t *Tracker) sendRequest(now time.Time, source Source) {
	check := t.latest
	check.pendingCount++
	check.latestSource, check.latestRequest = source, check.latestRequest+1
	timeout, member := relayTimeout, check.askedMemberCount
	switch source {
	case SourceValidatorRelay:
		member = check.askedValidatorCount
	case SourceValidators:
		timeout = validatorTimeout + connectionRoundTrips*t.GetRoundTrip()
	default:
	}
	t.addRequest(now, Request{Check: check, Source: source, Member: member, Timeout: timeout, SkipsUnreachable: check.isSearch(), number: check.latestRequest})
}

// addRequest gives request a nonce of its own. With that of the check's start, a late source would prove an old status.
func (t *Tracker) addRequest(now time.Time, request Request) {
	check := request.Check
	check.sentCount++
	request.Body, request.sentAt = protocol.NewStatusRequest(protocol.HashBytes(protocol.Statement("status nonce", &check.seed, protocol.Uint(check.sentCount)))), now
	t.effects.Requests = append(t.effects.Requests, request)
}

func (c *Check) isInProviderTurn() bool { return !c.IsFinished && c.latestSource == SourceProvider }

// isSearch reports whether the check only searches for replaced nodes, because no response has needed it.
func (c *Check) isSearch() bool { return !c.isUrgent && !c.countsIfFailed }

// ChangeProvider repeats the request of an awaited check once, because the client has moved to another edge or server. That gets no more time.
func (t *Tracker) ChangeProvider(now time.Time) {
	if check := t.latest; check != nil && check.isAwaited && check.isInProviderTurn() && check.latestRequest == 1 {
		t.sendRequest(now, SourceProvider)
	}
}

func (t *Tracker) findOrStartCheck(now time.Time) *Check {
	if check := t.findReusable(now); check != nil {
		return check
	}
	return t.startCheck(now)
}

func (t *Tracker) getMemberDelay(check *Check) time.Duration {
	return check.addJitter(membersDelay, membersJitter) / time.Duration(t.GetMemberCount())
}

// awaitCheck lets check, which is the latest, ask other nodes after the provider's turn of providerDelay.
func (t *Tracker) awaitCheck(now time.Time, check *Check, providerDelay time.Duration) *Check {
	if check.memberDelay == 0 {
		check.memberDelay = t.getMemberDelay(check)
	}
	if check.isInProviderTurn() && (!check.isAwaited || providerDelay < check.hedgeAge-GetAge(now, check.hedgeStart)) {
		check.isAwaited, check.hedgeStart, check.hedgeAge = true, now, providerDelay
		t.scheduleTick(now)
	}
	return check
}

// scheduleTick sets the time of the next turn or retry.
func (t *Tracker) scheduleTick(now time.Time) {
	check, remaining := t.latest, []time.Duration{}
	if check.IsFinished {
		return
	}
	if check.latestSource != SourceValidators {
		remaining = append(remaining, check.hedgeAge-GetAge(now, check.hedgeStart))
	}
	for _, next := range check.retries {
		remaining = append(remaining, next.getRemainingDelay(now))
	}
	if len(remaining) > 0 {
		t.effects.TickAfter = max(slices.Min(remaining), 1)
	}
}

func (r retry) getRemainingDelay(now time.Time) time.Duration {
	return r.Check.addJitter(r.retryDelay, r.retryDelay) - GetAge(now, r.failedAt)
}

// askNextSource skips the relays for an epoch after an aggregator has reported an outage of the ledger, in which checks are frequent.
func (t *Tracker) askNextSource(now time.Time) {
	check := t.latest
	if check.isInProviderTurn() {
		switch load := t.GetMemberLoad(); {
		case load == MembersOverloaded && !check.isUrgent && !t.Validity.IsExpired(now):
			check.Err, check.retries = errDeferred, nil
			t.finishCheck(now, check)
			return
		case load == MembersOverloaded:
			check.memberDelay = 3 * t.getMemberDelay(check)
			check.hasOverload = true
		case load == MembersSilent && t.Validity.IsExpired(now):
			check.memberDelay = hedgeDelay
		}
	}
	// In a withholding or after an outage of all nodes, every session gets this far. A quorum for each would stall the ledger.
	// A response that began its check without an overload must outlast an outage of the ledger within its call.
	isCongested := check.hasOverload || check.isSearch() && (t.GetMemberLoad() == MembersOverloaded || check.notSignedCount > 1)
	switch {
	case check.latestSource == SourceValidatorRelay && (!isCongested || check.askedValidatorCount == maxValidatorRelays), GetAge(now, t.outageReportedAt) < t.Ledger.EpochDuration():
		t.sendRequest(now, SourceValidators)
	case check.askedMemberCount < t.GetMemberCount():
		t.sendRequest(now, SourceAggregator)
		check.askedMemberCount++
		check.hedgeStart, check.hedgeAge = now, check.memberDelay
		// One of the first f may feign the overload, so only the last has a long turn. The validator's relay has one too.
		if turn := t.Ledger.EpochDuration() / overloadTurnDivisor; check.hasOverload && check.askedMemberCount == t.GetMemberCount() {
			check.memberDelay = check.addJitter(turn, turn)
			check.hedgeAge = check.memberDelay
		}
		// Overloaded aggregators are silent for all sessions at once, so those reach the validators at a random time before their status expires.
		// A response cannot wait that long.
		if remaining := t.Validity.expiryAge - GetAge(now, t.Validity.checkedAt); check.askedMemberCount == t.GetMemberCount() && remaining > check.hedgeAge && !check.isUrgent {
			check.hedgeAge = check.addJitter(check.hedgeAge, min(remaining-check.hedgeAge, t.Ledger.EpochDuration()/2))
		}
	default:
		t.sendRequest(now, SourceValidatorRelay)
		check.askedValidatorCount++
		if check.hedgeStart, check.hedgeAge = now, check.memberDelay; t.isDeferrable(now, check) {
			check.hedgeAge = max(check.hedgeAge, t.Validity.expiryAge-GetAge(now, t.Validity.checkedAt))
		}
		if turn := t.Ledger.EpochDuration() / overloadTurnDivisor; isCongested {
			check.hedgeAge = max(check.hedgeAge, check.addJitter(turn, turn))
		}
	}
}

// isDeferrable reports whether check only searches for replaced nodes, while the status is valid. In an outage of
// all nodes every session has such a check, so it reaches one validator at a random time, and a quorum only at the expiry.
func (t *Tracker) isDeferrable(now time.Time, check *Check) bool {
	return check.isSearch() && !t.Validity.IsExpired(now)
}

// endDeferral gives the running turn of a search its usual duration, because a response needs the check.
// That response shows that the provider has returned, so it is asked again before any further node is dialed.
func (t *Tracker) endDeferral(now time.Time, check *Check) {
	if !check.isSearch() || !check.isAwaited || check.IsFinished {
		return
	}
	if check.isInProviderTurn() && len(check.retries) == 0 { // It has the request.
		return
	}
	check.retries = slices.DeleteFunc(check.retries, func(next retry) bool { return next.Source == SourceProvider })
	t.addRequest(now, Request{Check: check, Source: SourceProvider, Timeout: relayTimeout, retryDelay: minRetryDelay})
	providerEndAge := GetAge(now, check.hedgeStart) + urgentHedgeDelay
	if !check.isInProviderTurn() {
		check.hedgeAge = min(check.hedgeAge, check.memberDelay)
	}
	check.hedgeAge = max(check.hedgeAge, providerEndAge)
	t.scheduleTick(now)
}

// Tick repeats the requests of busy relays, and asks the next source once the turn of the previous one has ended.
func (t *Tracker) Tick(now time.Time) {
	check := t.latest
	if check == nil || check.IsFinished || !check.isAwaited {
		return
	}
	check.retries = slices.DeleteFunc(check.retries, func(next retry) bool {
		isDue := next.getRemainingDelay(now) <= 0
		if isDue && (next.Source != SourceValidatorRelay || next.Member == check.askedValidatorCount-1) {
			t.addRequest(now, next.Request)
		}
		return isDue
	})
	if check.latestSource != SourceValidators && GetAge(now, check.hedgeStart) >= check.hedgeAge {
		t.askNextSource(now)
	}
	t.scheduleTick(now)
}

// FinishRequest ends request. err is nil if the driver has adopted a status that VerifyResponse or enough validators have proven.
func (t *Tracker) FinishRequest(now time.Time, request Request, err error) {
	check := request.Check
	if check.IsFinished {
		return
	}
	if request.retryDelay == 0 {
		check.pendingCount--
	}
	lag := time.Duration(request.lagSlots) * t.Ledger.BlockInterval()
	// Timeouts stop while a device sleeps, so a relay can deliver a status from before a sleep of any duration.
	if err == nil && request.Source != SourceValidators && GetAge(now, request.sentAt) >= t.Ledger.EpochDuration()-lag {
		err = errExpired
	}
	if err == nil || request.Source == SourceValidators || !check.isAwaited {
		check.Err, check.lag, check.resultTime = err, lag, request.sentAt
	}
	switch {
	case err == nil || (check.latestSource == SourceValidators && check.pendingCount == 0):
		t.finishCheck(now, check)
	case !check.isAwaited: // The next check asks the replica that has answered the call.
		t.finishCheck(now, check)
		t.latest = nil
	default:
		if keepsTurn := t.recordFailure(now, request, err); !keepsTurn && check.latestSource != SourceValidators && request.number == check.latestRequest {
			t.askNextSource(now)
		}
		t.scheduleTick(now)
	}
}

// recordFailure plans the retry of a relay that may answer later, and reports whether the next source waits for the end of its turn.
func (t *Tracker) recordFailure(now time.Time, request Request, err error) (keepsTurn bool) {
	check, isNotSigned := request.Check, errors.Is(err, ErrNotSigned)
	if isNotSigned {
		check.notSignedCount++
	}
	isLastMember := request.Source == SourceAggregator && request.Member == t.GetMemberCount()-1
	if (isLastMember || request.Source == SourceValidatorRelay) && (isNotSigned || errors.Is(err, ErrUnreachable)) && t.isDeferrable(now, check) {
		return true
	}
	isProvider, isOverloaded := request.Source == SourceProvider, t.GetMemberLoad() == MembersOverloaded
	// One such answer may come from a relay that is short of CPU.
	if isNotSigned && !isProvider && check.notSignedCount > 1 && !check.isSearch() {
		t.outageReportedAt = now
		return false
	}
	// The provider may be restarting, and an overloaded member drops packets.
	mayReturn := errors.Is(err, ErrUnreachable) && ((isProvider && !check.isUrgent && !t.Validity.IsExpired(now)) || (request.Source == SourceAggregator && isOverloaded))
	if !isNotSigned && !mayReturn && !errors.Is(err, ErrBusy) {
		return false
	}
	if request.retryDelay = min(max(2*request.retryDelay, minRetryDelay), maxRetryDelay); isOverloaded {
		request.retryDelay = overloadRetryDelay
	} else if !check.isUrgent {
		request.retryDelay = max(request.retryDelay, backgroundRetryDelay)
	}
	check.retries = append(check.retries, retry{request, now})
	return !isProvider || (!t.IsMemberConnected() && !isOverloaded)
}

// hastenProviderRetry follows a response, which may show that the provider relays again.
func (t *Tracker) hastenProviderRetry(now time.Time, check *Check) {
	for index := range check.retries {
		if next := &check.retries[index]; next.Source == SourceProvider && next.retryDelay > maxRetryDelay && !check.IsFinished {
			next.retryDelay = backgroundRetryDelay
			t.scheduleTick(now)
		}
	}
}

func (t *Tracker) finishCheck(now time.Time, check *Check) {
	if check.IsFinished, t.effects.Finished = true, check; check.Err != nil {
		check.resultTime = now
	}
	if check.Err != nil && check.isAwaited && !errors.Is(check.Err, errDeferred) {
		t.backoffStart, t.backoff = now, check.addJitter(t.Ledger.EpochDuration()/2, t.Ledger.EpochDuration()/2)
	} else if check.Err == nil {
		t.backoff = 0
	}
	t.updateValidity(now, check)
}
