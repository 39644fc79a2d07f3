// Package status decides when a client checks the log's final status, and whom it asks: its provider, then f+1
// aggregators, one validator's relay, and last a quorum of validators. Relays cannot forge or replay an answer, so they can only delay a check.
// Each further source costs a handshake, so a relay that is busy keeps its turn and is asked again, until any source has answered.
// Tracker is a pure core: its driver owns the clock and the network.
package status

import (
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A check's result is reused for reuseBlocks.
	reuseBlocks = 2
	// A deferred check is not repeated within this fraction of an epoch, unless the status expires.
	deferralDivisor = 3
	// A client in use repeats the check after these fractions of an epoch, so that no call waits for it.
	renewalDivisor, failedRenewalDivisor = 2, 8
	// FailureCheckDivisor limits the checks that the provider's failures cause to one in this fraction of an epoch, after failureCheckBurst at once.
	FailureCheckDivisor = 4
	failureCheckBurst   = 2
)

// Config holds the parameters of a Tracker.
type Config struct {
	Ledger       *protocol.LedgerParameters
	GenerateHash func() protocol.Hash
	// GetRoundTrip returns the estimate of a round trip, which the provider can inflate.
	GetRoundTrip func() time.Duration
	// GetMemberCount returns how many aggregators of group 0 include an honest one.
	GetMemberCount func() int
	// IsMemberConnected reports whether the first aggregator needs no further dial.
	IsMemberConnected func() bool
	// GetMemberLoad returns that of the session's DialMonitor.
	GetMemberLoad func() MemberLoad
}

// Validity says until when a client may count aggregators' signatures. Replaced aggregators may all be faulty, and only
// the validators can show a replacement. They are assumed to stay honest for one epoch, so a status is valid until it is that old. The zero value has expired.
type Validity struct {
	checkedAt             time.Time
	renewalAge, expiryAge time.Duration
}

// GetAge is now.Sub(start) that also counts the time for which the device slept, and any step of its clock.
func GetAge(now, start time.Time) time.Duration {
	return max(now.Sub(start), now.Round(0).Sub(start).Abs())
}

// IsRenewalDue reports whether Tracker.Renew would start or join a check.
func (v *Validity) IsRenewalDue(now time.Time) bool { return GetAge(now, v.checkedAt) >= v.renewalAge }

// IsExpired reports whether a call must wait for that check.
func (v *Validity) IsExpired(now time.Time) bool { return GetAge(now, v.checkedAt) >= v.expiryAge }

// Effects is the work that the driver must do after an event.
type Effects struct {
	// Each request needs one call of FinishRequest.
	Requests []Request
	// Finished has ended, if it is not nil. The driver may cancel its remaining requests.
	Finished *Check
	// TickAfter, unless it is zero, replaces the time until the next Tick.
	TickAfter time.Duration
}

// Tracker runs one check at a time for all clients that share it.
type Tracker struct {
	Config
	// Validity is that of the latest check that counts.
	Validity Validity

	// latest is running or has finished.
	latest  *Check
	effects Effects
	// outageReportedAt is when an aggregator last answered that the validators do not sign.
	outageReportedAt time.Time
	// After every source has failed, StartAfterFailure asks only the provider for backoff.
	backoffStart time.Time
	backoff      time.Duration
	// failureDebt is the part of the failures' budget that was spent at failureDebtAt.
	failureDebt   time.Duration
	failureDebtAt time.Time
}

// TakeEffects returns and clears the effects of the events so far.
func (t *Tracker) TakeEffects() (effects Effects) {
	effects, t.effects = t.effects, Effects{}
	return effects
}

// Prefetch asks the provider for the status that the caller's response will need. The check asks no other node
// until somebody waits for it, so a slow provider does not move its sessions to the aggregators.
func (t *Tracker) Prefetch(now time.Time) {
	if t.Validity.IsExpired(now) {
		t.findOrStartCheck(now)
	}
}

// Start returns the running check, one that has just finished, or else a new one.
func (t *Tracker) Start(now time.Time) *Check {
	if t.latest != nil && errors.Is(t.latest.Err, errDeferred) {
		t.latest = nil
	}
	check := t.findOrStartCheck(now)
	t.endDeferral(now, check)
	check.isUrgent = true
	return t.awaitCheck(now, check, min(urgentHedgeDelay+connectionRoundTrips*t.GetRoundTrip(), hedgeDelay))
}

// Renew is for a caller that has just received a response, and so is not offline. It returns the check for which
// that caller must wait, or nil. A check that fails counts, because calls must go on through an outage of the ledger, unless it has ErrRefused.
func (t *Tracker) Renew(now time.Time) *Check {
	if !t.Validity.IsRenewalDue(now) {
		return nil
	}
	check := t.findOrStartCheck(now)
	t.endDeferral(now, check)
	t.awaitCheck(now, check, check.addJitter(validHedgeDelay, validHedgeJitter))
	t.hastenProviderRetry(now, check)
	if check.countsIfFailed = true; check.IsFinished {
		t.updateValidity(now, check)
	}
	if t.Validity.IsExpired(now) {
		return t.Start(now)
	}
	return nil
}

// StartAfterFailure is a less urgent Start after nodes have failed a call. It returns nil above a low rate, because the provider can fail every call.
func (t *Tracker) StartAfterFailure(now time.Time) *Check {
	if check := t.findReusable(now); check == nil || !check.isAwaited && !check.IsFinished {
		cost, debt := t.Ledger.EpochDuration()/FailureCheckDivisor, max(t.failureDebt-GetAge(now, t.failureDebtAt), 0)
		if debt > (failureCheckBurst-1)*cost {
			return nil
		}
		t.failureDebt, t.failureDebtAt = debt+cost, now
	}
	switch check := t.findOrStartCheck(now); {
	case GetAge(now, t.backoffStart) < t.backoff: // In an outage of all nodes, the dials of every session would await their return.
		return check
	case t.Validity.IsExpired(now):
		if !check.isUrgent && check.isInProviderTurn() {
			check.memberDelay = hedgeDelay
		}
		return t.awaitCheck(now, check, backgroundHedgeDelay)
	default:
		return t.awaitCheck(now, check, check.addJitter(validHedgeDelay, validHedgeJitter))
	}
}

// DiscardResult keeps the latest result from being reused, because a later status is known to exist.
func (t *Tracker) DiscardResult() {
	if t.latest != nil && t.latest.IsFinished {
		t.latest = nil
	}
}

func (t *Tracker) findReusable(now time.Time) *Check {
	check, maxAge := t.latest, reuseBlocks*t.Ledger.BlockInterval()
	if check == nil || !check.IsFinished {
		return check
	}
	if errors.Is(check.Err, errDeferred) {
		if maxAge = t.Ledger.EpochDuration() / deferralDivisor; t.Validity.IsExpired(now) {
			return nil
		}
	}
	if GetAge(now, check.resultTime) >= maxAge {
		return nil
	}
	return check
}

func (t *Tracker) updateValidity(now time.Time, check *Check) {
	epochDuration := t.Ledger.EpochDuration()
	if check.Err == nil {
		t.Validity = Validity{check.resultTime, (epochDuration - check.lag) / renewalDivisor, epochDuration - check.lag}
	} else if check.countsIfFailed && !errors.Is(check.Err, ErrRefused) {
		t.Validity = Validity{now, epochDuration / failedRenewalDivisor, epochDuration}
	}
}
