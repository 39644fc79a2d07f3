package directory

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var powerLossSeedCount = flag.Uint64("power-loss-seeds", 2, "number of seeds of TestStoresContinueAfterRepeatedPowerLoss")

// An image that opens can still fail later, so both stores go on from one, and may lose power again while they open.
func TestStoresContinueAfterRepeatedPowerLoss(t *testing.T) {
	for seed := range *powerLossSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, image := newFixture(t, seed), crashImage{disk: crashdisk.New()}
			for range 4 {
				image = f.runUntilPowerLoss(image, seed%2 == 0)
			}
		})
	}
}

// runUntilPowerLoss continues the log of f on image, and returns a random later image.
func (f *fixture) runUntilPowerLoss(image crashImage, omitValues bool) crashImage {
	t := f.t
	recorder := &crashRecorder{disk: image.disk, period: 60, random: rand.New(rand.NewPCG(f.random.Uint64(), 1))}
	recorder.syncedSize.Store(image.syncedSize)
	options := makeRotatingOptions()
	options.FileSystem, options.MayLackValues = errorfs.Wrap(image.disk, errorfs.InjectorFunc(recorder.recordImage)), omitValues
	store := openStore(t, options)
	if size := store.Size(); size < image.syncedSize {
		t.Fatalf("recovered size is %d; expected at least %d", size, image.syncedSize)
	}
	for range 4 {
		f.appendSmallWrites(1 + f.random.IntN(80))
		f.sequence(f.drawWrite(), f.drawWrite(), f.drawWrite())
		for store.Size() < f.store.Size() {
			page, err := f.store.AnswerEntries(&protocol.EntriesRequest{Start: store.Size(), WithValues: true}, signHead(f.store))
			testutil.RequireNoError(t, err)
			_, err = store.Replay(page, Commit{})
			testutil.RequireNoError(t, err)
		}
		switch savedSize := recorder.syncedSize.Load(); f.random.IntN(5) {
		case 0:
			testutil.RequireNoError(t, store.Prune(savedSize))
		case 1:
			testutil.RequireNoError(t, store.DeleteReplacedValues(savedSize))
		case 2, 3:
			testutil.RequireNoError(t, store.Sync())
			recorder.syncedSize.Store(store.Size())
		}
		if f.random.IntN(2) == 0 {
			f.checkListing(store.AnswerRecords)
		}
		f.checkRecords(store)
		testutil.RequireNoError(t, store.runReader(func(current *dataset) (err error) {
			for key := range f.records {
				_, readErr := store.readRecord(current, current.trie.Find(new(protocol.HashKey(key))))
				err = errors.Join(err, readErr)
			}
			return err
		}))
	}
	testutil.RequireNoError(t, store.Close())
	images := append(recorder.takeImages(), crashImage{image.disk, recorder.syncedSize.Load()})
	return images[f.random.IntN(len(images))]
}
