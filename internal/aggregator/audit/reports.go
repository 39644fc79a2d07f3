package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxGraceBlocks is how long the server may owe something before the first overdue report.
	maxGraceBlocks = 4
	// staleCommitmentBlocks is the age at which a commitment that the log has passed is fetched and relayed.
	staleCommitmentBlocks = 8
	// maxLagEpochs is how long this node's own lag defers an overdue report. Without
	// a limit, a server that commits to an endless valid log would never get a verdict.
	maxLagEpochs = 4
)

// relay holds the server's commitments that this node may post.
type relay struct {
	// replayed is in the log. pending is beyond it, and is kept until the log
	// reaches it, because every newer one would be beyond the log too.
	replayed, pending *protocol.Commitment
	requestedHeight   uint64
}

// omission is what the server owes for an epoch. The zero value is none.
type omission struct {
	reason      protocol.Reason
	unaccounted *protocol.Checkpoint
	// neededSize is the size of the log that settles ReasonLogWithheld.
	neededSize uint64
}

// deadline tracks the overdue reports for the first undecided epoch.
type deadline struct {
	epoch uint64
	// startHeight is the tip height at which the server first owed something for epoch, or 0.
	startHeight uint64
	report      *protocol.OverdueReport
	// laterView is the result of findLaterView since the tip was at laterHeight.
	laterView   protocol.Checkpoint
	laterHeight uint64
	// laggedBlocks counts the blocks in which the replay lagged since the server last owed nothing. laggedHeight is the last one.
	laggedBlocks, laggedHeight uint64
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
	missing = append(missing, c.listMissingBundles()...)
	held := c.findHeldCommitment()
	proofs := c.listMissingProofs(held)
	missing = append(missing, proofs...)
	if held.Size > c.tip.GetAggregator(c.self).Held.Size && c.tip.IsAggregator(c.self, c.tip.NextEpoch) {
		missing = append(missing, protocol.Transaction{Report: &protocol.Report{Held: &held}})
	}
	for epoch := c.tip.NextEpoch; epoch < c.tip.OpenEpoch; epoch++ {
		if requiredSize := c.getRequiredSize(epoch); c.tip.GetSlot(c.self, epoch).OK.Size < requiredSize && held.Size >= requiredSize && c.canReportOK(epoch) {
			missing = append(missing, protocol.Transaction{Report: &protocol.Report{OK: &protocol.OKReport{Epoch: epoch, Commitment: held}}})
		}
	}
	omitted := c.findOmission(held)
	c.requestCommitment(omitted.reason)
	if report := c.updateDeadline(omitted, len(proofs) > 0); report != nil {
		missing = append(missing, protocol.Transaction{Report: &protocol.Report{Overdue: report}})
	}
	return missing
}

// findHeldCommitment returns the largest commitment at the tip that the log contains, or zero.
func (c *Core) findHeldCommitment() protocol.TreeHead {
	for _, commitment := range slices.Backward(c.tip.Commitments) {
		if commitment.Size <= c.log.Size && c.compareView(commitment.TreeHead) == protocol.ViewMatched {
			return commitment.TreeHead
		}
	}
	return protocol.TreeHead{}
}

// listMissingProofs returns the relayed commitment and the cross-checks that the tip lacks.
func (c *Core) listMissingProofs(held protocol.TreeHead) []protocol.Transaction {
	if pending := c.relay.pending; pending != nil && pending.Checkpoint.Size <= c.log.Size {
		if c.relay.pending = nil; c.compareView(pending.Checkpoint.TreeHead) == protocol.ViewMatched {
			c.relay.replayed = pending
		}
	}
	// Proofs from a log that the commitments have left would be invalid.
	size := held.Size
	if held == c.tip.LatestCommitment().TreeHead {
		size = c.log.Size
	}
	proofs, err := poster.ListMissingProofs(c.tip, c.relay.replayed, size, c.config.Log.ReadNode)
	c.checkLogError(err)
	return proofs
}

