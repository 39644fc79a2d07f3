package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
)

// writeTimeoutPerByte extends the default timeout of a write by 1 s for each 250 KB, which the servers must replicate and sync.
const writeTimeoutPerByte = 4 * time.Microsecond

var errSendAborted = fmt.Errorf("%w: another write of the same request was canceled", ErrUnavailable)

func getWriteTimeout(valueBytes int) time.Duration {
	return DefaultTimeout + time.Duration(valueBytes)*writeTimeoutPerByte
}

func withWriteTimeout(ctx context.Context, valueBytes int) (context.Context, context.CancelFunc) {
	return routing.WithDefaultTimeout(ctx, getWriteTimeout(valueBytes))
}

// outboxCall is the goroutine's side of a call of the outbox core.
type outboxCall struct {
	id outbox.CallID
	// callerCtx lacks the default timeout that ctx has.
	callerCtx, ctx          context.Context
	endTimeout, stopRetries context.CancelFunc
	hasInspected            bool

	// The client's mutex guards the fields below. wakeup is not nil while the call waits, and abortSend while it sends.
	wakeup    chan struct{}
	abortSend context.CancelCauseFunc
}

func newOutboxCall(ctx context.Context, valueBytes int) *outboxCall {
	call := new(outboxCall)
	call.callerCtx, call.stopRetries = withRetryStop(ctx)
	call.restartTimeout(valueBytes)
	return call
}

func (call *outboxCall) restartTimeout(valueBytes int) {
	if call.endTimeout != nil {
		call.endTimeout()
	}
	call.ctx, call.endTimeout = withWriteTimeout(call.callerCtx, valueBytes)
}

func (call *outboxCall) wake() {
	if call != nil && call.wakeup != nil {
		close(call.wakeup)
		call.wakeup = nil
	}
}

// startOutboxCall starts a call with the event of newEvent.
func (c *Client) startOutboxCall(call *outboxCall, newEvent func() outbox.Event) {
	c.changeOutbox(func(o *outboxDriver) {
		o.lastCallID++
		call.id, o.calls[o.lastCallID] = o.lastCallID, call
		c.handleOutboxEvent(newEvent())
	})
}

// finishOutboxCall returns the results of call. cause is startErr or the error of the request that ended the call, or nil.
func (c *Client) finishOutboxCall(call *outboxCall, startErr error) (results []outbox.Result, cause error) {
	cause = c.driveCall(call, math.MaxInt64)
	call.endTimeout()
	call.stopRetries()
	ctx, cancel := withDefaultTimeout(call.callerCtx)
	defer cancel()
	commitErr := c.awaitOutboxCommit(ctx)
	c.changeOutbox(func(o *outboxDriver) {
		delete(o.calls, call.id)
		results = c.handleOutboxEvent(outbox.Collect{Call: call.id, CommitErr: commitErr}).Results
	})
	if cause = cmp.Or(startErr, cause); !slices.ContainsFunc(results, func(result outbox.Result) bool { return errors.Is(result.Err, cause) }) {
		cause = nil // The call went on after that request.
	}
	return results, cause
}

// driveCall polls a call and performs its requests until it is done. It is not polled after endAt.
func (c *Client) driveCall(call *outboxCall, endAt time.Duration) (cause error) {
	for {
		var polled outbox.Effects
		var wakeup <-chan struct{}
		var turn sendTurn
		sendCtx, abortSend := context.WithCancelCause(context.Background())
		c.changeOutbox(func(o *outboxDriver) {
			if err := c.checkCall(call, endAt); err != nil {
				c.handleOutboxEvent(outbox.Detach{Call: call.id, Cause: err})
				cause, polled.IsDone = err, true
			} else {
				polled = c.handleOutboxEvent(outbox.Poll{Call: call.id, RemainingTime: getRemainingTime(call.ctx)})
			}
			if call.abortSend = abortSend; polled.IsDone && call.id == outbox.Background {
				delete(o.calls, call.id)
			} else if !polled.IsDone && polled.Request == nil {
				call.wakeup = make(chan struct{})
				wakeup = call.wakeup
			} else if !polled.IsDone && polled.Request.Kind == outbox.Send {
				turn = o.takeSendTurn(polled.Request)
			}
		})
		switch request := polled.Request; {
		case polled.IsDone:
			return cause
		case request != nil && request.Kind == outbox.Send:
			cause = c.sendWrites(sendCtx, call, request, turn)
			turn.markSent()
			c.changeOutbox(func(o *outboxDriver) { o.forgetSentRequests(request) })
		default:
			_ = c.awaitOutboxCommit(call.ctx) // A queued write is stored before its call can end. A failure discards it, and gives it its result.
			if request != nil {
				cause = c.readForOutbox(call, request)
			} else {
				waitForWakeup(call.ctx, wakeup, polled.WakeAt)
			}
		}
	}
}

