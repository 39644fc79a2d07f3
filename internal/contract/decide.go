package contract

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// endLog closes and decides every epoch that it can, and emits Progress if it changed.
func (b *block) endLog(log *LogState) {
	previous := log.Progress
	for log.canClose(log.OpenEpoch) {
		log.OpenEpoch++
	}
	log.updateSaved()
	for log.NextEpoch < log.OpenEpoch {
		verdict := log.decide(b.genesis.Ledger.DeadlineBlocks)
		if verdict == nil {
			break
		}
		log.retireEpoch(verdict)
		b.emit(log.ID, protocol.Record{Verdict: verdict})
	}
	for len(log.Commitments) > 1 && log.Commitments[0].Height+b.limits.CommitmentBlocks < b.height {
		log.Commitments = log.Commitments[1:]
	}
	log.compactViews()
	log.pruneStartVotes()
	log.extension.isFrozen = log.extension.freezeHeight != 0 && b.height >= log.extension.freezeHeight
	log.Progress.DecidedEpochs = log.NextEpoch
	log.Progress.Convicted = log.ConvictionCount > 0
	log.Progress.ConfigurationSequence = b.state.LatestLog().LatestConfiguration().Sequence
	if log.Progress != previous {
		b.emit(log.ID, protocol.Record{Progress: &log.Progress})
	}
}

// selectSlots returns the slots of group's members for epoch that satisfy matches, or nil unless they are a quorum.
func (l *LogState) selectSlots(group protocol.AggregatorGroup, epoch uint64, matches func(Slot) bool) []Slot {
	var slots []Slot
	for _, member := range group {
		if slot := l.GetSlot(member.PublicKey, epoch); matches(slot) {
			slots = append(slots, slot)
		}
	}
	if len(slots) < group.Quorum() {
		return nil
	}
	return slots
}

// canClose reports whether a quorum of every group has posted its bundle.
func (l *LogState) canClose(epoch uint64) bool {
	return !slices.ContainsFunc(l.ConfigurationAt(epoch).AggregatorGroups, func(group protocol.AggregatorGroup) bool {
		return l.selectSlots(group, epoch, func(slot Slot) bool { return slot.Bundle != nil }) == nil
	})
}

// findQuorumHead returns the largest head that a quorum of group has reached.
// All heads are commitments, so a larger one extends a smaller one.
func findQuorumHead(group protocol.AggregatorGroup, getHead func(protocol.PublicKey) protocol.TreeHead) protocol.TreeHead {
	heads := make([]protocol.TreeHead, len(group))
	for index, member := range group {
		heads[index] = getHead(member.PublicKey)
	}
	slices.SortFunc(heads, func(left, right protocol.TreeHead) int { return cmp.Compare(right.Size, left.Size) })
	return heads[group.Quorum()-1]
}

func (l *LogState) findHeldHead(group protocol.AggregatorGroup) protocol.TreeHead {
	return findQuorumHead(group, func(key protocol.PublicKey) protocol.TreeHead { return l.GetAggregator(key).Held })
}

func (l *LogState) raiseSaved(head protocol.TreeHead) {
	if head.Size > l.Progress.Saved.Size && !l.Retired {
		l.Progress.Saved = head
	}
}

func (l *LogState) updateSaved() {
	if l.isStalled() {
		return
	}
	groups := l.Configurations[0].AggregatorGroups
	if l.isUpgraded() {
		groups = groups[:1] // The others hold no values.
	}
	for _, group := range groups {
		l.raiseSaved(l.findHeldHead(group))
	}
}

// decide returns the verdict of the closed NextEpoch, or nil if it must wait.
func (l *LogState) decide(deadlineBlocks uint64) *protocol.Verdict {
	epoch := l.NextEpoch
	if l.ConvictionCount > 0 {
		return &protocol.Verdict{Epoch: epoch, Outcome: protocol.Convicted, ConvictionIndex: l.FirstConvictionIndex}
	}
	if l.isAuditedEmpty(epoch) {
		return &protocol.Verdict{Epoch: epoch, Outcome: protocol.Consistent, Audited: EmptyHead}
	}
	groups := l.ConfigurationAt(epoch).AggregatorGroups
	audited := l.LatestCommitment().TreeHead
	for _, group := range groups {
		head := findQuorumHead(group, func(key protocol.PublicKey) protocol.TreeHead { return l.GetSlot(key, epoch).OK })
		if head.Size < audited.Size {
			audited = head
		}
	}
	if l.findOverdueReason(epoch) == 0 && audited.Size >= l.GetRequiredSize(epoch) {
		return &protocol.Verdict{Epoch: epoch, Outcome: protocol.Consistent, Audited: audited}
	}
	for _, group := range groups {
		if overdue := l.selectSlots(group, epoch, func(slot Slot) bool { return slot.OverdueCount >= deadlineBlocks }); overdue != nil {
			return l.describeUnverified(epoch, overdue)
		}
	}
	return nil
}