// getRequiredSize returns the least commitment size that covers the ledger's views and this node's bundle.
func (c *Core) getRequiredSize(epoch uint64) uint64 {
	size := c.tip.GetRequiredSize(epoch)
	if bundle := c.findBundle(epoch); bundle != nil && bundle.Folded != nil {
		size = max(size, bundle.Folded.Size)
	}
	return size
}

// canReportOK reports whether the log contains every view through epoch, and no further one can be acknowledged for it.
func (c *Core) canReportOK(epoch uint64) bool {
	return epoch < c.header.epoch && c.tip.IsAggregator(c.self, epoch) && !c.header.hasLostViews && !c.isConvicted() && c.hasHandover(epoch) &&
		!slices.ContainsFunc(c.views, func(held *view) bool { return held.epoch <= epoch || held.isConflicting })
}

// findOmission returns what the server owes for the first undecided epoch, if that is closed.
func (c *Core) findOmission(held protocol.TreeHead) omission {
	epoch, latest := c.tip.NextEpoch, c.tip.LatestCommitment()
	if epoch >= c.tip.OpenEpoch || !c.tip.IsAggregator(c.self, epoch) || c.isConvicted() {
		return omission{}
	}
	requiredSize := c.getRequiredSize(epoch)
	unknown := c.findLargestView(func(open *view) bool { return open.epoch <= epoch && !open.isConflicting })
	switch {
	case !c.tip.HasCommitmentFor(epoch):
		return omission{reason: protocol.ReasonCommitmentMissing, unaccounted: unknown}
	case unknown != nil && unknown.Size > latest.Size:
		return omission{reason: protocol.ReasonViewUnresolved, unaccounted: unknown}
	case unknown != nil:
		return omission{protocol.ReasonLogWithheld, unknown, max(unknown.Size, requiredSize)}
	case latest.Size < requiredSize:
		return omission{reason: protocol.ReasonCommitmentMissing}
	case held.Size < requiredSize:
		return omission{protocol.ReasonLogWithheld, &latest.Checkpoint, c.findCoveringSize(requiredSize)}
	case len(c.tip.ListUnresolvedViews(epoch)) > 0:
		return omission{reason: protocol.ReasonViewUnresolved}
	}
	return c.findLaterOmission(held)
}

// findCoveringSize returns the size of the first commitment at the tip that has at least size entries, or size if there is none.
func (c *Core) findCoveringSize(size uint64) uint64 {
	for _, commitment := range c.tip.Commitments {
		if commitment.Size >= size {
			return commitment.Size
		}
	}
	return size
}

// findLaterOmission returns what the server has owed for a later epoch for the whole
// grace period. A peer may count that view in this epoch and withhold its ok.
// With another peer down, neither ok nor overdue reports would then ever reach a quorum.
func (c *Core) findLaterOmission(held protocol.TreeHead) omission {
	later, deadline := c.findLaterView(held), &c.deadline
	if later != deadline.laterView {
		deadline.laterView, deadline.laterHeight = later, c.tipHeight
	}
	switch {
	case later.Size == 0 || c.tipHeight < deadline.laterHeight+GetGraceBlocks(c.parameters):
		return omission{}
	case later.Size > c.tip.LatestCommitment().Size:
		return omission{reason: protocol.ReasonViewUnresolved, unaccounted: &later}
	}
	return omission{protocol.ReasonLogWithheld, &later, c.findCoveringSize(later.Size)}
}

// findLaterView returns the smallest view that is on the ledger and beyond held,
// or that is bundled and not in the log. It returns zero if there is none.
func (c *Core) findLaterView(held protocol.TreeHead) (smallest protocol.Checkpoint) {
	if index := slices.IndexFunc(c.views, func(open *view) bool { return open.epoch < c.header.epoch && !open.isConflicting }); index >= 0 {
		smallest = c.views[index].Checkpoint
	}
	for _, opened := range c.tip.Views {
		if size := opened.Checkpoint.Size; size > held.Size && (smallest.Size == 0 || size < smallest.Size) {
			smallest = opened.Checkpoint
		}
	}
	return smallest
}

