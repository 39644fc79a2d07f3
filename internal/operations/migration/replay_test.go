package migration

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/directory/follow"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func expectNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newBase returns a mirror whose audited state is all of log.
func newBase(t *testing.T, log *protocoltest.Log) *mirror.Mirror {
	base, err := mirror.Open(mirror.Options{Path: t.TempDir()}, log.LogDescriptor)
	expectNoError(t, err)
	t.Cleanup(func() { _ = base.Close() })
	response := listEntries(log, 0)
	for _, write := range follow.DecodeWrites(response.Entries) {
		response.Values = append(response.Values, log.Values[write.ValueHash])
	}
	_, err = base.Store.Replay(&response, directory.Commit{})
	expectNoError(t, err)
	return base
}

func listEntries(log *protocoltest.Log, start uint64) protocol.EntriesResponse {
	return protocol.EntriesResponse{Checkpoint: log.Checkpoint(), Entries: log.Entries[start:], Proof: log.Prove(log.Size(), start)}
}

func newAggregator(log *protocoltest.Log) follow.Source {
	return func(_ string, request, response wire.Message) error {
		*response.(*protocol.EntriesResponse) = listEntries(log, request.(*protocol.EntriesRequest).Start)
		return nil
	}
}

func TestReplaySkipsInvalidWritesAndYieldsLoadableState(t *testing.T) {
	log := protocoltest.NewLog()
	log.Register("alice")
	log.AppendWrite(log.NewWrite("owner", "key", []byte("compromised")))
	base := newBase(t, log)

	log.AppendWrite(log.NewWrite("alice", "alice/valid", []byte{}))
	afterRevocation := log.NewWrite("alice", "alice/late", []byte{})
	log.AppendWrite(log.NewWrite("owner", "_publishers/alice", nil))
	log.AppendWrite(afterRevocation)
	forged := log.NewWrite("owner", "forged", []byte{})
	forged.Signature[0]++
	log.AppendWrite(forged)
	log.AppendBytes([]byte("malformed"))
	log.AppendWrite(log.NewWrite("owner", "key", []byte("withheld")))

	state := newReplayedState(base)
	page, err := follow.NewPage(2, listEntries(log, 2))
	expectNoError(t, err)
	expectNoError(t, state.replayPage(page, false))
	keys, err := state.deleteMissingValues(protocoltest.NewKey("owner"))
	var outcomes []Outcome
	for _, write := range state.laterWrites {
		outcomes = append(outcomes, write.Outcome)
	}
	expected := []Outcome{OutcomeReplayed, OutcomeReplayed, OutcomeInvalid, OutcomeInvalid, OutcomeValueMissing}
	if err != nil || !slices.Equal(outcomes, expected) || !slices.Equal(keys, []string{"key"}) {
		t.Fatalf("outcomes are %q and deleted keys %q, error %v; expected %q", outcomes, keys, err, expected)
	}

	successor := loadSuccessor(t, state)
	for key, version := range map[string]uint64{"alice/valid": 1, "_publishers/alice": 2, "alice/late": 0, "forged": 0, "key": 3} {
		var lookup directory.Lookup
		if err := successor.Read(key, &lookup); err != nil || lookup.Proof.Record.GetVersion() != version || len(lookup.Value) > 0 {
			t.Errorf("key %q has record %+v and value %q, error %v; expected version %d without a value", key, lookup.Proof.Record, lookup.Value, err, version)
		}
	}
}

func loadSuccessor(t *testing.T, state *replayedState) *directory.Store {
	descriptor, path := state.base.Log.LogDescriptor, filepath.Join(t.TempDir(), "initial-state.bin")
	file, err := os.Create(path)
	expectNoError(t, err)
	descriptor.Generation++
	descriptor.InitialStateRoot, err = state.computeRoot()
	expectNoError(t, errors.Join(err, state.writeInitialState(directory.NewInitialStateWriter(file, true)), file.Close()))
	store, err := mirror.OpenStore(t.TempDir(), protocol.NewLog(descriptor, nil))
	expectNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	expectNoError(t, store.LoadInitialState(path))
	return store
}

func TestSavedEntriesMustMatchSavedHead(t *testing.T) {
	log := protocoltest.NewLog()
	log.Register("alice")
	base, withoutRevocation := newBase(t, log), log.Fork()
	log.AppendWrite(log.NewWrite("owner", "_publishers/alice", nil))
	withoutRevocation.AppendTick(protocol.Hash{})
	saved := log.Checkpoint().TreeHead
	log.AppendWrite(log.NewWrite("owner", "unsaved", nil))

	if err := newReplayedState(base).replaySaved(saved, newAggregator(withoutRevocation)); err == nil || !strings.Contains(err.Error(), "the saved head has") {
		t.Errorf("entries of another branch returned %v", err)
	}
	state := newReplayedState(base)
	if err := state.replaySaved(saved, newAggregator(log)); err != nil || len(state.changed) != 1 || !state.changed["_publishers/alice"].Tombstone {
		t.Errorf("changed records are %v, error %v; expected only the revocation", state.changed, err)
	}
}
