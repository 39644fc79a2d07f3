package directory

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestReadsMatchModel(t *testing.T) {
	f := newFixture(t, 1)
	for round := range 12 {
		f.appendBatches(10)
		f.checkRecords(f.store)
		f.sequence() // Caches the records that missed.
		f.checkRecords(f.store)
		if round%4 == 3 {
			f.store = reopenStore(t, f.store)
			f.checkRecords(f.store)
		}
	}
	if count := f.store.GetStatus().KeyCount; count != uint64(len(f.records)) {
		t.Fatalf("KeyCount is %d; expected %d", count, len(f.records))
	}
}

func TestSequenceRefusals(t *testing.T) {
	f := newFixture(t, 2)
	first := f.makeWrite("acme/a", []byte("1"))
	wrongValue := f.makeWrite("acme/b", []byte("1"))
	wrongValue.Value = []byte("2")
	underOldRegistration := f.makeWrite("acme/c", []byte("1"))
	writes := []protocol.WriteWithValue{
		first, first, wrongValue, f.makeWrite("other/a", nil), f.makeWrite("\n", nil),
		f.rotatePublisher(), underOldRegistration, f.makeWrite("acme/a", []byte("2")),
	}
	result, err := f.store.Sequence(Batch{Writes: writes, ReadsRoot: protocol.Hash{7}}, Commit{})
	testutil.RequireNoError(t, err)
	for position, code := range []protocol.ErrorCode{0, 409, 400, 403, 400, 0, 403, 0} {
		if code == 0 {
			testutil.RequireNoError(t, result.Results[position].Refusal)
		} else {
			requireCode(t, result.Results[position].Refusal, code)
		}
	}
	if result.Head.Size != 6 || result.Tick.Index != 5 || result.Tick.Entry.ReadsRoot != (protocol.Hash{7}) {
		t.Fatalf("result has head %+v and tick %+v", result.Head, result.Tick)
	}
	replayAll(t, f.store, openFollower(t, false))
}

// makeTicks returns the encoded entries of a valid log without writes.
func makeTicks(count int) []protocol.Bytes {
	f := fixture{entries: make([]protocol.Entry, count)}
	for index := range f.entries {
		f.entries[index].TimestampMillis = uint64(index)
	}
	return f.encodeEntries()
}

func TestLogHashesMatchTlog(t *testing.T) {
	entries := makeTicks(TileWidth*TileWidth + 700)
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	for index, entry := range entries {
		hashes, err := tlog.StoredHashes(int64(index), entry, reader)
		testutil.RequireNoError(t, err)
		stored = append(stored, hashes...)
	}
	store, random := openFollower(t, true), rand.New(rand.NewPCG(3, 0))
	for _, size := range []int{1, 255, 256, 257, 1000, TileWidth * TileWidth, len(entries)} {
		_, err := store.Replay(signPage(t, entries[:size], int(store.Size()), size), Commit{})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, store.Prune(uint64(size)))
		for range 2 {
			for range 100 {
				prefix := 1 + random.IntN(size)
				head, err := store.HeadAt(uint64(prefix))
				if expected, _ := tlog.TreeHash(int64(prefix), reader); err != nil || tlog.Hash(head.Root) != expected {
					t.Fatalf("HeadAt(%d) in a log of %d is %s, %v; expected %s", prefix, size, head.Root, err, expected)
				}
			}
			store = reopenStore(t, store)
		}
		lastBundle := (size - 1) / TileWidth * TileWidth
		if bundle, err := store.ReadEncodedEntries(uint64(lastBundle), uint64(size)); err != nil || len(bundle) != size-lastBundle {
			t.Fatalf("the last bundle of a pruned log of %d has %d entries, %v", size, len(bundle), err)
		}
		if lastBundle > 0 {
			_, err = store.ReadEncodedEntries(uint64(lastBundle-TileWidth), uint64(lastBundle))
			requireCode(t, err, protocol.CodePruned)
		}
		_, err = store.HeadAt(uint64(size) + 1)
		requireCode(t, err, protocol.CodeNotFound)
	}
}

func TestFindWrite(t *testing.T) {
	f := newFixture(t, 4)
	for range 70 {
		f.sequence(f.makeWrite("hot", nil), f.makeWrite("hot", []byte("a")), f.drawWrite(), f.makeWrite("hot", nil))
	}
	f.store = reopenStore(t, f.store)
	f.sequence(f.makeWrite("hot", nil))
	const firstIndex = 100
	testutil.RequireNoError(t, f.store.Prune(firstIndex))
	for index, entry := range f.entries {
		if entry.Write == nil {
			continue
		}
		found, err := f.store.FindWrite(entry.Write.Key, entry.Write.Version)
		if index < firstIndex {
			requireCode(t, err, protocol.CodePruned)
		} else if err != nil || found.Index != uint64(index) || found.Entry.LeafHash() != entry.LeafHash() {
			t.Fatalf("FindWrite(%q, %d) returned index %d, %v; expected %d", entry.Write.Key, entry.Write.Version, found.Index, err, index)
		}
	}
	_, err := f.store.FindWrite("hot", 212)
	requireCode(t, err, protocol.CodeNotFound)
	_, err = f.store.FindWrite("absent", LatestVersion)
	requireCode(t, err, protocol.CodeNotFound)

	observation, err := f.store.ObserveWrite("hot", LatestVersion, signHead(f.store))
	testutil.RequireNoError(t, err)
	if _, err := testLog.VerifyObservation(observation); err != nil || observation.Record().Version != 211 {
		t.Fatalf("observation has record %+v and error %v", observation.Record(), err)
	}
}

