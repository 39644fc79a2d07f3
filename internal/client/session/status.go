package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// statusReuseDivisor makes a session query the status at most once in this fraction of an epoch: 3.75 s of 30 s.
const statusReuseDivisor = 8

// LogStatus is what a client has verified about one log. It is immutable, so clients share it.
type LogStatus struct {
	*protocol.Log
	Ledger protocol.Hash
	// Configurations starts with one that is or was in force; later ones follow in order.
	Configurations []protocol.LogConfiguration
	LogFacts
}

// LogFacts is the comparable part of a LogStatus.
type LogFacts struct {
	// Epoch is a lower bound of the ledger's current epoch.
	Epoch              uint64
	Convicted, Retired bool
	// Unverified says that the last of the DecidedEpochs verdicts is unverified.
	Unverified    bool
	DecidedEpochs uint64
	// IsChecked says that the validators have proven the status at some time, so it is not just that of the genesis file.
	IsChecked bool
	// HasRelayedMembers says that only the provider has shown some aggregators of the latest configuration.
	HasRelayedMembers bool
}

// NewLogFacts returns the facts of a proven status. isChecked says that it is the latest among those of more than a third of the validators.
func NewLogFacts(status *protocol.LogStatus, isChecked bool) LogFacts {
	return LogFacts{
		Epoch: status.DecidedEpochs, Convicted: status.Convicted, Retired: status.Retired,
		Unverified: status.Unverified, DecidedEpochs: status.DecidedEpochs, IsChecked: isChecked,
	}
}

// NewLogStatus returns the status of the log of configurations, of which nothing else is known. cache may be nil.
func NewLogStatus(ledger protocol.Hash, configurations []protocol.LogConfiguration, cache *protocol.SignatureCache) *LogStatus {
	return &LogStatus{Log: protocol.NewLog(configurations[0].Descriptor, cache), Ledger: ledger, Configurations: configurations}
}

// Merge returns the status with verified facts and configurations of the same log, which may be nil.
// Older information changes nothing, and then the result is s.
func (s *LogStatus) Merge(facts LogFacts, configurations []protocol.LogConfiguration) *LogStatus {
	facts.Epoch = max(facts.Epoch, s.Epoch)
	isLatestChecked := facts.IsChecked && len(configurations) > 0 && configurations[len(configurations)-1].Sequence >= s.GetSequence()
	facts.HasRelayedMembers = facts.HasRelayedMembers || (s.HasRelayedMembers && !isLatestChecked)
	facts.Convicted, facts.Retired, facts.IsChecked = facts.Convicted || s.Convicted, facts.Retired || s.Retired, facts.IsChecked || s.IsChecked
	if facts.DecidedEpochs <= s.DecidedEpochs {
		facts.DecidedEpochs, facts.Unverified = s.DecidedEpochs, s.Unverified
	}
	if len(configurations) == 0 || configurations[len(configurations)-1].Sequence <= s.GetSequence() {
		if facts == s.LogFacts {
			return s
		}
		configurations = s.Configurations
	}
	return &LogStatus{Log: s.Log, Ledger: s.Ledger, Configurations: configurations, LogFacts: facts}
}

// GetSequence returns the sequence of the latest known configuration.
func (s *LogStatus) GetSequence() uint64 { return s.Configurations[len(s.Configurations)-1].Sequence }

// FindConfiguration returns the configuration that audits epoch.
func (s *LogStatus) FindConfiguration(epoch uint64) *protocol.LogConfiguration {
	index := 0
	for index+1 < len(s.Configurations) && s.Configurations[index+1].FirstEpoch <= epoch {
		index++
	}
	return &s.Configurations[index]
}

// GetCosigners returns group 0 of the configuration in force.
func (s *LogStatus) GetCosigners() *protocol.Cosigners {
	return protocol.NewCosigners(s.Ledger, s.Log, s.FindConfiguration(s.Epoch))
}

// findCosigningConfiguration returns nil unless sequence is in force or scheduled, or was in force
// in the previous epoch, during the hand-over. Aggregators that were replaced earlier may all be faulty.
func (s *LogStatus) findCosigningConfiguration(sequence uint64) *protocol.LogConfiguration {
	oldest := s.FindConfiguration(max(s.Epoch, 1) - 1).Sequence
	for index := range s.Configurations {
		if s.Configurations[index].Sequence == sequence && sequence >= oldest {
			return &s.Configurations[index]
		}
	}
	return nil
}

func (s *LogStatus) isCosigning(sequence uint64) bool {
	return s.findCosigningConfiguration(sequence) != nil
}

