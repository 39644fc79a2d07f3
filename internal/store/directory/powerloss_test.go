package directory

import (
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// crashImage is a disk after a power loss, and the log size that the store had reported as durable.
type crashImage struct {
	disk       *crashdisk.Disk
	syncedSize uint64
}

// crashRecorder takes an image before about one in period of the writes to its disk, including Pebble's in the background.
type crashRecorder struct {
	disk       *crashdisk.Disk
	period     int
	syncedSize atomic.Uint64

	mutex  sync.Mutex
	random *rand.Rand
	images []crashImage
}

func (r *crashRecorder) recordImage(operation errorfs.Op) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && r.random.IntN(r.period) == 0 {
		syncedSize := r.syncedSize.Load()
		r.images = append(r.images, crashImage{r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: r.random.IntN(101), RNG: r.random}), syncedSize})
	}
	return nil
}

func (r *crashRecorder) takeImages() (images []crashImage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	images, r.images = r.images, nil
	return images
}

// checkImages requires each image to hold one of models, which are indexed by log size, with its values.
func (r *crashRecorder) checkImages(t *testing.T, models map[uint64]fixture) (imageCount int) {
	images := r.takeImages()
	for _, image := range images {
		options := makeOptions()
		options.FileSystem = image.disk
		recovered, err := Open(options)
		testutil.RequireNoError(t, err)
		model, isBatchEnd := models[recovered.Size()]
		if recovered.Size() < image.syncedSize || (!isBatchEnd && recovered.Size() > 0) {
			t.Fatalf("recovered size is %d; expected the end of a batch, at least %d", recovered.Size(), image.syncedSize)
		} else if isBatchEnd {
			model.checkRecords(recovered)
		}
		testutil.RequireNoError(t, recovered.Close())
	}
	return len(images)
}

func TestPowerLossDuringCommitsImportsAndPruning(t *testing.T) {
	const seed, roundCount, period = 50, 12, 12
	f, models := newFixture(t, seed), map[uint64]fixture{}
	recorder := &crashRecorder{disk: crashdisk.New(), period: period, random: rand.New(rand.NewPCG(seed, 1))}
	options := makeOptions()
	options.FileSystem = errorfs.Wrap(recorder.disk, errorfs.InjectorFunc(recorder.recordImage))
	store, imageCount := openStore(t, options), 0
	for round := range roundCount {
		batch := Batch{Writes: make([]protocol.WriteWithValue, MinPipelinedWrites+1), TimestampMillis: uint64(len(f.entries))}
		for index := range batch.Writes {
			batch.Writes[index] = f.drawWrite()
		}
		f.sequence(batch.Writes...)
		models[f.store.Size()] = fixture{t: t, records: maps.Clone(f.records), entries: f.entries}
		if round%6 == 0 {
			importSnapshot(t, f.store, store)
			recorder.syncedSize.Store(store.Size())
		} else {
			_, err := store.Sequence(batch, Commit{})
			testutil.RequireNoError(t, err)
		}
		switch round % 6 {
		case 2:
			testutil.RequireNoError(t, store.Sync())
			recorder.syncedSize.Store(store.Size())
		case 3:
			_, err := store.database.pebble.AsyncFlush()
			testutil.RequireNoError(t, err)
		case 4:
			testutil.RequireNoError(t, store.Prune(store.Size()-1))
		}
		imageCount += recorder.checkImages(t, models)
	}
	if imageCount < roundCount {
		t.Errorf("%d images were checked; expected at least %d", imageCount, roundCount)
	}
}
