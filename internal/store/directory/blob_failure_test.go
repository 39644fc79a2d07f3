package directory

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestEachFailedOperationOnABlobFailsTheStore(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData, errorfs.OpRename, errorfs.OpOpenDir, errorfs.OpFileSync} {
		var isFailing atomic.Bool
		f := newFixture(t, 1)
		testutil.RequireNoError(t, f.store.Close())
		options := f.store.options
		options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && strings.Contains(operation.Path, "blobs") && isFailing.Swap(false) {
				return syscall.EIO
			}
			return nil
		}))
		f.store = openStore(t, options)
		isFailing.Store(true)
		write := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1))
		_, err := f.store.StageValue(makeStageRequest(write, testExpiryIndex))
		for index, err := range []error{err, f.store.GetFailure(), f.store.Sync()} {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("operation kind %d: call %d returned %v; expected EIO", kind, index, err)
			}
		}
		f.store = reopenStore(t, f.store)
		f.sequence(write)
		f.checkRecords(f.store)
	}
}
