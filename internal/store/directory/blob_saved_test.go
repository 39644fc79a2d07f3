package directory

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestBlobIsSavedOnlyOnceAllItsWritesAre(t *testing.T) {
	f := newFixture(t, 1)
	write := f.makeWrite("acme/first", f.drawBytes(MaxInlineValueBytes+1))
	expectSaved := func(savedSize uint64, expected bool) {
		t.Helper()
		isSaved := false
		testutil.RequireNoError(t, f.store.ReleasePins(f.store.Size()))
		testutil.RequireNoError(t, f.store.RunIfBlobIsSaved(write.Write.ValueHash, savedSize, func() error { isSaved = true; return nil }))
		if isSaved != expected {
			t.Errorf("at saved size %d of %d, the blob is saved: %t; expected %t", savedSize, f.store.Size(), isSaved, expected)
		}
	}
	requireStaging(t, f.store, makeStageRequest(write, testExpiryIndex), true)
	index := f.store.Size()
	expectSaved(index, false)
	f.sequence(write)
	expectSaved(index, false)
	expectSaved(index+1, true)
	f.sequence(f.makeWrite("acme/second", write.Value))
	expectSaved(index+1, false)
	expectSaved(f.store.Size(), true)
}
