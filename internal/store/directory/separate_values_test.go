package directory

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// testdata/separate-values.zip has the stores of an aggregator of 34a6334, with small and large values. Its log has pruned 27 entries
// and stored the records of all 62. Its journal of values starts at index 34 and trails the log.
const separateSavedSize, separateValuesSize = 40, 49

func openWithSeparateValues(t *testing.T, disk vfs.FS) *Store {
	options := makeOptions()
	options.Path, options.FileSystem, options.MayLackValues = "log", disk, true
	store := openStore(t, options)
	testutil.RequireNoError(t, store.ImportSeparateValues("values"))
	return store
}

func TestSeparateValuesSurvivePowerLossDuringTheirImport(t *testing.T) {
	recorder := &crashRecorder{disk: extractArchive(t, "testdata/separate-values.zip"), period: 1, random: rand.New(rand.NewPCG(61, 1))}
	openWithSeparateValues(t, errorfs.Wrap(recorder.disk, errorfs.InjectorFunc(recorder.recordImage)))
	for _, image := range append(recorder.takeImages(), crashImage{disk: recorder.disk.CrashClone(vfs.CrashCloneCfg{})}) {
		store := openWithSeparateValues(t, image.disk)
		for _, size := range []uint64{separateSavedSize, separateValuesSize} {
			requireStateWithValues(t, store, size)
		}
		page, err := store.AnswerEntries(&protocol.EntriesRequest{Start: separateSavedSize, WithValues: true}, protocol.Checkpoint{})
		if testutil.RequireNoError(t, err); len(page.Values) != separateValuesSize-separateSavedSize+1 { // The next entry is a deletion.
			t.Fatalf("the page has %d values; expected those of the journal", len(page.Values))
		}
		absentCount := 0
		testutil.RequireNoError(t, store.ScanAbsentValues(separateSavedSize, func(absent []values.Missing, _ uint64) error {
			for _, missing := range absent {
				if absentCount++; missing.LogSize <= separateValuesSize {
					t.Errorf("%+v is absent; expected only values beyond the journal", missing)
				}
			}
			return nil
		}))
		if _, err := image.disk.Stat("values"); absentCount != 8 || !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%d values are absent, and the old directory has error %v; expected the 8 trailing values and no directory", absentCount, err)
		}
		testutil.RequireNoError(t, store.Close())
	}
}

// requireStateWithValues checks that the records at size hash to the state root of that entry, and that each has its value.
func requireStateWithValues(t *testing.T, store *Store, size uint64) {
	t.Helper()
	page, err := store.AnswerRecordsAt(&protocol.RecordsAtRequest{Size: size, RecordsRequest: protocol.RecordsRequest{WithValues: true}})
	testutil.RequireNoError(t, err)
	root, err := store.ComputeStateRoot(func(yield func(*protocol.Write) bool) {
		for index := range page.Records {
			testutil.RequireNoError(t, page.Records[index].CheckValue())
			yield(&page.Records[index].Write)
		}
	})
	last, readErr := store.ReadEntry(size - 1)
	if testutil.RequireNoError(t, errors.Join(err, readErr)); root != last.StateRoot || uint64(len(page.Records)) != store.GetStatus().KeyCount {
		t.Fatalf("the %d records at size %d have state root %s; expected %s", len(page.Records), size, root, last.StateRoot)
	}
}

func TestReplacedLateValuesAreDeleted(t *testing.T) {
	store := openWithSeparateValues(t, extractArchive(t, "testdata/separate-values.zip"))
	testutil.RequireNoError(t, errors.Join(store.DeleteReplacedValues(separateSavedSize), store.Prune(separateSavedSize-1)))
	requireStateWithValues(t, store, separateSavedSize)
	testutil.RequireNoError(t, store.DeleteReplacedValues(separateValuesSize))
	requireStateWithValues(t, store, separateValuesSize)
	var valueCount uint64
	begin, end := store.current.Load().keyspace.getKindBounds(kindLateValue)
	testutil.RequireNoError(t, store.database.scan(begin, end, func(_, _ []byte) error { valueCount++; return nil }))
	if keyCount := store.GetStatus().KeyCount; valueCount != keyCount {
		t.Errorf("the store has %d late values; expected one for each of its %d keys", valueCount, keyCount)
	}
}
