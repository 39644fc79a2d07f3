package session

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
)

// The delay between two retries doubles from firstRepeatDelay to 2 s.
const firstRepeatDelay, maxRetryDoublings = 500 * time.Millisecond, 2

// isRetrying reports whether call waits although the steps for its view have ended.
func (call *Call) isRetrying() bool {
	return call.RetriesConfirmation && call.view != nil && call.view.step == stepEnded
}

// isRetryable reports whether a confirmation may still follow steps that have ended with err.
func (c *Core) isRetryable(err error) bool {
	return errors.Is(err, clienterror.ErrUnconfirmed) && !errors.Is(err, clienterror.ErrInvalid) && c.state.Violation == "" && !c.log.Retired
}

func (c *Core) isAwaited(view *pendingView) bool {
	return slices.ContainsFunc(c.calls, func(call *Call) bool { return call.view == view })
}

// getRetryTime returns when startDueRetries has work next.
func (c *Core) getRetryTime() time.Duration {
	earliest := Never
	for _, call := range c.calls {
		if call.isRetrying() {
			earliest = min(earliest, call.view.retryAt)
		}
	}
	return earliest
}

// startDueRetries asks the provider again for each ended view that a call waits for. To limit the load of an
// outage, only retries 2, 4, 8 and so on also ask the aggregators, and none asks the validators.
// Retry 2 does not if they lack the view: during a withheld log it would add about a third to the reports.
func (c *Core) startDueRetries(now time.Duration) {
	for _, call := range c.calls {
		view := call.view
		if !call.isRetrying() || now < view.retryAt {
			continue
		}
		view.retryCount++
		view.retryAt = now + firstRepeatDelay<<min(view.retryCount, maxRetryDoublings)
		c.getEffects().ConfirmationQueries = append(c.getEffects().ConfirmationQueries, &ConfirmationQuery{Log: c.log, View: view.checkpoint.TreeHead})
		isLacked := slices.ContainsFunc(view.reports, (*report).isViewLacked)
		if view.retryCount > 1 && (view.retryCount > 2 || !isLacked) && bits.OnesCount(view.retryCount) == 1 && !view.hasOpenReport() {
			view.reportAt = now
		}
	}
}

// StopRetries tells the core that the application no longer waits for call. If its steps have ended, the call is finished.
func (c *Core) StopRetries(call *Call) {
	call.RetriesConfirmation = false
	c.releaseViews()
}
