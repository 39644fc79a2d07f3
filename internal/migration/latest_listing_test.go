package migration

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// If no node retains the entries after the saved head, the mirror's store is a listing of the latest state.
func TestMigrationFromTheLatestListingDropsPutsBehindAWithheldRevocation(t *testing.T) {
	saved := newFormat2Log()
	revocation := protocol.PendingDeletion{Write: *saved.NewWrite("owner", protocol.RegistrationPrefix+"honest", nil), WithheldSize: saved.Size()}
	latest := forkWithWrite(saved, "honest", "honest/stolen", []byte("forged"))
	responses := listResponses(latest, 4, protocol.RetireResponse{Deletions: []protocol.PendingDeletion{revocation}})
	checkMigration := func(stored *protocoltest.Log, branches []rankedBranch) error {
		state := newReplayedState(newBase(t, stored), saved.Checkpoint().TreeHead)
		state.exclusions = newExclusions([]protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, responses, nil)
		expectNoError(t, state.replaySaved(t.Context(), newNetwork(latest)))
		state, err := replayWithValues(t.Context(), newNetwork(latest), state, branches)
		expectNoError(t, err)
		record, err := state.ReadRecord("honest/stolen")
		if expectNoError(t, err); record != nil && !record.Tombstone {
			return fmt.Errorf("the successor has version %d of %q; expected no value", record.Version, record.Key)
		}
		return nil
	}
	page, err := follow.NewPage(saved.Size(), listEntries(latest, saved.Size()))
	expectNoError(t, err)
	expectNoError(t, checkMigration(saved, []rankedBranch{{branch{page}, page.End.Size}}))
	testutil.ExpectFailure(t, checkMigration(latest, nil))
}
