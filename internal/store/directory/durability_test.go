package directory

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func (f *fixture) crashStore(unsyncedDataPercent int) *Store {
	options := f.store.options
	options.FileSystem = options.FileSystem.(*crashdisk.Disk).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedDataPercent, RNG: f.random})
	return openStore(f.t, options)
}

func TestCrashKeepsSyncedPrefix(t *testing.T) {
	f := newFixture(t, 20)
	testutil.RequireNoError(t, f.store.Sync())
	models, syncedSize := map[uint64]fixture{}, f.store.Size()
	for round := range 40 {
		models[f.store.Size()] = fixture{t: t, records: maps.Clone(f.records), entries: f.entries}
		recovered := f.crashStore([]int{0, 50, 100}[round%3])
		model, isBatchEnd := models[recovered.Size()]
		if !isBatchEnd || recovered.Size() < syncedSize {
			t.Fatalf("round %d: recovered size %d; expected the end of a batch, at least %d", round, recovered.Size(), syncedSize)
		}
		if metadata := recovered.GetStatus().Metadata; round > 4 && string(metadata) != strconv.Itoa(int(syncedSize)) {
			t.Fatalf("round %d: recovered metadata %q; expected %d", round, metadata, syncedSize)
		}
		model.checkRecords(recovered)
		testutil.RequireNoError(t, recovered.Close())

		f.appendBatches(1)
		if round%7 == 0 {
			testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
		}
		if round%5 == 4 {
			syncedSize = f.store.Size()
			testutil.RequireNoError(t, f.store.SaveMetadata(Commit{Metadata: []byte(strconv.Itoa(int(syncedSize))), Sync: round%2 == 0}))
			if round%2 == 1 {
				testutil.RequireNoError(t, f.store.Sync())
			}
		}
	}
}

func TestPipelinedBatchesAreVisibleAtOnceAndDurableAfterSync(t *testing.T) {
	f, follower := newFixture(t, 22), openFollower(t, false)
	for round := range 6 {
		writes := make([]protocol.WriteWithValue, 4*MinPipelinedWrites)
		for index := range writes {
			writes[index] = f.drawWrite()
		}
		f.sequence(writes...)
		switch round % 3 {
		case 0:
			replayAll(t, f.store, follower)
			f.checkRecords(follower)
		case 1:
			testutil.RequireNoError(t, f.store.Sync())
			f.checkRecords(f.crashStore(0))
		}
	}
	f.checkRecords(reopenStore(t, f.store))
}

func TestDiskErrors(t *testing.T) {
	f := newFixture(t, 21)
	testutil.RequireNoError(t, f.store.Close())
	options := f.store.options
	toggle := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
	options.FileSystem = errorfs.Wrap(options.FileSystem, toggle)
	store, err := Open(options)
	testutil.RequireNoError(t, err)
	toggle.On()
	blob := []protocol.WriteWithValue{f.makeWrite("blob", f.drawBytes(MaxInlineValueBytes+1))}
	if _, err := store.Sequence(Batch{Writes: blob}, Commit{}); err == nil || !strings.Contains(err.Error(), "injected error") {
		t.Fatalf("Sequence of a blob returned %v; expected the injected error", err)
	}
	testutil.RequireNoError(t, store.Read("blob", new(Lookup)))
	_, sequenceErr := store.Sequence(Batch{Writes: []protocol.WriteWithValue{f.makeWrite("a", nil)}}, Commit{Sync: true})
	toggle.Off()
	_, retryErr := store.Sequence(Batch{}, Commit{})
	for index, err := range []error{sequenceErr, retryErr, store.Read("a", new(Lookup)), store.Sync(), store.Close()} {
		if err == nil || !strings.Contains(err.Error(), "failed commit") {
			t.Errorf("call %d returned %v; expected a failed commit", index, err)
		}
	}
	if store.Size() != uint64(len(f.entries)) {
		t.Errorf("the failed batch is visible: size is %d", store.Size())
	}
}

