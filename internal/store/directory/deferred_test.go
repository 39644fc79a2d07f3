package directory

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRecordsSurviveCrashesDuringRotations(t *testing.T) {
	const batchWrites, valueBytes = 16, MaxInlineValueBytes / 2
	const rotationBatches = partitionCount * testStepBytes / (batchWrites * valueBytes)
	f := newFixture(t, 30)
	for round := range 5 * rotationBatches / 2 {
		writes := make([]protocol.WriteWithValue, batchWrites)
		for index := range writes {
			writes[index] = f.makeWrite(fmt.Sprint("acme/", f.random.IntN(1+f.random.IntN(400))), f.drawBytes(valueBytes))
		}
		f.sequence(writes...)
		testutil.RequireNoError(t, f.store.storeRecords(f.store.current.Load(), f.store.Size(), 0)) // Completes the due steps.
		stored := f.store.current.Load().state.Load()
		if tail, limit := stored.Head.Size-stored.recordsSize, uint64((rotationBatches+1)*(batchWrites+1)); tail > limit {
			t.Fatalf("round %d: recovery would read %d entries; the limit is %d", round, tail, limit)
		}
		if round%100 != 99 {
			continue
		}
		// Without the entries below recordsSize, only the stored records can supply their keys.
		testutil.RequireNoError(t, f.store.Prune(stored.recordsSize))
		testutil.RequireNoError(t, f.store.Sync())
		f.checkRecords(f.store)
		recovered := f.crashStore(0)
		f.checkRecords(recovered)
		testutil.RequireNoError(t, recovered.Close())
	}
}

func TestRecoveredRecordsKeepTheirLinks(t *testing.T) {
	f := newFixture(t, 31)
	for range 2*skipInterval + 5 {
		f.sequence(f.makeWrite("acme/a", nil))
	}
	store := reopenStore(t, f.store)
	for version := uint64(1); version <= f.records["acme/a"].Write.Version; version++ {
		if found, err := store.FindWrite("acme/a", version); err != nil || found.Index != 2*version {
			t.Fatalf("version %d: FindWrite returned index %d and error %v; expected index %d", version, found.Index, err, 2*version)
		}
	}
}

func TestCorruptEntryOfDeferredRecordIsAnError(t *testing.T) {
	for _, isValue := range []bool{false, true} {
		f := newFixture(t, 32)
		write := f.makeWrite("acme/a", f.drawBytes(50))
		f.sequence(write)
		f.appendTicks(2 * TileWidth)
		content := write.Write.Signature[:]
		if isValue {
			content = write.Value
		}
		flipStoredByte(t, f.store, kindSegment, content)
		testutil.RequireNoError(t, f.store.Close())
		if _, err := Open(f.store.options); !errors.Is(err, ErrCorrupt) {
			t.Errorf("isValue %t: error is %v; expected ErrCorrupt", isValue, err)
		}
	}
}
