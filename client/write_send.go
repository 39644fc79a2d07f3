package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

// sendWrites submits the writes of send once they are durable, unless abortCtx ends. A retry reuses the signed write, so it is applied at most once.
func (c *Client) sendWrites(abortCtx context.Context, call *outboxCall, send *outbox.Request, turn sendTurn) error {
	request, valueBytes, err := c.loadWriteRequest(call.ctx, send)
	if err != nil {
		return c.failRequest(call, err)
	}
	ctx, cancel := withWriteTimeout(call.ctx, valueBytes)
	defer cancel()
	// A confirmed response proves the next conflict without another inspection, which takes three round trips.
	if call.hasInspected && c.getPolicy(ctx) == ConfirmationBackground {
		ctx = WithConfirmation(ctx, ConfirmationWait)
	}
	waitForAll(ctx, turn.predecessors)
	exchange, response, err := c.exchangeWrites(transport.WithSentCallback(ctx, turn.markSent), abortCtx, request, send.RefusedBy)
	if err != nil {
		return c.failRequest(call, cmp.Or(context.Cause(abortCtx), err))
	}
	finished, isValid, meetsPolicy := outbox.SendFinished{Call: call.id}, false, false
	err = exchange.finishCall(ctx, func() {
		isValid = true
		c.handleOutboxEvent(c.newSendAnswer(call, &exchange, response))
	}, func() { meetsPolicy, finished.IsConfirmed = true, exchange.IsConfirmed })
	if !isValid {
		return c.failRequest(call, err)
	}
	if !meetsPolicy {
		if errors.Is(err, errReconfigured) { // The call goes on if a successor log arrives.
			_, successorErr := c.beginOperation(ctx)
			err = cmp.Or(successorErr, err)
		}
		finished.PolicyErr = err
	}
	if c.updateOutbox(finished); err != nil && !errors.Is(err, errReconfigured) {
		c.updateOutbox(outbox.Detach{Call: call.id, Cause: err, AwaitsForcing: true})
	}
	return err
}

func (c *Client) loadWriteRequest(ctx context.Context, send *outbox.Request) (request *protocol.WriteRequest, valueBytes int, err error) {
	if err := c.awaitOutboxCommit(ctx); err != nil {
		return nil, 0, err
	}
	request = &protocol.WriteRequest{Writes: make([]protocol.WriteWithValue, len(send.Writes))}
	for index := range send.Writes {
		outgoing, loaded := &send.Writes[index], &request.Writes[index]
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

// exchangeWrites returns the response, which finishCall then accepts or rejects.
func (c *Client) exchangeWrites(ctx, abortCtx context.Context, request *protocol.WriteRequest, avoidedURLs []string) (sessionCall, *protocol.WriteResponse, error) {
	exchange, err := c.startCall(ctx, true)
	if err = cmp.Or(err, context.Cause(abortCtx)); err != nil {
		return exchange, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(abortCtx, cancel)()
	request.Views, exchange.avoidedURLs = exchange.Views.List(), avoidedURLs
	response := new(protocol.WriteResponse)
	_, err = exchange.exchangeMessages(ctx, protocol.RouteWrite, protocol.RouteConfirmedWrite, request, response, &response.Checkpoint,
		func(confirmation *protocol.Confirmation) { exchange.VerifyWrite(request, response, confirmation) })
	return exchange, response, err
}

// newSendAnswer converts a valid response. The caller holds the mutex.
func (c *Client) newSendAnswer(call *outboxCall, exchange *sessionCall, response *protocol.WriteResponse) outbox.SendAnswered {
	answer := outbox.SendAnswered{Call: call.id, Replica: exchange.replica.Endpoint().URL, Refusals: make([]error, len(response.Results)), IsConfirmed: exchange.IsConfirmed}
	for index, result := range response.Results {
		if result.Refusal != nil {
			answer.Refusals[index] = &result.Refusal.Error
		}
	}
	for _, observation := range session.ObserveHolders(response, c.journal != nil) {
		answer.Holders = append(answer.Holders, c.newHolder(&observation))
	}
	return answer
}

// newHolder converts a verified observation, and logs it as an operation if it can resolve a write of the client. The caller holds the mutex.
func (c *Client) newHolder(observation *protocol.Observation) outbox.Holder {
	write, head := observation.Record(), observation.Checkpoint.TreeHead
	holder := outbox.Holder{Write: *write, Receipt: outbox.Receipt{Log: c.log.ID, Head: head, Index: observation.Index, LeafHash: observation.Entry.LeafHash()}}
	if c.outbox.NeedsReceipt(write) {
		holder.Operation = c.logOperation(&protocol.Operation{IsWrite: true, Key: write.Key, Version: write.Version, ValueHash: write.ValueHash, Head: head})
		c.storeObservation(holder.Operation, observation)
	}
	c.log.addWriter(c, c.network.getLongPollDelay())
	return holder
}
