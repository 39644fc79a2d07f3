package migration

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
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
	_, err = base.Store.Replay(&response, directory.Commit{})
	expectNoError(t, err)
	return base
}

func listEntries(log *protocoltest.Log, start uint64) protocol.EntriesResponse {
	response := protocol.EntriesResponse{Checkpoint: log.Checkpoint(), Entries: log.Entries[min(start, log.Size()):], Proof: log.Prove(log.Size(), start)}
	for _, write := range follow.DecodeWrites(response.Entries) {
		response.Values = append(response.Values, log.Values[cmp.Or(write, new(protocol.Write)).ValueHash])
	}
	return response
}

// newNetwork returns one aggregator for each of logs, and no server.
func newNetwork(logs ...*protocoltest.Log) *follow.Network {
	aggregators := protocoltest.NewGenesis(1).Log.AggregatorGroups[0][:len(logs)]
	return &follow.Network{
		ListSources: func() (servers, peers []protocol.Endpoint) { return nil, aggregators },
		Call: func(_ context.Context, endpoint protocol.Endpoint, _ string, request, response wire.Message) error {
			log := logs[slices.Index(aggregators, endpoint)]
			if proof, isProof := request.(*protocol.ProofRequest); isProof {
				response.(*protocol.ProofResponse).Proof = log.Prove(min(proof.Size, log.Size()), proof.Positions...)
			} else if page, isPage := request.(*api.PageRequest); isPage {
				response.(*api.Page).EntriesResponse = listEntries(log, page.Start)
			} else if entries, isEntries := request.(*protocol.EntriesRequest); isEntries { // A listing is empty.
				*response.(*protocol.EntriesResponse) = listEntries(log, entries.Start)
			}
			return nil
		},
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

	state := newReplayedState(base, base.GetHead())
	page, err := follow.NewPage(2, listEntries(log, 2))
	expectNoError(t, err)
	expectNoError(t, state.replayPage(page))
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
	descriptor.InitialStateRoot, err = state.ComputeRoot()
	expectNoError(t, errors.Join(err, writeInitialState(state.VisitRecords, directory.NewInitialStateWriter(file, true)), file.Close()))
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

	if newReplayedState(base, saved).replaySaved(t.Context(), newNetwork(withoutRevocation)) == nil {
		t.Error("entries of another branch were accepted as saved")
	}
	state := newReplayedState(base, saved)
	if err := state.replaySaved(t.Context(), newNetwork(withoutRevocation, log)); err != nil || len(state.laterWrites) != 1 || state.laterWrites[0].Key != "_publishers/alice" {
		t.Errorf("later writes are %+v, error %v; expected only the revocation", state.laterWrites, err)
	}
}

func TestEveryBranchThatMayBeConfirmedIsIncluded(t *testing.T) {
	confirmed := protocoltest.NewLog()
	confirmed.Register("alice")
	base, baseWithoutValues, saved := newBase(t, confirmed), newBase(t, confirmed), confirmed.Checkpoint().TreeHead
	appendValue := func(log *protocoltest.Log, key, value string) {
		log.AppendWrite(log.NewWrite("owner", key, []byte(value)))
	}
	appendValue(confirmed, "common", "common")
	other, unserved := confirmed.Fork(), confirmed.Fork()
	appendValue(confirmed, "contended", "confirmed")
	appendValue(other, "contended", "other")
	appendValue(other, "other", "other")
	appendValue(unserved, "unserved", "unserved")
	var lastHeads []memberHead
	for member, log := range []*protocoltest.Log{unserved, other, confirmed, confirmed} {
		lastHeads = append(lastHeads, memberHead{LastHead: protocol.LastHead{Member: uint64(member), Head: log.Checkpoint().TreeHead}})
	}
	m, network := new(migration), newNetwork(other, confirmed)
	log := &contract.LogState{Configurations: []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, Progress: protocol.Progress{Saved: saved}}
	if _, err := m.fetchConfirmed(t.Context(), network, log, lastHeads[:3]); !errors.Is(err, ErrNoQuorum) {
		t.Fatalf("error is %v; expected no quorum from a head whose entries no node serves", err)
	}
	branches, err := m.fetchConfirmed(t.Context(), network, log, lastHeads)
	state := newReplayedState(base, saved)
	expectNoError(t, errors.Join(err, state.replayUnsaved(branches), m.completeValues(t.Context(), network, state)))
	successor := loadSuccessor(t, state)
	for key, expected := range map[string]string{"common": "common", "contended": "confirmed", "other": "other"} {
		var lookup directory.Lookup
		if err := successor.Read(key, &lookup); err != nil || string(lookup.Value) != expected {
			t.Errorf("key %q has value %q, error %v; expected %q", key, lookup.Value, err, expected)
		}
	}
	if writes := state.laterWrites; len(writes) != 4 || writes[2].Outcome != OutcomeInvalid {
		t.Errorf("later writes are %+v; expected each once, with the conflict", writes)
	}

	delete(confirmed.Values, protocol.HashBytes([]byte("confirmed")))
	m.OwnerKey, state = protocoltest.NewKey("owner"), newReplayedState(baseWithoutValues, saved)
	expectNoError(t, state.replayUnsaved(branches))
	if missing, _ := errors.AsType[*MissingValuesError](m.completeValues(t.Context(), network, state)); missing == nil || !slices.Equal(missing.Keys, []string{"contended"}) {
		t.Errorf("missing values are %v; expected that of the confirmed write", missing)
	}
}
