package contract

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// FindLog returns the state of a log, or nil.
func (s *State) FindLog(id protocol.Hash) *LogState {
	return find(s.Logs, func(log *LogState) bool { return log.ID == id })
}

// FindGeneration returns the state of the log of a generation, or nil.
func (s *State) FindGeneration(generation uint64) *LogState {
	return find(s.Logs, func(log *LogState) bool { return log.Descriptor().Generation == generation })
}

// LatestLog returns the newest generation. Its LatestConfiguration is the directory's.
func (s *State) LatestLog() *LogState { return &s.Logs[len(s.Logs)-1] }

func find[T any](elements []T, matches func(*T) bool) *T {
	for index := range elements {
		if matches(&elements[index]) {
			return &elements[index]
		}
	}
	return nil
}

// Descriptor returns the log's descriptor.
func (l *LogState) Descriptor() protocol.LogDescriptor { return l.Configurations[0].Descriptor }

// LatestConfiguration returns the last configuration, which may not be in force yet.
func (l *LogState) LatestConfiguration() *protocol.LogConfiguration {
	return &l.Configurations[len(l.Configurations)-1]
}

// ConfigurationAt returns the configuration that audits epoch. For a decided epoch it returns that of NextEpoch.
func (l *LogState) ConfigurationAt(epoch uint64) *protocol.LogConfiguration {
	index := len(l.Configurations) - 1
	for index > 0 && l.Configurations[index].FirstEpoch > epoch {
		index--
	}
	return &l.Configurations[index]
}

// IsAggregator reports whether key audits epoch.
func (l *LogState) IsAggregator(key protocol.PublicKey, epoch uint64) bool {
	_, _, found := l.ConfigurationAt(epoch).FindAggregator(key)
	return found
}

// isValueHolder reports whether key is in group 0 in epoch.
func (l *LogState) isValueHolder(key protocol.PublicKey, epoch uint64) bool {
	group, _, found := l.ConfigurationAt(epoch).FindAggregator(key)
	return found && group == 0
}

// ListConfigurations returns the Predecessor, the configuration in force, and the scheduled ones.
func (l *LogState) ListConfigurations() []protocol.LogConfiguration {
	if l.Predecessor == nil {
		return l.Configurations
	}
	return append([]protocol.LogConfiguration{*l.Predecessor}, l.Configurations...)
}

func (l *LogState) findSlot(aggregator protocol.PublicKey, epoch uint64) *Slot {
	return find(l.Slots, func(slot *Slot) bool { return slot.Epoch == epoch && slot.Aggregator == aggregator })
}

// GetSlot returns what aggregator has posted for an undecided epoch.
func (l *LogState) GetSlot(aggregator protocol.PublicKey, epoch uint64) Slot {
	if slot := l.findSlot(aggregator, epoch); slot != nil {
		return *slot
	}
	return Slot{Aggregator: aggregator, Epoch: epoch}
}

func (l *LogState) findAggregator(key protocol.PublicKey) *AggregatorState {
	return find(l.Aggregators, func(aggregator *AggregatorState) bool { return aggregator.Key == key })
}

// GetAggregator returns the state of an aggregator.
func (l *LogState) GetAggregator(key protocol.PublicKey) AggregatorState {
	if aggregator := l.findAggregator(key); aggregator != nil {
		return *aggregator
	}
	return AggregatorState{Key: key}
}

// GetAvailableSize returns the largest commitment size that f+1 aggregators of a group, so an honest one, have replayed.
func (l *LogState) GetAvailableSize() (size uint64) {
	for _, group := range l.Configurations[0].AggregatorGroups {
		size = max(size, l.GetAvailableSizeIn(group))
	}
	return size
}

// GetAvailableSizeIn is GetAvailableSize for one group.
func (l *LogState) GetAvailableSizeIn(group protocol.AggregatorGroup) uint64 {
	sizes := make([]uint64, len(group))
	for index, member := range group {
		sizes[index] = l.GetAggregator(member.PublicKey).Held.Size
	}
	slices.Sort(sizes)
	return sizes[group.Quorum()-1]
}

// NeedsBundle reports whether the contract accepts aggregator's bundle for epoch,
// now or later. Once it is false in a final state, the bundle can be forgotten.
func (l *LogState) NeedsBundle(aggregator protocol.PublicKey, epoch uint64) bool {
	if !l.IsAggregator(aggregator, epoch) {
		return false
	}
	if epoch < l.NextEpoch {
		return epoch >= l.GetAggregator(aggregator).NextLateEpoch
	}
	return l.GetSlot(aggregator, epoch).Bundle == nil
}

