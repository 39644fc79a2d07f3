package migration

import (
	"context"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newFormat2Log has the publisher "honest", the owner's key "manifest" with the value "genuine", and the key "honest/key".
func newFormat2Log() *protocoltest.Log {
	log := protocoltest.NewLog()
	activation := log.NewActivation(protocoltest.NewGenesis(1).ID())
	log.SignBoundWrite(activation, protocoltest.NewKey("owner"))
	log.AppendWrite(activation)
	log.Log = log.Activate(activation)
	log.Register("honest")
	log.AppendWrite(log.NewWrite("owner", "manifest", []byte("genuine")))
	log.AppendWrite(log.NewWrite("honest", "honest/key", []byte("saved")))
	return log
}

// appendTheft appends what a thief does with the owner key named signer.
func appendTheft(log *protocoltest.Log, signer string) {
	for _, write := range []*protocol.Write{
		log.NewWrite("owner", "manifest", []byte("forged")), log.NewWrite("owner", protocol.RegistrationPrefix+"honest", nil),
		log.NewWrite("owner", protocol.RegistrationPrefix+"accomplice", new(protocoltest.NewKey("accomplice").Public())[:]),
	} {
		log.SignWrite(write, protocoltest.NewKey(signer))
		log.AppendWrite(write)
	}
	log.AppendWrite(log.NewWrite("accomplice", "accomplice/key", []byte("forged")))
}

// listResponses returns the last heads of four members, of which the first statingCount have the other fields of stated.
func listResponses(log *protocoltest.Log, statingCount int, stated protocol.RetireResponse) map[protocol.PublicKey]*protocol.RetireResponse {
	responses := map[protocol.PublicKey]*protocol.RetireResponse{}
	for index, member := range protocoltest.NewGenesis(1).Log.AggregatorGroups[0] {
		response := new(protocol.RetireResponse)
		if index < statingCount {
			*response = stated
		}
		response.Head, responses[member.PublicKey] = log.Checkpoint().TreeHead, response
	}
	return responses
}

// migrateUnsaved returns the state of a migration in which the entries of log beyond saved are under every last head.
func migrateUnsaved(t *testing.T, saved, log *protocoltest.Log, responses map[protocol.PublicKey]*protocol.RetireResponse, policy *protocol.SignedPolicy) *replayedState {
	page, err := follow.NewPage(saved.Size(), listEntries(log, saved.Size()))
	expectNoError(t, err)
	state := newReplayedState(newBase(t, saved), saved.Checkpoint().TreeHead)
	state.exclusions = newExclusions([]protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, responses, policy)
	expectNoError(t, state.replayUnsaved([]rankedBranch{{branch{page}, page.End.Size}}))
	expectNoError(t, state.installPolicy(policy, protocoltest.NewKey("online1")))
	return state
}

// expectValues compares the values of a successor with expected, in which "" stands for an absent key.
func expectValues(t *testing.T, state *replayedState, log *protocoltest.Log, expected map[string]string) {
	t.Helper()
	expectNoError(t, new(migration).completeValues(t.Context(), newNetwork(log), state))
	successor := loadSuccessor(t, state)
	for key, value := range expected {
		var lookup directory.Lookup
		if err := successor.Read(key, &lookup); err != nil || string(lookup.Value) != value {
			t.Errorf("key %q has value %q and error %v; expected %q", key, lookup.Value, err, value)
		}
	}
}

var honestRegistration = string(new(protocoltest.NewKey("honest").Public())[:])

func TestMigrationDropsPutsOfTheReplacedKeyAfterAWithheldPolicy(t *testing.T) {
	saved := newFormat2Log()
	policy := protocoltest.NewPolicy(protocoltest.NewGenesis(1).ID(), saved.Log, 1)
	log := forkWithWrite(saved, "owner", "confirmed", []byte("before the policy"))
	stated := protocol.RetireResponse{PolicyWithheldSize: log.Size()}
	log.AppendWrite(log.NewWrite("honest", "honest/key", []byte("receipted")))
	appendTheft(log, "owner")

	expectValues(t, migrateUnsaved(t, saved, log, listResponses(log, 3, stated), policy), log, map[string]string{
		"confirmed": "before the policy", "honest/key": "receipted", "manifest": "genuine",
		"_publishers/honest": honestRegistration, "_publishers/accomplice": "", "accomplice/key": "",
	})
	// With fewer than 2f+1 such members, the others may have confirmed the writes.
	expectValues(t, migrateUnsaved(t, saved, log, listResponses(log, 2, stated), policy), log, map[string]string{"manifest": "forged"})
}

func TestMigrationKeepsWhatAThiefHasOverwrittenUnderAForgedPolicy(t *testing.T) {
	saved := newFormat2Log()
	ledgerID := protocoltest.NewGenesis(1).ID()
	log, forged := saved.Fork(), protocoltest.NewPolicy(ledgerID, saved.Log, 1)
	forged.OnlineKey = protocoltest.NewKey("thief").Public()
	forged.Approvals = protocoltest.Approve(forged.Statement(), append(protocoltest.ListRoots(1), "owner")...)
	write := protocol.NewPolicyWrite(forged)
	log.SignWrite(write, protocoltest.NewKey("thief"))
	log.AppendWrite(write)
	appendTheft(log, "thief")

	for _, policy := range []*protocol.SignedPolicy{nil, protocoltest.NewPolicy(ledgerID, saved.Log, 1)} {
		expectValues(t, migrateUnsaved(t, saved, log, listResponses(log, 0, protocol.RetireResponse{}), policy), log, map[string]string{
			"manifest": "genuine", "_publishers/honest": honestRegistration, "_publishers/accomplice": "", "accomplice/key": "",
		})
	}
}

// newOverwritingNetwork returns aggregators without entries, whose latest record of "manifest" is that of latest. It counts the requests for the latest records.
func newOverwritingNetwork(saved, latest *protocoltest.Log, requestCount *int) *follow.Network {
	network := newListingNetwork(latest, "manifest", "manifest", "manifest", "manifest")
	callLatest := network.Call
	network.Call = func(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
		if records, isAtSaved := request.(*protocol.RecordsAtRequest); isAtSaved && records.Size == saved.Size() {
			return newListingNetwork(saved, "manifest", "manifest", "manifest", "manifest").Call(ctx, endpoint, protocol.RouteRecords, &records.RecordsRequest, response)
		} else if route == protocol.RouteRecords {
			*requestCount++
		}
		return callLatest(ctx, endpoint, route, request, response)
	}
	return network
}

// openStateWithoutValues returns the state of saved in an empty mirror.
func openStateWithoutValues(t *testing.T, saved *protocoltest.Log) *replayedState {
	base, err := mirror.Open(mirror.Options{Path: t.TempDir()}, saved.LogDescriptor)
	expectNoError(t, err)
	t.Cleanup(func() { _ = base.Close() })
	state := newReplayedState(base, saved.Checkpoint().TreeHead)
	expectNoError(t, state.replaySaved(t.Context(), newNetwork(saved)))
	return state
}

func TestSavedValueIsFetchedAlthoughAnExcludedWriteHasReplacedIt(t *testing.T) {
	saved := forkWithWrite(protocoltest.NewLog(), "owner", "manifest", []byte("genuine"))
	state, latest := openStateWithoutValues(t, saved), forkWithWrite(saved, "owner", "manifest", []byte("forged"))
	expectNoError(t, new(migration).completeValues(t.Context(), newOverwritingNetwork(saved, latest, new(int)), state))
	expectValues(t, state, saved, map[string]string{"manifest": "genuine"})
}

func TestTrialAsksOneNodeForAValueThatIsOverwritten(t *testing.T) {
	saved := forkWithWrite(protocoltest.NewLog(), "owner", "manifest", []byte("first"))
	state, requestCount := openStateWithoutValues(t, saved), 0
	state.isTrial = true
	expectNoError(t, new(migration).completeValues(t.Context(), newOverwritingNetwork(saved, forkWithWrite(saved, "owner", "manifest", []byte("second")), &requestCount), state))
	if requestCount != 1 {
		t.Errorf("the trial has requested %d pages of records; expected 1", requestCount)
	}
}
