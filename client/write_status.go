package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// WaitForWrite returns when write, a status from this client or an earlier one
// on its Store, has reached state: WriteReceipted or WriteSaved. It fails with
// ErrDropped, ErrConflict, ErrWithdrawn or ErrUnknownOutcome if the write never will. Only ctx bounds the wait.
// Under ConfirmationRequire, a receipt that cannot be confirmed gives ErrUnknownOutcome.
func (c *Client) WaitForWrite(ctx context.Context, write WriteStatus, state WriteState) (WriteStatus, error) {
	if state != WriteReceipted && state != WriteSaved {
		return write, fmt.Errorf("%w: cannot wait for state %q; expected %q or %q", ErrInvalid, state, WriteReceipted, WriteSaved)
	}
	if write.State == "" {
		return write, fmt.Errorf("%w: the status of key %q has no state, so it names no write", ErrInvalid, write.Key)
	}
	write, err := c.waitForState(ctx, write, state)
	if err != nil {
		return write, err
	}
	return c.enforcePolicy(ctx, write)
}

// enforcePolicy confirms a receipted write if the policy is ConfirmationRequire.
func (c *Client) enforcePolicy(ctx context.Context, write WriteStatus) (WriteStatus, error) {
	if write.State != WriteReceipted || write.Confirmed || c.getPolicy(ctx) != ConfirmationRequire {
		return write, nil
	}
	if err := c.confirmReceipt(ctx, write); err != nil {
		return write, fmt.Errorf("%w: key %q version %d is %s: %w", ErrUnknownOutcome, write.Key, write.Version, write.State, err)
	}
	write.Confirmed = true
	return write, nil
}

func (c *Client) waitForState(ctx context.Context, write WriteStatus, state WriteState) (WriteStatus, error) {
	for {
		latest, changed, err := c.watchWrite(write.OperationID)
		if err != nil {
			return write, err
		}
		if changed == nil {
			return c.waitOutsideOutbox(ctx, write, state)
		}
		if write = latest; write.State == state || (write.State != WritePending && write.State != WriteReceipted) {
			return write, explainFinalState(write)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return write, ctx.Err()
		}
	}
}

// watchWrite returns a write's status and a channel that is closed at the next change, or nil if the outbox lacks it.
func (c *Client) watchWrite(id protocol.OperationID) (WriteStatus, <-chan struct{}, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return WriteStatus{}, nil, ErrClosed
	}
	c.createOutbox()
	write, found := c.outbox.FindWrite(id)
	if !found {
		return WriteStatus{}, nil, nil
	}
	if c.outbox.changed == nil {
		c.outbox.changed = make(chan struct{})
	}
	return newWriteStatus(&write), c.outbox.changed, nil
}

// waitOutsideOutbox follows a write that the outbox has forgotten. Its version may have changed since that status, so another holder proves no failure.
func (c *Client) waitOutsideOutbox(ctx context.Context, write WriteStatus, state WriteState) (WriteStatus, error) {
	if write.State == WritePending || write.State == WriteWithdrawn {
		holder, err := c.GetWriteStatus(ctx, write.Key, write.Version)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return write, fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
		}
		if holder.OperationID != write.OperationID {
			return write, fmt.Errorf("%w: neither the outbox nor key %q version %d has operation ID %x", ErrUnknownOutcome, write.Key, write.Version, write.OperationID)
		}
		write = holder
	}
	if write.State == WriteReceipted && state == WriteSaved {
		return c.network.WaitUntilSaved(ctx, write)
	}
	return write, explainFinalState(write)
}

func explainFinalState(write WriteStatus) error {
	causes := map[WriteState]error{WriteDropped: ErrDropped, WriteFailed: ErrConflict, WriteSuperseded: ErrUnknownOutcome, WriteWithdrawn: ErrWithdrawn}
	if cause := causes[write.State]; cause != nil {
		return fmt.Errorf("%w: key %q version %d is %s", cause, write.Key, write.Version, write.State)
	}
	return nil
}

