package commitlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestFramesRecoveredAfterAFailedSyncAreDurable(t *testing.T) {
	disk := crashdisk.NewWritebackDisk()
	log, _, err := openLog(disk, 0)
	testutil.RequireNoError(t, err)
	appendBody(log, []byte("first"))
	if disk.FailNextSync(func(string) bool { return true }); log.Close() == nil {
		t.Fatal("the sync did not fail")
	}
	log, recovered, err := openLog(disk, 0)
	testutil.RequireNoError(t, err)
	appendBody(log, []byte("second"))
	testutil.RequireNoError(t, errors.Join(log.Close(), disk.Remount()))
	if _, bodies, err := openLog(disk, 0); err != nil || len(bodies) != len(recovered)+1 {
		t.Fatalf("the log has frames %q and error %v; expected %d frames", bodies, err, len(recovered)+1)
	}
}

func TestDamagedHeaderOfASyncedFrameIsAnError(t *testing.T) {
	log, _, err := openLog(vfs.NewMem(), 0)
	testutil.RequireNoError(t, err)
	for range 3 {
		appendBody(log, []byte("body"))
		testutil.RequireNoError(t, log.Sync())
	}
	file, err := log.fileSystem.OpenReadWrite(log.getPath(0), vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt(make([]byte, HeaderBytes), 0)
	testutil.RequireNoError(t, errors.Join(err, file.Close(), log.Close()))
	if _, bodies, err := openLog(log.fileSystem, 0); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("the log has %d frames and error %v; expected ErrCorrupt", len(bodies), err)
	}
}
