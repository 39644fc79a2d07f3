package contract

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// Rules version 3 scheduled a configuration at once, and let the owner correct one that had not started. Validators still execute stored blocks by these rules.

// startVote is an accepted start or abort report. It is kept until its configuration has closed an epoch or is corrected.
type startVote struct {
	sender   protocol.PublicKey
	sequence uint64
	isAbort  bool
}

// replacingConfiguration is a configuration that follows another of its log and has closed no epoch.
type replacingConfiguration struct {
	protocol.LogConfiguration
	// PreviousGroups are those of the configuration listed before it. Each is in the Predecessor once this one is in force.
	PreviousGroups []protocol.AggregatorGroup
}

func (l *LogState) listReplacements() (replacements []replacingConfiguration) {
	configurations := l.ListConfigurations()
	for index, configuration := range configurations[1:] {
		if configuration.FirstEpoch >= l.OpenEpoch {
			replacements = append(replacements, replacingConfiguration{configuration, configurations[index].AggregatorGroups})
		}
	}
	return replacements
}

// listUnstarted returns the replacements with a changed group of which no quorum has reported its start.
func (l *LogState) listUnstarted() []replacingConfiguration {
	return slices.DeleteFunc(l.listReplacements(), func(replacement replacingConfiguration) bool {
		return l.extension.rulesVersion != 3 || !slices.ContainsFunc(replacement.AggregatorGroups, func(group protocol.AggregatorGroup) bool {
			return findGroup(replacement.PreviousGroups, group) == nil && !hasQuorum(group, replacement.Sequence, l.hasReportedStart)
		})
	})
}

func hasQuorum(group protocol.AggregatorGroup, sequence uint64, hasReported func(protocol.PublicKey, uint64) bool) bool {
	return count(group, func(member *protocol.Endpoint) bool { return hasReported(member.PublicKey, sequence) }) >= group.Quorum()
}

// hasReportedStart reports whether aggregator has shown that it runs under the replacement with sequence.
func (l *LogState) hasReportedStart(aggregator protocol.PublicKey, sequence uint64) bool {
	return slices.Contains(l.extension.startVotes, startVote{sender: aggregator, sequence: sequence})
}

// hasReportedAbort reports whether aggregator has stated that it never commits to the replacement with sequence.
func (l *LogState) hasReportedAbort(aggregator protocol.PublicKey, sequence uint64) bool {
	return slices.Contains(l.extension.startVotes, startVote{sender: aggregator, sequence: sequence, isAbort: true})
}

// isStalled reports whether NextEpoch waits for a configuration that has not started.
func (l *LogState) isStalled() bool {
	return slices.ContainsFunc(l.listUnstarted(), func(unstarted replacingConfiguration) bool { return unstarted.Sequence <= l.Configurations[0].Sequence })
}

// isCorrectable reports whether the owner may replace the configuration of NextEpoch without a handover from it. Its members sign
// only after a final start, or after a quorum of a previous group has committed to it, which that group's aborts exclude.
func (l *LogState) isCorrectable() bool {
	return l.isStalled() && !slices.ContainsFunc(l.Predecessor.AggregatorGroups, func(group protocol.AggregatorGroup) bool {
		return !hasQuorum(group, l.Configurations[0].Sequence, l.hasReportedAbort)
	})
}

func (l *LogState) applyStart(sender protocol.PublicKey, sequence uint64) error {
	replacement := find(l.listReplacements(), func(listed *replacingConfiguration) bool { return listed.Sequence == sequence })
	if replacement == nil || l.extension.rulesVersion != 3 {
		return fmt.Errorf("configuration %d awaits no start", sequence)
	}
	if _, _, found := replacement.FindAggregator(sender); !found || l.hasReportedStart(sender, sequence) {
		return fmt.Errorf("sender %s has no start to report for configuration %d", sender, sequence)
	}
	l.recordStart(sender, sequence)
	return nil
}

func (l *LogState) recordStart(aggregator protocol.PublicKey, sequence uint64) {
	if !l.hasReportedStart(aggregator, sequence) {
		l.extension.startVotes = append(l.extension.startVotes, startVote{sender: aggregator, sequence: sequence})
	}
}

func (l *LogState) applyAbort(sender protocol.PublicKey, sequence uint64) error {
	if !l.isStalled() || l.Configurations[0].Sequence != sequence {
		return fmt.Errorf("epoch %d does not wait for the start of configuration %d", l.NextEpoch, sequence)
	}
	if _, _, found := l.Predecessor.FindAggregator(sender); !found || l.hasReportedAbort(sender, sequence) {
		return fmt.Errorf("sender %s has no abort to report for configuration %d", sender, sequence)
	}
	l.extension.startVotes = append(l.extension.startVotes, startVote{sender: sender, sequence: sequence, isAbort: true})
	return nil
}

func (l *LogState) pruneStartVotes() {
	replacements := l.listReplacements()
	l.extension.startVotes = slices.DeleteFunc(l.extension.startVotes, func(vote startVote) bool {
		return !slices.ContainsFunc(replacements, func(replacement replacingConfiguration) bool { return replacement.Sequence == vote.sequence })
	})
}

// markReplacementsStarted covers the configurations of earlier rules, whose members may have signed without a report.
func (l *LogState) markReplacementsStarted() {
	for _, replacement := range l.listReplacements() {
		for _, member := range slices.Concat(replacement.AggregatorGroups...) {
			l.recordStart(member.PublicKey, replacement.Sequence)
		}
	}
}