// WaitUntilSaved follows a receipted write without a Client, so that a process
// can release its Store first. It fails with ErrDropped if the write is dropped. Only ctx bounds the wait.
func (n *Network) WaitUntilSaved(ctx context.Context, write WriteStatus) (WriteStatus, error) {
	if write.Receipt == (WriteReceipt{}) {
		return write, fmt.Errorf("%w: key %q version %d has no receipt", ErrInvalid, write.Key, write.Version)
	}
	log, err := n.waitForLog(ctx, write.Receipt.Log)
	if err != nil {
		return write, err
	}
	poller := progressPoller{log: log}
	for progress := log.getProgress(); ctx.Err() == nil && n.ctx.Err() == nil; progress = poller.poll(ctx) {
		states := map[WriteReceipt]WriteState{}
		if poller.log == log {
			states, _ = poller.resolveWriteStates(ctx, progress, []WriteReceipt{write.Receipt}) // After an error the next round asks again.
		} else if progress.Saved.Size > 0 { // The successor has started with the write.
			states[write.Receipt] = WriteSaved
		}
		if states[write.Receipt] != "" {
			write.State, write.Confirmed = states[write.Receipt], states[write.Receipt] == WriteSaved
			return write, explainFinalState(write)
		}
		if current := n.current.Load(); current != poller.log {
			if !write.Confirmed || !current.KeepsConfirmedWrites(log.Generation) {
				return write, fmt.Errorf("%w: a successor log replaced that of the receipt", ErrUnknownOutcome)
			}
			poller = progressPoller{log: current}
		}
	}
	return write, errors.Join(ctx.Err(), n.ctx.Err())
}

