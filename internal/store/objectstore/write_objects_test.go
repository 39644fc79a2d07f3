package objectstore_test

import (
	"bytes"
	"errors"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	largeValueBytes = directory.MaxInlineValueBytes + 1
	// wholeLog exceeds the size of every test's log.
	wholeLog = 1 << 32
)

// pruneArchives archives and prunes all earlier entries, and moves the values that the first savedSize entries have replaced.
func (f *fixture) pruneArchives(savedSize uint64) {
	f.fillLog((f.store.Size()/directory.ArchiveEntries + 1) * directory.ArchiveEntries)
	f.uploadValues()
	testutil.RequireNoError(f.T, f.store.Prune(f.archiveEntries()))
	testutil.RequireNoError(f.T, f.values.ArchiveReleasedValues(f.Context(), min(savedSize, f.store.Size())))
}

// expireArchives acts as the documented lifecycle rule.
func (f *fixture) expireArchives() {
	for _, name := range f.server.ListObjects(f.prefix + "/v1/" + testLog.ID.String() + "/entries/") {
		f.removeObject(name)
	}
}

func (f *fixture) listValueObjects(value []byte) []string {
	return f.server.ListObjects(f.prefix + "/v1/" + testLog.ID.String() + "/values/" + protocol.HashBytes(value).String())
}

// expectStored reads value without the cache, and expects objectCount objects of it under values/.
func (f *fixture) expectStored(value []byte, objectCount int) {
	f.Helper()
	uncached := f.bucket.NewValues(f.Context(), f.values.BlobStore)
	uncached.Writes = f.store
	if actual, err := uncached.Get(protocol.HashBytes(value)); !bytes.Equal(actual, value) {
		f.Errorf("the value has %d bytes and error %v; expected %d bytes", len(actual), err, len(value))
	}
	if names := f.listValueObjects(value); len(names) != objectCount {
		f.Errorf("the value has objects %q; expected %d", names, objectCount)
	}
}

func checkValuesLeaveWithTheirArchive(f *fixture) {
	replaced, current := f.writeValue("key", largeValueBytes), f.writeValue("current", largeValueBytes)
	f.writeValue("key", 1)
	f.pruneArchives(wholeLog)
	if page, err := f.readArchive(0); err != nil || !bytes.Equal(page.Values[0], replaced) {
		f.Fatalf("the archive lacks the replaced value; error %v", err)
	}
	retained := f.writeValue("key", largeValueBytes)
	f.writeValue("key", 1)
	f.uploadValues()
	testutil.RequireNoError(f.T, f.values.ArchiveReleasedValues(f.Context(), f.store.Size()))
	f.expireArchives()
	if names := f.listValueObjects(replaced); len(names) > 0 {
		f.Errorf("the bucket has %q, whose archive is deleted", names)
	}
	f.expectStored(current, 1)
	f.expectStored(retained, 1)
}

// A replica is paused between its check and its deletion, while the others store the same bytes for later writes.
func checkLateDeletionKeepsARewrittenValue(f *fixture) {
	value := f.writeValue("key", largeValueBytes)
	f.writeValue("key", 1)
	paused := newFixture(f.T, f.server, f.prefix)
	paused.writeBytes("key", value)
	paused.writeValue("key", 1)
	paused.fillLog(directory.ArchiveEntries)
	paused.uploadValues()
	testutil.RequireNoError(f.T, paused.store.Prune(directory.ArchiveEntries))

	f.writeBytes("key", value)
	f.writeBytes("other", value)
	f.uploadValues()
	testutil.RequireNoError(f.T, paused.values.ArchiveReleasedValues(f.Context(), paused.store.Size()))
	f.expireArchives()
	f.expectStored(value, 2)

	f.writeValue("other", 1)
	f.pruneArchives(wholeLog)
	f.expireArchives()
	f.expectStored(value, 1)
}

func checkValueStaysUntilItsReplacementIsSaved(f *fixture) {
	value := f.writeValue("key", largeValueBytes)
	f.pruneArchives(wholeLog)
	savedSize := f.store.Size()
	f.writeValue("key", 1)
	testutil.RequireNoError(f.T, errors.Join(f.store.Prune(savedSize), f.values.ArchiveReleasedValues(f.Context(), savedSize)))
	f.expectStored(value, 1)
	testutil.RequireNoError(f.T, f.values.ArchiveReleasedValues(f.Context(), f.store.Size()))
	f.expectStored(value, 0)
}

// A replica applies a certified write without its value, or returns from a backup, and finds only the archived object.
func checkWriteWithoutALocalValueGetsItsOwnObject(f *fixture) {
	value := f.writeValue("key", largeValueBytes)
	f.writeValue("key", 1)
	f.pruneArchives(wholeLog)
	hash := protocol.HashBytes(f.writeBytes("key", value))
	testutil.RequireNoError(f.T, f.values.Delete(hash))
	if isShared, err := f.values.IsShared(hash); !isShared {
		f.Fatalf("IsShared returns false and error %v for an archived value", err)
	}
	f.uploadValues()
	f.expireArchives()
	f.expectStored(value, 1)
}

func checkObjectOfAnEarlierReleaseStays(f *fixture) {
	f.values.Writes = nil
	value := f.writeValue("key", largeValueBytes)
	f.uploadValues()
	f.values.Writes = f.store
	if isShared, err := f.values.IsShared(protocol.HashBytes(value)); !isShared {
		f.Fatalf("IsShared returns false and error %v", err)
	}
	f.expectLocalCount(0)
	f.writeValue("key", 1)
	f.pruneArchives(wholeLog)
	f.expectStored(value, 1)
}
