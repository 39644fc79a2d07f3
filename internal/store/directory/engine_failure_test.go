package directory

import (
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// openFailingDatabase returns an open database, in which onFailure precedes the failure of each operation of kind on a file whose name has namePart.
func openFailingDatabase(t *testing.T, kind errorfs.OpKind, namePart string, onFailure func()) *database {
	options := makeOptions()
	toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != kind || !strings.Contains(operation.Path, namePart) {
			return nil
		}
		onFailure()
		return syscall.EIO
	})}
	options.FileSystem = errorfs.Wrap(options.FileSystem, toggle)
	store, err := Open(options)
	testutil.RequireNoError(t, err)
	toggle.On()
	return store.database
}

func TestFailedManifestSyncOfAnIngestionEndsTheProcess(t *testing.T) {
	testutil.RequireFatalExit(t, syscall.EIO.Error(), func() {
		_ = openFailingDatabase(t, errorfs.OpFileSync, "MANIFEST", func() {}).ingestTable(func(add func(key, value []byte) error) error { return add([]byte("z"), nil) })
	})
}

func TestFailedManifestSyncOfAFlushEndsTheProcess(t *testing.T) {
	testutil.RequireFatalExit(t, syscall.EIO.Error(), func() {
		failing := openFailingDatabase(t, errorfs.OpFileSync, "MANIFEST", func() {})
		changes := failing.newBatch()
		changes.setBytes([]byte("z"), nil)
		testutil.RequireNoError(t, failing.commit(changes, false))
		_ = failing.flush()
	})
}

func TestFailedBackgroundFlushFailsTheStore(t *testing.T) {
	failing := openFailingDatabase(t, errorfs.OpCreate, ".sst", func() {})
	defer failing.close()
	changes := failing.newBulkBatch()
	changes.setBytes([]byte("z"), nil)
	_, err := failing.commitBulk(changes)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, 20*time.Second, "the failure", func() bool { return failing.sync() != nil })
}

func TestFailedFlushDuringAWriteStallEndsTheProcess(t *testing.T) {
	testutil.RequireFatalExit(t, syscall.EIO.Error(), func() {
		var failing *database
		failing = openFailingDatabase(t, errorfs.OpCreate, ".sst", func() { testutil.WaitUntil(t, time.Minute, "the stall", failing.isStalled.Load) })
		for index := range 1000 {
			changes := failing.newBulkBatch()
			changes.setBytes([]byte(strconv.Itoa(index)), make([]byte, 1<<20))
			_, _ = failing.commitBulk(changes)
		}
	})
}

func TestFlushOutlastsALackOfDescriptors(t *testing.T) {
	var remainingFailures atomic.Int64
	options := makeOptions()
	options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && remainingFailures.Add(-1) >= 0 {
			return syscall.EMFILE
		}
		return nil
	}))
	opened := openStore(t, options).database
	changes := opened.newBatch()
	changes.setBytes([]byte("z"), nil)
	remainingFailures.Store(2)
	testutil.RequireNoError(t, opened.commit(changes, false))
	if err := opened.flush(); err != nil || remainingFailures.Load() >= 0 {
		t.Fatalf("flush gives error %v with %d failures left; expected success after both", err, remainingFailures.Load())
	}
}
