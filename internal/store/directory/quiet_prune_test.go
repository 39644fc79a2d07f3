package directory

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// listFilesWith returns the files of the commit log and of the database that contain value.
func (f *fixture) listFilesWith(t *testing.T, value []byte) (paths []string) {
	testutil.RequireNoError(t, f.store.database.sync())
	disk := f.store.database.options.FS
	for _, directory := range []string{f.store.database.joinPath("commits"), f.store.database.joinPath("database")} {
		names, err := disk.List(directory)
		testutil.RequireNoError(t, err)
		for _, name := range names {
			file, err := disk.Open(disk.PathJoin(directory, name))
			if err != nil {
				continue // Pebble deletes its tables in the background.
			}
			content, err := io.ReadAll(file)
			testutil.RequireNoError(t, err)
			if testutil.RequireNoError(t, file.Close()); bytes.Contains(content, value) {
				paths = append(paths, disk.PathJoin(directory, name))
			}
		}
	}
	return paths
}

func TestPruneOfAQuietLogRemovesADeletedValueFromDisk(t *testing.T) {
	f := newFixture(t, 1)
	// An idle leader appends ticks, and each node prunes as they expire.
	passRetentionPeriod := func() {
		f.appendTicks(int(f.store.Size()) + TileWidth)
		f.store.database.nextCompactionTime.Store(0)
		testutil.RequireNoError(t, f.store.Prune(f.store.Size()-1))
	}
	value := f.drawBytes(100)
	f.sequence(f.makeWrite("key", value), f.makeWrite("other", f.drawBytes(100)))
	passRetentionPeriod()
	passRetentionPeriod()
	testutil.WaitUntil(t, 10*time.Second, "the current value is in exactly one file", func() bool { return len(f.listFilesWith(t, value)) == 1 })
	f.sequence(f.makeWrite("key", nil))
	brief := f.drawBytes(100)
	f.sequence(f.makeWrite("brief", brief))
	f.sequence(f.makeWrite("brief", nil))
	passRetentionPeriod()
	passRetentionPeriod()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		paths := append(f.listFilesWith(t, value), f.listFilesWith(t, brief)...)
		if len(paths) == 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the files %q still have a deleted value", paths)
		}
	}
	f.checkRecords(f.crashStore(0))
}
