package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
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

func appendValues(log *protocoltest.Log, key string, values ...string) {
	for _, value := range values {
		log.AppendWrite(log.NewWrite("owner", key, []byte(value)))
	}
	log.AppendTick(protocol.Hash{})
}

func listEntries(log *protocoltest.Log, start uint64) protocol.EntriesResponse {
	response := protocol.EntriesResponse{Checkpoint: log.Checkpoint(), Entries: log.Entries[start:], Proof: log.Prove(log.Size(), start)}
	for _, write := range follow.DecodeWrites(response.Entries) {
		if response.Values = append(response.Values, nil); write != nil {
			response.Values[len(response.Values)-1] = log.Values[write.ValueHash]
		}
	}
	return response
}

// newSource serves log, and passes each response through edit.
func newSource(log *protocoltest.Log, edit func(wire.Message)) follow.Source {
	return func(_ string, request, response wire.Message) error {
		switch request := request.(type) {
		case *protocol.EntriesRequest:
			*response.(*protocol.EntriesResponse) = listEntries(log, request.Start)
		case *protocol.ProofRequest:
			*response.(*protocol.ProofResponse) = protocol.ProofResponse{Checkpoint: log.Checkpoint(), Proof: log.Prove(log.Size(), request.Positions...)}
		case *protocol.RecordsRequest:
			page := response.(*protocol.RecordsResponse)
			for _, record := range log.Records {
				if hash := protocol.HashKey(record.Key); hash.String() > request.After.String() {
					page.Records = append(page.Records, protocol.WriteWithValue{Write: *record, Value: log.Values[record.ValueHash]})
				}
			}
			slices.SortFunc(page.Records, func(left, right protocol.WriteWithValue) int {
				return strings.Compare(protocol.HashKey(left.Write.Key).String(), protocol.HashKey(right.Write.Key).String())
			})
		}
		if edit != nil {
			edit(response)
		}
		return nil
	}
}

func openMirror(t *testing.T, options Options) *Mirror {
	m, err := Open(options, protocoltest.NewLog().LogDescriptor)
	expectNoError(t, err)
	t.Cleanup(func() { _ = m.Close() })
	return m
}

func fetchLog(m *Mirror, log *protocoltest.Log) error {
	_, err := m.fetchPage(newSource(log, nil))
	return err
}

func newLogState(log *protocoltest.Log, consistentSize uint64) *contract.LogState {
	configuration := protocoltest.NewGenesis(1).Log
	configuration.Servers, configuration.AggregatorGroups[0] = configuration.Servers[:1], nil
	return &contract.LogState{
		ID: log.ID, Configurations: []protocol.LogConfiguration{configuration},
		Progress: protocol.Progress{Saved: log.Checkpoint().TreeHead, ConsistentSize: consistentSize},
	}
}

func listValues(t *testing.T, m *Mirror) (values []string) {
	expectNoError(t, m.VisitValues(func(_ protocol.Hash, value []byte) error { values = append(values, string(value)); return nil }))
	return values
}

func TestStoreStopsAtConsistentSizeAcrossRestarts(t *testing.T) {
	log, options := protocoltest.NewLog(), Options{Path: t.TempDir(), RetainedEntries: 1}
	appendValues(log, "key", "1", "2", "3", "4")
	m := openMirror(t, options)
	expectNoError(t, fetchLog(m, log))
	for size := uint64(1); size <= 4; size++ {
		expectNoError(t, errors.Join(m.applyAudited(t.Context(), new(Remote), newLogState(log, size)), m.Close()))
		m = openMirror(t, options)
		var lookup directory.Lookup
		if err := m.Store.Read("key", &lookup); err != nil || string(lookup.Value) != fmt.Sprint(size) || m.GetHead() != log.Checkpoint().TreeHead {
			t.Fatalf("at consistent size %d the value is %q and the mirror has size %d; error %v", size, lookup.Value, m.GetHead().Size, err)
		}
	}
	expectNoError(t, m.applyAudited(t.Context(), new(Remote), newLogState(log, log.Size())))
	if files, _ := os.ReadDir(m.pending.path); len(files) > 0 || m.pending.byteCount != 0 || m.Store.GetStatus().FirstIndex != log.Size()-1 {
		t.Fatalf("%d files and %d bytes are pending, and the first entry is %d", len(files), m.pending.byteCount, m.Store.GetStatus().FirstIndex)
	}
}

