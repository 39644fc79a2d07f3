package migration

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newListingNetwork returns four aggregators that have pruned their entries. Each lists the key of its index in keys, or is unreachable without one.
func newListingNetwork(log *protocoltest.Log, keys ...string) *follow.Network {
	aggregators := protocoltest.NewGenesis(1).Log.AggregatorGroups[0]
	return &follow.Network{
		ListSources: func() (servers, peers []protocol.Endpoint) { return nil, aggregators },
		Call: func(_ context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
			index := slices.Index(aggregators, endpoint)
			if index >= len(keys) {
				return context.DeadlineExceeded
			} else if route != protocol.RouteRecords {
				return protocol.Errorf(protocol.CodePruned, "the entry is not retained")
			}
			if record := log.Records[keys[index]]; protocol.HashKey(record.Key).String() > request.(*protocol.RecordsRequest).After.String() {
				response.(*protocol.RecordsResponse).Records = []protocol.WriteWithValue{{Write: *record, Value: log.Values[record.ValueHash]}}
			}
			return nil
		},
	}
}

func TestValueIsDeletedOnlyAfterAQuorumLacksIt(t *testing.T) {
	log, path := protocoltest.NewLog(), t.TempDir()
	for _, key := range []string{"first", "second", "third", "lost"} {
		log.AppendWrite(log.NewWrite("owner", key, []byte(key)))
	}
	m := &migration{Options: Options{OwnerKey: protocoltest.NewKey("owner"), DeleteMissingValues: true}}
	m.configurations = []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}
	openState := func() *replayedState {
		base, err := mirror.Open(mirror.Options{Path: path}, log.LogDescriptor)
		expectNoError(t, err)
		state := newReplayedState(base, log.Checkpoint().TreeHead)
		expectNoError(t, state.replaySaved(t.Context(), newNetwork(log)))
		return state
	}
	state := openState()
	if err := m.completeValues(t.Context(), newListingNetwork(log, "first", "second"), state); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("with two aggregators that time out, the error is %v; expected ErrNoQuorum", err)
	}
	expectNoError(t, state.base.Close())

	// The rerun has kept the first two values, which no node lists any more.
	state = openState()
	defer state.base.Close()
	expectNoError(t, m.completeValues(t.Context(), newListingNetwork(log, "third", "third", "third", "third"), state))
	for key, written := range log.Records {
		if record, err := state.ReadRecord(key); err != nil || record.Tombstone != (key == "lost") || record.Tombstone == (record.OperationID == written.OperationID) {
			t.Errorf("key %q has record %+v, error %v; expected only the lost value's deletion, with a new operation ID", key, record, err)
		}
	}
	loadSuccessor(t, state)
}

func TestOnlyAnUnconfirmedPutWithoutItsValueIsDropped(t *testing.T) {
	log := newSavedLog()
	base := newBase(t, log)
	log.AppendWrite(log.NewWrite("owner", "overwritten", []byte("confirmed")))
	confirmedSize := log.Size()
	for _, key := range []string{"overwritten", "later"} {
		log.AppendWrite(log.NewWrite("owner", key, []byte(key)))
	}
	delete(log.Values, log.Records["overwritten"].ValueHash)
	page, err := follow.NewPage(base.GetHead().Size, listEntries(log, base.GetHead().Size))
	expectNoError(t, err)
	m := &migration{Options: Options{OwnerKey: protocoltest.NewKey("owner"), WithoutAggregators: true}}
	for _, preferredSize := range []uint64{confirmedSize, log.Size()} {
		state, err := replayWithValues(t.Context(), newNetwork(log), newReplayedState(base, base.GetHead()), []rankedBranch{{branch{page}, preferredSize}})
		expectNoError(t, err)
		if err = m.completeValues(t.Context(), newNetwork(log), state); preferredSize > confirmedSize {
			if !errors.As(err, new(*MissingValuesError)) {
				t.Errorf("the error for a write that may have been confirmed is %v; expected a MissingValuesError", err)
			}
			continue
		}
		expectNoError(t, err)
		for _, key := range []string{"overwritten", "later"} {
			if record, err := state.ReadRecord(key); err != nil || record.GetVersion() != 1 {
				t.Errorf("key %q has record %+v, error %v; expected version 1", key, record, err)
			}
		}
		if dropped := state.laterWrites[1]; dropped.Outcome != OutcomeDropped || dropped.Version != 2 {
			t.Errorf("the later writes are %+v; expected that version 2 is dropped", state.laterWrites)
		}
		loadSuccessor(t, state)
	}
}
