package kvstore

import (
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestFailedFlushEndsTheProcess(t *testing.T) {
	testutil.RequireFatalExit(t, syscall.ENOSPC.Error(), func() {
		store, err := openStore(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		})), "store", slog.Default())
		testutil.RequireNoError(t, err)
		for index := range 1000 {
			testutil.RequireNoError(t, store.Apply(effect.Write{Key: strconv.Itoa(index), Value: make([]byte, 64<<10)}))
		}
	})
}

func TestWritesRecoveredAfterAFailedSyncAreDurable(t *testing.T) {
	disk := crashdisk.NewWritebackDisk()
	store, err := openStore(disk, "store", slog.Default())
	testutil.RequireNoError(t, errors.Join(err, store.Apply(effect.Write{Key: "key", Value: []byte("value")})))
	if disk.FailNextSync(func(name string) bool { return strings.HasSuffix(name, ".log") }); store.Close() == nil {
		t.Fatal("the sync did not fail")
	}
	for range 2 {
		store, err = openStore(disk, "store", slog.Default())
		testutil.RequireNoError(t, err)
		if value, err := store.Get("key"); string(value) != "value" || err != nil {
			t.Fatalf("value is %q, with error %v", value, err)
		}
		testutil.RequireNoError(t, errors.Join(store.Close(), disk.Remount()))
	}
}

func TestFlushOutlastsALackOfDescriptors(t *testing.T) {
	var attemptCount atomic.Int64
	store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isTableName(operation.Path) && attemptCount.Add(1) <= 2 {
			return syscall.EMFILE
		}
		return nil
	})))
	testutil.RequireNoError(t, errors.Join(store.Apply(effect.Write{Key: "key", Value: []byte("value")}), store.database.Flush()))
	if value, err := store.Get("key"); string(value) != "value" || attemptCount.Load() < 3 {
		t.Fatalf("value is %q, with error %v, after %d attempts", value, err, attemptCount.Load())
	}
}
