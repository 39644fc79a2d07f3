package directory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/staging"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
)

func makeStageRequest(write protocol.WriteWithValue, expiryIndex uint64) *api.StageRequest {
	return &api.StageRequest{StagingTerms: api.StagingTerms{ValueBytes: uint64(len(write.Value)), ExpiryIndex: expiryIndex}, WriteWithValue: write}
}

func requireStaging(t *testing.T, store *Store, request *api.StageRequest, expected bool) {
	t.Helper()
	if isStaged, err := store.StageValue(request); err != nil || isStaged != expected {
		t.Fatalf("staging %d bytes until index %d returns %t and error %v; expected %t", len(request.Value), request.ExpiryIndex, isStaged, err, expected)
	}
}

// testExpiryIndex is above that of a pin with the least lifetime.
const testExpiryIndex = 2 * staging.MinLifetime

func makeReferencingBatch(write protocol.WriteWithValue, expiryIndex uint64) Batch {
	certificate := &api.Certificate{StagingTerms: makeStageRequest(write, expiryIndex).StagingTerms}
	return Batch{Writes: []protocol.WriteWithValue{{Write: write.Write}}, References: []valueref.Reference{valueref.MakeReference(0, certificate)}}
}

func openAfterPowerLoss(t *testing.T, store *Store) *Store {
	options := store.options
	options.FileSystem = options.FileSystem.(*crashdisk.Disk).CrashClone(vfs.CrashCloneCfg{})
	return openStore(t, options)
}

func TestReferenceHasTheEffectOfItsValue(t *testing.T) {
	inline, pinned, lacking := newFixture(t, 1), newFixture(t, 1).store, newFixture(t, 1).store
	write := inline.makeWrite("acme/large", inline.drawBytes(1<<20+1))
	_, err := inline.store.Sequence(Batch{Writes: []protocol.WriteWithValue{write}}, Commit{})
	testutil.RequireNoError(t, err)

	requireStaging(t, pinned, makeStageRequest(write, testExpiryIndex), true)
	pinned = openAfterPowerLoss(t, pinned)
	testutil.RequireNoError(t, errors.Join(pinned.ReleasePins(pinned.Size()), pinned.Prune(pinned.Size())))

	for store, hasValue := range map[*Store]bool{pinned: true, lacking: false} {
		_, err := store.Sequence(makeReferencingBatch(write, testExpiryIndex), Commit{})
		testutil.RequireNoError(t, errors.Join(err, store.ReleasePins(testExpiryIndex), store.Prune(store.Size())))
		if actual, expected := store.GetStatus(), inline.store.GetStatus(); actual.Head != expected.Head || actual.Usage != expected.Usage {
			t.Errorf("status is %+v; expected %+v", actual, expected)
		}
		var lookup Lookup
		err = errors.Join(store.Read(write.Write.Key, &lookup), store.LoadBlob(&lookup))
		if (err == nil) != hasValue || bytes.Equal(lookup.Value, write.Value) != hasValue || store.GetInventory().IsMissing(write.Write.ValueHash) == hasValue {
			t.Errorf("read returns %d bytes and error %v; expected the value: %t", len(lookup.Value), err, hasValue)
		}
	}
}

func TestReferenceIsRefusedOnceItsValueMayBeDeleted(t *testing.T) {
	f := newFixture(t, 1)
	write := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1))
	requireStaging(t, f.store, makeStageRequest(write, testExpiryIndex), true)
	for _, size := range []uint64{testExpiryIndex - 1, testExpiryIndex} {
		testutil.RequireNoError(t, errors.Join(f.store.ReleasePins(size), f.store.Prune(0)))
		if _, err := f.store.ReadBlob(&write.Write); (err == nil) != (size < testExpiryIndex) {
			t.Errorf("at size %d, reading a value that expires at %d returns error %v", size, testExpiryIndex, err)
		}
	}
	result, err := f.store.Sequence(makeReferencingBatch(write, f.store.Size()), Commit{})
	testutil.RequireNoError(t, err)
	requireCode(t, result.Results[0].Refusal, protocol.CodeUnavailable)
}

