package contract

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

func (b *block) applyConfigure(transaction *protocol.Transaction) error {
	configuration, log := *transaction.Configure, b.state.LatestLog()
	latest, descriptor := log.LatestConfiguration(), configuration.Descriptor
	currentEpoch := b.genesis.Ledger.EpochAt(b.height)
	if err := log.GetOwnerPolicy().CheckTransaction(transaction, log.GetReplacedProposalID(transaction.Log), b.cache); err != nil {
		return err
	}
	switch {
	case configuration.Sequence != latest.Sequence+1:
		return fmt.Errorf("configuration has sequence %d; expected %d", configuration.Sequence, latest.Sequence+1)
	case descriptor.Directory != latest.Descriptor.Directory || descriptor.Owner != latest.Descriptor.Owner || transaction.Log != descriptor.ComputeID():
		return errors.New("configuration names another directory, owner or log")
	case descriptor.WriteNonce != 0 && !log.HasRulesVersion(3):
		return errors.New("a log with a write nonce needs rules version 3")
	case configuration.FirstEpoch > currentEpoch+MaxPendingEpochs:
		return fmt.Errorf("first_epoch is %d; expected at most %d", configuration.FirstEpoch, currentEpoch+MaxPendingEpochs)
	}
	if err := configuration.Validate(); err != nil {
		return err
	}
	if err := configuration.ValidateServerKeys(); err != nil && log.HasRulesVersion(5) {
		return err
	}
	switch {
	case transaction.Log == log.ID && log.isCorrectable() && configuration.FirstEpoch == log.NextEpoch:
		log.replaceConfigurations([]protocol.LogConfiguration{configuration})
	case transaction.Log == log.ID:
		if earliest := log.GetEarliestFirstEpoch(currentEpoch); configuration.FirstEpoch < earliest {
			return fmt.Errorf("first_epoch is %d; expected at least %d", configuration.FirstEpoch, earliest)
		}
		if log.HasRulesVersion(4) {
			return log.applyProposal(configuration)
		}
		if err := b.checkScheduleCapacity(log); err != nil {
			return err
		}
		log.Configurations = append(log.Configurations, configuration)
	default:
		if descriptor.Generation != latest.Descriptor.Generation+1 {
			return fmt.Errorf("successor has generation %d; expected %d", descriptor.Generation, latest.Descriptor.Generation+1)
		}
		if earliest := b.genesis.Ledger.OpenEpochAt(b.height); configuration.FirstEpoch < earliest {
			return fmt.Errorf("first_epoch is %d; expected at least %d", configuration.FirstEpoch, earliest)
		}
		log.Retired, log.extension.proposal = true, nil
		if log.isUpgraded() {
			log.extension.freezeHeight = b.height + getFreezeDelay(b.genesis.Ledger)
		}
		successor := newLogState(configuration)
		successor.extension.rulesVersion, successor.extension.ownerPolicy = log.extension.rulesVersion, log.extension.ownerPolicy
		b.state.Logs = appendBounded(b.state.Logs, successor, b.limits.Logs)
	}
	b.state.ConfigurationIndex = b.emit(transaction.Log, protocol.Record{Configuration: &configuration})
	return nil
}

func (b *block) checkScheduleCapacity(log *LogState) error {
	if len(log.Configurations) == b.limits.Configurations {
		return fmt.Errorf("%d configurations are already scheduled", b.limits.Configurations-1)
	}
	if groupCount := len(mergeGroups(log.ListConfigurations()...)); log.HasRulesVersion(3) && groupCount > protocol.MaxAggregatorGroups {
		return fmt.Errorf("%d aggregator groups would await a handover; expected at most %d, so wait for a consistent epoch", groupCount, protocol.MaxAggregatorGroups)
	}
	return nil
}

// mergeGroups returns the groups of configurations in order. Groups with the same keys appear once, with their latest addresses.
func mergeGroups(configurations ...protocol.LogConfiguration) (groups []protocol.AggregatorGroup) {
	for _, configuration := range configurations {
		for _, group := range configuration.AggregatorGroups {
			if listed := findGroup(groups, group); listed == nil {
				groups = append(groups, group)
			} else {
				*listed = group
			}
		}
	}
	return groups
}

// findGroup returns the element of groups that has the keys of group, or nil.
func findGroup(groups []protocol.AggregatorGroup, group protocol.AggregatorGroup) *protocol.AggregatorGroup {
	return find(groups, func(other *protocol.AggregatorGroup) bool {
		return slices.EqualFunc(*other, group, func(left, right protocol.Endpoint) bool { return left.PublicKey == right.PublicKey })
	})
}

// replaceConfigurations puts the first of next in force.
func (l *LogState) replaceConfigurations(next []protocol.LogConfiguration) {
	replaced := l.Configurations[0]
	if l.Configurations = next; l.Predecessor == nil {
		l.Predecessor = &replaced
	} else if l.HasRulesVersion(3) && replaced.FirstEpoch < l.NextEpoch {
		predecessor, groups := *l.Predecessor, mergeGroups(*l.Predecessor, replaced)
		predecessor.AggregatorGroups = groups[:min(len(groups), protocol.MaxAggregatorGroups)] // Only earlier rules scheduled more.
		l.Predecessor = &predecessor
	}
	l.Aggregators = slices.DeleteFunc(l.Aggregators, func(aggregator AggregatorState) bool { return !l.isRegistered(aggregator.Key) })
	for index := range l.Aggregators {
		aggregator := &l.Aggregators[index]
		if group, _, found := replaced.FindAggregator(aggregator.Key); l.HasRulesVersion(3) && (!found || group > 0) && l.isValueHolder(aggregator.Key, l.NextEpoch) {
			aggregator.Held = protocol.TreeHead{} // It may cover no values.
		}
	}
}

func (b *block) applyRetirement(log *LogState, transaction *protocol.Transaction) error {
	if err := b.state.LatestLog().GetOwnerPolicy().CheckTransaction(transaction, protocol.Hash{}, b.cache); err != nil {
		return err
	}
	if log.Retired {
		return errors.New("the log is already retired")
	}
	log.Retired, log.extension.proposal = true, nil
	return nil
}
