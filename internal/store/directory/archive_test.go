package directory

import (
	"bytes"
	"errors"
	"io/fs"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// FuzzDecodeArchive checks that an accepted archive yields only what the log holds.
func FuzzDecodeArchive(f *testing.F) {
	source := newFixture(f, 1)
	source.appendBatches(3)
	source.appendTicks(ArchiveEntries)
	store, request := source.store, &protocol.EntriesRequest{WithValues: true}
	expected, err := store.AnswerEntries(request, signHead(store))
	testutil.RequireNoError(f, err)
	valid, err := store.EncodeArchive(0)
	testutil.RequireNoError(f, err)
	f.Add(valid)
	f.Add(valid[:len(valid)/2])
	f.Fuzz(func(t *testing.T, content []byte) {
		archive, err := store.DecodeArchive(0, content)
		if err != nil {
			if bytes.Equal(content, valid) {
				t.Fatal(err)
			}
			return
		}
		page, err := store.AnswerArchivedEntries(archive, request, signHead(store))
		if errors.Is(err, fs.ErrNotExist) {
			return // The archive calls an inline value a blob.
		}
		testutil.RequireNoError(t, err)
		for index := range page.Entries {
			if !bytes.Equal(page.Entries[index], expected.Entries[index]) || !bytes.Equal(page.Values[index], expected.Values[index]) {
				t.Fatalf("archived entry %d differs from the log", index)
			}
		}
	})
}
