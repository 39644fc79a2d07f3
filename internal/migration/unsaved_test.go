package migration

import (
	"context"
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestAbandonedBranchDoesNotReplaceConfirmedDeletion(t *testing.T) {
	saved := newSavedLog()
	confirmed := forkWithWrite(saved, "alice", "alice/key", nil)
	abandoned := forkWithWrite(forkWithWrite(saved, "alice", "alice/key", []byte("second")), "alice", "alice/key", []byte("stolen"))
	abandoned = forkWithWrite(forkWithWrite(abandoned, "alice", "alice/other", []byte("first")), "alice", "alice/other", nil)
	state := replayLastHeads(t, saved, saved, confirmed, confirmed, confirmed, abandoned)
	for _, key := range []string{"alice/key", "alice/other"} {
		if record, err := state.ReadRecord(key); err != nil || record.GetVersion() != 2 || !record.Tombstone {
			t.Errorf("key %q has version %d, error %v; expected a deletion of version 2", key, record.GetVersion(), err)
		}
	}
}

func TestDeletedRegistrationHasNewOperationID(t *testing.T) {
	saved := newSavedLog()
	log := saved.Fork()
	log.Register("bob")
	state := replayLastHeads(t, saved, saved, log, log, log)
	_, err := state.deleteMissingValues(protocoltest.NewKey("owner"))
	expectNoError(t, err)
	if record, err := state.ReadRecord("_publishers/bob"); err != nil || !record.Tombstone || record.OperationID == log.Records[record.Key].OperationID {
		t.Errorf("the record is %+v, error %v; expected a deletion that no outbox recognizes", record, err)
	}
}

func TestLastHeadsWithoutEntriesMustAgreeWithStore(t *testing.T) {
	saved := newSavedLog()
	earlier := forkWithWrite(saved, "alice", "alice/key", []byte("second"))
	stored, fork := forkWithWrite(earlier, "alice", "alice/key", []byte("third")), forkWithWrite(earlier, "alice", "alice/key", nil)
	later, laterFork := forkWithWrite(stored, "alice", "alice/key", nil), forkWithWrite(fork, "alice", "alice/other", nil)
	log := &contract.LogState{Configurations: []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, Progress: protocol.Progress{Saved: saved.Checkpoint().TreeHead}}
	fetchPruned := func(logs ...*protocoltest.Log) ([]rankedBranch, error) {
		network := newNetwork(logs...)
		callUnpruned := network.Call
		network.Call = func(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
			entries, isEntries := request.(*protocol.EntriesRequest)
			if page, isPage := request.(*api.PageRequest); isPage {
				entries, isEntries = &page.EntriesRequest, true
			}
			if isEntries && entries.Start < stored.Size() {
				return protocol.Errorf(protocol.CodePruned, "the entry is not retained")
			}
			return callUnpruned(ctx, endpoint, route, request, response)
		}
		var lastHeads []memberHead
		for member, memberLog := range logs {
			lastHeads = append(lastHeads, memberHead{LastHead: protocol.LastHead{Member: uint64(member), Head: memberLog.Checkpoint().TreeHead}})
		}
		return new(migration).fetchRetained(t.Context(), network, log, lastHeads, stored.Checkpoint().TreeHead)
	}
	for _, other := range []*protocoltest.Log{fork, laterFork} {
		if _, err := fetchPruned(stored, later, other, other); !errors.Is(err, ErrNoQuorum) {
			t.Errorf("with two heads of size %d on another branch, the error is %v; expected ErrNoQuorum", other.Size(), err)
		}
	}
	branches, err := fetchPruned(earlier, stored, later)
	state := newReplayedState(newBase(t, stored), log.Progress.Saved)
	expectNoError(t, errors.Join(err, state.replayUnsaved(branches)))
	if record, err := state.ReadRecord("alice/key"); err != nil || !record.Tombstone || record.Version != 4 {
		t.Errorf("the record is %+v, error %v; expected the deletion beyond the store", record, err)
	}
}