// flipStoredByte changes the first stored copy of content among the database values of one kind.
func flipStoredByte(t *testing.T, store *Store, kind byte, content []byte) {
	if kind == kindRecord {
		storeAllRecords(t, store)
	}
	if kind == kindSegment {
		testutil.RequireNoError(t, store.database.flush())
		flipFileByte(t, store.options.FileSystem, "store/commits", content)
		return
	}
	changes := store.database.newBatch()
	begin, end := store.current.Load().keyspace.getKindBounds(kind)
	testutil.RequireNoError(t, store.database.scan(begin, end, func(key, value []byte) error {
		offset := bytes.Index(value, content)
		if offset < 0 {
			return nil
		}
		value = bytes.Clone(value)
		value[offset] ^= 1
		changes.setBytes(key, value)
		return errStopScan
	}))
	if changes.pebble.Empty() {
		t.Fatalf("no value of kind %c contains %x", kind, content)
	}
	testutil.RequireNoError(t, store.database.commit(changes, true))
}

// flipFileByte changes the first copy of content in each file of directory.
func flipFileByte(t *testing.T, fileSystem vfs.FS, directory string, content []byte) {
	names, err := fileSystem.List(directory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		file, err := fileSystem.OpenReadWrite(directory+"/"+name, vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		data, err := io.ReadAll(file)
		testutil.RequireNoError(t, err)
		if offset := bytes.Index(data, content); offset >= 0 {
			_, err = file.WriteAt([]byte{^content[0]}, int64(offset))
		}
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
	}
}

func TestCorruptionIsAnError(t *testing.T) {
	value := []byte("a distinctive value")
	for name, test := range map[string]struct {
		kind    byte
		content func(*fixture) []byte
	}{
		"record":       {kindRecord, func(f *fixture) []byte { return f.entries[2].Write.Signature[:] }},
		"value":        {kindRecord, func(*fixture) []byte { return value }},
		"registration": {kindRegistration, func(f *fixture) []byte { return f.entries[0].Write.Signature[:] }},
		"old entry":    {kindSegment, func(f *fixture) []byte { return f.entries[2].StateRoot[:] }},
		"entry value":  {kindSegment, func(*fixture) []byte { return value }},
		"last entry":   {kindSegment, func(f *fixture) []byte { return f.encodeEntries()[599] }},
		"old tile":     {kindTile, func(f *fixture) []byte { return new(f.entries[7].LeafHash())[:] }},
		"partial tile": {kindTile, func(f *fixture) []byte {
			hash, _ := f.store.ReadNode(protocol.NodeID{Level: TileHeight})
			return hash[:]
		}},
	} {
		f := newFixture(t, 22)
		f.sequence(f.makeWrite("acme/a", value))
		f.appendTicks(600)
		flipStoredByte(t, f.store, test.kind, test.content(f))
		testutil.RequireNoError(t, f.store.Close())
		store, err := Open(f.store.options)
		if err == nil {
			_, err = store.AnswerEntries(&protocol.EntriesRequest{WithValues: true}, signHead(store))
			testutil.RequireNoError(t, store.Close())
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v; expected ErrCorrupt", name, err)
		}
	}
}

func TestCorruptionAfterOpenIsAnError(t *testing.T) {
	f := newFixture(t, 23)
	record, value, blob := f.makeWrite("record", nil), f.makeWrite("value", f.drawBytes(50)), f.makeWrite("blob", f.drawBytes(1<<20))
	f.sequence(record, value, blob)
	for index := range 5 { // Evicts the three records from the cache.
		f.sequence(f.makeWrite(strconv.Itoa(index), f.drawBytes(MaxInlineValueBytes)))
	}
	flipStoredByte(t, f.store, kindRecord, record.Write.Signature[:])
	flipStoredByte(t, f.store, kindRecord, value.Value)
	testutil.RequireNoError(t, f.store.blobs.Put(blob.Write.ValueHash, blob.Value[1:]))
	for _, key := range []string{"record", "value", "blob"} {
		var lookup Lookup
		if err := errors.Join(f.store.Read(key, &lookup), f.store.LoadBlob(&lookup)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("key %q: error is %v; expected ErrCorrupt", key, err)
		}
	}
}

func TestCorruptTableIsAnError(t *testing.T) {
	f := newFixture(t, 24)
	value := f.drawBytes(100)
	f.sequence(f.makeWrite("acme/a", value))
	storeAllRecords(t, f.store)
	testutil.RequireNoError(t, f.store.Close())
	flipFileByte(t, f.store.options.FileSystem, "store/database", value)
	if _, err := Open(f.store.options); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v; expected ErrCorrupt", err)
	}
}

func TestOpenOnAFullDiskIsAnError(t *testing.T) {
	options := makeOptions()
	options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	testutil.RequireFatalExit(t, syscall.ENOSPC.Error(), func() { _, _ = Open(options) })
}
