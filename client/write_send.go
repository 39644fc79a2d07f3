package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
)

// writeTimeoutPerByte extends the default timeout of a write by 1 s for each 250 KB, which the servers must replicate and sync.
const writeTimeoutPerByte = 4 * time.Microsecond

var errSendStopped = fmt.Errorf("%w: another write of the same request was canceled", ErrUnavailable)

func getWriteTimeout(valueBytes int) time.Duration {
	return DefaultTimeout + time.Duration(valueBytes)*writeTimeoutPerByte
}

func withWriteTimeout(ctx context.Context, valueBytes int) (context.Context, context.CancelFunc) {
	return routing.WithDefaultTimeout(ctx, getWriteTimeout(valueBytes))
}

// runWriteCall submits mutations and performs the call's steps until it is done. cause is why it was detached, or nil.
func (c *Client) runWriteCall(ctx context.Context, mutations []outbox.Mutation) (call *outbox.Call, cause error) {
	valueBytes := 0
	for index := range mutations {
		valueBytes += len(mutations[index].Value)
	}
	_, hasDeadline := ctx.Deadline()
	repeats, isOverdue := repeatedSends{}, false
	ctx, cancel := withWriteTimeout(ctx, valueBytes)
	defer cancel()
	ctx, stopRetries := withRetryStop(ctx)
	defer stopRetries()
	defer c.changeOutbox(func(o *outboxDriver) { delete(o.retryStops, call) })
	c.waitForCapacity(ctx, mutations)
	for {
		// The check precedes NextStep, which signs.
		if cause == nil && ctx.Err() != nil {
			cause = routing.NewUnavailableError(ctx, nil)
		} else if call == nil {
			_, cause = c.beginOperation(ctx)
		}
		var step *outbox.Step
		var wakeup <-chan struct{}
		c.changeOutbox(func(o *outboxDriver) {
			if call == nil {
				c.detectSuspension()
				call = o.Submit(mutations, routing.ReadUptime())
				o.registerCall(call, c.getPolicy(ctx), stopRetries)
			}
			if cause == nil && c.closed {
				cause = ErrClosed
			} else if cause == nil && isOverdue && !call.IsDone() {
				cause = fmt.Errorf("%w: the write was repeated for over %s", ErrUnavailable, getWriteTimeout(valueBytes))
			}
			if cause != nil {
				o.Detach(call, cause)
			} else {
				now := routing.ReadUptime()
				deadline, _ := ctx.Deadline() // withWriteTimeout has set one.
				o.ShedBacklog(call, now, time.Until(deadline))
				step = o.NextStep(call, now)
				wakeup = c.prepareWait(call, step)
			}
		})
		if step == nil {
			return call, cause
		}
		if len(step.Writes) == 0 {
			_ = c.awaitOutboxCommit(ctx) // A queued write is stored before its call can end. A failure discards it, and gives it its result.
		}
		isOverdue = !hasDeadline && len(step.Writes) > 0 && repeats.recordSend(step, routing.ReadUptime()) > getWriteTimeout(valueBytes)
		cause = c.performStep(ctx, step, wakeup)
	}
}

// repeatedSends times the repetitions of one write. Each large upload postpones the default timeout, so that does not end them.
type repeatedSends struct {
	operationID   protocol.OperationID
	firstRepeatAt time.Duration
}

// recordSend returns how long the first write of step has been repeated.
func (r *repeatedSends) recordSend(step *outbox.Step, now time.Duration) time.Duration {
	if id := step.Writes[0].Write.OperationID; id != r.operationID {
		*r = repeatedSends{operationID: id}
		return 0
	}
	r.firstRepeatAt = cmp.Or(r.firstRepeatAt, now)
	return now - r.firstRepeatAt
}

// prepareWait returns the channel that ends step if it is a wait. The caller holds the mutex.
func (c *Client) prepareWait(call *outbox.Call, step *outbox.Step) <-chan struct{} {
	if c.applyOutboxEffects(); step == nil || len(step.Keys)+len(step.Writes) > 0 {
		return nil
	}
	c.outbox.wakeups[call] = make(chan struct{})
	return c.outbox.wakeups[call]
}

