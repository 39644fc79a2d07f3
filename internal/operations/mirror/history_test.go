package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func auditValues(t *testing.T, m *Mirror, log *protocoltest.Log, values ...string) {
	t.Helper()
	appendValues(log, "key", values...)
	expectNoError(t, errors.Join(fetchLog(m, log), m.applyAudited(t.Context(), new(Remote), newLogState(log, log.Size()))))
}

// expectHistory compares the items of "key", each as its generation and version with its flags.
func expectHistory(t *testing.T, m *Mirror, expected ...string) {
	t.Helper()
	items, err := m.ReadHistory("key")
	var actual []string
	for _, item := range items {
		text := fmt.Sprintf("%d/%d", item.Generation, item.Entry.Write.Version)
		if item.IsFromState {
			text += " state"
		} else if item.IsUnaudited {
			text += " unaudited"
		}
		if item.MissingCount > 0 {
			text += fmt.Sprint(" missing ", item.MissingCount)
		}
		actual = append(actual, text)
	}
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("the history is %q with error %v; expected %q", actual, err, expected)
	}
}

func TestHistoryOutlastsPruningAndACrashBeforeTheReplay(t *testing.T) {
	log, options := protocoltest.NewLog(), Options{Path: t.TempDir(), RetainedEntries: 1}
	m := openMirror(t, options)
	expectHistory(t, m)
	auditValues(t, m, log, "1", "2")
	appendValues(log, "other", "1")
	appendValues(log, "key", "3", "4")
	expectNoError(t, errors.Join(fetchLog(m, log), m.archiveAudited(log.Size()-2), m.Close()))
	m = openMirror(t, options)
	expectHistory(t, m, "0/4 unaudited", "0/3", "0/2", "0/1")
	auditValues(t, m, log, "5")
	expectHistory(t, m, "0/5", "0/4", "0/3", "0/2", "0/1")
}

func TestHistoryNamesTheVersionsThatAListingSkipped(t *testing.T) {
	log := protocoltest.NewLog()
	m := openMirror(t, Options{Path: t.TempDir()})
	auditValues(t, m, log, "1")
	auditValues(t, m, log, "2")
	appendValues(log, "key", "3", "4", "5")
	state := newLogState(log, 0)
	remote := newRemote(state)
	remote.call = func(_ context.Context, _ protocol.Endpoint, route string, request, response wire.Message) error {
		return newSource(log, nil)(route, request, response)
	}
	expectNoError(t, newFetcher(m, remote).loadListing(t.Context(), state))
	for value := range 3 {
		auditValues(t, m, log, fmt.Sprint(value))
	}
	expectHistory(t, m, "0/8", "0/7", "0/6", "0/5 state missing 2", "0/2", "0/1")
}

func TestHistoryContinuesInASuccessor(t *testing.T) {
	for heldCount, expected := range [][]string{
		{"1/4 state missing 2", "0/1"},
		{"1/4 state missing 2", "0/2 unaudited", "0/1"},
		{"1/4 state missing 2", "0/3 unaudited", "0/2 unaudited", "0/1"},
		{"0/4 unaudited", "0/3 unaudited", "0/2 unaudited", "0/1"},
	} {
		log, options := protocoltest.NewLog(), Options{Path: t.TempDir()}
		m := openMirror(t, options)
		auditValues(t, m, log, "1")
		for count := range 3 {
			if appendValues(log, "key", fmt.Sprint(count)); count < heldCount {
				expectNoError(t, fetchLog(m, log))
			}
		}
		overlay, descriptor := m.NewOverlay(), log.LogDescriptor
		record := log.Records["key"]
		expectNoError(t, errors.Join(overlay.SetRecord(record), m.AddValues([]protocol.WriteWithValue{{Write: *record, Value: []byte("2")}})))
		root, err := overlay.ComputeRoot()
		expectNoError(t, err)
		descriptor.Generation, descriptor.InitialStateRoot = 1, root
		store, err := overlay.CreateSuccessor(descriptor)
		expectNoError(t, err)
		expectNoError(t, errors.Join(store.Close(), m.Close()))
		successor, err := Open(options, descriptor)
		expectNoError(t, err)
		expectHistory(t, successor, expected...)
		expectNoError(t, successor.deletePredecessors())
		expectHistory(t, successor, expected...)
		expectNoError(t, successor.Close())
	}
}

func TestHistoryOmitsAForgedEntry(t *testing.T) {
	log := protocoltest.NewLog()
	m := openMirror(t, Options{Path: t.TempDir()})
	auditValues(t, m, log, "1")
	forged := log.NewWrite("owner", "key", []byte("forged"))
	forged.Signature[0]++
	log.AppendWrite(forged)
	expectNoError(t, fetchLog(m, log))
	expectHistory(t, m, "0/1")
}

func TestDamagedHistoryNeverLooksComplete(t *testing.T) {
	log := protocoltest.NewLog()
	m, fork := openMirror(t, Options{Path: t.TempDir()}), log.Fork()
	for value := range 3 {
		auditValues(t, m, log, fmt.Sprint(value))
	}
	for _, index := range []uint64{2, 4} {
		expectNoError(t, m.archive.store.Apply(effect.Write{Key: makeKeyPrefix("key", 0) + encodeNumber(index) + kindEntry}))
	}
	expectHistory(t, m, "0/3 state missing 1", "0/1")

	appendValues(fork, "key", "forked")
	forked, err := follow.NewPage(0, listEntries(fork, 0))
	expectNoError(t, err)
	for _, content := range [][]byte{wire.Encode(&storedPage{0, forked.EntriesResponse}), nil} {
		expectNoError(t, m.archive.store.Apply(effect.Write{Key: pageRowPrefix + encodeNumber(0) + encodeNumber(2), Value: content}))
		if items, err := m.ReadHistory("key"); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("a page of %d bytes gave %d items and error %v", len(content), len(items), err)
		}
	}
}

func TestMirrorWithoutHistoryArchivesNoEntry(t *testing.T) {
	m := openMirror(t, Options{Path: t.TempDir(), OmitsHistory: true})
	auditValues(t, m, protocoltest.NewLog(), "1", "2")
	expectHistory(t, m, "0/2 state missing 1")
}
