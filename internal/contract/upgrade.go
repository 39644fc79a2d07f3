package contract

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Versions of the rules. Every ledger starts with the first, because the genesis
// file does not name one, and changes to a later one by an api.Upgrade.
const (
	firstRulesVersion = 1
	// Version 2 restricts commitments and direct attestations, and freezes superseded logs.
	// Version 3 adds reports without values and write nonces, keeps every replaced group, replaces one that never starts, and lets a retired log stop committing.
	// Version 4 schedules a new list of aggregators only after its members have reported their start, and adds owner policies.
	// LatestRulesVersion binds the approvals of a proposal to the one that it replaces, and refuses a server key of small order.
	LatestRulesVersion = 5
)

// logExtension is the state that rules after the first add to a log. It is zero under the first rules.
type logExtension struct {
	rulesVersion uint64
	// freezeHeight is 0 until the log is superseded. After the block at this height, isFrozen is set.
	freezeHeight uint64
	// isFrozen says that the log takes no larger commitment.
	isFrozen bool
	// directViews are the latest views that direct attestations have opened.
	directViews []directView
	startVotes  []startVote
	proposal    *Proposal
	// ownerPolicy is nil until the owner posts one.
	ownerPolicy *protocol.SignedPolicy `sample:"-"`
}

type directView struct {
	head  protocol.TreeHead
	epoch uint64
}

func (l *LogState) isUpgraded() bool { return l.extension.rulesVersion > firstRulesVersion }

// HasRulesVersion reports whether version or a later one applies to the next block.
func (l *LogState) HasRulesVersion(version uint64) bool {
	return max(firstRulesVersion, l.extension.rulesVersion) >= version
}

// GetRulesVersion returns the version of the rules for the next block.
func (s *State) GetRulesVersion() uint64 {
	return max(firstRulesVersion, s.LatestLog().extension.rulesVersion)
}

// GetRulesVersions implements api.Application.
func (c *Contract) GetRulesVersions(state api.State) (active, latest uint64) {
	return state.(*State).GetRulesVersion(), LatestRulesVersion //nolint:forcetypeassert // the ledger passes back only this contract's states
}

func (b *block) applyUpgrade(transaction []byte) error {
	upgrade, err := api.DecodeUpgrade(transaction)
	if err != nil {
		return err
	}
	if active := b.state.GetRulesVersion(); upgrade.RulesVersion <= active || upgrade.RulesVersion > LatestRulesVersion {
		return fmt.Errorf("upgrade to rules version %d; version %d is active and %d is the latest", upgrade.RulesVersion, active, LatestRulesVersion)
	}
	if log := b.state.LatestLog(); upgrade.RulesVersion >= 4 && !log.HasRulesVersion(4) && !log.Retired && len(log.ListConfigurations()) > 1 {
		return errPrematuref("upgrade to rules version %d; the handover to configuration %d is pending", upgrade.RulesVersion, log.LatestConfiguration().Sequence)
	}
	if err := upgrade.Verify(b.genesis, b.cache); err != nil {
		return fmt.Errorf("upgrade to rules version %d: %w", upgrade.RulesVersion, err)
	}
	for index := range b.state.Logs {
		extension := &b.state.Logs[index].extension
		if !b.state.Logs[index].HasRulesVersion(3) && upgrade.RulesVersion >= 3 {
			b.state.Logs[index].markReplacementsStarted()
		}
		if extension.rulesVersion = upgrade.RulesVersion; index+1 < len(b.state.Logs) && extension.freezeHeight == 0 {
			extension.freezeHeight, extension.isFrozen = b.height, true
		}
	}
	return nil
}

// A message takes elements with its number. Each has up to messagePartBytes of it, after their count, as its root.
const (
	proposalNumber, ownerPolicyNumber = 0, 1
	messagePartBytes                  = 31
)

// codeAggregators codes Aggregators followed by the extension. Clients decode the state and reject any other layout, so the extension
// takes the form of further elements with the zero key, which no aggregator can have: one for its scalars, one per view,
// and those of size 0: one per start vote, and the parts of the proposal and the owner policy. Earlier clients ignore the last two kinds.
func (l *LogState) codeAggregators(c *wire.Codec) {
	elements := slices.Concat(l.Aggregators, l.extension.listElements())
	if wire.List(c, &elements, maxListLength); !c.Decoding() {
		return
	}
	first := slices.IndexFunc(elements, func(element AggregatorState) bool { return element.Key.IsZero() })
	if l.Aggregators = elements; first < 0 {
		return
	}
	scalars := elements[first]
	l.Aggregators = slices.Clip(elements[:first])
	l.extension = logExtension{rulesVersion: scalars.NextLateEpoch, freezeHeight: scalars.Held.Size, isFrozen: scalars.Held.Root[0] == 1}
	var messages [ownerPolicyNumber + 1][]byte
	for _, element := range elements[first+1:] {
		switch part := element.Held.Root; {
		case element.Held.Size == 0 && element.NextLateEpoch <= ownerPolicyNumber:
			messages[element.NextLateEpoch] = append(messages[element.NextLateEpoch], part[1:][:min(part[0], messagePartBytes)]...)
		case element.Held.Size == 0:
			l.extension.startVotes = append(l.extension.startVotes, startVote{protocol.PublicKey(element.Held.Root), element.NextLateEpoch / 2, element.NextLateEpoch%2 == 1})
		default:
			l.extension.directViews = append(l.extension.directViews, directView{head: element.Held, epoch: element.NextLateEpoch})
		}
	}
	if proposal := new(Proposal); messages[proposalNumber] != nil && wire.Decode(messages[proposalNumber], proposal) == nil {
		l.extension.proposal = proposal
	}
	if policy := new(protocol.SignedPolicy); messages[ownerPolicyNumber] != nil && wire.Decode(messages[ownerPolicyNumber], policy) == nil {
		l.extension.ownerPolicy = policy
	}
	if !slices.Equal(l.extension.listElements(), elements[first:]) {
		c.Failf("log %s has a malformed extension", l.ID)
	}
}

func (e *logExtension) listElements() []AggregatorState {
	if e.rulesVersion <= firstRulesVersion {
		return nil
	}
	elements := []AggregatorState{{Held: protocol.TreeHead{Size: e.freezeHeight}, NextLateEpoch: e.rulesVersion}}
	if e.isFrozen {
		elements[0].Held.Root[0] = 1
	}
	for _, view := range e.directViews {
		elements = append(elements, AggregatorState{Held: view.head, NextLateEpoch: view.epoch})
	}
	for _, vote := range e.startVotes {
		element := AggregatorState{Held: protocol.TreeHead{Root: protocol.Hash(vote.sender)}, NextLateEpoch: 2 * vote.sequence}
		if vote.isAbort {
			element.NextLateEpoch++
		}
		elements = append(elements, element)
	}
	if e.proposal != nil {
		elements = appendMessageParts(elements, proposalNumber, e.proposal)
	}
	if e.ownerPolicy != nil {
		elements = appendMessageParts(elements, ownerPolicyNumber, e.ownerPolicy)
	}
	return elements
}

func appendMessageParts(elements []AggregatorState, number uint64, message wire.Message) []AggregatorState {
	for part := range slices.Chunk(wire.Encode(message), messagePartBytes) {
		root := protocol.Hash{byte(len(part))}
		copy(root[1:], part)
		elements = append(elements, AggregatorState{Held: protocol.TreeHead{Root: root}, NextLateEpoch: number})
	}
	return elements
}