// IsConfirmed reports whether confirmation, which may be nil, confirms the view with that frontier.
func (s *LogStatus) IsConfirmed(view protocol.Frontier, confirmation *protocol.Confirmation) bool {
	if confirmation == nil {
		return false
	}
	configuration := s.findCosigningConfiguration(confirmation.ConfigurationSequence)
	if configuration == nil {
		return false
	}
	cosigners := protocol.NewCosigners(s.Ledger, s.Log, configuration)
	members, err := cosigners.VerifyConfirmation(view, confirmation)
	return err == nil && cosigners.IsQuorum(members)
}

// AcceptsBoundaries reports whether relayed has the valid answers of a configuration that is in force or scheduled.
func (s *LogStatus) AcceptsBoundaries(nonce protocol.Hash, relayed *protocol.RelayedBoundaries) bool {
	return slices.ContainsFunc(s.Configurations, func(next protocol.LogConfiguration) bool {
		return next.Sequence >= s.FindConfiguration(s.Epoch).Sequence && protocol.NewCosigners(s.Ledger, s.Log, &next).VerifyBoundaries(nonce, relayed) == nil
	})
}

// AcceptRelayed returns the facts of a proven status if it may come from the provider, which could hide a later one. Each group
// must keep 2f+1 members that the validators or the genesis file have shown, so that each of its quorums has an honest one of those.
// A second change of members needs the validators, or a chain of relayed changes could replace them all.
func (s *LogStatus) AcceptRelayed(status *protocol.LogStatus) (facts LogFacts, isAccepted bool) {
	known, facts := &s.Configurations[len(s.Configurations)-1], NewLogFacts(status, false)
	for _, next := range status.Configurations {
		if next.Descriptor != known.Descriptor || len(next.AggregatorGroups) != len(known.AggregatorGroups) {
			return facts, false
		}
		for index, group := range known.AggregatorGroups {
			sharedCount := countSharedMembers(group, next.AggregatorGroups[index])
			if len(group) != len(next.AggregatorGroups[index]) || sharedCount < group.Quorum() {
				return facts, false
			}
			facts.HasRelayedMembers = facts.HasRelayedMembers || sharedCount < len(group)
		}
	}
	return facts, !facts.HasRelayedMembers || ((s.IsChecked || s.GetSequence() == 0) && !s.HasRelayedMembers)
}

func countSharedMembers(first, second protocol.AggregatorGroup) (sharedCount int) {
	for _, member := range first {
		if slices.ContainsFunc(second, func(other protocol.Endpoint) bool { return other.PublicKey == member.PublicKey }) {
			sharedCount++
		}
	}
	return sharedCount
}

// checkGenesisStatus starts the query of a client that knows only the genesis file. Calls wait for its first attempt alone.
func (c *Core) checkGenesisStatus(now time.Duration) {
	if s := &c.confirmation; !c.log.IsChecked && !s.isQueryingStatus && now >= s.statusExpiresAt {
		s.isAwaitingFirstStatus = s.statusExpiresAt == 0
		c.startStatusQuery()
	}
}

func (c *Core) startStatusQuery() {
	if s := &c.confirmation; !s.isQueryingStatus {
		s.isQueryingStatus, c.getEffects().QueryStatus = true, true
	}
}

// FinishStatusQuery ends Effects.QueryStatus, after UpdateLog with whatever the validators proved.
// err is nil if enough of them answered.
func (c *Core) FinishStatusQuery(now time.Duration, err error) {
	s := &c.confirmation
	s.isAwaitingFirstStatus, s.statusErr = false, err
	s.statusExpiresAt = now + c.config.Ledger.EpochDuration()/statusReuseDivisor
	s.statusRetryAt = (now + s.statusExpiresAt) / 2
	for _, applyResult := range s.deferredResults {
		applyResult(now)
	}
	s.isQueryingStatus, s.deferredResults = false, nil
	for _, view := range s.views {
		if view.step == stepStatus {
			c.applyStatus(now, view)
		}
	}
	c.startDueQueries(now)
	c.releaseViews()
}

// applyStatus ends the last step for a view that the aggregators did not confirm.
func (c *Core) applyStatus(now time.Duration, view *pendingView) {
	if len(view.reports) > 0 { // The report has gone on during the query.
		view.isAdopted = view.isAdopted || view.reports[0].hasHonestMember(view.reports[0].signed)
	}
	switch {
	case view.reportedSequence != c.log.FindConfiguration(c.log.Epoch).Sequence:
		view.restartReport(now)
	case c.confirmation.statusErr != nil && !view.isAdopted:
		c.endView(now, view, fmt.Errorf("%w, and neither the aggregators nor the validators answer: %w", clienterror.ErrUnconfirmed, c.confirmation.statusErr))
	case c.log.Unverified && !c.config.ContinueAfterViolation:
		c.endView(now, view, clienterror.ErrUnverified)
	default:
		c.endView(now, view, nil)
	}
}

// GetViolation returns the reason of a recorded violation, or "".
func (c *Core) GetViolation() string { return c.state.Violation }
