package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// Upgrade activates entry format 2 in the current log, and returns once that is saved. It reports whether the log had format 1.
// Only the directory owner may call it, and only when no client of an earlier release remains, because those cannot read format 2.
func (c *Client) Upgrade(ctx context.Context) (wasUpgraded bool, err error) {
	if err := c.resolveOwnership(ctx, fmt.Errorf("%w: only the directory owner's key may upgrade the log", ErrUnauthorized)); err != nil {
		return false, err
	}
	return c.saveReservedRecord(ctx, protocol.ActivationKey, func(log *protocol.Log, _ *protocol.Write) (activation *protocol.Write, err error) {
		if !log.HasFormat2() {
			activation = log.NewActivation(c.network.genesis.ID())
			activation.Signature, err = c.options.SigningKey.TrySign(log.WriteStatement(activation))
		}
		return activation, err
	})
}

// saveReservedRecord sends what buildWrite returns for a confirmed record of key, until that is nil. It then waits until that record, if there is one, is saved.
func (c *Client) saveReservedRecord(ctx context.Context, key string, buildWrite func(log *protocol.Log, record *protocol.Write) (*protocol.Write, error)) (wasSent bool, err error) {
	for ctx = WithConfirmation(ctx, ConfirmationRequire); ; wasSent = true {
		observed, err := c.observeRecords(ctx, ConfirmationRequire, slices.Compact([]string{protocol.ActivationKey, key}))
		if err != nil {
			return wasSent, err
		}
		log, tick := observed[0].log, &observed[len(observed)-1].observation
		write, err := buildWrite(log.Activate(observed[0].observation.Record()), tick.Record())
		if write == nil && err == nil && tick.Record() != nil {
			receipt := WriteReceipt{Log: log.ID, Head: tick.Checkpoint.TreeHead, Index: tick.Index, LeafHash: tick.Entry.LeafHash()}
			_, err = c.network.WaitUntilSaved(ctx, WriteStatus{Receipt: receipt})
		} else if write != nil && err == nil {
			err = c.sendUnqueuedWrite(ctx, write)
		}
		if write == nil || err != nil {
			return wasSent, err
		}
	}
}

// sendUnqueuedWrite returns once a confirmed head has a holder of the version of write. The caller repeats it instead of the outbox.
func (c *Client) sendUnqueuedWrite(ctx context.Context, write *protocol.Write) error {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	exchange, response, err := c.exchangeWrites(ctx, ctx, &protocol.WriteRequest{Writes: []protocol.WriteWithValue{{Write: *write}}}, nil)
	if err == nil {
		err = exchange.finishCall(ctx, func() {}, func() {})
	}
	if err == nil && response.Results[0].Refusal != nil {
		return fmt.Errorf("the server refused the write: %w", &response.Results[0].Refusal.Error)
	}
	return err
}

// listOutboxKeys returns the keys to read for request. In a log of format 1 they include the activation, in the first
// version read and in every inspection. A later upgrade shows as a refused write, which an inspection follows.
func (c *Client) listOutboxKeys(request *outbox.Request) (keys []string) {
	c.changeOutbox(func(o *outboxDriver) {
		if keys = request.Keys; !o.HasFormat2() && (request.Kind == outbox.Inspect || !o.hasReadFormat) {
			keys = slices.Concat([]string{protocol.ActivationKey}, keys)
		}
	})
	return keys
}

// recordActivation takes the record of a confirmed read of protocol.ActivationKey in the client's log. The caller holds the mutex.
func (c *Client) recordActivation(record *protocol.Write) {
	if c.outbox.hasReadFormat = true; c.log.IsActivation(record) {
		c.handleOutboxEvent(outbox.FormatActivated{Binding: record.Binding})
	}
}
