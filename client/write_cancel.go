package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// ErrWithdrawn reports a write that the client no longer sends, because it was canceled or
// refused as too large or for lack of space. A server that kept it can apply it until its key has another version.
var ErrWithdrawn = outbox.ErrWithdrawn

// CancelWrite keeps a pending or withdrawn write from ever applying, and returns its status. The client stops
// sending it at once. If a server may hold it, CancelWrite then supersedes it: it writes the key's current value,
// or a tombstone for an absent key, with the write's version. The client's later writes of the key still apply.
// A write that an earlier client queued needs a confirmed read, because the Store may be a backup from before it was sent.
//
// It fails with ErrConflict if the write was applied first. After ErrUnknownOutcome, call it again, unless the write is superseded.
func (c *Client) CancelWrite(ctx context.Context, id protocol.OperationID) (WriteStatus, error) {
	status, err := c.withdrawWrite(ctx, id)
	var cause error
	if err == nil && status.State == WriteWithdrawn {
		if cause = c.supersedeWrite(ctx, status); errors.Is(cause, ErrUnauthorized) { // A changed registration invalidates the canceled write too.
			cause = errors.Join(cause, c.inspectWithdrawn(ctx, status.Key))
		}
		status, err = c.withdrawWrite(ctx, id)
	}
	switch {
	case err != nil || status.State == WriteFailed:
		return status, err
	case status.State == WriteWithdrawn:
		return status, errors.Join(fmt.Errorf("%w: key %q version %d is no longer sent, but it was not superseded, so a server that received it may apply it",
			ErrUnknownOutcome, status.Key, status.Version), cause)
	case status.State == WriteSuperseded:
		return status, fmt.Errorf("%w: no node has the entry that tells whether key %q version %d was applied", ErrUnknownOutcome, status.Key, status.Version)
	}
	if status, err = c.enforcePolicy(ctx, status); err != nil {
		return status, err
	}
	return status, fmt.Errorf("%w: key %q version %d is already %s; only a new write can replace it", ErrConflict, status.Key, status.Version, status.State)
}

// withdrawWrite returns the write's status once its withdrawal is stored.
func (c *Client) withdrawWrite(ctx context.Context, id protocol.OperationID) (WriteStatus, error) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	var write outbox.Status
	var isClosed, found bool
	c.changeOutbox(func(o *outboxDriver) {
		if isClosed = c.closed; !isClosed {
			write, found = o.Withdraw(id)
			for step := range o.sendStops {
				o.stopIfWithdrawn(step)
			}
		}
	})
	if isClosed {
		return WriteStatus{}, ErrClosed
	} else if !found {
		return WriteStatus{}, fmt.Errorf("%w: the outbox has no write with operation ID %x", ErrNotFound, id)
	}
	if err := c.awaitOutboxCommit(ctx); err != nil {
		c.changeOutbox(func(o *outboxDriver) { write, _ = o.FindWrite(id) })
		return c.newWriteStatus(&write), fmt.Errorf("%w: the cancellation is not stored: %w", ErrUnknownOutcome, err)
	}
	return c.newWriteStatus(&write), nil
}

// supersedeWrite finds or writes the holder of the version of a withdrawn write.
func (c *Client) supersedeWrite(ctx context.Context, withdrawn WriteStatus) error {
	var stored outbox.Status
	if c.changeOutbox(func(o *outboxDriver) { stored, _ = o.FindWrite(withdrawn.OperationID) }); stored.IsQueued {
		return c.inspectWithdrawn(ctx, withdrawn.Key)
	}
	item, err := c.Get(ctx, withdrawn.Key)
	switch {
	case err != nil:
		return err
	case item.Version+1 < withdrawn.Version:
		return fmt.Errorf("the key has version %d; cancel its earlier writes first", item.Version)
	case item.Version < withdrawn.Version:
		replacement := copyMutation(Mutation{Key: item.Key, Value: item.Value, Delete: !item.Found, Conditional: true, ExpectedVersion: item.Version})
		replacement.IsReplacement = true
		if err := c.checkMutation(Mutation{Key: item.Key}); err != nil {
			return err
		}
		// An unconfirmed value may be that of a write which lost its version. A signed copy would be valid in the audited log.
		if !item.Confirmed {
			durable, err := c.observeDurableRecords(ctx, []string{item.Key})
			if err != nil {
				return err
			}
			if record := durable[0].observation.Record(); record.GetVersion() != item.Version || (record != nil && record.ValueHash != item.ValueHash) {
				break
			}
		}
		call, _ := c.runWriteCall(ctx, []outbox.Mutation{replacement})
		if err := call.Results[0].Err; err != nil && !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return c.inspectWithdrawn(ctx, item.Key)
}

// inspectWithdrawn resolves the withdrawn writes of key that a confirmed read decides.
func (c *Client) inspectWithdrawn(ctx context.Context, key string) error {
	keys := []string{key}
	registrationKey, isDelegable := protocol.GetRegistrationKey(key)
	if isDelegable {
		keys = []string{registrationKey, key}
	}
	records, err := c.inspectKeys(ctx, keys)
	if err == nil {
		c.changeOutbox(func(o *outboxDriver) {
			o.FailRevoked(key, records[key].GetVersion(), records[registrationKey].GetVersion())
			o.SupersedeWithdrawn(key, records[key].GetVersion())
		})
	}
	return err
}
