package raftlog

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestOpenWaitsForFewSyncs(t *testing.T) {
	const maxSyncCount = 4
	var syncCount atomic.Int64
	var hasSegment atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename {
			hasSegment.Store(true)
		} else if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && !hasSegment.Load() {
			syncCount.Add(1)
		}
		return nil
	}))
	log, err := Open(Options{FileSystem: disk, Path: "raft", RetainedBytes: 4 * maxSegmentBytes})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Close())
	if count := syncCount.Load(); count == 0 || count > maxSyncCount {
		t.Errorf("the first segment took %d syncs; expected 1 to %d", count, maxSyncCount)
	}
}
