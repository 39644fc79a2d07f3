package directory

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// makeRotatingOptions makes a rotation take about 256 KiB.
func makeRotatingOptions() Options {
	options := makeOptions()
	options.logFileBytes, options.minStepBytes = 16<<10, 1<<10
	return options
}

func (f *fixture) appendSmallWrites(count int) {
	writes := make([]protocol.WriteWithValue, count)
	for index := range writes {
		writes[index] = f.makeWrite(fmt.Sprint("acme/", f.random.IntN(1+f.random.IntN(150))), f.drawBytes(f.random.IntN(1500)))
	}
	f.sequence(writes...)
}

// checkListing requires the listing of answer to be the records of the model.
func (f *fixture) checkListing(answer func(*protocol.RecordsRequest) (*protocol.RecordsResponse, error)) {
	f.t.Helper()
	missing := maps.Clone(f.records)
	testutil.RequireNoError(f.t, VisitPages(answer, true, func(page *protocol.RecordsResponse) error {
		for _, record := range page.Records {
			if expected := missing[record.Write.Key]; record.Write != expected.Write || !bytes.Equal(record.Value, expected.Value) {
				return fmt.Errorf("listing has %+v; expected %+v", record.Write, expected.Write)
			}
			delete(missing, record.Write.Key)
		}
		return nil
	}))
	if len(missing) > 0 {
		f.t.Fatalf("listing lacks %d records", len(missing))
	}
}

func TestListingsAndSnapshotsDuringRotations(t *testing.T) {
	f := newFixture(t, 70)
	rotating := openStore(t, makeRotatingOptions())
	importSnapshot(t, f.store, rotating)
	f.store = rotating
	for round := range 6 {
		f.appendSmallWrites(100)
		model := fixture{t: t, records: maps.Clone(f.records), entries: f.entries}
		snapshot, err := f.store.NewSnapshot()
		testutil.RequireNoError(t, err)
		f.appendSmallWrites(300)
		if f.checkListing(f.store.AnswerRecords); round%2 == 1 {
			testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
		}
		var stream bytes.Buffer
		target := openFollower(t, false)
		testutil.RequireNoError(t, errors.Join(snapshot.Export(&stream, nil), snapshot.Close(), target.Import(&stream, nil)))
		model.checkRecords(target)
		f.checkRecords(f.store)
	}
	f.appendTicks(len(f.entries) + TileWidth)
	testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
	if log := f.store.database.log.Load(); log.GetEnd()-log.ListFiles()[0] > log.GetEnd()/10 {
		t.Errorf("the commit log keeps the positions from %d to %d after all writes were pruned", log.ListFiles()[0], log.GetEnd())
	}
	f.checkRecords(reopenStore(t, f.store))
}

// An aggregator cosigns what Replay has synced, and a migration needs its state at the saved size.
func TestPowerLossKeepsReplayedEntriesWithTheirValues(t *testing.T) {
	const seed, roundCount = 71, 16
	f, models := newFixture(t, seed), map[uint64]fixture{0: {t: t}}
	recorder := &crashRecorder{disk: crashdisk.New(), period: 80, random: rand.New(rand.NewPCG(seed, 1))}
	var savedSize atomic.Uint64
	openOn := func(disk vfs.FS) *Store {
		options := makeRotatingOptions()
		options.FileSystem, options.MayLackValues, options.GetAgreedSize = disk, true, savedSize.Load
		return openStore(t, options)
	}
	store := openOn(errorfs.Wrap(recorder.disk, errorfs.InjectorFunc(recorder.recordImage)))
	checkImage := func(disk *crashdisk.Disk, replayedSize uint64) {
		recovered := openOn(disk)
		if recovered.Size() < replayedSize {
			t.Fatalf("recovered %d entries; expected at least %d", recovered.Size(), replayedSize)
		}
		for _, size := range []uint64{min(savedSize.Load(), recovered.Size()), recovered.Size()} {
			model := models[size]
			model.checkListing(func(request *protocol.RecordsRequest) (*protocol.RecordsResponse, error) {
				return recovered.AnswerRecordsAt(&protocol.RecordsAtRequest{Size: size, RecordsRequest: *request})
			})
		}
		testutil.RequireNoError(t, recovered.Close())
	}
	for round := range roundCount {
		f.appendSmallWrites(60)
		f.sequence(f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1)))
		start := store.Size()
		page, err := f.store.AnswerEntries(&protocol.EntriesRequest{Start: start, WithValues: true}, signHead(f.store))
		testutil.RequireNoError(t, err)
		models[f.store.Size()] = fixture{t: t, records: maps.Clone(f.records), entries: f.entries}
		savedSize.Store(start)
		_, err = store.Replay(page, Commit{Sync: true})
		testutil.RequireNoError(t, err)
		checkImage(recorder.disk.CrashClone(vfs.CrashCloneCfg{}), f.store.Size())
		f.checkListing(store.AnswerRecords) // A listing must not make the rotation store unsaved records.
		if recorder.syncedSize.Store(store.Size()); round%5 == 4 {
			testutil.RequireNoError(t, store.Prune(start))
		}
		testutil.RequireNoError(t, errors.Join(store.DeleteReplacedValues(start), store.Sync()))
		checkImage(recorder.disk.CrashClone(vfs.CrashCloneCfg{}), f.store.Size())
		for _, image := range recorder.takeImages() {
			checkImage(image.disk, image.syncedSize)
		}
	}
	if hashes, err := store.blobs.List(); err != nil || len(hashes) != 2 || store.database.log.Load().ListFiles()[0] == 0 {
		t.Errorf("the store keeps its first file of entries, or has %d blobs with error %v; expected the saved and the latest one", len(hashes), err)
	}
}
