package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// ErrWithdrawn reports a write that the client no longer sends, because it was canceled or
// refused for its size, for lack of space or for a replaced owner key. A server that kept it can apply it until its key has another version.
var ErrWithdrawn = outbox.ErrWithdrawn

// CancelWrite keeps a pending or withdrawn write from ever applying, and returns its status. The client stops
// sending it at once. If a server may hold it, CancelWrite then supersedes it: it writes the key's current value,
// or a tombstone for an absent key, with the write's version. The client's later writes of the key still apply.
// A write that an earlier client queued needs a confirmed read, because the Store may be a backup from before it was sent.
//
// It fails with ErrConflict if the write was applied first. After ErrUnknownOutcome, call it again, unless the write is superseded
// or is a deletion that the client has begun to force, which cannot be canceled.
func (c *Client) CancelWrite(ctx context.Context, id protocol.OperationID) (WriteStatus, error) {
	var isClosed bool
	if c.changeOutbox(func(*outboxDriver) { isClosed = c.closed }); isClosed {
		return WriteStatus{}, ErrClosed
	}
	call := newOutboxCall(c.excludeSignerTime(ctx), 0)
	c.startOutboxCall(call, func() outbox.Event {
		return outbox.Cancel{Call: call.id, OperationID: id, ReplacementID: generateOperationID(), RequiresConfirmation: c.getPolicy(ctx) == ConfirmationRequire}
	})
	results, _ := c.finishOutboxCall(call, nil)
	status := newWriteStatus(&results[0].Status)
	if errors.Is(results[0].Err, ErrUnknownOutcome) {
		return status, results[0].Err
	}
	status, err := c.enforcePolicy(ctx, status)
	return status, cmp.Or(err, results[0].Err)
}
