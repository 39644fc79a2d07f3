package client

import (
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/routing"
	"github.com/tallyrod/tallyrod/protocol"
)

// The caller of each method in this file holds the client's mutex.

// recordWriteResults passes each holder in a verified response to the outbox.
func (c *Client) recordWriteResults(response *protocol.WriteResponse, isConfirmed bool) {
	// The proof of a batch has the cuts of all its writes, and a stored receipt needs only its own.
	var tree protocol.PartialTree
	if c.journal != nil && len(response.Results) > 1 {
		proven, _ := response.Proof.Verify(response.Checkpoint.TreeHead) // VerifyWrite has accepted it
		tree = protocol.PartialTree{}
		tree.AddProof(proven)
	}
	for index, result := range response.Results {
		if result.Holder == nil {
			continue
		}
		observation := new(response.Observe(index))
		if tree != nil {
			cuts := protocol.NormalizeCuts(response.Checkpoint.Size, observation.Index, observation.Index+1)
			observation.Proof, _ = protocol.ProveRanges(cuts, tree.ReadNode) // the tree has that leaf
		}
		c.recordHolder(observation, outbox.Proof{IsConfirmed: isConfirmed})
	}
	c.applyOutboxEffects()
}

// recordHolder passes the record of a verified observation to the outbox, and logs it as an operation if it is the client's own.
func (c *Client) recordHolder(observation *protocol.Observation, proof outbox.Proof) {
	holder, head := observation.Record(), observation.Checkpoint.TreeHead
	proof.Receipt = outbox.Receipt{Log: c.log.ID, Head: head, Index: observation.Index, LeafHash: observation.Entry.LeafHash()}
	if c.outbox.NeedsReceipt(holder) {
		proof.Operation = c.logOperation(&protocol.Operation{IsWrite: true, Key: holder.Key, Version: holder.Version, ValueHash: holder.ValueHash, Head: head})
		c.storeObservation(proof.Operation, observation)
	}
	c.log.addWriter(c, c.network.getLongPollDelay())
	c.outbox.RecordHolder(holder, proof, routing.ReadUptime())
}
