package objectstore

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestArchivedEntriesAreReadAfterTheirHashesAreArchived(t *testing.T) {
	bucket, log := newMemoryBucket(t, new(memoryService)), protocol.NewLog(protocoltest.NewLog().LogDescriptor, nil)
	options := directory.Options{Path: "store", FileSystem: vfs.NewMem(), Log: log, CacheBytes: 1 << 20, HashArchive: bucket.NewHashArchive(t.Context())}
	store, err := directory.Open(options)
	testutil.RequireNoError(t, err)
	_, err = store.SequenceAll(make([]directory.Batch, directory.HashGroupEntries+directory.ArchiveEntries), directory.Commit{})
	testutil.RequireNoError(t, err)
	_, err = bucket.ArchiveEntries(t.Context(), store, directory.ArchiveEntries)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.Prune(store.Size()))
	testutil.RequireNoError(t, bucket.archiveHashes(t.Context(), store, slog.New(slog.DiscardHandler)))
	testutil.RequireNoError(t, store.Close())
	store, err = directory.Open(options) // No tile is in memory.
	testutil.RequireNoError(t, err)
	defer store.Close()

	if _, err := store.HeadAt(directory.HashGroupEntries - 1); !errors.Is(err, api.ErrHashesArchived) {
		t.Fatalf("HeadAt returned error %v; expected that the hashes are archived", err)
	}
	const start = 10
	response, err := bucket.AnswerEntries(t.Context(), store, &protocol.EntriesRequest{Start: start}, log.SignCheckpoint(store.GetStatus().Head, protocoltest.NewKey("server")))
	testutil.RequireNoError(t, err)
	if page, err := follow.NewPage(start, *response); err != nil || page.End.Size != directory.ArchiveEntries {
		t.Fatalf("the page has %d entries and error %v; expected those up to index %d", len(response.Entries), err, directory.ArchiveEntries)
	}
}

func TestCorruptHashGroupIsRepaired(t *testing.T) {
	const damagedIndex = directory.HashGroupEntries / 2
	const offset = damagedIndex * len(protocol.Hash{})
	flipBit := func(content string) string {
		return content[:offset] + string([]byte{content[offset] ^ 1}) + content[offset+1:]
	}
	readTile := func(store *directory.Store) error {
		return store.RetryWithHashes(t.Context(), func() error { _, err := store.HeadAt(damagedIndex + 1); return err })
	}
	readGroup := func(store *directory.Store) error {
		_, err := store.AnswerHashGroup(new(api.HashGroupRequest))
		return err
	}
	service := new(memoryService)
	bucket, log := newMemoryBucket(t, service), protocol.NewLog(protocoltest.NewLog().LogDescriptor, nil)
	var name any
	var intact string
	options := directory.Options{Path: "store", FileSystem: vfs.NewMem(), Log: log, CacheBytes: 1 << 20}
	options.HashArchive = bucket.NewRepairingHashArchive(t.Context(), func(uint64) ([]byte, error) { return []byte(intact), nil })
	store, err := directory.Open(options)
	testutil.RequireNoError(t, err)
	_, err = store.SequenceAll(make([]directory.Batch, directory.HashGroupEntries+directory.ArchiveEntries), directory.Commit{})
	testutil.RequireNoError(t, errors.Join(err, store.Prune(store.Size()), bucket.archiveHashes(t.Context(), store, slog.New(slog.DiscardHandler)), store.Close()))
	for key, content := range service.objects.Range {
		name, intact = key, content.(string)
	}
	for description, test := range map[string]struct {
		content string
		read    func(*directory.Store) error
	}{
		"a flipped bit in a tile": {flipBit(intact), readTile}, "a flipped bit in a group": {flipBit(intact), readGroup},
		"a partial tile": {intact[:offset+1], readTile}, "an absent tile": {intact[:offset], readTile},
	} {
		service.objects.Store(name, test.content)
		store, err = directory.Open(options) // No tile is in memory.
		testutil.RequireNoError(t, err)
		err = errors.Join(test.read(store), store.Close())
		if content, _ := service.objects.Load(name); err != nil || content != intact {
			t.Errorf("%s: the error is %v, and the object is repaired: %t", description, err, content == intact)
		}
	}
}