// ResendWrites starts the background resending of pending writes in a client with Options.ManualResend.
func (c *Client) ResendWrites() {
	c.changeOutbox(func(o *outboxDriver) {
		o.isResendAllowed = true
		c.startResending()
	})
}

// ResendWritesAndWait is ResendWrites, but first sends the pending writes until none is left or timeout
// has passed. A large transfer that has started by then goes on while it makes progress, unless ctx has a deadline.
// If the client is already resending, it returns at once.
func (c *Client) ResendWritesAndWait(ctx context.Context, timeout time.Duration) {
	defer c.ResendWrites()
	wasResending := false
	if c.changeOutbox(func(o *outboxDriver) { wasResending, o.isResending = o.isResending, true }); !wasResending {
		ctx, cancel := routing.WithDefaultTimeout(ctx, timeout)
		defer cancel()
		c.runResendLoop(ctx, routing.ReadUptime()+timeout)
	}
}

// startResending wakes or starts runResendLoop. The caller holds the mutex.
func (c *Client) startResending() {
	if o := c.outbox; o.isResending {
		o.wakeCall(nil)
	} else if !c.closed && (o.isResendAllowed || !c.options.ManualResend) {
		o.isResending = true
		go c.runResendLoop(c.network.ctx, math.MaxInt64)
	}
}

// runResendLoop sends the pending writes that no call waits for, until none is left or ctx ends. No step starts after endAt.
func (c *Client) runResendLoop(ctx context.Context, endAt time.Duration) {
	ctx = disableConfirmationRetries(ctx)
	for {
		var step *outbox.Step
		var wakeup <-chan struct{}
		c.changeOutbox(func(o *outboxDriver) {
			if !c.closed && ctx.Err() == nil && routing.ReadUptime() < endAt {
				step = o.NextResend(routing.ReadUptime())
				wakeup = c.prepareWait(nil, step)
			}
			o.isResending = step != nil
		})
		if _ = c.commitOutbox(); step == nil { // A send repeats a failed commit, and backs off.
			return
		}
		_ = c.performStep(ctx, step, wakeup) // The outbox keeps the error as the writes' problem.
	}
}

// performStep returns nil if the call goes on, and otherwise the cause that ends it.
func (c *Client) performStep(ctx context.Context, step *outbox.Step, wakeup <-chan struct{}) (err error) {
	switch {
	case len(step.Keys) > 0:
		err = c.readForOutbox(ctx, step)
	case len(step.Writes) > 0:
		err = c.sendWrites(ctx, step)
	default:
		var due <-chan time.Time
		if step.WakeAt != 0 {
			due = time.After(step.WakeAt - routing.ReadUptime())
		}
		select {
		case <-wakeup:
		case <-due:
		case <-ctx.Done():
		}
	}
	if errors.Is(err, errReconfigured) {
		return nil
	}
	return err
}

func (c *Client) readForOutbox(ctx context.Context, step *outbox.Step) (err error) {
	records := make(map[string]*protocol.Write, len(step.Keys))
	if step.IsOptional {
		ctx = disableConfirmationRetries(ctx)
	}
	if step.IsInspecting() {
		records, err = c.inspectKeys(ctx, step.Keys)
	} else {
		err = c.readRecords(ctx, step.Keys, func(key string, record *protocol.Write, _ *readExchange) { records[key] = record })
	}
	if step.IsOptional && errors.Is(err, ErrUnconfirmed) {
		c.changeOutbox(func(o *outboxDriver) { o.SkipRead(step) })
		return nil
	} else if err != nil {
		records = nil
	}
	c.changeOutbox(func(o *outboxDriver) { o.FinishRead(step, records, routing.ReadUptime()) })
	return err
}

