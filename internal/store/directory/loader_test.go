package directory

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// loadRecords lists source into a new Loader of target, calling betweenPages after each page.
func loadRecords(t *testing.T, source, target *Store, betweenPages func(*protocol.RecordsResponse)) *Loader {
	loader, err := target.NewLoader()
	testutil.RequireNoError(t, err)
	t.Cleanup(loader.Close)
	for request := (protocol.RecordsRequest{WithValues: !target.options.MayLackValues}); ; {
		page, err := source.AnswerRecords(&request)
		testutil.RequireNoError(t, err)
		if len(page.Records) == 0 {
			return loader
		}
		request.After = protocol.HashKey(page.Records[len(page.Records)-1].Write.Key)
		betweenPages(page)
		testutil.RequireNoError(t, loader.AddRecords(copyMessage(t, page)))
	}
}

func makeAnchor(t *testing.T, source *Store) Anchor {
	last, err := source.ReadEntry(source.Size() - 1)
	testutil.RequireNoError(t, err)
	answer, err := source.AnswerProof(&protocol.ProofRequest{Positions: []uint64{source.Size() - 1}}, signHead(source))
	testutil.RequireNoError(t, err)
	return Anchor{Checkpoint: answer.Checkpoint, Size: source.Size(), LastEntry: wire.Encode(&last), Proof: answer.Proof}
}

func TestBootstrapFromLiveStore(t *testing.T) {
	for _, size := range []int{767, 768, 769, 1000} {
		f, target := newFixture(t, 30), openFollower(t, false)
		replayAll(t, f.store, target)
		f.appendBatches(30)
		f.sequence(f.makeWrite("large", f.drawBytes(pageBytes)))
		start := f.store.Size()
		loader := loadRecords(t, f.store, target, func(*protocol.RecordsResponse) { f.appendBatches(3) })
		f.appendTicks(size)
		page, err := f.store.AnswerEntries(&protocol.EntriesRequest{Start: start, WithValues: true}, signHead(f.store))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, loader.AddEntries(page, size-int(start)))
		testutil.RequireNoError(t, target.Prune(0)) // Must keep the loader's blobs.
		testutil.RequireNoError(t, loader.Finish(makeAnchor(t, f.store), []byte("loaded")))
		f.checkRecords(target)
		_, err = target.HeadAt(100)
		requireCode(t, err, protocol.CodePruned)
		_, err = target.AnswerEntries(&protocol.EntriesRequest{Start: uint64(size) - 2}, protocol.Checkpoint{})
		requireCode(t, err, protocol.CodePruned)

		target = reopenStore(t, target)
		f.appendBatches(size % 7 * 5)
		replayAll(t, f.store, target)
		for range 2 {
			for prefix := range target.Size() {
				expected, _ := f.store.HeadAt(prefix)
				head, err := target.HeadAt(prefix)
				isSkipped := prefix < target.current.Load().state.Load().base.Size && protocol.HasCode(err, protocol.CodePruned)
				if !isSkipped && (err != nil || head != expected) {
					t.Fatalf("bootstrap at %d: HeadAt(%d) is %+v, %v; expected %+v", size, prefix, head, err, expected)
				}
			}
			target = reopenStore(t, target)
		}
		f.checkRecords(target)
	}
}

func TestBootstrapRefusesWrongData(t *testing.T) {
	f, target := newFixture(t, 31), openFollower(t, true)
	replayAll(t, f.store, target)
	f.appendBatches(30)
	before := target.GetStatus()
	for name, change := range map[string]func(*protocol.RecordsResponse, *Anchor){
		"missing record":       func(page *protocol.RecordsResponse, _ *Anchor) { page.Records = page.Records[1:] },
		"changed record":       func(page *protocol.RecordsResponse, _ *Anchor) { page.Records[0].Write.Version++ },
		"missing registration": func(page *protocol.RecordsResponse, _ *Anchor) { page.Registrations = nil },
		"forged registration": func(page *protocol.RecordsResponse, _ *Anchor) {
			page.Registrations = append(page.Registrations, protocol.Write{Key: registrationKey, Version: 99, Signer: testLog.Owner})
		},
		"last entry": func(_ *protocol.RecordsResponse, anchor *Anchor) { anchor.LastEntry[1] ^= 1 },
	} {
		anchor := makeAnchor(t, f.store)
		loader := loadRecords(t, f.store, target, func(page *protocol.RecordsResponse) { change(page, &anchor) })
		if err := loader.Finish(anchor, nil); !errors.Is(err, ErrWrongData) || errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v; expected ErrWrongData", name, err)
		}
	}
	if target = reopenStore(t, target); !reflect.DeepEqual(target.GetStatus(), before) {
		t.Fatalf("status is %+v; expected %+v", target.GetStatus(), before)
	}
	replayAll(t, f.store, target)
}