// checkCall returns why call must end, or nil. The caller holds the mutex.
func (c *Client) checkCall(call *outboxCall, endAt time.Duration) error {
	switch {
	case call.ctx.Err() != nil:
		return routing.NewUnavailableError(call.ctx, nil)
	case c.closed:
		return ErrClosed
	case routing.ReadUptime() >= endAt:
		return ErrUnavailable
	}
	return nil
}

func getRemainingTime(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return max(time.Until(deadline), time.Nanosecond)
	}
	return 0
}

func waitForWakeup(ctx context.Context, wakeup <-chan struct{}, wakeAt time.Duration) {
	var due <-chan time.Time
	if wakeAt != 0 {
		due = time.After(wakeAt - routing.ReadUptime())
	}
	select {
	case <-wakeup:
	case <-due:
	case <-ctx.Done():
	}
}

// failRequest ends the request of call with err, and returns err.
func (c *Client) failRequest(call *outboxCall, err error) error {
	c.updateOutbox(outbox.RequestFailed{Call: call.id, Err: err, IsRetryable: errors.Is(err, errReconfigured)})
	return err
}

// ResendWrites starts the background resending of pending writes in a client with Options.ManualResend.
func (c *Client) ResendWrites() {
	c.changeOutbox(func(*outboxDriver) {
		c.allowResending()
		c.startResending()
	})
}

// ResendWritesAndWait is ResendWrites, but first sends the pending writes until none is left or timeout
// has passed. A large transfer that has started by then goes on while it makes progress, unless ctx has a deadline.
// If the client is already resending, it returns at once.
func (c *Client) ResendWritesAndWait(ctx context.Context, timeout time.Duration) {
	defer c.ResendWrites()
	ctx, cancel := routing.WithDefaultTimeout(ctx, timeout)
	defer cancel()
	var call *outboxCall
	if c.changeOutbox(func(o *outboxDriver) { call = o.startBackgroundCall(ctx); c.allowResending() }); call != nil {
		c.runBackgroundCall(call, routing.ReadUptime()+timeout)
	}
}

// allowResending overrides Options.ManualResend. The caller holds the mutex.
func (c *Client) allowResending() {
	if c.isResendPaused() {
		c.scheduleForcing(0)
	}
	c.outbox.isResendAllowed = true
}

// isResendPaused reports whether Options.ManualResend is in effect. The caller holds the mutex.
func (c *Client) isResendPaused() bool { return c.options.ManualResend && !c.outbox.isResendAllowed }

// startResending starts the background call unless it runs or is not allowed. The caller holds the mutex.
func (c *Client) startResending() {
	if c.closed || c.isResendPaused() {
		return
	}
	if call := c.outbox.startBackgroundCall(c.network.ctx); call != nil {
		go c.runBackgroundCall(call, math.MaxInt64)
	}
}

// startBackgroundCall returns nil if that call already runs.
func (o *outboxDriver) startBackgroundCall(ctx context.Context) *outboxCall {
	if o.calls[outbox.Background] != nil {
		return nil
	}
	o.calls[outbox.Background] = &outboxCall{id: outbox.Background, ctx: disableConfirmationRetries(ctx)}
	return o.calls[outbox.Background]
}

func (c *Client) runBackgroundCall(call *outboxCall, endAt time.Duration) {
	_ = c.driveCall(call, endAt) // The outbox keeps each error as the problem of its writes.
	_ = c.commitOutbox()         // A failure schedules the next attempt.
}
