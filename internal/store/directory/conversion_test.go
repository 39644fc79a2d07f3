package directory

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/commitlog"
)

// The first release reads only Pebble, and accepts a state that starts with version 1.
func TestFirstReleaseRefusesAStoreOnceItsConversionHasCommitted(t *testing.T) {
	disk := extractArchive(t, "testdata/released-store.zip")
	var mutex sync.Mutex
	var images []*crashdisk.Disk
	options := makeOptions()
	options.FileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "commits") {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		}
		return nil
	}))
	testutil.RequireNoError(t, openStore(t, options).Close())
	committedCount := 0
	for index, image := range images {
		hasCommit := false
		log, err := commitlog.Open(image, "store/commits", options.logFileBytes, 0, func([]byte, uint64, uint64) error {
			hasCommit = true
			return nil
		})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, log.Close())
		if !hasCommit {
			continue
		}
		tables, err := pebble.Open("store/database", &pebble.Options{FS: image, ReadOnly: true})
		testutil.RequireNoError(t, err)
		state, closer, err := tables.Get(stateKey)
		testutil.RequireNoError(t, err)
		if committedCount++; state[0] == 1 {
			t.Errorf("image %d has a commit, but its tables still have layout 1", index)
		}
		testutil.RequireNoError(t, errors.Join(closer.Close(), tables.Close()))
	}
	if committedCount == 0 {
		t.Fatal("no image has a commit")
	}
}
