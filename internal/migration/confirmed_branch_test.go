package migration

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// All members have restarted since the conviction, so no last head counts against the other branch.
func TestCosignaturesDecideASplitAfterEveryMemberHasRestarted(t *testing.T) {
	genesis, saved := protocoltest.NewGenesis(1), newSavedLog()
	confirmed, other := forkWithWrite(saved, "alice", "alice/key", []byte("confirmed")), forkWithWrite(saved, "alice", "alice/key", []byte("other"))
	other.AppendTick(protocol.Hash{})
	log := &contract.LogState{Configurations: []protocol.LogConfiguration{genesis.Log}, Progress: protocol.Progress{Saved: saved.Checkpoint().TreeHead}}
	cosigners, logs := protocol.NewCosigners(genesis.ID(), saved.Log, &genesis.Log), []*protocoltest.Log{confirmed, confirmed, confirmed, other}
	for _, hasForgedCosignature := range []bool{false, true} {
		var lastHeads []memberHead
		for member, memberLog := range logs {
			head, signer := memberLog.Checkpoint().TreeHead, fmt.Sprint("aggregator", member)
			if hasForgedCosignature && member == 2 {
				signer = "aggregator0"
			}
			cosignatures := listValidCosignatures(genesis.ID(), saved.Log, log.Configurations, []protocol.Cosignature{cosigners.Cosign(head, member, protocoltest.NewKey(signer))})
			lastHeads = append(lastHeads, memberHead{protocol.LastHead{Member: uint64(member), Head: head}, true, cosignatures})
		}
		branches, err := new(migration).fetchConfirmed(t.Context(), newNetwork(logs...), log, lastHeads)
		state := newReplayedState(newBase(t, saved), log.Progress.Saved)
		expectNoError(t, errors.Join(err, state.replayUnsaved(branches)))
		if err := new(migration).resolveConflicts(state); (err != nil) != hasForgedCosignature {
			t.Fatalf("with a forged cosignature: %t, the error is %v; expected a conflict only then", hasForgedCosignature, err)
		} else if err == nil {
			expectValues(t, state, confirmed, map[string]string{"alice/key": "confirmed"})
		}
	}
}
