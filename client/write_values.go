package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A cosignature does not cover values. So a write with a value is confirmed only once
// 2f+1 aggregators have also signed for the values under its receipt, or once it is saved.
const (
	// Bounds of the backoff between two rounds of value queries.
	minValueRetryDelay, maxValueRetryDelay = 50 * time.Millisecond, 2 * time.Second
	// optionalValueRoundCount ends the queries unless the policy is ConfirmationRequire.
	optionalValueRoundCount = 3
	// backgroundValueDelay lets the aggregators fetch the values of a response that the server has not held.
	backgroundValueDelay = 500 * time.Millisecond
)

// hasDurableValue reports whether a migration is known to need nothing but the entry of write. The receipt of write must be cosigned.
func (n *Network) hasDurableValue(write *outbox.Status) bool {
	if write.Write.ValueHash.IsZero() {
		return true
	}
	log := n.current.Load()
	return write.Receipt.Log == log.ID && write.Receipt.Index < log.valuesSize.Load()
}

// limitConfirmedOperation returns the largest number up to operation that precedes each receipted write without a durable value. The caller holds the mutex.
func (c *Client) limitConfirmedOperation(operation uint64) uint64 {
	if c.outbox != nil {
		for write := range c.outbox.ListWrites() {
			if write.State == outbox.Receipted && write.Operation > 0 && !c.network.hasDurableValue(write) {
				operation = min(operation, write.Operation-1)
			}
		}
	}
	return operation
}

// confirmCallValues obtains the confirmation of the values of results as the policy of ctx asks. Under ConfirmationRequire, it sets the error of each result without one.
func (c *Client) confirmCallValues(ctx context.Context, results []outbox.Result) {
	var unconfirmed []*outbox.Result
	var last outbox.Status
	for index := range results {
		if result := &results[index]; result.Err == nil && result.State == outbox.Receipted && !c.network.hasDurableValue(&result.Status) {
			if unconfirmed = append(unconfirmed, result); result.Receipt.Index >= last.Receipt.Index {
				last = result.Status
			}
		}
	}
	switch receipt, policy := WriteReceipt(last.Receipt), c.getPolicy(ctx); {
	case len(unconfirmed) == 0:
	case policy == ConfirmationRequire:
		cause := c.requireValues(ctx, receipt)
		for _, result := range unconfirmed {
			if !c.network.hasDurableValue(&result.Status) {
				result.Err = fmt.Errorf("%w: key %q version %d is %s: %w", ErrUnknownOutcome, result.Write.Key, result.Write.Version, result.State, cmp.Or(cause, ErrRetired))
			}
		}
	case last.IsConfirmed:
		c.queryValues(ctx, receipt, optionalValueRoundCount)
	default:
		time.AfterFunc(backgroundValueDelay, func() { c.queryValues(c.network.ctx, receipt, optionalValueRoundCount) })
	}
}

// confirmWrite returns nil once the entry of a receipted write is confirmed, and so is its value.
func (c *Client) confirmWrite(ctx context.Context, write WriteStatus) (err error) {
	var stored outbox.Status
	c.changeOutbox(func(o *outboxDriver) { stored, _ = o.FindWrite(write.OperationID) })
	receipt := write.Receipt
	if !stored.IsConfirmed || WriteReceipt(stored.Receipt) != receipt {
		receipt, err = c.confirmReceipt(ctx, write)
	}
	if err != nil || write.ValueHash.IsZero() {
		return err
	}
	return c.requireValues(ctx, receipt)
}

// requireValues returns nil once the values up to the entry of receipt, which is cosigned, are confirmed or saved.
func (c *Client) requireValues(ctx context.Context, receipt WriteReceipt) error {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	if c.queryValues(ctx, receipt, optionalValueRoundCount) {
		return nil
	}
	log, err := c.network.findLog(receipt.Log)
	if err != nil {
		return err
	}
	go func() { // The nodes of earlier releases answer no value query.
		defer cancel()
		if _, err := c.network.WaitUntilSaved(ctx, WriteStatus{Receipt: receipt}); err == nil {
			log.raiseValuesSize(receipt.Index + 1)
		}
	}()
	if !c.queryValues(ctx, receipt, math.MaxInt) {
		return fmt.Errorf("%w: no quorum of aggregators has shown that it has the values up to entry %d", ErrUnconfirmed, receipt.Index)
	}
	return nil
}

// queryValues reports whether the values up to the entry of receipt are confirmed within roundCount rounds. Each asks the provider, and then another aggregator.
// A slow query stays open beside the later ones, because the round trip may exceed its estimate.
func (c *Client) queryValues(ctx context.Context, receipt WriteReceipt, roundCount int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log := c.network.current.Load()
	isConfirmed := func() bool { return log.ID == receipt.Log && receipt.Index < log.valuesSize.Load() }
	askRelay := func(relay *routing.Node) {
		hedgeCtx, endHedge := context.WithTimeout(ctx, c.network.extendRelayTimeout(session.RelayTimeout))
		go func() {
			defer endHedge()
			if c.fetchValueConfirmation(ctx, log, relay, receipt.Head); isConfirmed() {
				cancel()
			}
		}()
		<-hedgeCtx.Done()
	}
	for round, delay := 0, time.Duration(0); round < roundCount && log.ID == receipt.Log && !isConfirmed(); round++ {
		if wait.Sleep(ctx, delay) != nil || !c.canConfirm() {
			break
		}
		if askRelay(log.nodeSet.Load().provider.Load().GetCurrentServer(&c.affinity)); ctx.Err() != nil {
			break
		}
		if members, err := c.network.getNodes(log.status.Load().GetCosigners().Group); err == nil {
			askRelay(routing.OrderNodes(members, c.affinity.Seed)[round%len(members)])
		}
		delay = min(max(2*delay, minValueRetryDelay), maxValueRetryDelay)
	}
	return isConfirmed()
}

func (c *Client) canConfirm() bool {
	c.mutex.Lock()
	isClosed := c.closed
	c.mutex.Unlock()
	return !isClosed && c.GetViolation() == ""
}

// fetchValueConfirmation raises the valuesSize of log if relay returns a valid confirmation of view.
func (c *Client) fetchValueConfirmation(ctx context.Context, log *auditedLog, relay *routing.Node, view protocol.TreeHead) {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	confirmation := new(protocol.ValueConfirmation)
	if (relayNode{relay}).callWire(ctx, protocol.RouteRelayValues, wire.Encode(&view), confirmation) != nil || c.network.awaitRecentStatus(ctx) != nil {
		return
	}
	if log.resolveConfiguration(ctx, &c.affinity, log.status.Load(), confirmation.ConfigurationSequence).AcceptsValues(view, confirmation) {
		log.raiseValuesSize(view.Size)
	}
}

func (l *auditedLog) raiseValuesSize(size uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.valuesSize.Store(max(l.valuesSize.Load(), size))
}
