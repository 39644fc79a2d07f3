package directory

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// The oldest file of the commit log has only current values, and more of them than half of the free space.
func TestPruneCopiesAFileOfCurrentValuesWithLittleFreeSpace(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(16 << 20)
	disk.FS = disk.files // Only the reported free space is small, so that no flush fails.
	f := fillDisk(t, disk, 1<<20, 256<<10)
	testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
	disk.mutex.Lock()
	disk.totalBytes *= 4 // Compactions wait for free space.
	disk.mutex.Unlock()
	f.checkRecords(f.store)
	var err error
	if status := f.store.GetStatus(); status.FirstIndex != status.Head.Size {
		err = fmt.Errorf("the first index is %d; expected %d", status.FirstIndex, status.Head.Size)
	}
	testutil.ExpectFailure(t, err)
}
