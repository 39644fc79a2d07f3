package migration

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// exclusions selects the unconfirmed writes that the successor must lack, although they are under the members' last heads.
// The zero value has no owner policy, as the ledger has none before the first.
type exclusions struct {
	// withheldSizes has, by the key of a pending deletion, a size of the log beyond which no entry was confirmed and that key was not served.
	withheldSizes map[string]uint64
	// policy is the ledger's, or nil. No write of a key that it replaces was confirmed or served beyond policySize.
	policy     *protocol.SignedPolicy
	policySize uint64
}

// newExclusions takes the responses by member.
func newExclusions(configurations []protocol.LogConfiguration, responses map[protocol.PublicKey]*protocol.RetireResponse, policy *protocol.SignedPolicy) exclusions {
	policySizes, deletionSizes := map[protocol.PublicKey]uint64{}, map[string]map[protocol.PublicKey]uint64{}
	for member, response := range responses {
		policySizes[member] = response.PolicyWithheldSize
		for _, deletion := range response.Deletions {
			if deletionSizes[deletion.Key] == nil {
				deletionSizes[deletion.Key] = map[protocol.PublicKey]uint64{}
			}
			if deletion.WithheldSize > 0 {
				deletionSizes[deletion.Key][member] = deletion.WithheldSize
			}
		}
	}
	e := exclusions{withheldSizes: map[string]uint64{}, policy: policy, policySize: findWithheldSize(configurations, responses, policySizes)}
	for key, statedSizes := range deletionSizes {
		e.withheldSizes[key] = findWithheldSize(configurations, responses, statedSizes)
	}
	return e
}

// findWithheldSize returns a size beyond which no configuration has confirmed an entry. Of 2f+1 members that state a size,
// f+1 are honest and have cosigned nothing larger. A member without a size in statedSizes states that of its last head.
func findWithheldSize(configurations []protocol.LogConfiguration, responses map[protocol.PublicKey]*protocol.RetireResponse, statedSizes map[protocol.PublicKey]uint64) (size uint64) {
	for _, configuration := range configurations {
		group := configuration.AggregatorGroups[0]
		sizes := slices.Repeat([]uint64{wire.MaxUint}, len(group))
		for index, member := range group {
			if response := responses[member.PublicKey]; response != nil && !response.IsUncertain {
				sizes[index] = cmp.Or(statedSizes[member.PublicKey], response.Head.Size)
			}
		}
		slices.Sort(sizes)
		size = max(size, sizes[group.Quorum()-1])
	}
	return size
}

// findOutcome returns that of the unsaved write at index if it is excluded, or else "". The replay then refuses what depends on that write.
func (e *exclusions) findOutcome(index uint64, write *protocol.Write) Outcome {
	if policy := protocol.DecodePolicy(write); policy != nil && e.isForeign(&policy.OwnerPolicy) {
		return OutcomeUnauthorized
	} else if index >= e.policySize && !protocol.IsReservedKey(write.Key) && e.policy.ExcludesSigner(write) {
		return OutcomeUnauthorized
	}
	registrationKey, _ := protocol.GetRegistrationKey(write.Key)
	for _, key := range []string{write.Key, registrationKey} {
		if size, found := e.withheldSizes[key]; found && index >= size && !write.IsForced { // The log's own forced deletions stay.
			return OutcomeDropped
		}
	}
	return ""
}

// isForeign reports whether the ledger is known never to have had stored.
func (e *exclusions) isForeign(stored *protocol.OwnerPolicy) bool {
	if e.policy == nil {
		return stored.Sequence > 0
	}
	return stored.Sequence >= e.policy.Sequence && !bytes.Equal(stored.Statement(), e.policy.Statement())
}

// mayExcludeBelow reports whether the first size entries, which end with the owner policy stored, may have an excluded write.
func (e *exclusions) mayExcludeBelow(size uint64, stored *protocol.OwnerPolicy) bool {
	return e.isForeign(stored) || (e.policy != nil && e.policySize < size) ||
		slices.ContainsFunc(slices.Collect(maps.Values(e.withheldSizes)), func(withheldSize uint64) bool { return withheldSize < size })
}
