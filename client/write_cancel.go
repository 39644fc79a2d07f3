package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// ErrWithdrawn reports a write that the client no longer sends, because it was canceled or
// refused as too large. A server that kept it can apply it until its key has another version.
var ErrWithdrawn = outbox.ErrWithdrawn

// CancelWrite keeps a pending or withdrawn write from ever applying, and returns its status. The client stops
// sending it at once. If a server may hold it, CancelWrite then supersedes it: it writes the key's current value,
// or a tombstone for an absent key, with the write's version. The client's later writes of the key still apply.
//
// It fails with ErrConflict if the write was applied first. After ErrUnknownOutcome, call it again.
func (c *Client) CancelWrite(ctx context.Context, id protocol.OperationID) (WriteStatus, error) {
	status, err := c.withdrawWrite(id)
	if err == nil && status.State == WriteWithdrawn {
		cause := c.supersedeWrite(ctx, status)
		if status, err = c.withdrawWrite(id); err == nil && status.State == WriteWithdrawn {
			return status, fmt.Errorf("%w: key %q version %d is no longer sent, but it was not superseded, so a server that received it may apply it: %w",
				ErrUnknownOutcome, status.Key, status.Version, cause)
		}
	}
	if err == nil && status.State != WriteFailed {
		err = fmt.Errorf("%w: key %q version %d is already %s; only a new write can replace it", ErrConflict, status.Key, status.Version, status.State)
	}
	return status, err
}

func (c *Client) withdrawWrite(id protocol.OperationID) (status WriteStatus, err error) {
	c.changeOutbox(func(o *outboxDriver) {
		if c.closed {
			err = ErrClosed
		} else if write, found := o.Withdraw(id); found {
			status = newWriteStatus(&write)
		} else {
			err = fmt.Errorf("%w: the outbox has no write with operation ID %x", ErrNotFound, id)
		}
	})
	if err != nil {
		return status, err
	}
	return status, c.commitOutbox()
}

// supersedeWrite finds or writes the holder of the version of a withdrawn write.
func (c *Client) supersedeWrite(ctx context.Context, withdrawn WriteStatus) error {
	item, err := c.Get(ctx, withdrawn.Key)
	switch {
	case err != nil:
		return err
	case item.Version+1 < withdrawn.Version:
		return fmt.Errorf("the key has version %d; cancel its earlier writes first", item.Version)
	case item.Version < withdrawn.Version:
		replacement := Mutation{Key: item.Key, Value: item.Value, Delete: !item.Found, Conditional: true, ExpectedVersion: item.Version}
		if _, err := c.writeOne(ctx, replacement); !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return c.readRecords(ctx, []string{item.Key}, func(_ string, record *protocol.Write, exchange *readExchange) {
		c.recordCurrentHolder(record, exchange)
	})
}
