package migration

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// A thief of the first key has approved another first policy than the ledger's, and the provider has stored that.
func TestMigrationReplacesAPolicyThatTheLedgerNeverHad(t *testing.T) {
	log, ledgerID := protocoltest.NewLog(), protocoltest.NewGenesis(1).ID()
	activation := log.NewActivation(ledgerID)
	log.SignBoundWrite(activation, protocoltest.NewKey("owner"))
	log.AppendWrite(activation)
	log.Log = log.Activate(activation)
	log.Register("honest")
	log.AppendWrite(log.NewWrite("honest", "honest/key", []byte("value")))
	appendWrite := func(signer, key string, value []byte) {
		write := log.NewWrite("owner", key, value)
		log.SignWrite(write, protocoltest.NewKey(signer))
		log.AppendWrite(write)
	}
	for sequence := uint64(1); sequence <= 2; sequence++ {
		forged, thief := protocoltest.NewPolicy(ledgerID, log.Log, sequence), fmt.Sprint("thief", sequence)
		forged.OnlineKey = protocoltest.NewKey(thief).Public()
		forged.Approvals = protocoltest.Approve(forged.Statement(), slices.Concat(protocoltest.ListRoots(sequence), protocoltest.ListRoots(sequence-1))...)
		write := protocol.NewPolicyWrite(forged)
		log.SignWrite(write, protocoltest.NewKey(thief))
		log.AppendWrite(write)
		appendWrite(thief, "by-"+thief, []byte("forged"))
		appendWrite(thief, protocol.RegistrationPrefix+"accomplice", new(protocoltest.NewKey("accomplice").Public())[:])
		log.AppendWrite(log.NewWrite("accomplice", "accomplice/"+thief, []byte("forged")))
	}

	for ownerName, policy := range map[string]*protocol.SignedPolicy{"owner": nil, "online1": protocoltest.NewPolicy(ledgerID, log.Log, 1)} {
		state := newReplayedState(newBase(t, log), log.Checkpoint().TreeHead)
		expectNoError(t, state.installPolicy(policy, protocoltest.NewKey(ownerName)))
		root, err := state.ComputeRoot()
		expectNoError(t, err)
		descriptor := log.LogDescriptor
		descriptor.Generation, descriptor.InitialStateRoot, descriptor.WriteNonce = 1, root, 1
		store, err := state.CreateSuccessor(descriptor)
		expectNoError(t, err)
		defer store.Close()
		successor, err := store.GetActiveLog()
		if expectNoError(t, err); successor.GetOwnerKey() != protocoltest.NewKey(ownerName).Public() || len(state.laterWrites) != 5 {
			t.Fatalf("the successor has policy %+v and the later writes %+v; expected the key of %s and 5 deletions", successor.GetPolicy(), state.laterWrites, ownerName)
		}
		for _, key := range []string{"honest/key", "by-thief1", "by-thief2", "_publishers/accomplice", "accomplice/thief1", "accomplice/thief2"} {
			var lookup directory.Lookup
			expectNoError(t, store.Read(key, &lookup))
			expectNoError(t, successor.VerifyRecord(lookup.Proof.Record, lookup.Endorsement))
			if lookup.Proof.Record.Tombstone == (key == "honest/key") {
				t.Errorf("key %q has the record %+v", key, lookup.Proof.Record)
			}
		}
	}
}
