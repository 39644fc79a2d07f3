package directory

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
)

var errUnexpectedFetch = errors.New("a pinned value was fetched")

func failFetch(*protocol.Write) ([]byte, error) { return nil, errUnexpectedFetch }

func makeReferencingBatch(write protocol.WriteWithValue, expirySize uint64, fetchValue func(*protocol.Write) ([]byte, error)) Batch {
	return Batch{
		Writes: []protocol.WriteWithValue{{Write: write.Write}}, FetchValue: fetchValue,
		References: []valueref.Reference{{ValueBytes: uint64(len(write.Value)), ExpirySize: expirySize}},
	}
}

func TestReferenceHasTheEffectOfItsValue(t *testing.T) {
	inline, pinned, fetching := newFixture(t, 1), newFixture(t, 1).store, newFixture(t, 1).store
	write := inline.makeWrite("acme/large", inline.drawBytes(768<<10+1))
	_, err := inline.store.Sequence(Batch{Writes: []protocol.WriteWithValue{write}}, Commit{})
	testutil.RequireNoError(t, err)

	pin, err := pinned.PinValue(&write)
	testutil.RequireNoError(t, err)
	options := pinned.options
	options.FileSystem = options.FileSystem.(*crashdisk.Disk).CrashClone(vfs.CrashCloneCfg{})
	pinned = openStore(t, options)
	testutil.RequireNoError(t, errors.Join(pinned.DeleteExpiredPins(), pinned.Prune(pinned.Size())))

	if _, err := fetching.Sequence(makeReferencingBatch(write, pin.ExpirySize, func(*protocol.Write) ([]byte, error) { return write.Value[1:], nil }), Commit{}); err == nil {
		t.Fatal("a store accepted a fetched value with another hash")
	}
	for store, fetchValue := range map[*Store]func(*protocol.Write) ([]byte, error){pinned: failFetch, fetching: pinned.ReadBlob} {
		_, err := store.Sequence(makeReferencingBatch(write, pin.ExpirySize, fetchValue), Commit{})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(store.deletePins(pin.ExpirySize), store.Prune(store.Size())))
		if actual, expected := store.GetStatus(), inline.store.GetStatus(); actual.Head != expected.Head || actual.Usage != expected.Usage {
			t.Errorf("status is %+v; expected %+v", actual, expected)
		}
		var lookup Lookup
		if err := errors.Join(store.Read(write.Write.Key, &lookup), store.LoadBlob(&lookup)); err != nil || !bytes.Equal(lookup.Value, write.Value) {
			t.Errorf("read returns %d bytes and error %v; expected the value", len(lookup.Value), err)
		}
	}
}

func TestReferenceIsRefusedOnceItsValueMayBeDeleted(t *testing.T) {
	f := newFixture(t, 1)
	write := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1))
	pin, err := f.store.PinValue(&write)
	testutil.RequireNoError(t, err)
	for _, size := range []uint64{pin.ExpirySize - 1, pin.ExpirySize} {
		testutil.RequireNoError(t, errors.Join(f.store.deletePins(size), f.store.Prune(0)))
		if _, err := f.store.ReadBlob(&write.Write); (err == nil) != (size < pin.ExpirySize) {
			t.Errorf("at size %d, reading a value that expires at %d returns error %v", size, pin.ExpirySize, err)
		}
	}
	result, err := f.store.Sequence(makeReferencingBatch(write, f.store.Size(), failFetch), Commit{})
	testutil.RequireNoError(t, err)
	requireCode(t, result.Results[0].Refusal, protocol.CodeUnavailable)
}

func TestRenewedPinKeepsItsValue(t *testing.T) {
	f := newFixture(t, 1)
	write := f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1))
	requireRenewal := func(store *Store, expirySize uint64, expected Pin) {
		t.Helper()
		if pin, err := store.RenewPin(&PinRenewal{write.Write, expirySize}); err != nil || pin != expected {
			t.Fatalf("a renewal until size %d returns %+v and error %v; expected %+v", expirySize, pin, err, expected)
		}
	}
	requireRenewal(f.store, pinEntries, Pin{})
	_, err := f.store.PinValue(&write)
	testutil.RequireNoError(t, err)
	for _, expirySize := range []uint64{pinEntries, 0} {
		requireRenewal(f.store, expirySize, Pin{write.Write.ValueHash, pinEntries})
	}
	options := f.store.options
	options.FileSystem = options.FileSystem.(*crashdisk.Disk).CrashClone(vfs.CrashCloneCfg{})
	store := openStore(t, options)
	for _, size := range []uint64{0, pinEntries - 1} {
		testutil.RequireNoError(t, store.deletePins(size))
		if _, err := store.ReadBlob(&write.Write); err != nil || store.pinnedBytes.Load() != uint64(len(write.Value)) {
			t.Errorf("at size %d, %d bytes are pinned and a read returns error %v; expected %d bytes", size, store.pinnedBytes.Load(), err, len(write.Value))
		}
	}
	testutil.RequireNoError(t, store.deletePins(pinEntries))
	requireRenewal(store, pinEntries, Pin{})
}

func TestReferenceCountsAgainstTheQuota(t *testing.T) {
	f := newFixture(t, 1)
	f.sequence(f.makeWrite(QuotaKey, []byte("20 KiB")))
	result, err := f.store.Sequence(makeReferencingBatch(f.makeWrite("acme/large", f.drawBytes(MaxInlineValueBytes+1)), pinEntries, failFetch), Commit{})
	testutil.RequireNoError(t, err)
	requireCode(t, result.Results[0].Refusal, protocol.CodeTooLarge)
}

func TestValuesOfUnappliedWritesAreBounded(t *testing.T) {
	const valueBytes = MaxInlineValueBytes + 1
	f := newFixture(t, 1)
	f.store.options.maxPinnedBytes = valueBytes
	first, second := f.makeWrite("acme/first", f.drawBytes(valueBytes)), f.makeWrite("acme/second", f.drawBytes(valueBytes))
	pin, err := f.store.PinValue(&first)
	testutil.RequireNoError(t, err)
	_, err = f.store.PinValue(&second)
	requireCode(t, err, protocol.CodeOverloaded)
	if _, err := f.store.blobs.Get(second.Write.ValueHash); err == nil {
		t.Error("the store keeps a value above the limit")
	}
	_, err = f.store.Sequence(makeReferencingBatch(first, pin.ExpirySize, failFetch), Commit{})
	testutil.RequireNoError(t, err)
	_, err = f.store.PinValue(&second)
	testutil.RequireNoError(t, err)
}