func TestForkNeverReachesStoreAndKeepsItsValues(t *testing.T) {
	log, options := protocoltest.NewLog(), Options{Path: t.TempDir()}
	appendValues(log, "key", "common")
	fork := log.Fork()
	appendValues(fork, "key", "forked")
	appendValues(log, "key", "saved")
	m := openMirror(t, options)
	expectNoError(t, fetchLog(m, fork))
	if err := m.applyAudited(t.Context(), new(Remote), newLogState(log, log.Size())); !errors.Is(err, errAbandoned) || m.GetHead().Size != 0 {
		t.Fatalf("applyAudited returned %v at size %d; expected the branch to be abandoned", err, m.GetHead().Size)
	}
	expectNoError(t, m.Close())
	m = openMirror(t, options)
	if values := listValues(t, m); m.GetHead().Size != 0 || !slices.Equal(values, []string{"common", "forked"}) {
		t.Fatalf("after a restart the mirror has size %d and values %q", m.GetHead().Size, values)
	}
	expectNoError(t, errors.Join(fetchLog(m, log), m.applyAudited(t.Context(), new(Remote), newLogState(log, log.Size()))))
	appendValues(fork, "key", "longer")
	if err := fetchLog(m, fork); !follow.IsSourceError(err) || m.GetHead() != log.Checkpoint().TreeHead || len(listValues(t, m)) > 0 {
		t.Fatalf("a page of the fork returned %v and left size %d", err, m.GetHead().Size)
	}
}

func TestFetchStopsAtWrongValueAndAtBound(t *testing.T) {
	log := protocoltest.NewLog()
	appendValues(log, "key", "1", "2", "3")
	m := openMirror(t, Options{Path: t.TempDir(), MaxPendingBytes: 2 * fileOverheadBytes})
	log.Values[protocol.HashBytes([]byte("2"))] = []byte("forged")
	expectNoError(t, fetchLog(m, log))
	if err := fetchLog(m, log); !follow.IsSourceError(err) || !slices.Equal(listValues(t, m), []string{"1"}) {
		t.Fatalf("error is %v and the values are %q; expected only the first", err, listValues(t, m))
	}
	log.Values[protocol.HashBytes([]byte("2"))] = []byte("2")
	expectNoError(t, fetchLog(m, log))
	appendValues(log, "key", "4")
	if err := fetchLog(m, log); err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Fatalf("error is %v; expected the bound on pending bytes", err)
	}
}

func TestListingMustBeCompleteAndSaved(t *testing.T) {
	log := protocoltest.NewLog()
	appendValues(log, "a", "old")
	old, fork := log.Fork(), log.Fork()
	appendValues(log, "b", "saved")
	appendValues(fork, "b", "forked")
	editRecords := func(edit func(*protocol.RecordsResponse)) follow.Source {
		isEdited := false
		return newSource(log, func(response wire.Message) {
			if page, isRecords := response.(*protocol.RecordsResponse); isRecords && !isEdited {
				edit(page)
				isEdited = true
			}
		})
	}
	state := newLogState(log, 0)
	remote := newRemote(state)
	for expected, source := range map[string]follow.Source{
		"":                     newSource(log, nil),
		"at least the saved":   newSource(old, nil),
		"not on the saved log": newSource(fork, nil),
		"hash to state root":   editRecords(func(page *protocol.RecordsResponse) { page.Records = page.Records[1:] }),
		"does not match":       editRecords(func(page *protocol.RecordsResponse) { page.Records[0].Value = []byte("forged") }),
		"invalid signature":    editRecords(func(page *protocol.RecordsResponse) { page.Records[0].Write.Signature[0]++ }),
	} {
		store := openMirror(t, Options{Path: t.TempDir()}).Store
		remote.call = func(_ context.Context, _ protocol.Endpoint, route string, request, response wire.Message) error {
			return source(route, request, response)
		}
		err := remote.LoadListing(t.Context(), state, store, nil)
		if isValid := expected == ""; (err == nil) != isValid || (store.GetStatus().KeyCount == 2) != isValid || !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v and the store has %d keys; expected %q", err, store.GetStatus().KeyCount, expected)
		}
	}
}

func FuzzDecodePage(f *testing.F) {
	log := protocoltest.NewLog()
	appendValues(log, "key", "1", "2", "3")
	f.Add(wire.Encode(&storedPage{1, listEntries(log, 1)}))
	f.Fuzz(func(t *testing.T, content []byte) {
		if page, err := decodePage(content); err == nil && len(page.Entries) > 1 {
			if slice, err := page.Slice(page.Start.Size+1, page.End.Size); err != nil || slice.End != page.End {
				t.Fatalf("slice of a valid page is %+v, error %v", slice, err)
			}
		}
	})
}
