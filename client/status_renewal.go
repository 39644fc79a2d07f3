package client

import (
	"context"
	"time"
)

// Aggregators that were replaced may all be faulty, and only the validators can show a replacement. A hand-over lasts
// longer than an epoch, so a Network counts the aggregators' signatures only within an epoch of a status check.
const (
	// A Network in use repeats the check after these fractions of an epoch, so that no call waits for it.
	renewalDivisor, failedRenewalDivisor = 2, 8
	// The provider's failures cause failureCheckBurst checks at once, and then one in each such fraction of an epoch.
	failureCheckDivisor, failureCheckBurst = 4, 2
)

// statusValidity describes the latest status check.
type statusValidity struct {
	checkedAt time.Time
	// renewalAge is the age at which the next check starts.
	renewalAge time.Duration
}

// getAge is time.Since that also counts the time for which the device slept, and any step of its clock.
func getAge(start time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(start), now.Round(0).Sub(start).Abs())
}

// prefetchStatus starts the check that awaitRecentStatus would wait for, in parallel with the caller's request.
func (n *Network) prefetchStatus() {
	if n.isStatusExpired() {
		n.startStatusCheck()
	}
}

// isStatusExpired reports whether awaitRecentStatus would wait.
func (n *Network) isStatusExpired() bool {
	return getAge(n.statusValidity.Load().checkedAt) >= n.genesis.Ledger.EpochDuration()
}

// awaitRecentStatus returns nil once the validators have been asked within the last epoch. A check that fails counts, because calls
// must go on through an outage of the ledger. The caller has just received a response, so the cause is not that the client is offline.
func (n *Network) awaitRecentStatus(ctx context.Context) error {
	validity, epochDuration := n.statusValidity.Load(), n.genesis.Ledger.EpochDuration()
	age := getAge(validity.checkedAt)
	if age < validity.renewalAge {
		return nil
	}
	renewal := n.statusRenewal.start(0, func() (struct{}, error) {
		if _, err := n.startStatusCheck().wait(n.ctx); err != nil {
			n.statusValidity.CompareAndSwap(validity, &statusValidity{time.Now(), epochDuration / failedRenewalDivisor})
		}
		return struct{}{}, n.ctx.Err()
	})
	if age < epochDuration {
		return nil
	}
	_, err := renewal.wait(ctx)
	return err
}

// checkStatusAfterFailure asks the validators whether nodes that have failed a call were replaced. It limits the
// rate of these checks, because the provider can fail every call.
func (n *Network) checkStatusAfterFailure(ctx context.Context) {
	_, _ = n.failureCheck.start(refreshIntervalBlocks*n.genesis.Ledger.BlockInterval(), func() (struct{}, error) {
		if !n.failureChecks.Allow() {
			return struct{}{}, nil
		}
		return n.startStatusCheck().wait(n.ctx)
	}).wait(ctx) // without a status, the call's own error stands
}
