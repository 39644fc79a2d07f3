package audit

import (
	"maps"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxGraceBlocks is how long an omission may last before the first overdue report.
const maxGraceBlocks = 4

// omission is what the server has not provided for an epoch. The zero value is none.
type omission struct {
	reason      protocol.Reason
	unaccounted *protocol.Checkpoint
	// neededSize is the size of the log that settles ReasonLogWithheld.
	neededSize uint64
}

// deadline tracks the overdue reports for the first undecided epoch.
type deadline struct {
	epoch uint64
	// startHeight is the tip height of the first omission for epoch that was not deferred, or 0.
	// After this node's ok, each new omission has its own grace period.
	startHeight uint64
	// reports has that of epoch first.
	reports []protocol.OverdueReport
	// laterView is the result of findLaterView at laterHeight. It is kept until it is held.
	laterView   protocol.Checkpoint
	laterHeight uint64
	// laterWriteBlocks counts the tips since laterHeight that had new writes of this log.
	laterWriteBlocks uint64
	// closedHeights has the tip height at which this node first saw each undecided epoch closed.
	closedHeights map[uint64]uint64
	// closedOverruns has LogStatus.OverrunMillis at each of closedHeights.
	closedOverruns map[uint64]uint64
	// downtimeBlocks is how long this node was absent, until it has replayed what it missed.
	downtimeBlocks uint64
	// catchUpHeight is the tip height until which a backlog may be due to this node's absence or slowness, or 0 once its replay is current.
	catchUpHeight uint64
	// isExpired says that an omission has outlasted its bound. The following epochs get no deferral until it ends.
	isExpired bool
}

// findOmission returns the omission for the first undecided epoch, if that is closed.
func (c *Core) findOmission(held protocol.TreeHead) omission {
	epoch, latest := c.tip.NextEpoch, c.tip.LatestCommitment()
	if epoch >= c.tip.OpenEpoch || !c.tip.IsAggregator(c.self, epoch) || c.isConvicted() || !c.mayReportOverdue() {
		return omission{}
	}
	requiredSize, unknown := c.getRequiredSize(epoch), c.findLargestUnknown(epoch)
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
	case c.followsHandover(epoch) && c.areStoppedHeadsOverdue():
		return omission{reason: protocol.ReasonViewUnresolved}
	case len(c.tip.ListUnresolvedViews(epoch)) > 0:
		return omission{reason: protocol.ReasonViewUnresolved}
	}
	if later := c.findLaterOmission(held); later.reason != 0 {
		return later
	}
	return c.findOmittedProof()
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

// findOmittedProof returns an omission for a view below the log's hashes only after a whole epoch
// of unanswered requests for its proof. Until then it is this node's gap, however many such views wait.
func (c *Core) findOmittedProof() omission {
	for _, held := range c.views[:c.searchViews(c.log.Size+1)] {
		if held.proofRequestCount*probeIntervalMillis > c.getEpochMillis()+probeIntervalMillis {
			return omission{protocol.ReasonLogWithheld, new(held.Checkpoint), held.Size}
		}
	}
	return omission{}
}

// findLaterOmission returns an omission for a later epoch that has lasted for the whole
// grace period. A peer may count that view in this epoch and withhold its ok.
// With another peer down, neither ok nor overdue reports would then ever reach a quorum.
func (c *Core) findLaterOmission(held protocol.TreeHead) omission {
	deadline := &c.deadline
	// A larger view does not restart the grace period, or the server could do so without end.
	if largest := c.findLaterView(held); deadline.laterView.Size <= held.Size || largest.Size < deadline.laterView.Size {
		deadline.laterView, deadline.laterHeight, deadline.laterWriteBlocks = largest, c.tipHeight, 0
	}
	switch later := deadline.laterView; {
	case later.Size == 0 || c.tipHeight < deadline.laterHeight+GetGraceBlocks(c.parameters):
		return omission{}
	case deadline.laterWriteBlocks < c.parameters.DeadlineBlocks && c.holdsCommitment(0, later.Size):
		// The server has provided it. Reports sent at the end of each ledger outage would add up to the deadline.
		return omission{}
	case later.Size > c.tip.LatestCommitment().Size:
		return omission{reason: protocol.ReasonViewUnresolved, unaccounted: &later}
	default:
		return omission{protocol.ReasonLogWithheld, &later, c.findCoveringSize(later.Size)}
	}
}

// findLaterView returns the largest view that is on the ledger and beyond held,
// or that is bundled and beyond the log. It returns zero if there is none.
func (c *Core) findLaterView(held protocol.TreeHead) (largest protocol.Checkpoint) {
	if c.header.epoch > 0 {
		if unknown := c.findLargestUnknown(c.header.epoch - 1); unknown != nil {
			largest = *unknown
		}
	}
	for _, opened := range c.tip.Views {
		if opened.Checkpoint.Size > max(held.Size, largest.Size) {
			largest = opened.Checkpoint
		}
	}
	return largest
}

// recordLocalDelay takes the number of blocks before the tip in which this node was absent or slow.
// It replays at least twice as fast as an honest server then writes, so it needs as many blocks to catch up.
func (c *Core) recordLocalDelay(blockCount uint64) {
	if blockCount > 0 {
		c.deadline.catchUpHeight = max(c.deadline.catchUpHeight+blockCount, c.tipHeight) + blockCount
	}
}

// recordClosedEpochs starts the deferral bound of each newly closed epoch. A fork does not restart it.
func (c *Core) recordClosedEpochs() {
	heights, overruns := c.deadline.closedHeights, c.deadline.closedOverruns
	isObsolete := func(epoch, _ uint64) bool { return epoch+contract.MaxPendingEpochs < c.tip.NextEpoch }
	maps.DeleteFunc(heights, isObsolete)
	maps.DeleteFunc(overruns, isObsolete)
	for epoch := c.tip.NextEpoch; epoch < c.tip.OpenEpoch; epoch++ {
		if _, found := heights[epoch]; !found {
			heights[epoch], overruns[epoch] = c.tipHeight, c.log.OverrunMillis
		}
	}
	if committedSize := c.final.LatestCommitment().Size; c.log.Size >= committedSize && !c.log.IsLagging {
		if c.deadline.catchUpHeight = 0; c.log.ValuesSize >= committedSize {
			c.deadline.downtimeBlocks = 0
		}
	}
}

// updateDeadline returns the overdue reports for the tip. isPostingProofs says that this node relays a proof.
func (c *Core) updateDeadline(omitted omission, isPostingProofs bool) []protocol.OverdueReport {
	epoch, deadline := c.tip.NextEpoch, &c.deadline
	previous, lateEpochCount := deadline.reports, c.countLateEpochs()
	if deadline.reports = nil; deadline.epoch != epoch || (omitted.reason == 0 && c.tip.GetSlot(c.self, epoch).OK.Size > 0) {
		deadline.epoch, deadline.startHeight = epoch, 0
	}
	deadline.isExpired = omitted.reason != 0 && (deadline.isExpired || !c.canDefer(epoch))
	if omitted.reason == 0 || (!deadline.isExpired && lateEpochCount == 0 && (c.isLocalDelay(omitted) || (isPostingProofs && c.hasVerdictInputs(epoch)))) {
		return nil
	}
	if deadline.startHeight == 0 {
		deadline.startHeight = c.tipHeight
	}
	if c.tipHeight < deadline.startHeight+GetGraceBlocks(c.parameters) {
		return nil
	}
	if len(previous) > 0 && previous[0].Epoch == epoch && previous[0].Height == c.tipHeight {
		deadline.reports = previous
		return previous
	}
	// Epochs are decided in order, so their deadlines must run together. None of them can be consistent while omitted lasts.
	for offset := range max(1, lateEpochCount) {
		deadline.reports = append(deadline.reports, protocol.OverdueReport{Epoch: epoch + offset, Height: c.tipHeight, Reason: omitted.reason, Unaccounted: omitted.unaccounted})
	}
	c.recordOverdue(epoch, omitted)
	return deadline.reports
}

// countLateEpochs counts the undecided epochs through the first that has had a view beyond the log for too long, or returns 0.
// Only such a view can hide a violation, so their reports are not deferred.
func (c *Core) countLateEpochs() uint64 {
	for epoch := c.tip.NextEpoch; epoch < c.tip.OpenEpoch; epoch++ {
		lateHeight := c.deadline.closedHeights[epoch] + getViewDeferralBlocks(c.parameters)
		if c.tipHeight < lateHeight || (c.tipHeight < c.deadline.catchUpHeight && !c.isOverdueAtPeer(epoch)) {
			break
		}
		if unknown := c.findLargestUnknown(epoch); unknown != nil && !c.isHeldByPeer(unknown.Size) {
			return epoch - c.tip.NextEpoch + 1
		}
	}
	return 0
}

// isOverdueAtPeer reports whether f+1 members of this node's group, and so an honest one, have reported epoch overdue.
// Without that, a server could keep a restarted node behind, and so delay the verdict together with one faulty member.
func (c *Core) isOverdueAtPeer(epoch uint64) bool {
	configuration := c.tip.ConfigurationAt(epoch)
	index, _, found := configuration.FindAggregator(c.self)
	if !found {
		return false
	}
	group, reporterCount := configuration.AggregatorGroups[index], 0
	for _, member := range group {
		if c.tip.GetSlot(member.PublicKey, epoch).OverdueCount > 0 {
			reporterCount++
		}
	}
	return reporterCount > len(group)-group.Quorum()
}

// isHeldByPeer reports whether an honest peer has replayed size entries. It convicts if a gossiped view within them conflicts.
func (c *Core) isHeldByPeer(size uint64) bool {
	configuration := &c.tip.Configurations[0]
	group, _, found := configuration.FindAggregator(c.self)
	return found && size <= c.tip.GetAvailableSizeIn(configuration.AggregatorGroups[group])
}

// canDefer is the one bound on all deferrals of epoch. The server can cause
// each of them, so only this node's own downtime and the overrun of its replay extend it.
func (c *Core) canDefer(epoch uint64) bool {
	overrunBlocks := (c.log.OverrunMillis - c.deadline.closedOverruns[epoch]) / c.parameters.BlockIntervalMillis
	return c.tipHeight < c.deadline.closedHeights[epoch]+c.limits.DeferralEpochs*c.parameters.EpochBlocks+c.deadline.downtimeBlocks+overrunBlocks
}

// isLocalDelay reports whether this node, not the server, may be the cause of omitted.
func (c *Core) isLocalDelay(omitted omission) bool {
	if c.log.IsLagging || omitted.reason != protocol.ReasonLogWithheld {
		return c.log.IsLagging
	}
	// The server has released what an honest aggregator holds.
	size := omitted.neededSize
	return size <= c.tip.GetAvailableSize() || (size <= c.log.Size && (size <= c.log.ValuesSize || c.log.IsFetchingValues))
}

// hasVerdictInputs reports whether this node holds everything that epoch needs from
// the server, so that any further delay is the ledger's.
func (c *Core) hasVerdictInputs(epoch uint64) bool {
	return c.holdsCommitment(epoch, c.getRequiredSize(epoch)) && c.findLargestUnknown(epoch) == nil
}

// holdsCommitment reports whether the server has provided the entries and values up to neededSize, and a commitment for epoch that covers them.
func (c *Core) holdsCommitment(epoch, neededSize uint64) bool {
	size, hasCommitment := c.findCommitmentWithin(c.log.Size).Size, c.tip.HasCommitmentFor(epoch)
	if replayed := c.relay.replayed; replayed != nil && c.tip.NeedsCommitment(replayed) {
		size, hasCommitment = replayed.Checkpoint.Size, hasCommitment || replayed.Epoch >= epoch
	}
	return hasCommitment && min(size, c.getProvidedSize()) >= neededSize
}

// getSpareBlocks returns the blocks that an epoch has beyond the window, the deadline, finality and a fork.
func getSpareBlocks(p protocol.LedgerParameters) uint64 {
	return p.EpochBlocks - p.WindowBlocks - p.DeadlineBlocks - p.ConfirmationDepth - protocol.MaxForkDepth
}

// getViewDeferralBlocks returns the longest deferral after which a verdict is still final within 2 epochs.
func getViewDeferralBlocks(p protocol.LedgerParameters) uint64 {
	const inclusionBlocks = 2 // of the bundles and of the last report
	return max(getSpareBlocks(p)-GetGraceBlocks(p), inclusionBlocks) - inclusionBlocks
}

// GetGraceBlocks returns how long an omission may last before the first overdue report.
func GetGraceBlocks(p protocol.LedgerParameters) uint64 {
	return min(maxGraceBlocks, getSpareBlocks(p)/2)
}