func TestRenewedPinKeepsItsValue(t *testing.T) {
	const renewedIndex = 2 * testExpiryIndex
	f := newFixture(t, 1)
	write := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1))
	makeRenewal := func(expiryIndex uint64) *api.StageRequest {
		renewal := makeStageRequest(write, expiryIndex)
		renewal.Value = nil
		return renewal
	}
	requireStaging(t, f.store, makeRenewal(renewedIndex), false)
	for _, request := range []*api.StageRequest{makeStageRequest(write, testExpiryIndex), makeRenewal(renewedIndex), makeRenewal(0)} {
		requireStaging(t, f.store, request, true)
	}
	store := openAfterPowerLoss(t, f.store)
	for _, size := range []uint64{0, renewedIndex - 1} {
		testutil.RequireNoError(t, store.ReleasePins(size))
		if _, err := store.ReadBlob(&write.Write); err != nil || store.GetStagedBytes() != uint64(len(write.Value)) {
			t.Errorf("at size %d, %d bytes are staged and a read returns error %v; expected %d bytes", size, store.GetStagedBytes(), err, len(write.Value))
		}
	}
	testutil.RequireNoError(t, store.ReleasePins(renewedIndex))
	requireStaging(t, openAfterPowerLoss(t, store), makeRenewal(renewedIndex), false)
}

func TestPinsOfEarlierReleasesKeepTheirValues(t *testing.T) {
	keyHash := protocol.HashKey("acme/large")
	for writeID, encodedLength := range map[string][]byte{"": nil, string(binary.BigEndian.AppendUint64(keyHash[:], 1)): binary.AppendUvarint(nil, MaxInlineValueBytes+1)} {
		f := newFixture(t, 1)
		write, changes := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1)), f.store.database.newBatch()
		changes.setBytes(binary.BigEndian.AppendUint64([]byte("\x00p"+string(write.Write.ValueHash[:])+writeID), testExpiryIndex), encodedLength)
		testutil.RequireNoError(t, errors.Join(f.store.blobs.Put(write.Write.ValueHash, write.Value), f.store.database.commit(changes, true)))
		store := openAfterPowerLoss(t, f.store)
		for _, size := range []uint64{testExpiryIndex - 1, testExpiryIndex} {
			testutil.RequireNoError(t, errors.Join(store.ReleasePins(size), store.Prune(0)))
			if _, err := store.ReadBlob(&write.Write); (err == nil) != (size < testExpiryIndex) {
				t.Errorf("write ID %x: at size %d, reading a value that expires at %d returns error %v", writeID, size, testExpiryIndex, err)
			}
		}
	}
}

func TestReferenceCountsAgainstTheQuota(t *testing.T) {
	f := newFixture(t, 1)
	f.sequence(f.makeWrite(QuotaKey, []byte("20 KiB")))
	result, err := f.store.Sequence(makeReferencingBatch(f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1)), testExpiryIndex), Commit{})
	testutil.RequireNoError(t, err)
	requireCode(t, result.Results[0].Refusal, protocol.CodeTooLarge)
}

func TestValuesOfUnappliedWritesAreBounded(t *testing.T) {
	const valueBytes = MaxInlineValueBytes + 1
	f := newFixture(t, 1)
	f.store.pins.inventory = staging.NewInventory(4*valueBytes, nil) // One publisher gets a quarter.
	first, second := f.makeWrite("acme/first", f.drawBytes(valueBytes)), f.makeWrite("acme/second", f.drawBytes(valueBytes))
	requireStaging(t, f.store, makeStageRequest(first, testExpiryIndex), true)
	_, err := f.store.StageValue(makeStageRequest(second, testExpiryIndex))
	requireCode(t, err, protocol.CodeOverloaded)
	if _, err := f.store.blobs.Get(second.Write.ValueHash); err == nil {
		t.Error("the store keeps a value above the limit")
	}
	_, err = f.store.Sequence(makeReferencingBatch(first, testExpiryIndex), Commit{})
	testutil.RequireNoError(t, err)
	requireStaging(t, f.store, makeStageRequest(second, testExpiryIndex), true)
	_, err = f.store.StageValue(makeStageRequest(first, testExpiryIndex))
	requireCode(t, err, protocol.CodeConflict)
}
