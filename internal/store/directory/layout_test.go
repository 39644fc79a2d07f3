package directory

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// appendReleasedHistory appends what testdata/released-store.zip holds. There, the first half is in a table, with
// its records. The second half is only in Pebble's write-ahead log, and its records are deferred.
func (f *fixture) appendReleasedHistory() {
	for round := range 20 {
		f.sequence(f.makeWrite(fmt.Sprint("acme/", round%13), []byte(fmt.Sprint("value ", round))), f.makeWrite("acme/hot", nil))
	}
}

func extractArchive(t *testing.T, archivePath string) *crashdisk.Disk {
	archive, err := zip.OpenReader(archivePath)
	testutil.RequireNoError(t, err)
	defer archive.Close()
	disk := crashdisk.New()
	testutil.RequireNoError(t, fs.WalkDir(archive, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, disk.MkdirAll(name, 0o700), durable.SyncDirectory(disk.OpenDir, path.Dir(name)))
		}
		data, err := fs.ReadFile(archive, name)
		testutil.RequireNoError(t, err)
		file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		_, err = file.Write(data)
		return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(disk.OpenDir, path.Dir(name)))
	}))
	return disk
}

func TestReleasedStoreSurvivesPowerLossDuringItsUpgrade(t *testing.T) {
	f := newFixture(t, 60)
	f.appendReleasedHistory()
	recorder := &crashRecorder{disk: extractArchive(t, "testdata/released-store.zip"), period: 1, random: rand.New(rand.NewPCG(60, 1))}
	recorder.syncedSize.Store(f.store.Size())
	options := makeOptions()
	options.FileSystem = errorfs.Wrap(recorder.disk, errorfs.InjectorFunc(recorder.recordImage))
	testutil.RequireNoError(t, openStore(t, options).Close())
	if imageCount := recorder.checkImages(t, map[uint64]fixture{f.store.Size(): *f}); imageCount < 20 {
		t.Errorf("%d images were checked; expected at least 20", imageCount)
	}

	options.FileSystem = recorder.disk
	f.store = openStore(t, options)
	for range 2 {
		f.appendBatches(3)
		f.store = reopenStore(t, f.store)
		f.checkRecords(f.store)
	}
	follower := openFollower(t, false)
	replayAll(t, f.store, follower)
	f.checkRecords(follower)
	testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
	f.checkRecords(reopenStore(t, f.store))
}
