package directory

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

func exportLinked(t testing.TB, source *Store, audit *Audit) []byte {
	t.Helper()
	snapshot, err := source.NewSnapshot()
	testutil.RequireNoError(t, err)
	var stream bytes.Buffer
	testutil.RequireNoError(t, errors.Join(snapshot.Export(&stream, audit), snapshot.Close()))
	return stream.Bytes()
}

// appendAuditedBatches leaves batches before a verdict, between it and the saved head, and after that.
func (f *fixture) appendAuditedBatches() *Audit {
	f.appendBatches(40)
	audit := &Audit{ConsistentSize: f.store.Size()}
	f.appendBatches(20)
	audit.Saved = f.store.GetStatus().Head
	f.appendBatches(10)
	return audit
}

func TestLinkedSnapshotIsAcceptedFromEveryAuditedSize(t *testing.T) {
	f := newFixture(t, 50)
	f.appendBatches(30)
	f.appendTicks(linkBatchEntries - 100)
	f.appendBatches(30)
	size := f.store.Size()
	for _, sizes := range [][2]uint64{{0, 0}, {0, 1}, {1, 1}, {1, 150}, {151, 152}, {size - 200, size - 7}, {size - 1, size}, {size, size}} {
		audit := &Audit{ConsistentSize: sizes[0]}
		audit.Saved, _ = f.store.HeadAt(sizes[1])
		target := openFollower(t, false)
		testutil.RequireNoError(t, target.Import(bytes.NewReader(exportLinked(t, f.store, audit)), audit))
		f.checkRecords(target)
	}
}

// replaceRecord makes the store hold write without an entry for it, and appends a tick with the resulting state root.
func (f *fixture) replaceRecord(record protocol.WriteWithValue) {
	storeAllRecords(f.t, f.store)
	testutil.RequireNoError(f.t, f.store.runWriter(func(current *dataset) error {
		keyHash, changes := protocol.HashKey(record.Write.Key), f.store.database.newBatch()
		leaf := trie.Leaf{TrieLeaf: protocol.TrieLeaf{KeyHash: keyHash, RecordHash: record.Write.Hash()}, Version: record.Write.Version}
		current.trie.Apply([]trie.Leaf{leaf})
		current.keyspace.putRecord(changes, &keyHash, &storedRecord{write: record.Write, value: storedValue{uint64(len(record.Value)), record.Value}})
		return f.store.database.commit(changes, false)
	}))
	f.sequence()
}

func TestSelfConsistentWrongSnapshotIsRefused(t *testing.T) {
	for expectedError, damage := range map[string]func(f *fixture, superseded protocol.WriteWithValue, audit *Audit){
		"the records hash to state root": func(f *fixture, superseded protocol.WriteWithValue, _ *Audit) { f.replaceRecord(superseded) },
		"invalid signature": func(f *fixture, _ protocol.WriteWithValue, _ *Audit) {
			forged := f.makeWrite("key", []byte("forged"))
			forged.Write.Signature[0] ^= 1
			f.sequence(forged)
		},
		"the saved log has root": func(f *fixture, _ protocol.WriteWithValue, audit *Audit) {
			other := newFixture(f.t, 52)
			other.appendTicks(int(audit.Saved.Size))
			audit.Saved = other.store.GetStatus().Head
		},
		"the saved log has size": func(f *fixture, _ protocol.WriteWithValue, audit *Audit) { audit.Saved.Size = f.store.Size() + 1 },
	} {
		f, target := newFixture(t, 51), openFollower(t, false)
		superseded := f.makeWrite("key", []byte("revoked"))
		f.sequence(superseded, f.makeWrite("key", []byte("current")))
		audit := f.appendAuditedBatches()
		exportLinked(t, f.store, nil) // It stores every record.
		damage(f, superseded, audit)
		stream := exportLinked(t, f.store, audit)
		if err := target.Import(bytes.NewReader(stream), audit); !errors.Is(err, ErrWrongData) || !strings.Contains(err.Error(), expectedError) || target.Size() > 0 {
			t.Errorf("error is %v and size is %d; expected ErrWrongData with %q and size 0", err, target.Size(), expectedError)
		}
		// Only the audit reveals the fault.
		testutil.RequireNoError(t, target.Import(bytes.NewReader(stream), nil))
	}
}

func TestLinkNeedsTheEntriesSinceAnAuditedSize(t *testing.T) {
	f, exporter := newFixture(t, 53), openFollower(t, false)
	audit := f.appendAuditedBatches()
	f.growLog(snapshotTailEntries)
	importFrom := func(source *Store) error {
		return openFollower(t, false).Import(bytes.NewReader(exportLinked(t, source, audit)), audit)
	}
	importSnapshot(t, f.store, exporter)
	if err := importFrom(exporter); !errors.Is(err, ErrUnlinked) {
		t.Fatalf("an exporter with a gap causes error %v; expected ErrUnlinked", err)
	}
	backfillStores(t, f.store, exporter)
	testutil.RequireNoError(t, importFrom(exporter))
	testutil.RequireNoError(t, exporter.Prune(audit.Saved.Size-1))
	testutil.RequireNoError(t, importFrom(exporter))
	testutil.RequireNoError(t, exporter.Prune(audit.Saved.Size))
	if err := importFrom(exporter); !errors.Is(err, ErrUnlinked) {
		t.Fatalf("a pruned exporter causes error %v; expected ErrUnlinked", err)
	}
}

func TestComputeStateRootChangesNothing(t *testing.T) {
	f, ahead := newFixture(t, 54), newFixture(t, 54)
	f.appendBatches(20)
	ahead.appendBatches(60)
	var records []*protocol.Write
	for _, record := range ahead.records {
		records = append(records, &record.Write)
	}
	if root, err := f.store.ComputeStateRoot(slices.Values(records)); err != nil || root != ahead.store.GetStatus().StateRoot {
		t.Fatalf("root is %s, error %v; expected %s", root, err, ahead.store.GetStatus().StateRoot)
	}
	f.checkRecords(f.store)
	f.appendBatches(40)
	ahead.checkRecords(f.store)
}
