package contract

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Proposal is the owner's next configuration until it is scheduled. It has no effect on the audit, and clients never see it. It is immutable.
type Proposal struct {
	// LogConfiguration.FirstEpoch is the earliest epoch for which it may be scheduled.
	protocol.LogConfiguration
	// startedMembers have reported that they run and have caught up.
	startedMembers []protocol.PublicKey
}

// Code implements wire.Message.
func (p *Proposal) Code(c *wire.Codec) {
	p.LogConfiguration.Code(c)
	wire.List(c, &p.startedMembers, protocol.MaxAggregatorGroups*protocol.MaxGroupSize)
}

// ComputeID returns what a start report names. A sequence would not do, because a proposal has that of the one that it replaces.
func (p *Proposal) ComputeID() protocol.Hash {
	return protocol.HashBytes(protocol.Statement("configuration-proposal", &p.LogConfiguration))
}

// GetProposal returns the proposal that is not scheduled yet, or nil.
func (l *LogState) GetProposal() *Proposal { return l.extension.proposal }

// GetReplacedProposalID returns the proposal that the approvals of a configuration of the log logID must name, or zero.
func (l *LogState) GetReplacedProposalID(logID protocol.Hash) protocol.Hash {
	if l.extension.proposal == nil || logID != l.ID || !l.HasRulesVersion(5) {
		return protocol.Hash{}
	}
	return l.extension.proposal.ComputeID()
}

// ListKnownConfigurations is ListConfigurations followed by the proposal.
func (l *LogState) ListKnownConfigurations() []protocol.LogConfiguration {
	if l.extension.proposal == nil {
		return l.ListConfigurations()
	}
	return append(slices.Clip(l.ListConfigurations()), l.extension.proposal.LogConfiguration)
}

// listChangedGroups returns the proposal's groups whose keys differ from those at the same index of the latest configuration.
// A group that only moves counts too, because group 0 needs the values.
func (l *LogState) listChangedGroups() (changed []protocol.AggregatorGroup) {
	if l.extension.proposal == nil {
		return nil
	}
	latest := l.LatestConfiguration().AggregatorGroups
	for index, group := range l.extension.proposal.AggregatorGroups {
		if index >= len(latest) || findGroup(latest[index:index+1], group) == nil {
			changed = append(changed, group)
		}
	}
	return changed
}

func (p *Proposal) hasStarted(member *protocol.Endpoint) bool {
	return slices.Contains(p.startedMembers, member.PublicKey)
}

// ListMissingStarts returns the members of the proposal's changed groups that have not reported their start.
func (l *LogState) ListMissingStarts() []protocol.Endpoint {
	return slices.DeleteFunc(slices.Concat(l.listChangedGroups()...), func(member protocol.Endpoint) bool { return l.extension.proposal.hasStarted(&member) })
}

// NeedsStart reports whether the contract accepts a start report of aggregator.
func (l *LogState) NeedsStart(aggregator protocol.PublicKey) bool {
	return slices.ContainsFunc(l.ListMissingStarts(), func(member protocol.Endpoint) bool { return member.PublicKey == aggregator })
}

// GetEarliestFirstEpoch returns the least FirstEpoch of a configuration of this log that the owner posts in currentEpoch.
// It exceeds that of the proposal, so that nobody can replay a replaced one.
func (l *LogState) GetEarliestFirstEpoch(currentEpoch uint64) uint64 {
	known := l.ListKnownConfigurations()
	return max(currentEpoch, known[len(known)-1].FirstEpoch) + 1
}

func (l *LogState) applyProposal(configuration protocol.LogConfiguration) error {
	if l.Retired {
		return errors.New("the log is retired")
	}
	l.extension.proposal = &Proposal{LogConfiguration: configuration}
	return nil
}

func (l *LogState) applyProposalStart(sender protocol.PublicKey, proposalID protocol.Hash) error {
	proposal := l.extension.proposal
	if !l.NeedsStart(sender) || proposal.ComputeID() != proposalID {
		return fmt.Errorf("sender %s has no start to report for proposal %s", sender, proposalID)
	}
	l.extension.proposal = &Proposal{proposal.LogConfiguration, append(slices.Clip(proposal.startedMembers), sender)}
	return nil
}

// scheduleProposal makes the proposal irrevocable, once a quorum of each changed group has started and the state can hold another handover.
func (b *block) scheduleProposal(log *LogState) {
	proposal := log.extension.proposal
	lacksQuorum := func(group protocol.AggregatorGroup) bool { return count(group, proposal.hasStarted) < group.Quorum() }
	if proposal == nil || slices.ContainsFunc(log.listChangedGroups(), lacksQuorum) || b.checkScheduleCapacity(log) != nil {
		return
	}
	configuration := proposal.LogConfiguration
	configuration.FirstEpoch = max(configuration.FirstEpoch, b.genesis.Ledger.EpochAt(b.height)+1)
	log.Configurations, log.extension.proposal = append(log.Configurations, configuration), nil
	b.state.ConfigurationIndex = b.emit(log.ID, protocol.Record{Configuration: &configuration})
}
