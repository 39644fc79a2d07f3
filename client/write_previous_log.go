package client

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// listSavedPreviousReceipts returns the previous receipts of writes up to maxVersion that their log saved before the client learned of it.
func (n *Network) listSavedPreviousReceipts(ctx context.Context, writes []outbox.Record, maxVersion uint64) (saved []outbox.Receipt, err error) {
	if !slices.ContainsFunc(writes, func(write outbox.Record) bool { return write.Write.Version <= maxVersion }) {
		return nil, nil
	}
	if _, err := n.startRefresh().wait(ctx); err != nil {
		return nil, err
	}
	// The nodes of an earlier log may be gone for good, so a missing proof leaves the write undecided.
	proofCtx, cancel := context.WithTimeout(ctx, DefaultTimeout/4)
	defer cancel()
	for index := range writes {
		if writes[index].Write.Version <= maxVersion && n.isSavedInPreviousLog(proofCtx, &writes[index]) {
			saved = append(saved, writes[index].PreviousReceipt)
		}
	}
	return saved, ctx.Err()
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

// refreshMigratedWrite returns the status of own, which is saved if an earlier log proves that.
func (c *Client) refreshMigratedWrite(ctx context.Context, own WriteStatus) WriteStatus {
	var write outbox.Status
	c.changeOutbox(func(o *outboxDriver) {
		c.followDirectory()
		if write, _ = o.FindWrite(own.OperationID); write.State == outbox.Receipted && write.Receipt.Log != c.log.ID {
			write.PreviousReceipt = write.Receipt
		}
	})
	var saved []outbox.Receipt
	if write.PreviousReceipt != (outbox.Receipt{}) {
		saved, _ = c.network.listSavedPreviousReceipts(ctx, []outbox.Record{write.Record}, own.Version) // Without the validators, the write keeps its state.
	}
	c.changeOutbox(func(o *outboxDriver) {
		if len(saved) > 0 {
			c.handleOutboxEvent(outbox.PreviousReceiptSaved{OperationID: own.OperationID, Receipt: saved[0]})
		}
		if write, found := o.FindWrite(own.OperationID); found && write.Write.Version == own.Version {
			own = newWriteStatus(&write)
		}
	})
	return own
}
