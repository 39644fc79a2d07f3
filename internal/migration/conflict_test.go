package migration

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// replayLastHeads replays one last head for each of logs, each with a tick of its own, onto a mirror whose store has stored.
func replayLastHeads(t *testing.T, saved, stored *protocoltest.Log, logs ...*protocoltest.Log) *replayedState {
	return replayUncertainHeads(t, saved, stored, 0, logs...)
}

// replayUncertainHeads is replayLastHeads in which the first uncertainCount members have not caught up since their start.
func replayUncertainHeads(t *testing.T, saved, stored *protocoltest.Log, uncertainCount int, logs ...*protocoltest.Log) *replayedState {
	var lastHeads []memberHead
	logs = slices.Clone(logs)
	for member := range logs {
		logs[member] = logs[member].Fork()
		lastHeads = append(lastHeads, memberHead{LastHead: protocol.LastHead{Member: uint64(member), Head: logs[member].AppendTick(protocol.Hash{byte(member)}).TreeHead}})
		lastHeads[member].isUncertain = member < uncertainCount
	}
	log := &contract.LogState{Configurations: []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, Progress: protocol.Progress{Saved: saved.Checkpoint().TreeHead}}
	branches, err := new(migration).fetchConfirmed(t.Context(), newNetwork(logs...), log, lastHeads, stored.Checkpoint().TreeHead)
	state := newReplayedState(newBase(t, stored), log.Progress.Saved)
	expectNoError(t, errors.Join(err, state.replayUnsaved(branches)))
	return state
}

func newSavedLog() *protocoltest.Log {
	saved := protocoltest.NewLog()
	saved.Register("alice")
	saved.AppendWrite(saved.NewWrite("alice", "alice/key", []byte("compromised")))
	return saved
}

func forkWithWrite(log *protocoltest.Log, signer, key string, value []byte) *protocoltest.Log {
	fork := log.Fork()
	fork.AppendWrite(fork.NewWrite(signer, key, value))
	return fork
}

func TestConfirmedWriteWinsAlthoughEveryLastHeadDiffers(t *testing.T) {
	saved := newSavedLog()
	confirmed, refused := forkWithWrite(saved, "alice", "alice/key", nil), forkWithWrite(saved, "alice", "alice/key", []byte("refused"))
	refused.AppendTick(protocol.Hash{})
	state := replayUncertainHeads(t, saved, saved, 1, confirmed, confirmed, confirmed, refused) // One restart is a tolerated fault.
	if record, err := state.ReadRecord("alice/key"); err != nil || !record.Tombstone || record.Version != 2 {
		t.Errorf("the record is %+v, error %v; expected the confirmed deletion", record, err)
	}
	expectNoError(t, new(migration).resolveConflicts(state))
}

func TestUndecidableWritesStopTheMigration(t *testing.T) {
	saved := newSavedLog()
	deleted, replaced := forkWithWrite(saved, "alice", "alice/key", nil), forkWithWrite(saved, "alice", "alice/key", []byte("other"))
	revoked, replacedAndRevoked := forkWithWrite(saved, "owner", "_publishers/alice", nil), forkWithWrite(replaced, "owner", "_publishers/alice", nil)
	revoked.AppendTick(protocol.Hash{})
	revoked.AppendTick(protocol.Hash{})
	for name, state := range map[string]*replayedState{
		"two against two":         replayLastHeads(t, saved, saved, deleted, deleted, replaced, replaced),
		"one member is silent":    replayLastHeads(t, saved, saved, deleted, replaced, replaced),
		"two restored members":    replayUncertainHeads(t, saved, saved, 2, replaced, replaced, replaced, deleted),
		"revoked publisher":       replayLastHeads(t, saved, saved, replaced, replaced, revoked, revoked),
		"revocation on both":      replayLastHeads(t, saved, saved, replacedAndRevoked, replacedAndRevoked, revoked, revoked),
		"store of another branch": replayLastHeads(t, saved, replaced, deleted, deleted, deleted, replaced),
	} {
		m := &migration{Options: Options{OwnerKey: protocoltest.NewKey("owner")}}
		if conflict, _ := errors.AsType[*ConflictError](m.resolveConflicts(state)); conflict == nil || !slices.Equal(conflict.Keys, []string{"alice/key"}) {
			t.Errorf("%s: the conflict is %v; expected one of alice/key", name, conflict)
		}
		m.DeleteConflictingKeys = true
		expectNoError(t, m.resolveConflicts(state))
		if record, err := state.ReadRecord("alice/key"); err != nil || !record.Tombstone || record.Version != 3 {
			t.Errorf("%s: the record is %+v, error %v; expected a deletion above both writes", name, record, err)
		}
		loadSuccessor(t, state)
	}
}

// The third member has cosigned the first branch too, and reports the second.
func TestMigrationKeepsAConfirmedPutOfATwoAgainstTwoSplit(t *testing.T) {
	saved := newSavedLog()
	confirmed, other := forkWithWrite(saved, "alice", "alice/key", []byte("confirmed")), forkWithWrite(saved, "alice", "alice/key", []byte("other"))
	testutil.ExpectFailure(t, new(migration).resolveConflicts(replayLastHeads(t, saved, saved, confirmed, confirmed, other, other)))
}

func TestForgedWriteIsNoConflict(t *testing.T) {
	saved := newSavedLog()
	confirmed, forged := forkWithWrite(saved, "alice", "alice/key", []byte("new")), forkWithWrite(saved, "mallory", "alice/key", nil)
	expectNoError(t, new(migration).resolveConflicts(replayLastHeads(t, saved, saved, confirmed, confirmed, forged)))
}
