package directory

import (
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/internal/platform/diskspace"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// The disk is large enough for full files of the commit log, and the oldest one has only current values.
func TestLongPruneCopiesAFileOfCurrentValuesWithOnlyTheBallastFree(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const (
		totalBytes = 8 * diskspace.MaxReserveBytes
		fileBytes  = diskspace.MaxReserveBytes / reserveFileCount
		startBytes = 8 << 20
	)
	disk := newSmallDisk(totalBytes)
	disk.linkedPaths = new(sync.Map) // Pebble links the tables that it ingests.
	f := fillDisk(t, disk, 1<<20, totalBytes-fileBytes*9/8)
	disk.setForeignBytes(disk.measureFreeBytes() - (diskspace.MaxBallastBytes - startBytes))
	testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
	disk.setForeignBytes(0) // Compactions wait for free space.
	f.checkRecords(f.store)
	if status := f.store.GetStatus(); status.FirstIndex != status.Head.Size {
		t.Errorf("the first index is %d; expected %d", status.FirstIndex, status.Head.Size)
	}
}
