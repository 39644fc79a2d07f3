package directory

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func proposeEntries(log *protocoltest.Log, start uint64, checkpoint protocol.Checkpoint) *api.Page {
	return &api.Page{
		EntriesResponse: protocol.EntriesResponse{Checkpoint: checkpoint, Entries: log.Entries[start:], Proof: log.Prove(log.Size(), start)},
		Proposal:        new(log.SignProposal(log.Checkpoint().TreeHead, protocoltest.NewKey("server"))),
	}
}

func TestProposedEntriesAreServedOnlyOnRequestUntilTheirCheckpoint(t *testing.T) {
	log := protocoltest.NewLog()
	options := Options{Path: "log", FileSystem: vfs.NewMem(), Log: log.Log, MayLackValues: true}
	store, err := Open(options)
	testutil.RequireNoError(t, err)
	first, second := log.AppendTick(protocol.Hash{}), log.AppendTick(protocol.Hash{})
	_, err = store.ReplayPage(proposeEntries(log, 0, first), Commit{Sync: true})
	testutil.RequireNoError(t, errors.Join(err, store.Close()))
	store, err = Open(options)
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, store.Close()) }()
	expectPage := func(acceptsProposal bool, checkpoint protocol.Checkpoint, entryCount int) {
		t.Helper()
		page, err := store.AnswerPage(&api.PageRequest{EntriesRequest: protocol.EntriesRequest{Start: 1}, AcceptsProposal: acceptsProposal}, protocol.Checkpoint{}, protocol.Proposal{})
		if err != nil || page.VerifySignature(log.Log) != nil || page.Checkpoint != checkpoint || len(page.Entries) != entryCount {
			t.Fatalf("page is %+v with error %v; expected %d entries and a checkpoint of size %d", page, err, entryCount, checkpoint.Size)
		}
	}
	expectPage(false, first, 0)
	expectPage(true, first, 1)
	if err := store.AddCheckpoint(protocol.Checkpoint{TreeHead: second.TreeHead, Signature: store.GetStatus().Proposal.Signature}); !errors.Is(err, ErrWrongData) {
		t.Errorf("a proposal as a checkpoint has error %v; expected ErrWrongData", err)
	}
	testutil.RequireNoError(t, store.AddCheckpoint(second))
	expectPage(false, second, 1)

	log.AppendBytes([]byte("malformed"))
	invalid, err := store.ReplayPage(proposeEntries(log, 2, second), Commit{})
	if err != nil || invalid == nil || log.VerifyEvidence(&protocol.Evidence{InvalidEntry: invalid}) != nil {
		t.Errorf("a malformed entry under a proposal gives evidence %v and error %v", invalid, err)
	}
}

func TestProposalCannotLeaveTheStoredCheckpoint(t *testing.T) {
	log := protocoltest.NewLog()
	store, err := Open(Options{Path: "log", FileSystem: vfs.NewMem(), Log: log.Log, MayLackValues: true})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, store.Close()) }()
	log.AppendTick(protocol.Hash{})
	other := log.Fork()
	other.AppendTick(protocol.Hash{1})
	checkpoint := log.AppendTick(protocol.Hash{})
	log.AppendTick(protocol.Hash{})
	_, err = store.Replay(&protocol.EntriesResponse{Checkpoint: checkpoint, Entries: log.Entries[:1], Proof: log.Prove(2, 1)}, Commit{})
	testutil.RequireNoError(t, err)
	if _, err := store.ReplayPage(proposeEntries(other, 1, protocol.Checkpoint{}), Commit{}); !errors.Is(err, ErrWrongData) {
		t.Errorf("a proposal on another branch has error %v; expected ErrWrongData", err)
	}
	if _, err := store.ReplayPage(proposeEntries(log, 1, protocol.Checkpoint{}), Commit{}); err != nil || store.GetStatus().Checkpoint != checkpoint {
		t.Errorf("an extension has error %v and leaves checkpoint %v", err, store.GetStatus().Checkpoint)
	}
}
