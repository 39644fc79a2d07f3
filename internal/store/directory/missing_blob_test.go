package directory

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestMissingBlobsBlockNeitherASnapshotNorItsBackfill(t *testing.T) {
	for name, damageBlob := range map[string]func(values.BlobStore, protocol.Hash) error{
		"missing": values.BlobStore.Delete,
		"corrupt": func(blobs values.BlobStore, hash protocol.Hash) error { return blobs.Put(hash, []byte("corrupt")) },
	} {
		t.Run(name, func(t *testing.T) {
			f, importer := newFixture(t, 1), openStore(t, makeOptions())
			var lost []protocol.Bytes // The first is replaced, so only the backfill needs it.
			for range 2 {
				write := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1))
				f.sequence(write)
				testutil.RequireNoError(t, damageBlob(f.store.blobs, write.Write.ValueHash))
				lost = append(lost, write.Value)
			}
			f.appendTicks(len(f.entries) + 2*snapshotTailEntries)
			importSnapshot(t, f.store, importer)
			repairer := &values.Repairer{Store: importer, Logger: slog.New(slog.DiscardHandler)}
			backfillStores(t, f.store, importer)
			stop := testutil.RunInBackground(t.Context(), t, repairer.Run)
			testutil.WaitUntil(t, time.Minute, "the verification", importer.GetInventory().IsVerified)
			stop()
			byteCount, err := repairer.FetchNext(protocol.Endpoint{}, func(*values.Missing) ([]protocol.Bytes, error) { return lost, nil })
			if testutil.RequireNoError(t, err); byteCount != 2*len(lost[0]) {
				t.Fatalf("the importer has fetched %d bytes; expected both values", byteCount)
			}
			f.checkRecords(importer)
		})
	}
}
