package contract

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// EmptyHead is the head of a log without entries.
var EmptyHead = new(protocol.Frontier).Head()

// IsRetiredEmpty reports whether the log is retired, and the ledger has no checkpoint of it. Its servers get no cosignature
// for a first commitment, so ok reports on EmptyHead stand for one (journal/bug-log-retired-while-empty.md).
func (l *LogState) IsRetiredEmpty() bool {
	return l.Retired && l.HasRulesVersion(4) && len(l.Commitments) == 0 && len(l.Views) == 0
}

// isAuditedEmpty reports whether IsRetiredEmpty holds, and a quorum of every group has reported ok on EmptyHead for epoch.
func (l *LogState) isAuditedEmpty(epoch uint64) bool {
	return l.IsRetiredEmpty() && !slices.ContainsFunc(l.ConfigurationAt(epoch).AggregatorGroups, func(group protocol.AggregatorGroup) bool {
		return l.selectSlots(group, epoch, func(slot Slot) bool { return slot.OK == EmptyHead }) == nil
	})
}
