package client

import (
	"context"
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// resolvePreviousReceipts finds the unresolved writes of key below endVersion that an earlier log saved before the client learned of it.
func (c *Client) resolvePreviousReceipts(ctx context.Context, key string, endVersion uint64) error {
	var writes []outbox.Record
	if c.changeOutbox(func(o *outboxDriver) { writes = o.ListPreviousReceipts(key, endVersion) }); len(writes) == 0 {
		return nil
	}
	if _, err := c.network.startRefresh().wait(ctx); err != nil {
		return err
	}
	// The nodes of an earlier log may be gone for good, so a missing proof leaves the write undecided.
	proofCtx, cancel := context.WithTimeout(ctx, DefaultTimeout/4)
	defer cancel()
	for index := range writes {
		if c.network.isSavedInPreviousLog(proofCtx, &writes[index]) {
			c.changeOutbox(func(o *outboxDriver) { o.RecordSavedInPreviousLog(&writes[index]) })
		}
	}
	return ctx.Err()
}

// isSavedInPreviousLog needs no proof for a confirmed receipt: an honest aggregator has both its head and the saved head in its log.
func (n *Network) isSavedInPreviousLog(ctx context.Context, write *outbox.Record) bool {
	receipt := write.PreviousReceipt
	log, err := n.findLog(receipt.Log)
	if err != nil {
		return false
	}
	saved := log.getProgress().Saved
	if isBelowSaved := receipt.Index < saved.Size; !isBelowSaved || write.IsConfirmed {
		return isBelowSaved
	}
	request := wire.Encode(&protocol.LogProofRequest{Log: log.ID, ProofRequest: protocol.ProofRequest{Size: saved.Size, Positions: []uint64{receipt.Index, receipt.Index + 1}}})
	_, err = routing.Call[struct{}]{
		Nodes: log.listAggregators(rand.Uint32()), RoundTrip: &n.roundTrip,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (struct{}, error) {
			var response protocol.ProofResponse
			if err := aggregator.CallWire(ctx, protocol.RouteLogProof, request, &response); err != nil {
				return struct{}{}, err
			}
			return struct{}{}, response.Proof.VerifyInclusion(saved, receipt.Index, receipt.LeafHash)
		},
	}.GetFirst(ctx)
	return err == nil
}

// refreshPendingWrite returns the status of pending, which is saved if an earlier log proves that.
func (c *Client) refreshPendingWrite(ctx context.Context, pending WriteStatus) WriteStatus {
	_ = c.resolvePreviousReceipts(ctx, pending.Key, pending.Version+1) // Without the validators, the write stays pending.
	c.changeOutbox(func(o *outboxDriver) {
		if write, _ := o.FindWrite(pending.OperationID); write.State == outbox.Saved {
			pending = c.newWriteStatus(&write)
		}
	})
	return pending
}
