package directory

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// growLog appends writes and then about tickCount ticks.
func (f *fixture) growLog(tickCount int) {
	f.appendBatches(20)
	f.appendTicks(len(f.entries) + tickCount + f.random.IntN(TileWidth))
}

func importSnapshot(t testing.TB, source, target *Store) (byteCount int) {
	t.Helper()
	stream := exportSnapshot(t, source, func() {})
	testutil.RequireNoError(t, target.Import(bytes.NewReader(stream), nil))
	return len(stream)
}

func copyHistoryPage(t testing.TB, source, target *Store) error {
	return target.Backfill(func(request *HistoryRequest) (*HistoryPage, error) {
		page, err := source.AnswerHistory(copyMessage(t, request))
		if err != nil {
			return nil, err
		}
		return copyMessage(t, page), nil
	})
}

// backfillStores closes the gaps of all stores, from each other alone.
func backfillStores(t *testing.T, stores ...*Store) {
	t.Helper()
	for hasProgressed := true; hasProgressed; {
		hasProgressed = false
		for _, target := range stores {
			for _, source := range stores {
				before := target.GetStatus().MissingCount
				if err := copyHistoryPage(t, source, target); err != nil {
					requireCode(t, err, protocol.CodePruned)
				}
				hasProgressed = hasProgressed || target.GetStatus().MissingCount < before
			}
		}
	}
	for index, store := range stores {
		if count := store.GetStatus().MissingCount; count > 0 {
			t.Fatalf("store %d lacks %d entries", index, count)
		}
	}
}

// checkHistory compares every hash, and every retained entry with its value and links, with those of the fixture's store.
func (f *fixture) checkHistory(store *Store) {
	f.t.Helper()
	f.checkRecords(store)
	for index := range f.entries {
		if leaf, err := store.ReadNode(protocol.NodeID{Index: uint64(index)}); err != nil || leaf != f.entries[index].LeafHash() {
			f.t.Fatalf("leaf %d is %s, error %v; expected %s", index, leaf, err, f.entries[index].LeafHash())
		}
	}
	for start := store.GetStatus().FirstIndex; start < store.Size(); {
		request := &protocol.EntriesRequest{Start: start, WithValues: true}
		page, err := store.AnswerEntries(request, signHead(store))
		testutil.RequireNoError(f.t, err)
		if expected, err := f.store.AnswerEntries(request, signHead(store)); err != nil || !reflect.DeepEqual(page, expected) {
			f.t.Fatalf("the page from index %d differs from the source's; error %v", start, err)
		}
		for range page.Entries {
			if write := f.entries[start].Write; write != nil {
				if found, err := store.FindWrite(write.Key, write.Version); err != nil || found.Index != start {
					f.t.Fatalf("key %q version %d is at index %d, error %v; expected %d", write.Key, write.Version, found.Index, err, start)
				}
			}
			start++
		}
	}
}

func TestSnapshotSizeDoesNotDependOnHistory(t *testing.T) {
	f := newFixture(t, 41)
	f.growLog(2 * snapshotTailEntries)
	shortBytes := importSnapshot(t, f.store, openFollower(t, false))
	f.appendTicks(TileWidth*TileWidth + 2*snapshotTailEntries)
	target := openFollower(t, false)
	const maxTileBytes = 2 * TileWidth * len(protocol.Hash{})
	if longBytes := importSnapshot(t, f.store, target); longBytes > shortBytes+maxTileBytes+snapshotTailEntries*2 {
		t.Fatalf("the snapshot grew from %d to %d bytes with the log", shortBytes, longBytes)
	}
	f.checkRecords(target)
	_, err := target.HeadAt(5)
	requireCode(t, err, protocol.CodeUnavailable)
	_, err = target.ReadEntry(5)
	requireCode(t, err, protocol.CodeUnavailable)

	testutil.RequireNoError(t, copyHistoryPage(t, f.store, target))
	target = reopenStore(t, target)
	backfillStores(t, f.store, target)
	f.checkHistory(reopenStore(t, target))
}

// In each round one replica misses the new entries and imports a snapshot, before any backfill has finished.
func TestReplicasThatLagInTurnLoseNoHistory(t *testing.T) {
	for seed := range uint64(3) {
		f, random := newFixture(t, seed), rand.New(rand.NewPCG(seed, 1))
		replicas := []*Store{openFollower(t, false), openFollower(t, false), openFollower(t, false)}
		for round := range 6 {
			f.growLog([]int{0, snapshotTailEntries, 2 * snapshotTailEntries}[random.IntN(3)])
			lagging := round % len(replicas)
			for index, replica := range replicas {
				if index != lagging {
					replayAll(t, f.store, replica)
				}
			}
			importSnapshot(t, replicas[(lagging+1)%len(replicas)], replicas[lagging])
			if random.IntN(2) == 0 {
				replicas[lagging] = reopenStore(t, replicas[lagging])
			}
			f.checkRecords(replicas[lagging])
		}
		backfillStores(t, replicas...)
		for _, replica := range replicas {
			if first := replica.GetStatus().FirstIndex; first != 0 {
				t.Fatalf("seed %d: first retained entry is %d; expected 0", seed, first)
			}
			f.checkHistory(replica)
		}
	}
}

func TestBackfillCopiesHashesOfPrunedEntries(t *testing.T) {
	f, target := newFixture(t, 42), openFollower(t, false)
	f.growLog(100)
	f.growLog(snapshotTailEntries)
	prunedIndex := f.store.Size() - 7
	f.growLog(2 * snapshotTailEntries)
	importSnapshot(t, f.store, target)
	testutil.RequireNoError(t, f.store.Prune(prunedIndex))
	backfillStores(t, f.store, target)
	if first := target.GetStatus().FirstIndex; first != prunedIndex {
		t.Fatalf("first retained entry is %d; expected %d", first, prunedIndex)
	}
	f.checkHistory(reopenStore(t, target))
}

// FuzzBackfill checks that no page makes a store hold what its log does not, or report its own disk as corrupt.
func FuzzBackfill(fuzz *testing.F) {
	f := newFixture(fuzz, 43)
	f.sequence(f.makeWrite("acme/1", []byte("value")))
	f.appendTicks(snapshotTailEntries + TileWidth + 3)
	stream, request := exportSnapshot(fuzz, f.store, func() {}), &HistoryRequest{missing: gap{0, TileWidth + 3}}
	for _, damage := range []func(*HistoryPage){
		func(*HistoryPage) {},
		func(page *HistoryPage) { page.tiles[0][9][0] ^= 1 },
		func(page *HistoryPage) { page.tiles = nil },
		func(page *HistoryPage) { page.entries[0], page.entries[1] = page.entries[1], page.entries[0] },
		func(page *HistoryPage) { page.entries[2].value.inline[0] ^= 1 },
	} {
		page, err := f.store.AnswerHistory(request)
		testutil.RequireNoError(fuzz, err)
		damage(page)
		fuzz.Add(wire.Encode(page))
	}
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var page HistoryPage
		if wire.Decode(encoded, &page) != nil {
			return
		}
		target := openFollower(t, false)
		testutil.RequireNoError(t, target.Import(bytes.NewReader(stream), nil))
		if err := target.Backfill(func(*HistoryRequest) (*HistoryPage, error) { return &page, nil }); err != nil && !errors.Is(err, ErrWrongData) {
			t.Fatal(err)
		}
		backfillStores(t, f.store, target)
		model := *f
		model.t = t
		model.checkHistory(target)
	})
}