func TestPruneKeepsCurrentValues(t *testing.T) {
	f := newFixture(t, 5)
	f.appendBatches(60)
	shared := f.drawBytes(MaxInlineValueBytes + 1)
	f.sequence(f.makeWrite("first", shared), f.makeWrite("second", shared), f.makeWrite("first", nil))
	follower := openFollower(t, false)
	replayAll(t, f.store, follower)
	f.appendBatches(30)
	testutil.RequireNoError(t, f.store.Prune(follower.Size()))
	replayAll(t, f.store, follower) // Needs the superseded values of the retained entries.
	_, err := f.store.AnswerEntries(&protocol.EntriesRequest{Start: f.store.GetStatus().FirstIndex - 1}, signHead(f.store))
	requireCode(t, err, protocol.CodePruned)

	testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
	f.store = reopenStore(t, f.store)
	f.checkRecords(f.store)
	hashes, err := f.store.blobs.List()
	testutil.RequireNoError(t, err)
	for _, record := range f.records {
		hashes = slices.DeleteFunc(hashes, func(hash protocol.Hash) bool { return hash == record.Write.ValueHash })
	}
	if len(hashes) > 0 {
		t.Fatalf("%d unreferenced blobs remain", len(hashes))
	}
	_, _, err = f.store.current.Load().readEntry(0)
	requireCode(t, err, protocol.CodePruned)
}

func TestRekorReadersSeeWholeBatches(t *testing.T) {
	f := newFixture(t, 6)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	store := f.store
	readOnce := func(lookup *Lookup) error {
		if err := store.Read("acme/1", lookup); err != nil {
			return err
		}
		tick, err := store.ReadEntry(lookup.Size - 1)
		if err != nil || tick.Write != nil {
			return errors.Join(err, errors.New("the last visible entry is not a tick"))
		}
		checkpoint := signHead(store)
		page, err := store.AnswerEntries(&protocol.EntriesRequest{Start: lookup.Size - 1, WithValues: true}, checkpoint)
		if err == nil {
			_, err = page.Proof.Verify(checkpoint.TreeHead)
		}
		return errors.Join(err, lookup.Proof.Verify(tick.StateRoot, "acme/1"), store.Prune(0), store.Sync())
	}
	for range 3 {
		readers.Go(func() {
			for lookup := new(Lookup); !isDone.Load(); {
				if err := readOnce(lookup); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	f.appendBatches(100)
	isDone.Store(true)
	readers.Wait()
	f.checkRecords(store)
}

func TestCallsAfterCloseFail(t *testing.T) {
	f := newFixture(t, 7)
	testutil.RequireNoError(t, f.store.Close())
	_, sequenceErr := f.store.Sequence(Batch{}, Commit{})
	_, entryErr := f.store.ReadEntry(0)
	_, loaderErr := f.store.NewLoader()
	for _, err := range []error{sequenceErr, entryErr, loaderErr, f.store.Read("a", new(Lookup)), f.store.Sync()} {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("error is %v; expected ErrClosed", err)
		}
	}
}

func TestOpenRefusesOtherOptions(t *testing.T) {
	f := newFixture(t, 8)
	testutil.RequireNoError(t, f.store.Close())
	otherLog, withoutValues := f.store.options, f.store.options
	otherLog.Log, withoutValues.MayLackValues = protocol.NewLog(protocol.LogDescriptor{Directory: "other"}, nil), true
	for expected, options := range map[string]Options{"belongs to log": otherLog, "MayLackValues": withoutValues} {
		if _, err := Open(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected one that contains %q", err, expected)
		}
	}
}

func TestSequenceAllMatchesSequence(t *testing.T) {
	f, merged := newFixture(t, 80), newFixture(t, 80).store
	var batches []Batch
	var expected []Sequenced
	for round := range 40 {
		batch := Batch{TimestampMillis: uint64(round), ReadsRoot: protocol.Hash{byte(round)}}
		for range f.random.IntN(50) {
			if batch.Writes = append(batch.Writes, f.drawWrite()); f.random.IntN(10) == 0 {
				batch.Writes = append(batch.Writes, batch.Writes[0]) // It is refused.
			}
		}
		result, err := f.store.Sequence(batch, Commit{})
		testutil.RequireNoError(t, err)
		batches, expected, f.entries = append(batches, batch), append(expected, *result), append(f.entries, result.Tick.Entry)
	}
	if actual, err := merged.SequenceAll(batches, Commit{}); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("SequenceAll returned error %v, or other results than Sequence", err)
	}
	f.checkRecords(merged)
	f.checkRecords(reopenStore(t, merged))
}
