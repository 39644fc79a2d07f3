package client

import (
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
)

// The caller of each method in this file holds the client's mutex.

// recordWriteResults passes each holder in a verified response to the outbox.
func (c *Client) recordWriteResults(response *protocol.WriteResponse, isConfirmed bool) {
	for _, observation := range session.ObserveHolders(response, c.journal != nil) {
		c.recordHolder(&observation, outbox.Proof{IsConfirmed: isConfirmed})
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
