package migration

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// A thief of the first key has approved another first policy than the ledger's, and the provider has stored that.
func TestMigrationReplacesAPolicyThatTheLedgerNeverHad(t *testing.T) {
	log, ledgerID := protocoltest.NewLog(), protocoltest.NewGenesis(1).ID()
	activation := log.NewActivation(ledgerID)
	log.SignBoundWrite(activation, protocoltest.NewKey("owner"))
	log.AppendWrite(activation)
	forged := protocoltest.NewPolicy(ledgerID, log.Log, 1)
	forged.OnlineKey = protocoltest.NewKey("thief").Public()
	forged.Approvals = protocoltest.Approve(forged.Statement(), append(protocoltest.ListRoots(1), "owner")...)
	write := protocol.NewPolicyWrite(forged)
	log.Activate(activation).SignWrite(write, protocoltest.NewKey("thief"))
	log.AppendWrite(write)

	state := newReplayedState(newBase(t, log), log.Checkpoint().TreeHead)
	testutil.ExpectFailure(t, state.installPolicy(protocoltest.NewPolicy(ledgerID, log.Log, 1)))
}
