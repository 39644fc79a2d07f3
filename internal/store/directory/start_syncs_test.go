package directory

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// A node opens several stores in succession, and waits for each of their syncs (journal/bug-upgrade-on-a-busy-disk.md).
func TestStartOfAnUnchangedStoreWaitsForFewSyncs(t *testing.T) {
	t.Parallel()
	const maxSyncCount = 4 // as for the Raft log
	var syncCount atomic.Int64
	f, options := newFixture(t, 1), makeOptions()
	options.FileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			syncCount.Add(1)
		}
		return nil
	}))
	f.store, f.entries = openStore(t, options), nil
	clear(f.records)
	f.sequence(f.makeWrite("key", f.drawBytes(64)))
	testutil.RequireNoError(t, reopenStore(t, f.store).Close())
	syncCount.Store(0)
	openStore(t, options)
	var err error
	if count := syncCount.Load(); count > maxSyncCount {
		err = fmt.Errorf("the start took %d syncs; expected at most %d", count, maxSyncCount)
	}
	testutil.ExpectFailure(t, err)
}
