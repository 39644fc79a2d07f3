package directory

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// importWithBatches imports a snapshot of f.store to which batches, oldest first, are attached.
func (f *fixture) importWithBatches(audit *Audit, agreedSize uint64, batches []Batch) (isComplete bool, err error) {
	snapshot, err := f.store.NewSnapshot()
	testutil.RequireNoError(f.t, err)
	isComplete, err = snapshot.AttachBatches(audit, agreedSize, func(yield func(*Batch) bool) {
		for _, batch := range slices.Backward(batches) {
			if !yield(&batch) {
				return
			}
		}
	})
	var stream bytes.Buffer
	if err := errors.Join(err, snapshot.Export(&stream, audit), snapshot.Close()); err != nil {
		return isComplete, err
	}
	return isComplete, openFollower(f.t, false).Import(&stream, audit)
}

// makeBatchesWithRefusals returns an empty batch, and then batches in which each rule of Sequence refuses a write.
func (f *fixture) makeBatchesWithRefusals() []Batch {
	valid, wrongValue := f.makeWrite("acme/0", []byte("valid")), f.makeWrite("acme/wrong", []byte("signed"))
	wrongValue.Value = []byte("other")
	expired, revoked := f.makeWrite("acme/expired", f.drawBytes(MaxInlineValueBytes+1)), f.makeWrite("acme/revoked", nil)
	testutil.RequireNoError(f.t, f.store.blobs.Put(expired.Write.ValueHash, expired.Value))
	batches := []Batch{
		{},
		{Writes: []protocol.WriteWithValue{valid, valid, wrongValue}, ReadsRoot: protocol.Hash{1}},
		makeReferencingBatch(expired, 1),
		{Writes: []protocol.WriteWithValue{f.rotatePublisher(), revoked, f.makeWrite(QuotaKey, fmt.Append(nil, f.store.GetStatus().StoredBytes+2000))}},
		{Writes: []protocol.WriteWithValue{f.makeWrite("acme/small", nil), f.makeWrite("acme/large", f.drawBytes(3*MaxInlineValueBytes))}},
	}
	for index := range batches {
		batches[index].TimestampMillis = uint64(1_000_000 + index)
	}
	return batches
}

func TestSnapshotMustHaveTheResultsOfItsUnagreedBatches(t *testing.T) {
	for name, miscompute := range map[string]func([]Batch) []Batch{
		"correct":        func(batches []Batch) []Batch { return batches },
		"timestamp":      func(batches []Batch) []Batch { batches[4].TimestampMillis++; return batches },
		"reads root":     func(batches []Batch) []Batch { batches[1].ReadsRoot[0]++; return batches },
		"refused write":  func(batches []Batch) []Batch { batches[4].Writes = nil; return batches },
		"ignored quota":  func(batches []Batch) []Batch { batches[4].IgnoresQuota = true; return batches },
		"skipped batch":  func(batches []Batch) []Batch { return slices.Delete(batches, 1, 2) },
		"repeated batch": func(batches []Batch) []Batch { return append(batches, batches[4]) },
		"expired reference": func(batches []Batch) []Batch {
			batches[2].References = slices.Clone(batches[2].References)
			batches[2].References[0].ExpirySize = testExpiryIndex
			return batches
		},
	} {
		f := newFixture(t, 55)
		audit := f.appendAuditedBatches()
		batches, agreedSize := f.makeBatchesWithRefusals(), f.store.Size()+1
		_, err := f.store.SequenceAll(miscompute(slices.Clone(batches)), Commit{})
		testutil.RequireNoError(t, err)
		isComplete, err := f.importWithBatches(audit, agreedSize, batches)
		if isCorrect := name == "correct"; !isComplete || (isCorrect && err != nil) || (!isCorrect && !errors.Is(err, ErrWrongData)) {
			t.Errorf("%s: isComplete is %t and the error is %v", name, isComplete, err)
		}
	}
}

func TestSnapshotNeedsEveryUnagreedBatch(t *testing.T) {
	f := newFixture(t, 55)
	audit := f.appendAuditedBatches()
	batches, agreedSize := f.makeBatchesWithRefusals(), f.store.Size()
	_, err := f.store.SequenceAll(batches, Commit{})
	testutil.RequireNoError(t, err)
	_, err = f.importWithBatches(audit, agreedSize, batches)
	testutil.RequireNoError(t, err)
	for first := 1; first <= len(batches); first++ {
		_, err := f.importWithBatches(audit, agreedSize, batches[first:])
		requireCode(t, err, protocol.CodePruned)
	}
	batches[4].TimestampMillis++
	if _, err := f.importWithBatches(audit, agreedSize, batches); !errors.Is(err, ErrWrongData) {
		t.Errorf("error is %v; expected ErrWrongData", err)
	}
}

func TestUnagreedWriteNeedsTheRecordThatItReplaced(t *testing.T) {
	f := newFixture(t, 56)
	f.sequence(f.makeWrite("key", []byte("pruned")))
	f.growLog(4 * TileWidth)
	audit := f.appendAuditedBatches()
	agreedSize := f.store.Size()
	testutil.RequireNoError(t, f.store.Close())
	options := f.store.options
	options.GetAgreedSize = func() uint64 { return agreedSize }
	f.store = openStore(t, options)
	batches := []Batch{{Writes: []protocol.WriteWithValue{f.makeWrite("key", []byte("unagreed"))}}}
	_, err := f.store.SequenceAll(batches, Commit{})
	testutil.RequireNoError(t, errors.Join(err, f.store.Prune(audit.ConsistentSize-1)))
	_, err = f.importWithBatches(audit, agreedSize, batches)
	testutil.RequireNoError(t, err)
	f.store = reopenStore(t, f.store)
	_, err = f.importWithBatches(audit, agreedSize, batches)
	testutil.RequireNoError(t, err)

	storeAllRecords(t, f.store)
	_, err = f.importWithBatches(audit, agreedSize, batches)
	requireCode(t, err, protocol.CodePruned)
}

func TestWrongTimestampIsRefusedWithoutItsBatch(t *testing.T) {
	f := newFixture(t, 57)
	audit := f.appendAuditedBatches()
	agreedSize := f.store.Size()
	_, err := f.store.Sequence(Batch{TimestampMillis: 1}, Commit{})
	testutil.RequireNoError(t, err)
	_, err = f.importWithBatches(audit, agreedSize, nil)
	requireCode(t, err, protocol.CodePruned)
}
