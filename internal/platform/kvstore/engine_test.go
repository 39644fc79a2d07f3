package kvstore

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// createUsedStore returns the directory of a closed store with one key in a table and one in the write-ahead log.
func createUsedStore(t *testing.T, fileSystem vfs.FS, directory string) string {
	for _, key := range []string{"flushed", "logged"} {
		store, err := openStore(fileSystem, directory, slog.Default())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(store.Apply(effect.Write{Key: key, Value: []byte("value")}), store.Close()))
	}
	return directory
}

func TestStoreWithoutItsManifestMarkerIsRefusedAndKept(t *testing.T) {
	directory := createUsedStore(t, vfs.Default, t.TempDir())
	markers, _ := filepath.Glob(filepath.Join(directory, "marker.manifest.*"))
	testutil.RequireNoError(t, os.Remove(markers[0]))
	if _, err := Open(directory, slog.Default()); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Fatalf("Open returned %v; expected an error that names the damage", err)
	}
	testutil.RequireNoError(t, os.WriteFile(markers[0], nil, 0o600))
	store, err := Open(directory, slog.Default())
	testutil.RequireNoError(t, err)
	defer store.Close()
	if value, err := store.Get("flushed"); string(value) != "value" {
		t.Errorf("value is %q, with error %v", value, err)
	}
}

func TestFailedWriteAfterTheFlushOfAStartEndsTheProcess(t *testing.T) {
	testutil.RequireFatalExit(t, syscall.ENOSPC.Error(), func() {
		fileSystem := vfs.NewMem()
		_, _ = openStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".dbtmp") {
				return syscall.ENOSPC
			}
			return nil
		})), createUsedStore(t, fileSystem, "store"), slog.Default())
	})
}

func TestFailedSyncOfAMarkerEndsTheProcess(t *testing.T) {
	testutil.RequireFatalExit(t, syscall.EIO.Error(), func() {
		hasMarker := false
		_, _ = openStore(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if hasMarker = hasMarker || strings.Contains(operation.Path, "marker."); hasMarker && operation.Kind == errorfs.OpFileSync && operation.Path == "store" {
				return syscall.EIO
			}
			return nil
		})), "store", slog.Default())
	})
}

func TestFatalErrorIsPrintedAlthoughTheLoggerWritesNothing(t *testing.T) {
	testutil.RequireFatalExit(t, syscall.EIO.Error(), func() { EngineLogger{slog.New(slog.DiscardHandler)}.Fatalf("%v", syscall.EIO) })
}
