package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// Bounds of the pause between two rounds of resending pending writes.
const (
	minResendDelay = 250 * time.Millisecond
	maxResendDelay = 8 * time.Second
)

// sendWrites submits durable pending writes that the caller owns, and records
// what the responses prove about each. A retry reuses the signed write, so it is applied at most once.
func (c *Client) sendWrites(ctx context.Context, writes []*outboxWrite) error {
	defer c.notifyWriteStates()
	for {
		refused, err := c.trySendWrites(ctx, writes)
		if len(refused) > 0 {
			err = c.resolveRefusals(ctx, refused)
		}
		if !errors.Is(err, errReconfigured) {
			return err
		}
	}
}

func (c *Client) trySendWrites(ctx context.Context, writes []*outboxWrite) (refused []*outboxWrite, err error) {
	var sent []*outboxWrite
	isConfirmed, err := c.exchangeWrites(ctx, func() (listed []protocol.WriteWithValue) {
		for _, write := range writes {
			if write.State == WritePending {
				sent, listed = append(sent, write), append(listed, protocol.WriteWithValue{Write: write.Write, Value: write.value})
			}
		}
		return listed
	}, func(response *protocol.WriteResponse) { refused = c.recordWriteResults(sent, response) })
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, write := range sent {
		write.isReleased = write.Receipt != WriteReceipt{}
		write.isConfirmed = write.isReleased && isConfirmed
	}
	return refused, nil
}

// recordWriteResults returns the writes that got a refusal. The caller holds the mutex.
func (c *Client) recordWriteResults(writes []*outboxWrite, response *protocol.WriteResponse) (refused []*outboxWrite) {
	for index, result := range response.Results {
		switch write, holder := writes[index], result.Holder; {
		case holder == nil:
			if write.problem = &result.Refusal.Error; isRefusal(write.problem) {
				refused = append(refused, write)
			}
		case *holder.Entry.Write == write.Write:
			c.recordReceipt(write, response.Checkpoint.TreeHead, holder.Index, &holder.Entry)
			c.storeObservation(write.Operation, new(response.Observe(index)))
		default:
			c.recordConflict(write)
		}
	}
	return refused
}

func (c *Client) recordConflict(write *outboxWrite) {
	delete(c.outbox.versions, write.Write.Key)
	c.setWriteState(write, WriteFailed, fmt.Errorf("%w: another write holds key %q version %d", ErrConflict, write.Write.Key, write.Write.Version))
}

// resolveRefusals looks for proof of what became of writes, because a refusal
// is unsigned. It reads the registrations first: a write that is absent after
// its registration has changed can never be applied.
func (c *Client) resolveRefusals(ctx context.Context, writes []*outboxWrite) error {
	var keys, registrationKeys []string
	for _, write := range writes {
		keys = append(keys, write.Write.Key)
		if registrationKey, _ := protocol.GetRegistrationKey(write.Write.Key); write.Write.RegistrationVersion > 0 {
			registrationKeys = append(registrationKeys, registrationKey)
		}
	}
	slices.Sort(registrationKeys)
	registrations := map[string]uint64{}
	err := c.readRecords(ctx, slices.Compact(registrationKeys), func(key string, current *protocol.Write, _ *readExchange) {
		registrations[key] = current.GetVersion()
		delete(c.outbox.versions, key)
	})
	if err != nil {
		return err
	}
	return c.readRecords(ctx, keys, func(key string, current *protocol.Write, exchange *readExchange) {
		write := writes[0]
		writes = writes[1:]
		delete(c.outbox.versions, key)
		registrationKey, _ := protocol.GetRegistrationKey(key)
		switch head := exchange.response.Checkpoint.TreeHead; {
		case current != nil && *current == write.Write: // in the initial state of a successor log
			c.recordReceipt(write, head, head.Size-1, &exchange.response.Tick)
			write.isReleased, write.isConfirmed = true, exchange.isConfirmed
		case current.GetVersion() == write.Write.Version:
			c.recordConflict(write)
		case current.GetVersion() > write.Write.Version:
			c.setWriteState(write, WriteSuperseded, write.problem)
		case write.Write.RegistrationVersion > 0 && registrations[registrationKey] > write.Write.RegistrationVersion:
			c.setWriteState(write, WriteFailed, fmt.Errorf("%w: %q changed before key %q version %d was applied", ErrUnauthorized, registrationKey, key, write.Write.Version))
		}
	})
}

// releaseWrite ends a call's ownership of write. The caller holds the mutex.
func (c *Client) releaseWrite(write *outboxWrite) {
	if write.isOwned = false; c.journal != nil {
		write.value = nil
	}
	if write.State == WritePending {
		c.startResending()
	}
}

// startResending runs resendWrites unless it is running. The caller holds the mutex.
func (c *Client) startResending() {
	if !c.outbox.isResending && !c.closed {
		c.outbox.isResending = true
		go c.resendWrites()
	}
}

// resendWrites sends the pending writes again, oldest first, until none is left.
func (c *Client) resendWrites() {
	for delay := minResendDelay; ; delay = min(2*delay, maxResendDelay) {
		for writes, next := c.claimPendingWrites(0); len(writes) > 0; writes, next = c.claimPendingWrites(next) {
			err := c.loadValues(writes)
			if err == nil {
				err = c.sendWrites(c.network.ctx, writes)
			}
			if c.releaseResentWrites(writes); err != nil {
				break
			}
		}
		if c.stopResendingIfDone() || wait.Sleep(c.network.ctx, delay) != nil {
			return
		}
	}
}

func isResendable(write *outboxWrite) bool { return write.State == WritePending && !write.isOwned }

func (c *Client) stopResendingIfDone() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outbox.isResending = !c.closed && slices.ContainsFunc(c.outbox.writes, isResendable)
	return !c.outbox.isResending
}

// claimPendingWrites takes ownership of one request's pending writes, from firstSequence on.
func (c *Client) claimPendingWrites(firstSequence uint64) (writes []*outboxWrite, nextSequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	first := sort.Search(len(c.outbox.writes), func(index int) bool { return c.outbox.writes[index].Sequence >= firstSequence })
	for _, write := range c.outbox.writes[first:] {
		if isResendable(write) {
			if writes = append(writes, write); len(writes) == protocol.MaxRequestWrites {
				break
			}
		}
	}
	writes = writes[:countFitting(writes, func(write *outboxWrite) uint64 { return write.ValueBytes })]
	for _, write := range writes {
		write.isOwned, nextSequence = true, write.Sequence+1
	}
	return writes, nextSequence
}

func (c *Client) loadValues(writes []*outboxWrite) (err error) {
	for _, write := range writes {
		if write.value == nil && write.ValueBytes > 0 {
			if write.value, err = c.journal.store.Get(formatKey(valuePrefix, write.Sequence)); err != nil {
				return err
			}
		}
	}
	return nil
}

// releaseResentWrites keeps the latest finished writes, because no caller has seen their outcome.
func (c *Client) releaseResentWrites(writes []*outboxWrite) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, write := range writes {
		c.releaseWrite(write)
	}
	if !slices.ContainsFunc(writes, (*outboxWrite).isFinished) {
		return
	}
	surplus := -maxFinishedWrites
	for _, write := range c.outbox.writes {
		if write.isFinished() {
			surplus++
		}
	}
	c.removeWrites(func(write *outboxWrite) bool {
		if !write.isFinished() {
			return false
		}
		surplus--
		return surplus >= 0
	})
}
