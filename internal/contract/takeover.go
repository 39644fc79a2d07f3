package contract

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// ListActiveConfigurations returns the configuration that cosigns, and then the scheduled ones. l must be the state of the final block at
// finalHeight, whose proof therefore both stops the old members and starts the new ones. A configuration takes over at the block
// that normally becomes final when the window before its first epoch ends, which is when the acknowledgments move too.
func (l *LogState) ListActiveConfigurations(parameters protocol.LedgerParameters, finalHeight uint64) []protocol.LogConfiguration {
	active := l.ConfigurationAt(parameters.OpenEpochAt(finalHeight + parameters.ConfirmationDepth))
	return l.Configurations[slices.IndexFunc(l.Configurations, func(listed protocol.LogConfiguration) bool { return listed.Sequence == active.Sequence }):]
}

// FindAcknowledgingConfiguration returns the configuration that takes attestations. l must be the state of the final block at finalHeight.
func (l *LogState) FindAcknowledgingConfiguration(parameters protocol.LedgerParameters, tipHeight, finalHeight uint64) *protocol.LogConfiguration {
	return l.ConfigurationAt(parameters.OpenEpochAt(max(tipHeight, finalHeight+parameters.ConfirmationDepth)))
}

// GetBoundaryEpoch returns the tip's epoch as clients may learn it. l must be the state of the final block at finalHeight.
// A client distrusts a configuration one epoch after its successor's first, so a pause of finality must not take it there.
func (l *LogState) GetBoundaryEpoch(parameters protocol.LedgerParameters, tipHeight, finalHeight uint64) uint64 {
	if active := l.ListActiveConfigurations(parameters, finalHeight); len(active) > 1 {
		return min(parameters.EpochAt(tipHeight), active[1].FirstEpoch)
	}
	return parameters.EpochAt(tipHeight)
}
