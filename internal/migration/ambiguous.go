package migration

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// OutcomeAmbiguous is a record of a listing beyond the saved head, whose signer or key a withheld deletion or owner policy concerns. A listing has no
// indexes, so the record may be a saved write or a thief's. Its Reason says whether the successor has it.
const OutcomeAmbiguous Outcome = "ambiguous"

// AmbiguousRecordsError lists the keys that would get OutcomeAmbiguous.
type AmbiguousRecordsError struct{ Keys []string }

func (e *AmbiguousRecordsError) Error() string {
	return fmt.Sprintf("the nodes retain only a state beyond the saved head, which does not show whether a record precedes the deletion or owner policy that the provider withheld, for %s", describeKeys(e.Keys))
}

// listAmbiguousRecords returns, by key, the live records of the store that no later write has replaced, and that are excluded if they are its last entry.
// Those under an ambiguous registration are ambiguous too.
func (s *replayedState) listAmbiguousRecords() (map[string]protocol.Write, error) {
	records, stored, storedSize := map[string]protocol.Write{}, s.base.NewOverlay(), s.base.Store.Size()
	isExcluded := func(record *protocol.Write) bool {
		return record != nil && !protocol.IsReservedKey(record.Key) && s.exclusions.findOutcome(storedSize-1, record) != ""
	}
	return records, stored.VisitRecords(false, func(page *protocol.RecordsResponse) error {
		for _, listed := range page.Records {
			record, isAmbiguous := listed.Write, isExcluded(&listed.Write)
			if registrationKey, _ := protocol.GetRegistrationKey(record.Key); !isAmbiguous && record.RegistrationVersion > 0 {
				registration, err := stored.ReadRecord(registrationKey)
				if err != nil {
					return err
				}
				isAmbiguous = registration.GetVersion() == record.RegistrationVersion && isExcluded(registration)
			}
			if !isAmbiguous || record.Tombstone {
				continue
			}
			if current, err := s.ReadRecord(record.Key); err != nil {
				return err
			} else if current.GetVersion() == record.Version {
				records[record.Key] = record
			}
		}
		return nil
	})
}

// resolveAmbiguousRecords deletes or keeps them, if an option says which.
func (m *migration) resolveAmbiguousRecords(state *replayedState) error {
	if !m.mayStoreExcludedWrites(state) {
		return nil
	}
	records, err := state.listAmbiguousRecords()
	keys := slices.Sorted(maps.Keys(records))
	if err != nil {
		return err
	} else if len(keys) > 0 && !m.DeleteAmbiguousRecords && !m.KeepAmbiguousRecords {
		return &AmbiguousRecordsError{keys}
	}
	for _, key := range keys {
		later := LaterWrite{Key: key, Version: records[key].Version, ValueHash: records[key].ValueHash, Outcome: OutcomeAmbiguous, Reason: "kept"}
		if m.DeleteAmbiguousRecords {
			tombstone := &protocol.Write{Key: key, Version: later.Version + 1, Tombstone: true, Binding: state.base.Log.GetBinding()}
			_, _ = rand.Read(tombstone.OperationID[:]) // It never fails.
			if err := state.addTombstone(tombstone, m.OwnerKey); err != nil {
				return err
			}
			later.Reason = "deleted"
		}
		state.laterWrites = append(state.laterWrites, later)
	}
	return nil
}
