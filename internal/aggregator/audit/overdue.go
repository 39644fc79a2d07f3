package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// omission is what the server has not provided for an epoch. The zero value is none.
type omission struct {
	reason      protocol.Reason
	unaccounted *protocol.Checkpoint
	// neededSize is the size of the log that settles ReasonLogWithheld.
	neededSize uint64
	// isAdopted says that this node cannot tell the omission from its own lag, and follows the reports of f+1 members.
	isAdopted bool
}

// findOmission returns the omission for the first undecided epoch, if that is closed.
func (c *Core) findOmission() omission {
	epoch, latest := c.tip.NextEpoch, c.tip.LatestCommitment()
	if epoch >= c.tip.OpenEpoch || !c.tip.IsAggregator(c.self, epoch) || c.isConvicted() || !c.mayReportOverdue() {
		return omission{}
	}
	requiredSize, unknown := c.getRequiredSize(epoch), c.findLargestUnknown(epoch)
	// The server has released what an honest aggregator holds, however slowly this node gets it.
	providedSize := max(c.findCommitmentWithin(c.getProvidedSize()).Size, c.tip.GetAvailableSize())
	switch {
	case c.isRetiredEmpty():
		return omission{}
	case !c.tip.HasCommitmentFor(epoch):
		return omission{reason: protocol.ReasonCommitmentMissing, unaccounted: unknown}
	case unknown != nil && unknown.Size > latest.Size:
		return omission{reason: protocol.ReasonViewUnresolved, unaccounted: unknown}
	case unknown != nil:
		return omission{reason: protocol.ReasonLogWithheld, unaccounted: unknown, neededSize: max(unknown.Size, requiredSize)}
	case latest.Size < requiredSize:
		return omission{reason: protocol.ReasonCommitmentMissing}
	case providedSize < requiredSize:
		return omission{reason: protocol.ReasonLogWithheld, unaccounted: &latest.Checkpoint, neededSize: c.findCoveringSize(requiredSize)}
	case c.followsHandover(epoch) && c.areStoppedHeadsOverdue():
		return omission{reason: protocol.ReasonViewUnresolved}
	case slices.ContainsFunc(c.tip.ListUnresolvedViews(epoch), func(view protocol.Checkpoint) bool { return !c.isViewArchived(view) }):
		return omission{reason: protocol.ReasonViewUnresolved}
	case c.isWriteWithheld() || c.isCommittedBeyondDeletion(requiredSize):
		return omission{reason: protocol.ReasonWriteWithheld}
	}
	// Without another branch, slow peers will cosign the head too, and it then becomes due.
	omitsHead := c.omitsCosignedHead(epoch, latest.Size)
	if omitsHead && c.hasOtherBranch(latest.Size) {
		return omission{reason: protocol.ReasonCommitmentMissing}
	}
	if later := c.findLaterOmission(providedSize); later.reason != 0 {
		return later
	}
	if omitted := c.findOmittedProof(); omitted.reason != 0 {
		return omitted
	}
	if (omitsHead || c.mayLackConfirmedHead(latest.Size)) && c.getHonestOverdueCount(epoch) > 0 {
		return omission{reason: protocol.ReasonCommitmentMissing, isAdopted: true}
	}
	return omission{}
}