// requestCommitment asks, once per block, for a commitment that the server has not got onto the ledger.
func (c *Core) requestCommitment(reason protocol.Reason) {
	latest := c.tip.LatestCommitment()
	isStale := c.log.Size > latest.Size && c.tipHeight > latest.Height+staleCommitmentBlocks
	if (reason != 0 || isStale) && c.relay.requestedHeight != c.tipHeight {
		c.relay.requestedHeight, c.effects.NeedsCommitment = c.tipHeight, true
	}
}

// updateDeadline returns the overdue report for the tip, or nil. isPostingProofs says that this node relays a proof.
func (c *Core) updateDeadline(omitted omission, isPostingProofs bool) *protocol.OverdueReport {
	epoch, deadline := c.tip.NextEpoch, &c.deadline
	previous := deadline.report
	if deadline.report = nil; deadline.epoch != epoch {
		deadline.epoch, deadline.startHeight = epoch, 0
	}
	if c.updateLag(omitted) || omitted.reason == 0 || (isPostingProofs && c.canSettle(epoch)) {
		return nil
	}
	if deadline.startHeight == 0 {
		deadline.startHeight = c.tipHeight
	}
	if c.tipHeight < deadline.startHeight+GetGraceBlocks(c.parameters) {
		return nil
	}
	if deadline.report = previous; previous == nil || previous.Epoch != epoch || previous.Height != c.tipHeight {
		deadline.report = &protocol.OverdueReport{Epoch: epoch, Height: c.tipHeight, Reason: omitted.reason, Unaccounted: omitted.unaccounted}
	}
	return deadline.report
}

// updateLag reports whether this node's own lag defers an overdue report for owed at the tip.
func (c *Core) updateLag(omitted omission) bool {
	deadline := &c.deadline
	// The server has released what an honest aggregator has replayed. A view within the log lacks only a peer's proof.
	isAvailable := omitted.reason == protocol.ReasonLogWithheld && omitted.neededSize <= max(c.log.Size, c.tip.GetAvailableSize())
	isLagging := c.log.IsLagging || isAvailable
	if omitted.reason == 0 {
		deadline.laggedBlocks = 0
	} else if isLagging && c.tipHeight > deadline.laggedHeight {
		deadline.laggedBlocks, deadline.laggedHeight = deadline.laggedBlocks+1, c.tipHeight
	}
	return isLagging && deadline.laggedBlocks <= c.limits.DeferralEpochs*c.parameters.EpochBlocks
}

// canSettle reports whether this node holds everything that epoch needs from
// the server, so that any further delay is the ledger's.
func (c *Core) canSettle(epoch uint64) bool {
	size, hasCommitment := c.findHeldCommitment().Size, c.tip.HasCommitmentFor(epoch)
	if replayed := c.relay.replayed; replayed != nil && c.tip.NeedsCommitment(replayed) {
		size, hasCommitment = replayed.Checkpoint.Size, hasCommitment || replayed.Epoch >= epoch
	}
	return hasCommitment && size >= c.getRequiredSize(epoch) && c.findLargestView(func(open *view) bool { return open.epoch <= epoch }) == nil
}

// GetGraceBlocks returns how long the server may owe something before the first overdue report.
// It uses at most half of the blocks that an epoch has beyond the window, the deadline, finality and a fork.
func GetGraceBlocks(p protocol.LedgerParameters) uint64 {
	return min(maxGraceBlocks, (p.EpochBlocks-p.WindowBlocks-p.DeadlineBlocks-p.ConfirmationDepth-protocol.MaxForkDepth)/2)
}
