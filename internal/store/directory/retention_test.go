package directory

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOwnEntriesSurviveAPeerThatHasPrunedLaterOnes(t *testing.T) {
	f, target := newFixture(t, 44), openFollower(t, false)
	f.growLog(100)
	replayAll(t, f.store, target)
	keptSize := target.Size()
	f.growLog(snapshotTailEntries)
	prunedIndex := f.store.Size() - 7
	f.growLog(2 * snapshotTailEntries)
	testutil.RequireNoError(t, f.store.Prune(prunedIndex))
	importSnapshot(t, f.store, target)
	backfillStores(t, f.store, target)
	target = reopenStore(t, target)
	for index := range target.Size() {
		if _, err := target.ReadEntry(index); index < keptSize || index >= prunedIndex {
			testutil.RequireNoError(t, err)
		} else {
			requireCode(t, err, protocol.CodePruned)
		}
	}

	// A store with such a range provides every hash, and its entries on both sides.
	added := openFollower(t, false)
	importSnapshot(t, target, added)
	backfillStores(t, target, added)
	for index := range added.Size() {
		if _, err := added.ReadEntry(index); (err == nil) != (index < keptSize || index >= prunedIndex) {
			t.Fatalf("entry %d has error %v; expected one only from %d to %d", index, err, keptSize, prunedIndex)
		}
	}
	testutil.RequireNoError(t, added.Prune(prunedIndex))
	f.checkHistory(added)
}

func TestEntriesThatTheExporterHasPrunedComeFromAnotherPeer(t *testing.T) {
	for _, tickCount := range []int{2 * TileWidth, 2 * snapshotTailEntries} {
		f, exporter, lagging := newFixture(t, 45), openFollower(t, false), openFollower(t, false)
		f.growLog(100)
		replayAll(t, f.store, lagging)
		f.growLog(tickCount)
		replayAll(t, f.store, exporter)
		testutil.RequireNoError(t, exporter.Prune(exporter.Size()))
		for _, target := range []*Store{lagging, openFollower(t, false)} {
			importSnapshot(t, exporter, target)
			target = reopenStore(t, target)
			backfillStores(t, f.store, target)
			if first := target.GetStatus().FirstIndex; first != 0 {
				t.Fatalf("first retained entry is %d; expected 0", first)
			}
			f.checkHistory(target)
		}
	}
}

func TestPinEndsWhenItsVersionIsTaken(t *testing.T) {
	f := newFixture(t, 1)
	value := f.drawBytes(MaxInlineValueBytes + 1)
	writes := []protocol.WriteWithValue{f.makeWrite("acme/first", value), f.makeWrite("acme/second", value)}
	for _, write := range writes {
		requireStaging(t, f.store, makeStageRequest(write, testExpiryIndex), true)
	}
	for index, write := range writes {
		f.sequence(write)
		f.sequence(f.makeWrite(write.Write.Key, []byte("small")))
		testutil.RequireNoError(t, errors.Join(f.store.ReleasePins(f.store.Size()), f.store.Prune(f.store.Size())))
		if _, err := f.store.blobs.Get(write.Write.ValueHash); (err == nil) != (index == 0) {
			t.Errorf("after %d of 2 writes of a value are superseded and pruned, reading it returns error %v", index+1, err)
		}
	}
}

// A repeated submission may pass a raised quota, so the value must stay for as long as its reference is valid.
func TestPinEndsAfterTheQuotaRefusesItsWrite(t *testing.T) {
	f := newFixture(t, 1)
	write := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1))
	requireStaging(t, f.store, makeStageRequest(write, testExpiryIndex), true)
	f.sequence(f.makeWrite(QuotaKey, []byte("20 KiB")))
	result, err := f.store.Sequence(makeReferencingBatch(write, testExpiryIndex), Commit{})
	testutil.RequireNoError(t, errors.Join(err, f.store.ReleasePins(f.store.Size()), f.store.Prune(f.store.Size())))
	requireCode(t, result.Results[0].Refusal, protocol.CodeTooLarge)
	_, err = f.store.blobs.Get(write.Write.ValueHash)
	testutil.RequireNoError(t, err)
	_, err = f.store.SequenceAll(make([]Batch, testExpiryIndex), Commit{})
	testutil.RequireNoError(t, errors.Join(err, f.store.ReleasePins(f.store.Size())))
	if _, err := f.store.blobs.Get(write.Write.ValueHash); err == nil || f.store.GetStagedBytes() > 0 {
		t.Error("the store keeps the refused value")
	}
}