// mayLackConfirmedHead reports whether peers may withhold their ok for a confirmed head of another branch, so that a verdict needs this node's report too.
// That also holds once this node has replaced its own branch, until committedSize reaches that branch's size.
func (c *Core) mayLackConfirmedHead(committedSize uint64) bool {
	return c.confirmations.isLogBehind(c.nowMillis) || (c.suspension.retained.Size > committedSize && c.lacksRetainedHead())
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

// findOmittedProof returns an omission for a view below the log's hashes only after maxWaitEpochs
// of unanswered requests for its proof. Until then it is this node's gap, however many such views wait.
func (c *Core) findOmittedProof() omission {
	for _, held := range c.views[:c.searchViews(c.getCheckpointedSize()+1)] {
		if held.proofRequestCount*probeIntervalMillis > maxWaitEpochs*c.getEpochMillis()+probeIntervalMillis {
			return omission{reason: protocol.ReasonLogWithheld, unaccounted: new(held.Checkpoint), neededSize: held.Size}
		}
	}
	return omission{}
}

// findLaterOmission returns an omission for a later epoch that has lasted for the whole
// grace period. A peer may count that view in this epoch and withhold its ok.
// With another peer down, neither ok nor overdue reports would then ever reach a quorum.
func (c *Core) findLaterOmission(providedSize uint64) omission {
	switch later, start := c.deadline.trackLaterView(c.findLaterView(providedSize), providedSize); {
	case later.Size == 0 || !c.deadline.hasGraceEnded(start.height) || (c.deadline.mayAwaitLedger(start) && c.holdsCommitment(0, later.Size)):
		return omission{}
	case later.Size > c.tip.LatestCommitment().Size:
		return omission{reason: protocol.ReasonViewUnresolved, unaccounted: &later}
	default:
		return omission{reason: protocol.ReasonLogWithheld, unaccounted: &later, neededSize: c.findCoveringSize(later.Size)}
	}
}

// findLaterView returns the largest view that is on the ledger and beyond providedSize,
// or that is bundled and beyond the log. It returns zero if there is none.
func (c *Core) findLaterView(providedSize uint64) (largest protocol.Checkpoint) {
	if c.header.epoch > 0 {
		if unknown := c.findLargestUnknown(c.header.epoch - 1); unknown != nil {
			largest = *unknown
		}
	}
	for _, opened := range c.tip.Views {
		if opened.Checkpoint.Size > max(providedSize, largest.Size) {
			largest = opened.Checkpoint
		}
	}
	return largest
}

// listOverdueReports returns the overdue reports for the tip. isPostingProofs says that this node relays a proof.
func (c *Core) listOverdueReports(omitted omission, isPostingProofs bool) []protocol.OverdueReport {
	epoch := c.tip.NextEpoch
	honestCount := c.getHonestOverdueCount(epoch)
	// A node that catches up still follows its peers. Otherwise a server could keep it behind, and so delay the verdict together with one faulty member.
	omitted.isAdopted = omitted.isAdopted || (omitted.reason == protocol.ReasonLogWithheld && c.deadline.isCatchingUp())
	if (omitted.isAdopted && honestCount == 0) || (isPostingProofs && c.deadline.mayAwaitLedger(c.deadline.closeTimes[epoch]) && c.hasVerdictInputs(epoch)) {
		omitted = omission{}
	}
	reports := c.deadline.listReports(omitted, epoch, c.findLastOverdueEpoch(), c.tip.GetSlot(c.self, epoch), honestCount)
	if len(reports) > 0 && omitted.reason != protocol.ReasonWriteWithheld {
		c.recordOverdue(epoch, omitted)
	}
	return reports
}

// findLastOverdueEpoch returns the last closed epoch with a missing view, or else the first undecided one.
// Only such a view can hide a violation. Epochs are decided in order, so the deadlines up to its epoch run together.
// Beyond the first such epoch it stops at a new configuration, whose members may still await the handover.
func (c *Core) findLastOverdueEpoch() uint64 {
	lastEpoch, hasMissingView := c.tip.NextEpoch, false
	for epoch := c.tip.NextEpoch; epoch < c.tip.OpenEpoch && c.deadline.hasGraceEnded(c.deadline.closeTimes[epoch].height); epoch++ {
		if hasMissingView && c.tip.ConfigurationAt(epoch).Sequence != c.tip.ConfigurationAt(lastEpoch).Sequence {
			break
		}
		if c.findLargestUnknown(epoch) != nil {
			lastEpoch, hasMissingView = epoch, true
		}
	}
	return lastEpoch
}

// getHonestOverdueCount returns the number of overdue reports for epoch that f+1 members of this node's group, and so an honest one, have reached.
func (c *Core) getHonestOverdueCount(epoch uint64) uint64 {
	configuration := c.tip.ConfigurationAt(epoch)
	index, _, found := configuration.FindAggregator(c.self)
	if !found {
		return 0
	}
	group := configuration.AggregatorGroups[index]
	counts := make([]uint64, len(group))
	for position, member := range group {
		counts[position] = c.tip.GetSlot(member.PublicKey, epoch).OverdueCount
	}
	slices.Sort(counts)
	return counts[group.Quorum()-1]
}

// hasVerdictInputs reports whether this node holds everything that epoch needs from
// the server, so that any further delay is the ledger's.
func (c *Core) hasVerdictInputs(epoch uint64) bool {
	return c.holdsCommitment(epoch, c.getRequiredSize(epoch)) && c.findLargestUnknown(epoch) == nil
}

// holdsCommitment reports whether the server has provided the entries and values up to neededSize, and a commitment for epoch that covers them.
func (c *Core) holdsCommitment(epoch, neededSize uint64) bool {
	return c.holdsCommittedEntries(epoch, neededSize) && c.getProvidedSize() >= neededSize
}

// holdsCommittedEntries is holdsCommitment without the values.
func (c *Core) holdsCommittedEntries(epoch, neededSize uint64) bool {
	size, hasCommitment := c.findCommitmentWithin(c.log.Size).Size, c.tip.HasCommitmentFor(epoch)
	if replayed := c.relay.replayed; replayed != nil && c.tip.NeedsCommitment(replayed) {
		size, hasCommitment = replayed.Checkpoint.Size, hasCommitment || replayed.Epoch >= epoch
	}
	return hasCommitment && size >= neededSize
}
