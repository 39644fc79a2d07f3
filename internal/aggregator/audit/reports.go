package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

// staleCommitmentBlocks is the age at which a commitment that the log has passed is fetched and relayed.
const staleCommitmentBlocks = 8

// relay holds the server's commitments that this node may post.
type relay struct {
	// replayed is in the log. pending is beyond it, and is kept until the log
	// reaches it, because every newer one would be beyond the log too.
	replayed, pending *protocol.Commitment
	requestedHeight   uint64
	requestedMillis   uint64
	// nextConfirmationMillis is the earliest time of the next Effects.UnconfirmedView.
	nextConfirmationMillis uint64
}

// AddCommitment takes an unverified commitment from the server.
func (c *Core) AddCommitment(commitment *protocol.Commitment) {
	if c.tip == nil || c.config.Identity.VerifyCommitment(c.ledgerID, commitment) != nil {
		return
	}
	c.AdoptView(commitment.Checkpoint)
	if commitment.Epoch <= c.parameters.EpochAt(c.tipHeight+1) && c.tip.NeedsCommitment(commitment) &&
		(c.relay.pending == nil || commitment.Checkpoint.Size <= c.relay.pending.Checkpoint.Size) {
		c.relay.pending, c.needsReconcile = commitment, true
	}
}

func (c *Core) listMissingTransactions() []protocol.Transaction {
	missing := c.listMissingEvidence()
	if !c.isRecovered {
		return missing
	}
	missing = slices.Concat(missing, c.listMissingStart(), c.listMissingBundles())
	held := c.findCommitmentWithin(min(c.log.Size, c.log.ValuesSize))
	proofs, omitsValues := append(c.listMissingProofs(), c.listMissingCheckpoint()...), c.log.OmitsValues && c.tip.HasRulesVersion(3)
	missing = append(missing, proofs...)
	savable := c.findSavableCommitment(held)
	if savable.Size > c.tip.GetAggregator(c.self).Held.Size && c.tip.IsAggregator(c.self, c.tip.NextEpoch) {
		missing = append(missing, protocol.Transaction{Report: &protocol.Report{Held: &savable, OmitsValues: omitsValues}})
	}
	if !c.log.HasBacklog && !c.suspension.isRetired { // A backlog may contain the deletion, and a retired log need not apply it.
		held = c.findCommitmentBeforeDeletions(held)
	}
	// An ok report saves its commitment too, unless it omits the values.
	omitsValues = omitsValues || (held.Size > savable.Size && c.tip.HasRulesVersion(3))
	for epoch := c.tip.NextEpoch; epoch < c.tip.OpenEpoch; epoch++ {
		if requiredSize := c.getRequiredSize(epoch); c.tip.GetSlot(c.self, epoch).OK.Size < requiredSize && held.Size >= requiredSize &&
			c.canReportOK(epoch) && !c.omitsCosignedHead(epoch, held.Size) {
			missing = append(missing, protocol.Transaction{Report: &protocol.Report{OK: &protocol.OKReport{Epoch: epoch, Commitment: held}, OmitsValues: omitsValues}})
		} else if c.isRetiredEmpty() && c.tip.GetSlot(c.self, epoch).OK != contract.EmptyHead && c.canReportOK(epoch) {
			missing = append(missing, protocol.Transaction{Report: &protocol.Report{OK: &protocol.OKReport{Epoch: epoch, Commitment: contract.EmptyHead}}})
		}
	}
	omitted := c.findOmission()
	c.requestCommitment(omitted.reason)
	for _, report := range c.listOverdueReports(omitted, len(proofs) > 0) {
		missing = append(missing, protocol.Transaction{Report: &protocol.Report{Overdue: &report}})
	}
	return missing
}

// findSavableCommitment returns held, or an earlier commitment without the entries that a due deletion or the owner policy keeps from being confirmed.
// Clients take a saved write for confirmed, and a migration keeps it.
func (c *Core) findSavableCommitment(held protocol.TreeHead) protocol.TreeHead {
	if size := c.confirmations.getConfirmedSize(); size < held.Size && c.findPolicySuspension() != "" {
		held = c.findCommitmentWithin(size)
	}
	return c.findCommitmentBeforeDeletions(held)
}

// findCommitmentBeforeDeletions returns held, or an earlier commitment without the entries that follow a due deletion.
func (c *Core) findCommitmentBeforeDeletions(held protocol.TreeHead) protocol.TreeHead {
	for _, deletion := range c.forced.offers.slots {
		if c.isDue(deletion) && deletion.withheldSize < held.Size {
			held = c.findCommitmentWithin(deletion.withheldSize)
		}
	}
	return held
}

