package migration

import (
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