// waitForLog is findLog, but asks the validators about an unknown log, which may be a successor, until they answer.
func (n *Network) waitForLog(ctx context.Context, id protocol.Hash) (*auditedLog, error) {
	err := wait.Until(ctx, n.genesis.Ledger.BlockInterval(), func() (bool, error) {
		_, err := n.findLog(id)
		if err != nil {
			_, err = n.startRefresh().wait(ctx)
		}
		if rpc.IsGenesisMismatch(err) {
			return false, err
		}
		return err == nil, n.ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	return n.findLog(id)
}

// GetWriteStatus returns the state of the write of key and version: the client's own if that is pending or has a receipt,
// and otherwise whichever the log holds, so compare its OperationID. If the key has not reached that version, it returns
// the client's failed or withdrawn write of it, or else ErrNotFound. For a key's
// current version whose entry is pruned, it takes as long as a write takes to be saved, so the timeout is then an epoch.
func (c *Client) GetWriteStatus(ctx context.Context, key string, version uint64) (WriteStatus, error) {
	if err := protocol.ValidateKey(key); err != nil {
		return WriteStatus{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if version == 0 || version > wire.MaxUint {
		return WriteStatus{}, fmt.Errorf("%w: version is %d; the first write of a key has version 1", ErrInvalid, version)
	}
	own := c.findOwnWrite(key, version)
	if own.State == WritePending {
		own = c.refreshMigratedWrite(ctx, own)
	}
	if own.State == WriteSaved || own.State == WriteDropped || (own.State == WritePending && !c.isInSuccessorLog(ctx, own)) {
		return own, nil
	}
	status, err := c.getHolderStatus(ctx, own, key, version)
	if own.State != "" && (errors.Is(err, ErrNotFound) || (err != nil && own.State != WriteFailed && own.State != WriteReceipted)) {
		return own, nil
	}
	return status, err
}

// getHolderStatus returns the state of the write that the log holds for key and version. own is the result of findOwnWrite.
func (c *Client) getHolderStatus(ctx context.Context, own WriteStatus, key string, version uint64) (WriteStatus, error) {
	callerCtx := ctx
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	progress, err := c.network.GetProgress(ctx)
	if err != nil {
		return own, err
	}
	poller := progressPoller{log: c.network.current.Load()}
	if own.State == WriteReceipted && own.Receipt.Log != poller.log.ID {
		if own = c.refreshMigratedWrite(ctx, own); own.Confirmed { // The successor has started with it.
			if progress.Saved.Size > 0 && own.Receipt.Log != poller.log.ID {
				own.State = WriteSaved
			}
			return own, nil
		}
	}
	if own.Receipt.Log != poller.log.ID {
		return c.findWriteInLog(ctx, callerCtx, poller, progress.Saved, key, version)
	}
	states, err := poller.resolveWriteStates(ctx, progress, []WriteReceipt{own.Receipt})
	if state := states[own.Receipt]; state != "" {
		own.State, own.Confirmed = state, state == WriteSaved
	}
	return own, err
}

// isInSuccessorLog reports whether own is pending although it is the key's record in a successor log. A migration that may have
// lost a write makes it pending, also if the successor starts with it. A failed read gives false.
func (c *Client) isInSuccessorLog(ctx context.Context, own WriteStatus) (isCurrent bool) {
	if own.State != WritePending || c.network.current.Load().Generation == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout/4)
	defer cancel()
	err := c.readRecords(ctx, []string{own.Key}, func(_ string, record *protocol.Write, _ *readExchange) {
		isCurrent = record != nil && record.OperationID == own.OperationID
	})
	return err == nil && isCurrent
}

// findOwnWrite prefers a write with a receipt and then a pending one, because several may have competed for one version. It returns a zero status if there is none.
func (c *Client) findOwnWrite(key string, version uint64) (own WriteStatus) {
	var archived outbox.Status
	if c.changeOutbox(func(o *outboxDriver) { archived, _ = o.FindArchived(key, version) }); archived.State != "" {
		return newWriteStatus(&archived)
	}
	for _, status := range c.ListWrites() {
		if status.Key != key || status.Version != version {
			continue
		}
		if status.Receipt != (WriteReceipt{}) {
			return status
		}
		if own.State != WritePending {
			own = status
		}
	}
	return own
}

// findWriteInLog reports a write as saved if a holder of the log proves its entry under saved, and as receipted if only under
// the view of a new read. So the checkpoint is confirmed as the policy asks, and attested. That read also proves absence.
func (c *Client) findWriteInLog(ctx, callerCtx context.Context, poller progressPoller, saved protocol.TreeHead, key string, version uint64) (WriteStatus, error) {
	query := holderQuery{HolderRequest: protocol.HolderRequest{Key: key, Version: version}, log: poller.log, saved: saved}
	status, holderErr := query.findHolder(ctx)
	if holderErr == nil {
		return status, nil
	}
	var current *protocol.Write
	var tickReceipt WriteReceipt
	if err := c.readRecords(ctx, []string{key}, func(_ string, record *protocol.Write, exchange *readExchange) {
		head := exchange.response.Checkpoint.TreeHead
		current, tickReceipt = record, WriteReceipt{Log: c.log.ID, Head: head, Index: head.Size - 1, LeafHash: exchange.response.Tick.LeafHash()}
	}); err != nil {
		return WriteStatus{}, err
	}
	if errors.Is(holderErr, errHolderNotSaved) && current.GetVersion() >= version && tickReceipt.Log == query.log.ID {
		query.view = tickReceipt.Head
		if status, holderErr = query.findHolder(ctx); holderErr == nil {
			return status, nil
		}
	}
	if current.GetVersion() == version {
		// The entry is pruned or from an earlier log. The write is saved if a tick whose state has its record is.
		ctx, cancel := context.WithTimeout(callerCtx, max(DefaultTimeout, c.network.genesis.Ledger.EpochDuration()))
		defer cancel()
		status = WriteStatus{Key: key, Version: version, State: WriteReceipted, ValueHash: current.ValueHash, OperationID: current.OperationID, Receipt: tickReceipt}
		if status, holderErr = c.network.WaitUntilSaved(ctx, status); holderErr == nil {
			return status, nil
		} else if errors.Is(holderErr, ErrDropped) { // That is true of the tick, but not necessarily of the write.
			holderErr = ErrUnknownOutcome
		}
	}
	if current.GetVersion() < version {
		return WriteStatus{}, fmt.Errorf("%w: key %q has version %d, so version %d was not written", ErrNotFound, key, current.GetVersion(), version)
	}
	return WriteStatus{}, fmt.Errorf("key %q has reached version %d, but no node proves the entry of version %d: %w", key, current.Version, version, holderErr)
}