// describeUnverified gives the reason that most of the overdue aggregators last gave.
func (l *LogState) describeUnverified(epoch uint64, overdue []Slot) *protocol.Verdict {
	verdict := &protocol.Verdict{Epoch: epoch, Outcome: protocol.Unverified}
	unaccounted := l.ListUnresolvedViews(epoch)
	var reasonCounts [protocol.ReasonWriteWithheld + 1]int
	lastReason := protocol.ReasonWriteWithheld
	if !l.HasRulesVersion(4) {
		lastReason = protocol.ReasonLogWithheld
	}
	for _, slot := range overdue {
		reasonCounts[min(slot.Overdue.Reason, lastReason)]++
		if slot.Overdue.Unaccounted != nil {
			unaccounted = append(unaccounted, *slot.Overdue.Unaccounted)
		}
	}
	verdict.Reason = protocol.Reason(slices.Index(reasonCounts[:], slices.Max(reasonCounts[:])))
	if verdict.Reason == protocol.ReasonWriteWithheld {
		return verdict
	}
	for _, checkpoint := range unaccounted {
		if len(verdict.Unaccounted) < protocol.MaxVerdictUnaccounted && !slices.Contains(verdict.Unaccounted, checkpoint) {
			verdict.Unaccounted = append(verdict.Unaccounted, checkpoint)
		}
	}
	return verdict
}

// retireEpoch completes verdict with its bundles and cost, and drops the epoch's working state.
func (l *LogState) retireEpoch(verdict *protocol.Verdict) {
	epoch := verdict.Epoch
	verdict.Bundles, l.LateBundles = l.LateBundles, nil
	for _, member := range slices.Concat(l.ConfigurationAt(epoch).AggregatorGroups...) {
		if bundle := l.GetSlot(member.PublicKey, epoch).Bundle; bundle != nil {
			verdict.Bundles = append(verdict.Bundles, protocol.PostedBundle{Aggregator: member.PublicKey, BundleSummary: *bundle})
			l.editAggregator(member.PublicKey).NextLateEpoch = epoch + 1
		}
	}
	verdict.LedgerWrites, verdict.HashCount, l.LedgerWrites, l.HashCount = l.LedgerWrites, l.HashCount, 0, 0
	if l.HasRulesVersion(3) {
		l.updateSaved() // The ok reports may omit the values.
	} else {
		l.raiseSaved(verdict.Audited)
	}
	l.Progress.ConsistentSize = max(l.Progress.ConsistentSize, min(verdict.Audited.Size, l.Progress.Saved.Size))
	l.RequiredSize = l.GetRequiredSize(epoch)
	l.NextEpoch++
	// An ok report on EmptyHead does not show that its sender has the initial state.
	if verdict.Outcome == protocol.Consistent && verdict.Audited.Size > 0 && (!l.HasRulesVersion(3) || l.findHeldHead(l.Configurations[0].AggregatorGroups[0]).Size >= l.Progress.Saved.Size) {
		l.Predecessor = nil
	}
	l.Slots = slices.DeleteFunc(l.Slots, func(slot Slot) bool { return slot.Epoch == epoch })
	if len(l.Configurations) > 1 && l.Configurations[1].FirstEpoch <= l.NextEpoch {
		l.replaceConfigurations(l.Configurations[1:])
	}
}

// compactViews bounds Views. Of an undecided epoch's resolved views only the
// largest per sender matters. Of decided epochs' views, the largest unresolved
// one per sender stays; aggregators' ok reports vouch for those it replaces.
func (l *LogState) compactViews() {
	var kept []View
	for _, view := range l.Views {
		decided := view.Epoch < l.NextEpoch
		if decided && view.Resolved {
			continue
		}
		if decided && !l.isRegistered(view.Sender) {
			view.Sender = protocol.PublicKey{}
		}
		existing := find(kept, func(other *View) bool {
			if other.Sender != view.Sender {
				return false
			}
			return (decided && other.Epoch < l.NextEpoch) || (view.Resolved && other.Resolved && other.Epoch == view.Epoch)
		})
		if existing == nil {
			kept = append(kept, view)
		} else if view.Checkpoint.Size > existing.Checkpoint.Size {
			*existing = view
		}
	}
	l.Views = kept
}
