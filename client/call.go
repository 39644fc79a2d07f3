package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// sessionCall is one read or write request, from the core to the server and back. Its methods take the mutex.
type sessionCall struct {
	*session.Call
	client *Client
	log    *auditedLog
}

func (c *Client) startCall(ctx context.Context, isWrite bool) (call sessionCall, err error) {
	policy := c.getPolicy(ctx)
	if err := policy.Validate(); err != nil {
		return call, err
	}
	call.client = c
	call.log, err = c.admitOperation(ctx, func(now time.Duration) (err error) {
		call.Call, err = c.session.StartCall(now, policy, isWrite)
		return err
	})
	return call, err
}

// exchangeMessages sends request, decodes the response into receipt and calls verify, or else rejects the response.
// checkpoint is that of receipt.
func (s sessionCall) exchangeMessages(ctx context.Context, route, confirmedRoute string, request, receipt wire.Message,
	checkpoint *protocol.Checkpoint, verify func(*protocol.Confirmation)) (responseByteCount int, err error) {
	confirmed, response := protocol.ConfirmedResponse{Receipt: receipt}, receipt
	if s.RequestsConfirmation {
		route, response = confirmedRoute, &confirmed
	}
	encoded, err := s.client.callServer(ctx, s.log, route, wire.Encode(request))
	if err != nil {
		return 0, err
	}
	responseByteCount, err = len(encoded), wire.Decode(encoded, response)
	if transport.RecycleResponse(encoded); err != nil {
		s.Reject(*checkpoint, err)
	} else {
		verify(confirmed.Confirmation)
	}
	return responseByteCount, nil
}

// finishCall gives the response to the core, waits for the outcome that the policy asks for, and makes the session durable.
// With the mutex held, it calls onValid if the response is valid, and onFinished if the application may see it.
// deadline applies if ctx has none.
func (s sessionCall) finishCall(ctx context.Context, deadline time.Time, onValid, onFinished func()) error {
	c := s.client
	c.mutex.Lock()
	c.followDirectory()
	err := c.session.ReceiveResponse(c.readClock(), s.Call)
	if c.applyEffects(); err == nil {
		onValid()
		if err = s.waitForOutcome(ctx, deadline); err == nil {
			onFinished()
		} else if isEndedBySuccessor(err) {
			err = errReconfigured // the next attempt looks for the successor, and fails without one
		}
	}
	c.mutex.Unlock()
	if persistErr := c.persist(); err == nil {
		return persistErr
	}
	if errors.Is(err, session.ErrLogReplaced) {
		return errReconfigured
	}
	return err
}

// waitForOutcome is called with the mutex held, and releases it while it waits.
func (s sessionCall) waitForOutcome(ctx context.Context, deadline time.Time) error {
	if s.IsFinished {
		return s.Err
	}
	c := s.client
	ctx, cancel := withDefaultDeadline(ctx, deadline)
	defer cancel()
	for !s.IsFinished {
		if ctx.Err() != nil {
			return fmt.Errorf("%w: %w", ErrUnconfirmed, ctx.Err())
		}
		if c.callsFinished == nil {
			c.callsFinished = make(chan struct{})
		}
		finished := c.callsFinished
		c.mutex.Unlock()
		select {
		case <-finished:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	if s.Err != nil {
		return s.Err
	}
	return c.checkResponseLog(s.log)
}

// exchangeWrites sends one write request. With the mutex held, it calls record for a valid response, before the wait for its
// confirmation, so an error may follow record. listWrites is called with the mutex held, once the client may operate.
func (c *Client) exchangeWrites(ctx context.Context, listWrites func() []protocol.WriteWithValue, record func(*protocol.WriteResponse)) (isConfirmed bool, err error) {
	deadline := time.Now().Add(DefaultTimeout)
	call, err := c.startCall(ctx, true)
	if err != nil {
		return false, err
	}
	c.mutex.Lock()
	request, response := &protocol.WriteRequest{Writes: listWrites(), Views: call.Views.List()}, new(protocol.WriteResponse)
	c.mutex.Unlock()
	if len(request.Writes) == 0 {
		return false, nil
	}
	_, err = call.exchangeMessages(ctx, protocol.RouteWrite, protocol.RouteConfirmedWrite, request, response, &response.Checkpoint,
		func(confirmation *protocol.Confirmation) { call.VerifyWrite(request, response, confirmation) })
	if err != nil {
		return false, err
	}
	err = call.finishCall(ctx, deadline, func() { record(response) }, func() { isConfirmed = call.IsConfirmed })
	return isConfirmed, err
}
