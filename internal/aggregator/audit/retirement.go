package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// checkRetirement returns nil if sealed is the owner's retirement of the log, or its registration of a successor, under the latest owner policy.
func (c *Core) checkRetirement(sealed []byte) error {
	log := c.config.Identity
	transaction, err := protocol.OpenTransaction(sealed, c.ledgerID, log.Cache)
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	successor := transaction.Configure
	isSuccessor := successor != nil && successor.Descriptor.Directory == log.Directory && successor.Descriptor.Generation > log.Generation
	if !isSuccessor && (transaction.Retire == nil || transaction.Log != log.ID) {
		return protocol.Errorf(protocol.CodeInvalid, "transaction does not retire log %s", log.ID)
	}
	if c.tip == nil {
		return protocol.Errorf(protocol.CodeUnavailable, "this aggregator has not read the owner policy from the ledger yet")
	}
	if err := c.tip.GetOwnerPolicy().CheckTransaction(transaction, protocol.Hash{}, log.Cache); err != nil {
		return protocol.Errorf(protocol.CodeForbidden, "%v", err)
	}
	return c.checkPolicyIsCurrent()
}

func (c *Core) markRetired() {
	if !c.suspension.isRetired {
		c.suspension.isRetired = true
		c.putSuspension()
	}
}

// Retire ends cosigning permanently if sealed passes checkRetirement. A node that passes checkLastHead also returns
// its last head. One outside group 0 signs as member 0: until a handover is complete, only replaced members know what they confirmed.
func (c *Core) Retire(sealed []byte) (*protocol.RetireResponse, error) {
	if err := c.checkRetirement(sealed); err != nil {
		return nil, err
	}
	c.markRetired()
	if err := c.checkLastHead(); err != nil {
		return nil, err
	}
	membership, err := c.GetMembership()
	if err != nil {
		membership = &Membership{Cosigners: protocol.NewCosigners(c.ledgerID, c.config.Identity, c.final.ConfigurationAt(c.header.epoch))}
	}
	c.refreshLog()
	response := &protocol.RetireResponse{Deletions: c.ListUnconfirmedDeletions(), IsUncertain: c.isLastHeadUncertain(), PolicyWithheldSize: c.getPolicyWithheldSize()}
	if c.isConvicted() {
		response.Cosignatures = slices.Clone(c.confirmations.matched)
	}
	response.Head = c.getLastHead()
	membership.SignRetireResponse(response, membership.Member, c.config.Key)
	return response, c.err
}

// ListUnconfirmedDeletions returns the forced deletions that the last head signs. It includes those that the log has applied
// without a confirmation, because a migration may prefer another branch.
func (c *Core) ListUnconfirmedDeletions() (deletions []protocol.PendingDeletion) {
	for _, held := range c.forced.pending {
		if held.state != deletionDropped {
			deletions = append(deletions, protocol.PendingDeletion{Write: held.Write, WithheldSize: held.withheldSize, RecordVersion: held.RecordVersion})
		}
	}
	return deletions
}

// isRetiredEmpty reports whether the log is retired, and neither the ledger nor this node knows of anything that a commitment must cover.
func (c *Core) isRetiredEmpty() bool {
	return c.tip.IsRetiredEmpty() && c.log.Checkpoint.Size == 0 && c.confirmations.getConfirmedSize() == 0 && len(c.views) == 0 && len(c.segments) == 0
}

// requestLastConfirmation asks the servers of a retired log for the cosignatures that the peers do not show. It does so at once, because the servers may stop.
func (c *Core) requestLastConfirmation() {
	if c.suspension.isRetired && c.tip != nil && !c.isConvicted() && c.nowMillis >= c.relay.nextConfirmationMillis &&
		c.log.Checkpoint.Size > max(c.confirmations.getConfirmedSize(), c.final.LatestCommitment().Size) {
		c.relay.nextConfirmationMillis, c.effects.UnconfirmedView = c.nowMillis+c.parameters.BlockIntervalMillis, new(c.log.Checkpoint.TreeHead)
	}
}

// AddConfirmation takes an unverified confirmation from a server.
func (c *Core) AddConfirmation(confirmation *protocol.Confirmation) {
	for _, compact := range confirmation.Cosignatures {
		if head, err := c.config.Log.HeadAt(max(1, compact.Size)); c.checkLogError(err) {
			c.confirmations.receiveCosignature(compact.Expand(confirmation.ConfigurationSequence, head), c.nowMillis)
		}
	}
}

// listMissingCheckpoint returns a retired log's confirmed checkpoint while no commitment at the tip covers it.
func (c *Core) listMissingCheckpoint() []protocol.Transaction {
	checkpoint := c.log.Checkpoint
	if !c.tip.NeedsConfirmedCheckpoint(checkpoint.Size) || checkpoint.Size > c.confirmations.getConfirmedSize() || c.isConvicted() {
		return nil
	}
	confirmation, confirmationErr := protocol.NewDetachedConfirmation(checkpoint.Size, c.confirmations.getQuorum(), c.config.Log.ReadNode)
	proof, err := c.config.Log.Prove(checkpoint.Size, c.tip.LatestCommitment().Size)
	if !c.checkLogError(confirmationErr) || !c.checkLogError(err) {
		return nil
	}
	return []protocol.Transaction{{Confirmed: &protocol.ConfirmedCheckpoint{Checkpoint: checkpoint, Confirmation: *confirmation, Proof: proof}}}
}
