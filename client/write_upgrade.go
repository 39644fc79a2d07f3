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
	if !c.isOwner() {
		return false, fmt.Errorf("%w: only the directory owner's key may upgrade the log", ErrUnauthorized)
	}
	for ctx = WithConfirmation(ctx, ConfirmationRequire); ; wasUpgraded = true {
		observed, err := c.observeRecords(ctx, ConfirmationRequire, []string{protocol.ActivationKey})
		if err != nil || observed[0].log.StartsWithFormat2() {
			return wasUpgraded, err
		}
		log, tick := observed[0].log, &observed[0].observation
		if tick.Record() != nil {
			receipt := WriteReceipt{Log: log.ID, Head: tick.Checkpoint.TreeHead, Index: tick.Index, LeafHash: tick.Entry.LeafHash()}
			_, err := c.network.WaitUntilSaved(ctx, WriteStatus{Receipt: receipt})
			return wasUpgraded, err
		}
		activation := log.NewActivation(c.network.genesis.ID())
		log.SignBoundWrite(activation, c.options.SigningKey)
		if err := c.sendUnqueuedWrite(ctx, activation); err != nil {
			return false, err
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
