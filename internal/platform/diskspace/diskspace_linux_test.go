package diskspace

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

type sizedFileSystem struct {
	vfs.FS
	freeBytes uint64
}

func (f sizedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes, TotalBytes: 1 << 40}, nil
}

func TestBallastIsReleasedOnlyOnAFullDiskAndReturnsOnlyWithRoom(t *testing.T) {
	directory := t.TempDir()
	for _, step := range []struct {
		freeBytes  uint64
		hasBallast bool
	}{{MaxReserveBytes, true}, {MaxBallastBytes, true}, {0, false}, {0, false}, {2 * MaxBallastBytes, false}, {MaxReserveBytes, true}} {
		testutil.RequireNoError(t, UpdateBallast(sizedFileSystem{vfs.Default, step.freeBytes}, directory))
		var info syscall.Stat_t
		if err := syscall.Stat(filepath.Join(directory, ballastFileName), &info); !errors.Is(err, syscall.ENOENT) {
			testutil.RequireNoError(t, err)
		}
		if actual := info.Blocks*512 >= MaxBallastBytes; actual != step.hasBallast || info.Size != 0 {
			t.Errorf("with %d free bytes the ballast has %d blocks and size %d", step.freeBytes, info.Blocks, info.Size)
		}
	}
}
