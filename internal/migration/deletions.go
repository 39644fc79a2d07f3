package migration

import (
	"crypto/rand"
	"maps"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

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

// applyVoidedDeletions follows applyPendingDeletions, so a pending deletion that still targets its key's record has a replaced signer.
// ownerKey repeats those that a publisher is proven to have forced. The others are only listed.
func (s *replayedState) applyVoidedDeletions(configurations []protocol.LogConfiguration, responses map[protocol.PublicKey]*protocol.RetireResponse, ownerKey *protocol.PrivateKey) error {
	log, err := s.GetActiveLog()
	if err != nil {
		return err
	}
	// Each has the members by key.
	holders, publishersHolders := map[string][]protocol.PublicKey{}, map[string][]protocol.PublicKey{}
	for member, response := range responses {
		for _, pending := range response.Deletions {
			if record, err := s.ReadRecord(pending.Key); err != nil {
				return err
			} else if !pending.TargetsRecord(record, pending.RecordVersion) {
				continue
			}
			if holders[pending.Key] = append(holders[pending.Key], member); pending.RegistrationVersion > 0 {
				publishersHolders[pending.Key] = append(publishersHolders[pending.Key], member)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(holders)) {
		record, err := s.ReadRecord(key)
		if err != nil {
			return err
		}
		if isProven, _ := judgeHolders(configurations, responses, publishersHolders[key]); isProven && ownerKey.Public() == log.GetOwnerKey() {
			tombstone := &protocol.Write{Key: key, Version: record.Version + 1, Tombstone: true, Binding: s.base.Log.GetBinding()}
			_, _ = rand.Read(tombstone.OperationID[:]) // It never fails.
			if err := s.addTombstone(tombstone, ownerKey); err != nil {
				return err
			}
			s.laterWrites = append(s.laterWrites, LaterWrite{Key: key, Version: tombstone.Version, Tombstone: true, Outcome: OutcomeForced})
		} else if _, isPossible := judgeHolders(configurations, responses, holders[key]); isPossible {
			s.laterWrites = append(s.laterWrites, LaterWrite{Key: key, Version: record.Version, ValueHash: record.ValueHash, Outcome: OutcomeVoided})
		}
	}
	return nil
}

// judgeHolders is protocol.AggregatorGroup.JudgeVoidedDeletion for group 0 of any of configurations. holders may repeat a member.
func judgeHolders(configurations []protocol.LogConfiguration, responses map[protocol.PublicKey]*protocol.RetireResponse, holders []protocol.PublicKey) (isProven, isPossible bool) {
	for _, configuration := range configurations {
		group, holderCount, responseCount := configuration.AggregatorGroups[0], 0, 0
		for _, member := range group {
			if slices.Contains(holders, member.PublicKey) {
				holderCount++
			}
			if responses[member.PublicKey] != nil {
				responseCount++
			}
		}
		isProvenHere, isPossibleHere := group.JudgeVoidedDeletion(holderCount, responseCount)
		isProven, isPossible = isProven || isProvenHere, isPossible || isPossibleHere
	}
	return isProven, isPossible
}
