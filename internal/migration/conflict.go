package migration

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// ConflictError lists the keys that have different writes on two branches, either of which may have been confirmed.
type ConflictError struct{ Keys []string }

func (e *ConflictError) Error() string {
	return fmt.Sprintf("the provider gave the aggregators different logs, and their last heads do not show which write was confirmed for %s", describeKeys(e.Keys))
}

// listPreferredWrites returns the writes of the preferred entries of b by their hash, without those that are invalid on b itself.
func (s *replayedState) listPreferredWrites(b rankedBranch) (map[protocol.Hash]*protocol.Write, error) {
	writes, overlay, stored := map[protocol.Hash]*protocol.Write{}, s.Clone(), s.base.Store.GetStatus().Head
	extendsState := stored.Size <= s.saved.Size || b.contains(stored)
	return writes, b.visitRange(0, b.preferredSize, func(page *follow.Page) error {
		return overlay.ApplyPage(s.dropWrites(page, nil, func(uint64, *protocol.Write, Outcome) {}), func(index uint64, write *protocol.Write, violation string) {
			if violation == "" || index < stored.Size || !extendsState {
				writes[write.Hash()] = write
			}
		})
	})
}

// replayPreferred replays the preferred entries of branches, and sets conflicts.
func (s *replayedState) replayPreferred(branches []rankedBranch) (err error) {
	writes := make([]map[protocol.Hash]*protocol.Write, len(branches))
	for index := 0; index < len(branches) && len(branches) > 1; index++ {
		if writes[index], err = s.listPreferredWrites(branches[index]); err != nil {
			return err
		}
	}
	for _, b := range branches {
		if err := b.visitRange(0, b.preferredSize, s.replayPage); err != nil {
			return err
		}
	}
	s.conflicts, err = s.findConflicts(writes)
	return err
}

// findConflicts returns the highest version of each key whose record depends on the order in which writes, one set per branch, were replayed:
// two sets have different writes of the key, one writes it and another its publisher's registration, or the replay has refused one of its writes.
func (s *replayedState) findConflicts(writes []map[protocol.Hash]*protocol.Write) (map[string]uint64, error) {
	versions := map[string]uint64{}
	for _, left := range writes {
		for _, write := range left {
			if current, err := s.ReadRecord(write.Key); err != nil {
				return nil, err
			} else if current.GetVersion() < write.Version {
				versions[write.Key] = max(versions[write.Key], write.Version)
			}
		}
		for _, right := range writes {
			otherVersions := listExclusiveVersions(right, left)
			for key, version := range listExclusiveVersions(left, right) {
				if registrationKey, isDelegable := protocol.GetRegistrationKey(key); otherVersions[key] > 0 || (isDelegable && otherVersions[registrationKey] > 0) {
					versions[key] = max(versions[key], version)
				}
			}
		}
	}
	return versions, nil
}

// listExclusiveVersions returns the highest version of each key among those of writes that others lacks.
func listExclusiveVersions(writes, others map[protocol.Hash]*protocol.Write) map[string]uint64 {
	versions := map[string]uint64{}
	for hash, write := range writes {
		if others[hash] == nil {
			versions[write.Key] = max(versions[write.Key], write.Version)
		}
	}
	return versions
}

// resolveConflicts deletes each conflicting key of state above all its versions, if DeleteConflictingKeys allows that.
func (m *migration) resolveConflicts(state *replayedState) error {
	if len(state.conflicts) > 0 && !m.DeleteConflictingKeys {
		return &ConflictError{slices.Sorted(maps.Keys(state.conflicts))}
	}
	for key, version := range state.conflicts {
		current, err := state.ReadRecord(key)
		if err != nil {
			return err
		}
		tombstone := &protocol.Write{Key: key, Version: max(version, current.GetVersion()) + 1, Tombstone: true, Binding: state.base.Log.GetBinding()}
		_, _ = rand.Read(tombstone.OperationID[:]) // It never fails.
		if err := state.addTombstone(tombstone, m.OwnerKey); err != nil {
			return err
		}
	}
	for index := range state.laterWrites {
		if later := &state.laterWrites[index]; !later.Saved && state.conflicts[later.Key] > 0 {
			later.Outcome = OutcomeConflict
		}
	}
	return nil
}
