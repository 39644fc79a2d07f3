package directory

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// emptySharedStorage is a values.SharedBlobStore whose uploads have all failed.
type emptySharedStorage struct{ values.BlobStore }

func (emptySharedStorage) GetLocation() string                            { return "bucket" }
func (s emptySharedStorage) GetStored(hash protocol.Hash) ([]byte, error) { return s.Get(hash) }
func (emptySharedStorage) IsShared(protocol.Hash) (bool, error)           { return false, nil }
func (s emptySharedStorage) GetLocal(hash protocol.Hash) ([]byte, error)  { return s.Get(hash) }

// An export does not ask the shared storage, whose outage or lost object would block every recovery. So the importer must.
func TestSnapshotDoesNotTakeALostLocalBlobAsUploaded(t *testing.T) {
	f := newFixture(t, 1)
	f.store.blobs = emptySharedStorage{f.store.blobs}
	write := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1))
	f.sequence(write)
	testutil.RequireNoError(t, f.store.blobs.Delete(write.Write.ValueHash))
	options := makeOptions()
	options.ShareBlobs = func(local values.BlobStore) values.SharedBlobStore { return emptySharedStorage{local} }
	importer := openStore(t, options)
	snapshot, err := f.store.NewSnapshot()
	testutil.RequireNoError(t, err)
	var stream bytes.Buffer
	testutil.RequireNoError(t, errors.Join(snapshot.Export(&stream, nil), snapshot.Close(), importer.Import(&stream, nil)))

	for name, store := range map[string]*Store{"exporter": f.store, "importer": importer} {
		if hashes, err := store.ListReferencedBlobs(); err != nil || !slices.Contains(hashes, write.Write.ValueHash) {
			t.Fatalf("the %s would verify blobs %v, error %v; expected the lost one", name, hashes, err)
		}
		repairer := &values.Repairer{Store: store, Logger: slog.New(slog.DiscardHandler)}
		stop := testutil.RunInBackground(t.Context(), t, repairer.Run)
		testutil.WaitUntil(t, time.Minute, "the verification", store.GetInventory().IsVerified)
		if stop(); !store.GetInventory().IsMissing(write.Write.ValueHash) {
			t.Fatalf("the %s does not report the lost blob", name)
		}
		_, err := repairer.FetchNext(protocol.Endpoint{}, func(*values.Missing) ([]protocol.Bytes, error) { return []protocol.Bytes{write.Value}, nil })
		testutil.RequireNoError(t, err)
		f.checkRecords(store)
	}
}
