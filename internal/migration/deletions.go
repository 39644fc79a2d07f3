package migration

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// findWithheldSizes returns, by the key of a pending deletion, a size of the log beyond which no configuration has confirmed an entry or
// served that key. Of 2f+1 members that state a size, f+1 are honest and have cosigned nothing larger. responses are by member.
func findWithheldSizes(configurations []protocol.LogConfiguration, responses map[protocol.PublicKey]*protocol.RetireResponse) map[string]uint64 {
	statedSizes := map[string]map[protocol.PublicKey]uint64{}
	for member, response := range responses {
		for _, deletion := range response.Deletions {
			if statedSizes[deletion.Key] == nil {
				statedSizes[deletion.Key] = map[protocol.PublicKey]uint64{}
			}
			if deletion.WithheldSize > 0 {
				statedSizes[deletion.Key][member] = deletion.WithheldSize
			}
		}
	}
	withheldSizes := map[string]uint64{}
	for key, stated := range statedSizes {
		for _, configuration := range configurations {
			group := configuration.AggregatorGroups[0]
			sizes := slices.Repeat([]uint64{wire.MaxUint}, len(group))
			for index, member := range group {
				if response := responses[member.PublicKey]; response != nil && !response.IsUncertain {
					sizes[index] = cmp.Or(stated[member.PublicKey], response.Head.Size)
				}
			}
			slices.Sort(sizes)
			withheldSizes[key] = max(withheldSizes[key], sizes[group.Quorum()-1])
		}
	}
	return withheldSizes
}

// isWithheld reports whether the provider has appended write while it withheld the deletion of its key, or the revocation of its publisher.
// The log's own forced deletions stay.
func (s *replayedState) isWithheld(index uint64, write *protocol.Write) bool {
	registrationKey, _ := protocol.GetRegistrationKey(write.Key)
	return !write.IsForced && slices.ContainsFunc([]string{write.Key, registrationKey}, func(key string) bool {
		size, found := s.withheldSizes[key]
		return found && index >= size
	})
}

// applyPendingDeletions applies the forced deletions that the members have returned, which may repeat or be invalid.
// Revocations come last, because they would invalidate the deletions by their publishers.
func (s *replayedState) applyPendingDeletions(responses map[protocol.PublicKey]*protocol.RetireResponse) error {
	var deletions []protocol.Write
	for _, member := range slices.SortedFunc(maps.Keys(responses), func(left, right protocol.PublicKey) int { return slices.Compare(left[:], right[:]) }) {
		for _, pending := range responses[member].Deletions {
			deletions = append(deletions, pending.Write)
		}
	}
	isRevocation := func(deletion protocol.Write) bool {
		return strings.HasPrefix(deletion.Key, protocol.RegistrationPrefix)
	}
	revocations := slices.DeleteFunc(slices.Clone(deletions), func(deletion protocol.Write) bool { return !isRevocation(deletion) })
	for _, deletion := range append(slices.DeleteFunc(deletions, isRevocation), revocations...) {
		isApplied, err := s.ApplyForcedDeletion(deletion)
		if err != nil {
			return err
		} else if isApplied {
			s.laterWrites = append(s.laterWrites, LaterWrite{Key: deletion.Key, Version: deletion.Version, Tombstone: true, Outcome: OutcomeForced})
		}
	}
	return nil
}
