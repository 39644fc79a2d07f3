package directory

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// countOpenReads returns the number of file reads with which a store of keyCount keys opens, although nothing has changed since its last start.
func countOpenReads(t *testing.T, keyCount int) int64 {
	var readCount atomic.Int64
	f, options := newFixture(t, 1), makeOptions()
	options.FileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	f.store, f.entries = openStore(t, options), nil
	clear(f.records)
	for index := range keyCount {
		f.sequence(f.makeWrite(fmt.Sprint("key", index), f.drawBytes(4<<10)))
	}
	testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
	store := reopenStore(t, f.store)
	testutil.RequireNoError(t, store.Close())
	readCount.Store(0)
	openStore(t, options)
	return readCount.Load()
}

// A start verifies every record against the state root (journal/start-time.md).
func TestStartCostsNoMoreForALargerDirectory(t *testing.T) {
	t.Parallel()
	var err error
	if smallCount, largeCount := countOpenReads(t, 100), countOpenReads(t, 2000); largeCount > 2*smallCount {
		err = fmt.Errorf("a start takes %d reads with 100 keys, and %d with 2000", smallCount, largeCount)
	}
	testutil.ExpectFailure(t, err)
}