func TestSuccessorLog(t *testing.T) {
	f, options := newFixture(t, 32), makeOptions()
	f.appendBatches(30)
	descriptor := testLog.LogDescriptor
	descriptor.Generation, descriptor.InitialStateRoot = 1, f.store.GetStatus().StateRoot
	options.Log = protocol.NewLog(descriptor, nil)
	successor := reopenStore(t, openStore(t, options))
	if _, err := successor.Sequence(Batch{}, Commit{}); err == nil || !successor.NeedsInitialState() {
		t.Fatal("the successor accepted a batch before its initial records")
	}
	testutil.RequireNoError(t, loadRecords(t, f.store, successor, func(*protocol.RecordsResponse) {}).FinishInitialState(nil))
	f.store, f.entries = reopenStore(t, successor), nil
	f.appendBatches(10)
	f.checkRecords(reopenStore(t, f.store))
}

func exportSnapshot(t testing.TB, source *Store, afterSnapshot func()) []byte {
	snapshot, err := source.NewSnapshot()
	testutil.RequireNoError(t, err)
	afterSnapshot()
	var stream bytes.Buffer
	testutil.RequireNoError(t, errors.Join(snapshot.Export(&stream, nil), snapshot.Close()))
	return stream.Bytes()
}

func TestExportAndImport(t *testing.T) {
	f, target := newFixture(t, 33), newFixture(t, 34)
	f.appendBatches(50)
	target.appendBatches(5)
	testutil.RequireNoError(t, f.store.SaveMetadata(Commit{Metadata: []byte("exported")}))
	expected, model := f.store.GetStatus(), newFixture(t, 33)
	model.appendBatches(50)
	stream := exportSnapshot(t, f.store, func() {
		f.appendBatches(50)
		testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
	})
	flipped := bytes.Clone(stream)
	flipped[len(flipped)/2] ^= 1
	for _, damaged := range [][]byte{nil, stream[:len(stream)-1], flipped} {
		if target.store.Import(bytes.NewReader(damaged), nil) == nil {
			t.Fatalf("imported a damaged stream of %d bytes", len(damaged))
		}
		target.checkRecords(target.store)
	}
	testutil.RequireNoError(t, target.store.Import(bytes.NewReader(stream), nil))
	for _, store := range []*Store{target.store, target.crashStore(0)} {
		if status := store.GetStatus(); !reflect.DeepEqual(status, expected) {
			t.Fatalf("status is %+v; expected %+v", status, expected)
		}
		model.checkRecords(store)
		replayAll(t, store, openFollower(t, false))
	}
}

func FuzzImport(fuzz *testing.F) {
	f := newFixture(fuzz, 35)
	audit := &Audit{f.store.Size(), f.store.GetStatus().Head}
	f.sequence(f.rotatePublisher())
	fuzz.Add(exportLinked(fuzz, f.store, audit))
	fuzz.Fuzz(func(t *testing.T, stream []byte) {
		target := openFollower(t, false)
		if target.Import(bytes.NewReader(stream), audit) != nil && target.Size() != 0 {
			t.Fatal("a failed import changed the store")
		}
	})
}

func TestListedLogServesItsAnchorUntilTheNextCheckpoint(t *testing.T) {
	for _, size := range []int{100, TileWidth} {
		f, target := newFixture(t, 3), openFollower(t, false)
		f.appendTicks(size)
		loader, anchor := loadRecords(t, f.store, target, func(*protocol.RecordsResponse) {}), makeAnchor(t, f.store)
		testutil.RequireNoError(t, loader.Finish(anchor, nil))
		f.appendTicks(size + 1)
		replayAll(t, f.store, target)
		page, err := target.AnswerEntries(&protocol.EntriesRequest{Start: anchor.Size - 1}, anchor.Checkpoint)
		testutil.RequireNoError(t, err)
		if len(page.Entries) != 1 || !bytes.Equal(page.Entries[0], anchor.LastEntry) {
			t.Errorf("entries are %x; expected only %x", page.Entries, anchor.LastEntry)
		}
	}
}
