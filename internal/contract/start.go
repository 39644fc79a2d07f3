package contract

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// HasStarted reports whether a quorum of each group of the configuration with sequence, and of those before it, has reported.
// No correct member signs for a configuration before that is final, so until then the owner can replace it.
func (l *LogState) HasStarted(sequence uint64) bool {
	lacksQuorum := func(group protocol.AggregatorGroup) bool {
		return count(group, func(member *protocol.Endpoint) bool { return l.HasReported(member.PublicKey) }) < group.Quorum()
	}
	return !l.HasThirdRules() || !slices.ContainsFunc(l.listReplacements(), func(configuration protocol.LogConfiguration) bool {
		return configuration.Sequence <= sequence && slices.ContainsFunc(configuration.AggregatorGroups, lacksQuorum)
	})
}

// listReplacements returns the configurations that follow another of this log and have closed no epoch.
func (l *LogState) listReplacements() []protocol.LogConfiguration {
	replacements := l.ListConfigurations()[1:]
	for len(replacements) > 0 && replacements[0].FirstEpoch < l.OpenEpoch {
		replacements = replacements[1:]
	}
	return replacements
}

// HasReported reports whether aggregator has shown that it runs, since it was last listed.
func (l *LogState) HasReported(aggregator protocol.PublicKey) bool {
	return l.findAggregator(aggregator) != nil
}

// IsStalled reports whether NextEpoch waits for a configuration that has not started.
func (l *LogState) IsStalled() bool { return !l.HasStarted(l.Configurations[0].Sequence) }

func (l *LogState) applyStart(sender protocol.PublicKey, report *protocol.StartReport) error {
	configuration := find(l.Configurations, func(listed *protocol.LogConfiguration) bool { return listed.Sequence == report.Sequence })
	if configuration == nil || !l.HasThirdRules() {
		return fmt.Errorf("configuration %d awaits no start", report.Sequence)
	}
	if _, _, found := configuration.FindAggregator(sender); !found || l.HasReported(sender) {
		return fmt.Errorf("sender %s has no start to report for configuration %d", sender, report.Sequence)
	}
	l.editAggregator(sender)
	return nil
}

// markReplacementsStarted covers the configurations of earlier rules, whose members may have signed without a report.
func (l *LogState) markReplacementsStarted() {
	for _, configuration := range l.listReplacements() {
		for _, member := range slices.Concat(configuration.AggregatorGroups...) {
			l.editAggregator(member.PublicKey)
		}
	}
}