// LatestCommitment returns the largest commitment; its Size is 0 if there is none.
func (l *LogState) LatestCommitment() AcceptedCommitment {
	if len(l.Commitments) == 0 {
		return AcceptedCommitment{}
	}
	return l.Commitments[len(l.Commitments)-1]
}

func (l *LogState) findCommitment(head protocol.TreeHead) *AcceptedCommitment {
	return find(l.Commitments, func(commitment *AcceptedCommitment) bool { return commitment.TreeHead == head })
}

// HasCommitmentFor reports whether the server has committed in epoch or later. The servers of a retired log
// may stop, so its latest commitment stands for every epoch. A view beyond it still prevents a consistent verdict.
func (l *LogState) HasCommitmentFor(epoch uint64) bool {
	return len(l.Commitments) > 0 && (l.CommitmentEpoch >= epoch || (l.Retired && l.HasRulesVersion(3)))
}

// GetRequiredSize returns the least commitment size that covers every view opened through epoch.
func (l *LogState) GetRequiredSize(epoch uint64) uint64 {
	size := max(l.RequiredSize, 1)
	for _, view := range l.Views {
		if view.Epoch <= epoch {
			size = max(size, view.Checkpoint.Size)
		}
	}
	return size
}

// ListUnresolvedViews returns the views opened through epoch that no cross-check has resolved.
func (l *LogState) ListUnresolvedViews(epoch uint64) []protocol.Checkpoint {
	var views []protocol.Checkpoint
	for _, view := range l.Views {
		if !view.Resolved && view.Epoch <= epoch {
			views = append(views, view.Checkpoint)
		}
	}
	return views
}

// HasConviction reports whether a recent conviction has the given Evidence.ID.
func (l *LogState) HasConviction(violationID protocol.Hash) bool {
	return slices.Contains(l.ViolationIDs, violationID)
}

// FindDirectAttestation returns the epoch that covers a recent direct attestation.
func (l *LogState) FindDirectAttestation(attestationHash protocol.Hash) (epoch uint64, found bool) {
	receipt := find(l.DirectReceipts, func(receipt *DirectReceipt) bool { return receipt.AttestationHash == attestationHash })
	if receipt == nil {
		return 0, false
	}
	return receipt.Epoch, true
}

// Delay names what the verdict of an epoch waits for.
type Delay struct {
	Epoch  uint64 `json:"epoch"`
	Closed bool   `json:"closed"`
	// MissingBundles lists the aggregators without a bundle, while the epoch is not closed.
	MissingBundles []protocol.Endpoint `json:"missing_bundles"`
	// Server is what a closed epoch still lacks from the server, or 0.
	Server protocol.Reason `json:"server,omitempty"`
	// MissingReports lists the aggregators without a covering ok report, once nothing from the server is missing.
	MissingReports []protocol.Endpoint `json:"missing_reports"`
}

// GetDelay returns what an undecided epoch waits for. Before the end of its window, every bundle is missing.
func (l *LogState) GetDelay(epoch uint64) Delay {
	delay := Delay{Epoch: epoch, Closed: epoch < l.OpenEpoch}
	isEmpty := l.IsRetiredEmpty()
	if delay.Closed && !isEmpty {
		delay.Server = l.findOverdueReason(epoch)
	}
	requiredSize := l.GetRequiredSize(epoch)
	for _, member := range slices.Concat(l.ConfigurationAt(epoch).AggregatorGroups...) {
		switch slot := l.GetSlot(member.PublicKey, epoch); {
		case !delay.Closed && slot.Bundle == nil:
			delay.MissingBundles = append(delay.MissingBundles, member)
		case delay.Closed && delay.Server == 0 && slot.OK.Size < requiredSize && (!isEmpty || slot.OK != EmptyHead):
			delay.MissingReports = append(delay.MissingReports, member)
		}
	}
	return delay
}

// findOverdueReason returns what the ledger lacks from the server for epoch, or 0.
func (l *LogState) findOverdueReason(epoch uint64) protocol.Reason {
	switch {
	case !l.HasCommitmentFor(epoch):
		return protocol.ReasonCommitmentMissing
	case len(l.ListUnresolvedViews(epoch)) > 0:
		return protocol.ReasonViewUnresolved
	}
	return 0
}
