package directory

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestPruneOfAQuietLogRemovesADeletedValueFromDisk(t *testing.T) {
	f := newFixture(t, 1)
	value := f.drawBytes(100)
	f.sequence(f.makeWrite("key", value))
	f.sequence(f.makeWrite("key", nil))
	testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
	testutil.RequireNoError(t, f.store.database.sync())
	disk, directory := f.store.database.options.FS, f.store.database.joinPath("commits")
	names, err := disk.List(directory)
	testutil.RequireNoError(t, err)
	var failure error
	for _, name := range names {
		file, err := disk.Open(disk.PathJoin(directory, name))
		testutil.RequireNoError(t, err)
		content, err := io.ReadAll(file)
		testutil.RequireNoError(t, err)
		if testutil.RequireNoError(t, file.Close()); bytes.Contains(content, value) {
			failure = fmt.Errorf("commit log file %s still has the value", name)
		}
	}
	testutil.ExpectFailure(t, failure)
}