// sendWrites submits the writes of step once they are durable. A retry reuses the signed write, so it is applied at most once.
func (c *Client) sendWrites(ctx context.Context, step *outbox.Step) error {
	request, valueBytes, err := c.loadWriteRequest(ctx, step)
	if err != nil {
		c.changeOutbox(func(o *outboxDriver) { o.DiscardSend(step, err, routing.ReadUptime()) })
		return err
	}
	ctx, cancel := withWriteTimeout(ctx, valueBytes)
	defer cancel()
	requestCtx, stopRequest := context.WithCancelCause(ctx)
	defer stopRequest(nil)
	c.changeOutbox(func(o *outboxDriver) {
		o.sendStops[step] = stopRequest
		o.stopIfWithdrawn(step)
	})
	result, err := c.exchangeWrites(ctx, requestCtx, request, step.RefusedBy)
	c.changeOutbox(func(o *outboxDriver) {
		switch delete(o.sendStops, step); {
		case result != nil:
			o.FinishSend(step, *result)
		case errors.Is(context.Cause(requestCtx), errSendStopped) && errors.Is(err, ErrUnavailable):
			_, err = o.FailSend(step, errSendStopped, routing.ReadUptime()), nil // The call sends its other writes again.
		default:
			err = o.FailSend(step, err, routing.ReadUptime())
		}
	})
	return err
}

func (c *Client) loadWriteRequest(ctx context.Context, step *outbox.Step) (request *protocol.WriteRequest, valueBytes int, err error) {
	if err = c.awaitOutboxCommit(ctx); err == nil {
		c.changeOutbox(func(*outboxDriver) { err = step.CheckWrites() })
	}
	if err != nil {
		return nil, 0, err
	}
	request = &protocol.WriteRequest{Writes: make([]protocol.WriteWithValue, len(step.Writes))}
	for index := range step.Writes {
		outgoing, loaded := &step.Writes[index], &request.Writes[index]
		if *loaded = (protocol.WriteWithValue{Write: outgoing.Write, Value: outgoing.Value}); outgoing.Value == nil && outgoing.ValueBytes > 0 {
			if loaded.Value, err = c.journal.store.Get(formatKey(valuePrefix, outgoing.Sequence)); err != nil {
				return nil, 0, err
			}
			if err := loaded.CheckValue(); err != nil {
				return nil, 0, addStorePath(c.journal.store, newCorruptionError(err))
			}
		}
		valueBytes += len(loaded.Value)
	}
	return request, valueBytes, nil
}

// exchangeWrites returns a result if the response is valid, even if an error follows during the wait for its confirmation.
// requestCtx derives from ctx, and ends only the request.
func (c *Client) exchangeWrites(ctx, requestCtx context.Context, request *protocol.WriteRequest, avoidedURLs []string) (result *outbox.SendResult, err error) {
	call, err := c.startCall(ctx, true)
	if err != nil {
		return nil, err
	} else if requestCtx.Err() != nil {
		return nil, routing.NewUnavailableError(requestCtx, nil)
	}
	request.Views, call.avoidedURLs = call.Views.List(), avoidedURLs
	response := new(protocol.WriteResponse)
	_, err = call.exchangeMessages(requestCtx, protocol.RouteWrite, protocol.RouteConfirmedWrite, request, response, &response.Checkpoint,
		func(confirmation *protocol.Confirmation) { call.VerifyWrite(request, response, confirmation) })
	if err != nil {
		return nil, err
	}
	meetsPolicy := false
	err = call.finishCall(ctx, func() {
		result = &outbox.SendResult{Replica: call.replica.Endpoint().URL, Results: response.Results}
		c.recordWriteResults(response, call.IsConfirmed)
	}, func() { meetsPolicy, result.IsConfirmed = true, call.IsConfirmed })
	if result != nil && !meetsPolicy {
		if errors.Is(err, errReconfigured) { // The call goes on if a successor log arrives.
			_, successorErr := c.beginOperation(ctx)
			err = cmp.Or(successorErr, err)
		}
		result.PolicyErr = err
	}
	return result, err
}
