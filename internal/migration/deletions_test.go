package migration

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// The members replay the put although they cosign nothing, so it is under every last head.
func TestMigrationDropsPutsAfterAWithheldRevocation(t *testing.T) {
	log, ownerKey := protocoltest.NewLog(), protocoltest.NewKey("owner")
	activation := log.NewActivation(protocoltest.NewGenesis(1).ID())
	log.SignBoundWrite(activation, ownerKey)
	log.AppendWrite(activation)
	log.Log = log.Activate(activation)
	log.Register("thief")
	base := newBase(t, log)
	revocation := log.NewWrite("owner", protocol.RegistrationPrefix+"thief", nil)
	revocation.Version, revocation.IsForced = revocation.Version+1000, true
	log.SignWrite(revocation, ownerKey)
	log.AppendWrite(log.NewWrite("thief", "thief/late", []byte{}))

	state := newReplayedState(base, base.GetHead())
	page, err := follow.NewPage(state.saved.Size, listEntries(log, state.saved.Size))
	expectNoError(t, err)
	expectNoError(t, state.replayUnsaved([]rankedBranch{{branch{page}, page.End.Size}}))
	expectNoError(t, state.applyPendingDeletions([]protocol.Write{*revocation}))
	if registration, err := state.ReadRecord(revocation.Key); err != nil || !registration.Tombstone {
		t.Fatalf("the registration is %+v with error %v; expected the revocation", registration, err)
	}
	record, err := state.ReadRecord("thief/late")
	if expectNoError(t, err); record != nil && !record.Tombstone {
		err = fmt.Errorf("the successor has version %d of the unconfirmed put", record.Version)
	}
	testutil.ExpectFailure(t, err)
}