// isCommittedBeyondDeletion reports whether the replayed commitments reach requiredSize only with entries that follow a due deletion.
func (c *Core) isCommittedBeyondDeletion(requiredSize uint64) bool {
	replayed := c.findCommitmentWithin(c.log.Size)
	return c.cosigner.hasCaughtUp && !c.log.HasBacklog && !c.suspension.isRetired &&
		replayed.Size >= requiredSize && c.findCommitmentBeforeDeletions(replayed).Size < requiredSize
}

// getProvidedSize returns the size up to which the server withholds neither entries nor values from this node.
func (c *Core) getProvidedSize() uint64 {
	if c.log.IsFetchingValues {
		return c.log.Size
	}
	return min(c.log.Size, c.log.ValuesSize)
}

// findCommitmentWithin returns the largest commitment at the tip that the first size entries of the log contain, or zero.
func (c *Core) findCommitmentWithin(size uint64) protocol.TreeHead {
	for _, commitment := range slices.Backward(c.tip.Commitments) {
		if commitment.Size <= size && c.compareView(commitment.TreeHead) == protocol.ViewMatched {
			return commitment.TreeHead
		}
	}
	return protocol.TreeHead{}
}

// listMissingProofs returns the relayed commitment and the cross-checks that the tip lacks.
func (c *Core) listMissingProofs() []protocol.Transaction {
	if pending := c.relay.pending; pending != nil && pending.Checkpoint.Size <= c.log.Size {
		if c.relay.pending = nil; c.compareView(pending.Checkpoint.TreeHead) == protocol.ViewMatched {
			c.relay.replayed = pending
		}
	}
	// Proofs from a log that the commitments have left would be invalid.
	replayed := c.findCommitmentWithin(c.log.Size)
	size := replayed.Size
	if replayed == c.tip.LatestCommitment().TreeHead {
		size = c.log.Size
	}
	proofs, err := poster.ListMissingProofs(c.tip, c.relay.replayed, size, c.config.Log.ReadNode)
	c.checkLogError(err)
	return proofs
}

// getRequiredSize returns the least commitment size that covers the views of epoch, and the heads that were confirmed by its end.
func (c *Core) getRequiredSize(epoch uint64) uint64 {
	return max(c.getViewSize(epoch), c.confirmations.getDueSize(epoch))
}

// getViewSize returns the least commitment size that covers the ledger's views and this node's bundle.
func (c *Core) getViewSize(epoch uint64) uint64 {
	size := c.tip.GetRequiredSize(epoch)
	if bundle := c.findBundle(epoch); bundle != nil && bundle.Folded != nil {
		size = max(size, bundle.Folded.Size)
	}
	return size
}

// canReportOK reports whether the log contains every view through epoch, and no further one can be acknowledged for it.
func (c *Core) canReportOK(epoch uint64) bool {
	return epoch < c.header.epoch && c.tip.IsAggregator(c.self, epoch) && !c.isConvicted() && c.hasPeerViews(epoch) && !c.isWriteWithheld() &&
		(!c.followsHandover(epoch) || c.hasStoppedHeads(c.log.ValuesSize)) &&
		(len(c.segments) == 0 || c.segments[0].epoch > epoch) &&
		!slices.ContainsFunc(c.views, func(held *view) bool { return held.epoch <= epoch || held.isConflicting })
}

// requestCommitment asks, once per block, for a commitment that the server has not got onto the ledger.
func (c *Core) requestCommitment(reason protocol.Reason) {
	latest := c.tip.LatestCommitment()
	isStale := c.log.Size > latest.Size && c.tipHeight > latest.Height+staleCommitmentBlocks
	if (reason != 0 || isStale) && c.relay.requestedHeight != c.tipHeight {
		c.relay.requestedHeight, c.relay.requestedMillis, c.effects.NeedsCommitment = c.tipHeight, c.nowMillis, true
	}
}

// repeatCommitmentRequest lets SuspensionOverdue end while the ledger makes no block.
func (c *Core) repeatCommitmentRequest() {
	const intervalBlocks = 2
	if c.tip != nil && c.suspension.overdueSize > 0 && c.nowMillis >= c.relay.requestedMillis+intervalBlocks*c.parameters.BlockIntervalMillis {
		c.relay.requestedMillis, c.effects.NeedsCommitment = c.nowMillis, true
	}
}
