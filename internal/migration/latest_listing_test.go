package migration

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// If no node retains the entries after the saved head, the mirror's store is a listing of the latest state.
func TestMigrationFromTheLatestListingDropsPutsBehindAWithheldRevocation(t *testing.T) {
	saved := newFormat2Log()
	saved.AppendWrite(saved.NewWrite("owner", "owned", []byte("value")))
	revocation := protocol.PendingDeletion{Write: *saved.NewWrite("owner", protocol.RegistrationPrefix+"honest", nil), WithheldSize: saved.Size()}
	latest := forkWithWrite(saved, "honest", "honest/stolen", []byte("forged"))
	responses := listResponses(latest, 4, protocol.RetireResponse{Deletions: []protocol.PendingDeletion{revocation}})
	runMigration := func(stored *protocoltest.Log, branches []rankedBranch, options Options) (hasPut bool, _ error) {
		options.OwnerKey = protocoltest.NewKey("owner")
		m := &migration{Options: options, exclusions: newExclusions([]protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, responses, nil)}
		state := newReplayedState(newBase(t, stored), saved.Checkpoint().TreeHead)
		state.exclusions = m.exclusions
		expectNoError(t, state.replaySaved(t.Context(), newNetwork(latest)))
		state, err := replayWithValues(t.Context(), newNetwork(latest), state, branches)
		expectNoError(t, err)
		if err := m.resolveAmbiguousRecords(state); err != nil {
			return false, err
		}
		if owned, err := state.ReadRecord("owned"); err != nil || owned.Tombstone {
			t.Errorf("the owner's record is %+v, with error %v; expected its value", owned, err)
		}
		record, err := state.ReadRecord("honest/stolen")
		return record != nil && !record.Tombstone, err
	}
	page, err := follow.NewPage(saved.Size(), listEntries(latest, saved.Size()))
	expectNoError(t, err)
	if hasPut, err := runMigration(saved, []rankedBranch{{branch{page}, page.End.Size}}, Options{}); hasPut || err != nil {
		t.Errorf("from the saved state, hasPut is %t and the error is %v; expected neither", hasPut, err)
	}
	_, err = runMigration(latest, nil, Options{})
	if ambiguous, found := errors.AsType[*AmbiguousRecordsError](err); !found || !slices.Contains(ambiguous.Keys, "honest/stolen") || slices.Contains(ambiguous.Keys, "owned") {
		t.Errorf("without an option, the error is %v; expected one that lists the publisher's keys", err)
	}
	for _, keepsRecords := range []bool{false, true} {
		if hasPut, err := runMigration(latest, nil, Options{KeepAmbiguousRecords: keepsRecords, DeleteAmbiguousRecords: !keepsRecords}); hasPut != keepsRecords || err != nil {
			t.Errorf("with KeepAmbiguousRecords %t, hasPut is %t and the error is %v", keepsRecords, hasPut, err)
		}
	}
}

// The listing has a saved record of the stolen key and a later one of the thief.
func TestMigrationFromTheLatestListingKeepsOnlyTheSavedRecordsOfAStolenKey(t *testing.T) {
	saved := newFormat2Log()
	saved.AppendWrite(saved.NewWrite("honest", "honest/saved", []byte("value")))
	revocation := protocol.PendingDeletion{Write: *saved.NewWrite("owner", protocol.RegistrationPrefix+"honest", nil), WithheldSize: saved.Size()}
	latest := forkWithWrite(saved, "honest", "honest/stolen", []byte("forged"))
	responses := listResponses(latest, 4, protocol.RetireResponse{Deletions: []protocol.PendingDeletion{revocation}})
	m := &migration{
		Options:    Options{OwnerKey: protocoltest.NewKey("owner")},
		exclusions: newExclusions([]protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, responses, nil),
	}
	state := newReplayedState(newBase(t, latest), saved.Checkpoint().TreeHead)
	state.exclusions = m.exclusions
	expectNoError(t, state.replaySaved(t.Context(), newNetwork(latest)))
	state, err := replayWithValues(t.Context(), newNetwork(latest), state, nil)
	expectNoError(t, err)
	err = m.resolveAmbiguousRecords(state)
	if !errors.As(err, new(*AmbiguousRecordsError)) {
		expectNoError(t, err)
	}
	testutil.ExpectFailure(t, err)
}
