package migration

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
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
	log.AppendWrite(log.NewWrite("thief", "thief/confirmed", []byte{}))
	pending := []protocol.PendingDeletion{{Write: *revocation, WithheldSize: log.Size()}}
	log.AppendWrite(log.NewWrite("thief", "thief/late", []byte{}))
	log.AppendWrite(log.NewWrite("thief", "thief/confirmed", nil))
	log.AppendWrite(log.NewWrite("owner", "other", []byte{}))
	page, err := follow.NewPage(base.GetHead().Size, listEntries(log, base.GetHead().Size))
	expectNoError(t, err)

	// With fewer than 2f+1 such members, the others may have confirmed the put.
	for statingCount, keepsLateWrites := range map[int]bool{2: true, 3: false} {
		configurations, responses := []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, map[protocol.PublicKey]*protocol.RetireResponse{}
		for index, member := range configurations[0].AggregatorGroups[0] {
			if responses[member.PublicKey] = (&protocol.RetireResponse{LastHead: protocol.LastHead{Head: page.End}}); index < statingCount {
				responses[member.PublicKey].Deletions = pending
			}
		}
		state := newReplayedState(base, base.GetHead())
		state.exclusions = newExclusions(configurations, responses, nil)
		expectNoError(t, state.replayUnsaved([]rankedBranch{{branch{page}, page.End.Size}}))
		expectNoError(t, state.applyPendingDeletions(responses))
		for key, isExpected := range map[string]bool{revocation.Key: false, "thief/late": keepsLateWrites, "thief/confirmed": !keepsLateWrites, "other": true} {
			if record, err := state.ReadRecord(key); err != nil || (record != nil && !record.Tombstone) != isExpected {
				t.Errorf("with %d members, key %q has record %+v and error %v; expected a value: %t", statingCount, key, record, err, isExpected)
			}
		}
	}
}

func TestMigrationAppliesOrListsAVoidedDeletion(t *testing.T) {
	saved := newFormat2Log()
	saved.AppendWrite(saved.NewWrite("honest", "honest/rewritten", []byte("saved")))
	var pending []protocol.PendingDeletion
	for _, signed := range [][2]string{{"honest", "honest/key"}, {"honest", "honest/rewritten"}, {"owner", "manifest"}} {
		deletion := saved.NewWrite(signed[0], signed[1], nil)
		deletion.Version, deletion.IsForced = 1000, true
		saved.SignWrite(deletion, protocoltest.NewKey(signed[0]))
		pending = append(pending, protocol.PendingDeletion{Write: *deletion, RecordVersion: 1})
	}
	log := forkWithWrite(forkWithWrite(saved, "owner", protocol.RegistrationPrefix+"honest", nil), "owner", "honest/rewritten", []byte("later"))
	policy := protocoltest.NewPolicy(protocoltest.NewGenesis(1).ID(), saved.Log, 1)

	// One member and the revoked key could have made up the deletions afterwards.
	for holderCount, expected := range map[int]struct {
		value      string
		voidedKeys []string
	}{1: {"saved", nil}, 2: {"", []string{"manifest"}}} {
		responses := listResponses(log, holderCount, protocol.RetireResponse{Deletions: pending})
		state := migrateUnsaved(t, saved, log, responses, policy)
		expectNoError(t, state.applyPendingDeletions(responses))
		expectNoError(t, state.applyVoidedDeletions([]protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, responses, protocoltest.NewKey("online1")))
		expectValues(t, state, log, map[string]string{"honest/key": expected.value, "honest/rewritten": "later", "manifest": "genuine"})
		var voidedKeys []string
		for _, later := range state.laterWrites {
			if later.Outcome == OutcomeVoided {
				voidedKeys = append(voidedKeys, later.Key)
			}
		}
		if !slices.Equal(voidedKeys, expected.voidedKeys) {
			t.Errorf("with %d holders, the voided keys are %q; expected %q", holderCount, voidedKeys, expected.voidedKeys)
		}
	}
}
