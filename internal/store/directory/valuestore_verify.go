package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// The counters of a ValueStore survive the loss of the files that they describe, so they count only after Verify.

// maxDamagedValues bounds the damage that is held in memory. A later Verify finds the rest.
const maxDamagedValues = 1 << 16

// DamagedValue is a write whose blob is missing or does not match its hash.
type DamagedValue struct {
	KeyHash protocol.Hash
	// EntryLink is the index of the write's entry plus 1, or 0 if the value is from a listing.
	EntryLink uint64
	ValueHash protocol.Hash
	version   uint64
}

// valueDamage is what Verify and failed reads have found.
type valueDamage struct {
	mutex sync.Mutex
	// values maps each to the link of a later write of its key, or to 0.
	values map[DamagedValue]uint64
	// isComplete says that Verify has examined every value, and that all damage fit in values.
	isComplete bool
	// isLocallyComplete is the same, except for the saved values that only unreachable shared storage has.
	isLocallyComplete bool
	// savedSize is the latest argument of DropReplacedDamage.
	savedSize uint64
	// firstIntactSize is a log size by which all of values are replaced.
	firstIntactSize uint64
}

// GetDamage returns the number of values that need Repair, and whether all others are verified.
func (v *ValueStore) GetDamage() (damagedCount int, isVerified bool) {
	v.damage.mutex.Lock()
	defer v.damage.mutex.Unlock()
	return len(v.damage.values), v.damage.isComplete
}

// IsIntact reports whether the store is verified as far as new entries need, and no damaged value is current at log size size.
func (v *ValueStore) IsIntact(size uint64) bool {
	v.damage.mutex.Lock()
	defer v.damage.mutex.Unlock()
	return v.damage.isLocallyComplete && (len(v.damage.values) == 0 || size >= v.damage.firstIntactSize)
}

// Verify reads every value and compares the records with the log's. A damaged blob then awaits Repair, and a missing
// record restarts the listing. It returns protocol.CodeUnavailable if shared storage did not answer. Any other error is a local fault.
func (v *ValueStore) Verify(ctx context.Context, savedSize uint64) error {
	if err := errors.Join(v.DropReplacedDamage(savedSize), v.verifyJournal(ctx, savedSize), v.verifyRecords(ctx)); err != nil {
		return err
	}
	isComplete, err := v.verifyBlobs(ctx, nil, v.verifyBlob)
	if protocol.HasCode(err, protocol.CodeUnavailable) {
		return cmp.Or(v.verifyLocalBlobs(ctx, savedSize), err)
	} else if err != nil {
		return err
	}
	v.damage.mutex.Lock()
	defer v.damage.mutex.Unlock()
	v.damage.isComplete, v.damage.isLocallyComplete = isComplete, isComplete
	return nil
}

// verifyLocalBlobs lets a store that opens during an outage of shared storage hold new entries, as a running one does.
// A value that is not local counts as damaged if its write is not saved, so that no first claim of it is unverified.
func (v *ValueStore) verifyLocalBlobs(ctx context.Context, savedSize uint64) error {
	shared, hasSharedStorage := v.blobs.(values.SharedBlobStore)
	if !hasSharedStorage || v.IsIntact(math.MaxUint64) {
		return nil
	}
	isComplete, err := v.verifyBlobs(ctx, nil, func(hash protocol.Hash) (bool, error) {
		if isDamaged, err := isLocalBlobDamaged(shared.GetLocal, hash); !errors.Is(err, fs.ErrNotExist) && !isDamaged {
			return true, err
		}
		v.writerMutex.Lock()
		defer v.writerMutex.Unlock()
		if isDamaged, err := isLocalBlobDamaged(shared.GetLocal, hash); errors.Is(err, fs.ErrNotExist) {
			return v.recordDamage(hash, savedSize+1)
		} else if !isDamaged {
			return true, err
		}
		return v.recordDamage(hash, 0)
	})
	v.damage.mutex.Lock()
	defer v.damage.mutex.Unlock()
	v.damage.isLocallyComplete = isComplete && err == nil
	return err
}

// verifyJournal reads the journal, and checks that the store has the records that its unsaved writes replace.
func (v *ValueStore) verifyJournal(ctx context.Context, savedSize uint64) error {
	status, completeSize := v.GetStatus(), uint64(0)
	err := v.scanJournal(status.FirstIndex, status.Size, func(index uint64, _ *storedEntry) error {
		if status.IsListing || index < max(savedSize, status.FirstCompleteSize) || index >= v.log.Size() {
			return ctx.Err()
		}
		entry, stored, err := v.log.current.Load().readEntry(index)
		if protocol.HasCode(err, protocol.CodePruned) {
			return nil
		} else if err != nil || entry.Write == nil || stored.previous.entry > status.FirstIndex {
			return err
		}
		replaced, err := v.readRecord(new(protocol.HashKey(entry.Write.Key)))
		if replaced.write.Version+1 < entry.Write.Version {
			completeSize = index + 1
		}
		return cmp.Or(err, ctx.Err())
	})
	if protocol.HasCode(err, protocol.CodePruned) {
		// Sync waits for a Compact that has deleted entries but not published its status yet.
		if err := v.Sync(); err != nil {
			return err
		} else if v.GetStatus().FirstIndex > status.FirstIndex {
			return v.verifyJournal(ctx, savedSize)
		}
		return corruptf("the value journal from index %d to %d has a gap: %s", status.FirstIndex, status.Size, err.Error())
	}
	if err != nil || completeSize == 0 {
		return err
	}
	return v.correctStatus(func(next *ValueStatus) { next.FirstCompleteSize = max(next.FirstCompleteSize, completeSize) })
}

// verifyRecords restarts the listing if the store lacks a record of the log that was written below the journal.
func (v *ValueStore) verifyRecords(ctx context.Context) error {
	status, listed := v.GetStatus(), v.log.current.Load()
	if !listed.state.Load().canListValuesBelow(status.FirstIndex) {
		return nil
	}
	if err := v.database.acquire(); err != nil {
		return err
	}
	defer v.database.release()
	held, err := v.database.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	isMissing := false
	err = listed.scanRecords(new(protocol.Hash), func(keyHash *protocol.Hash, record storedRecord) error {
		if status.IsListing && bytes.Compare(keyHash[:], status.ListedThrough[:]) > 0 {
			return errStopScan
		} else if record.links.entry > status.FirstIndex {
			return nil
		}
		var stored storedRecord
		if key := valueKeyspace.makeHashKey(kindRecord, keyHash); held.SeekGE(key) && bytes.Equal(held.Key(), key) {
			if err := decodeStored(key, held.Value(), &stored); err != nil {
				return err
			}
		}
		if isMissing = stored.write.Version < record.write.Version; isMissing {
			return errStopScan
		}
		return ctx.Err()
	})
	if err := held.Close(); err != nil {
		return err
	}
	// A Loader that finishes deletes the records and entries under the scan.
	err = v.log.runReader(func(current *dataset) error {
		if current != listed {
			return nil
		}
		return err
	})
	if err != nil || !isMissing {
		return err
	}
	return v.correctStatus(func(next *ValueStatus) { next.IsListing, next.ListedThrough = true, protocol.Hash{} })
}

// correctStatus durably changes the status while no Compact runs.
func (v *ValueStore) correctStatus(change func(next *ValueStatus)) error {
	v.deferred.storeMutex.Lock()
	defer v.deferred.storeMutex.Unlock()
	return errors.Join(v.update(func(_ *batch, next *valueState) error {
		change(&next.ValueStatus)
		return nil
	}), v.Sync())
}

// verifyBlobs calls verifyBlob for the referenced blobs whose hashes start with hashPrefix. It reports whether it has recorded all damage.
func (v *ValueStore) verifyBlobs(ctx context.Context, hashPrefix []byte, verifyBlob func(protocol.Hash) (isRecorded bool, err error)) (isComplete bool, err error) {
	const concurrentChecks = 8
	var checks errgroup.Group
	checks.SetLimit(concurrentChecks)
	var isStopped atomic.Bool
	begin, end := valueKeyspace.getKindBounds(kindBlobReference)
	begin = append(begin, hashPrefix...)
	var previous protocol.Hash
	err = v.database.scan(begin, end, func(key, _ []byte) error {
		if !bytes.HasPrefix(key, begin) || isStopped.Load() {
			return errStopScan
		} else if len(key) != blobReferenceBytes {
			return corruptf("blob reference has database key %x", key)
		}
		if hash := blobReference(key).getValueHash(); hash != previous {
			previous = hash
			checks.Go(func() error {
				isRecorded, err := verifyBlob(hash)
				if err != nil || !isRecorded {
					isStopped.Store(true)
				}
				return err
			})
		}
		return ctx.Err()
	})
	err = cmp.Or(checks.Wait(), err)
	return !isStopped.Load(), err
}

// verifyBlob records each write that refers to the blob, if that is damaged. isRecorded is false if one did not fit.
func (v *ValueStore) verifyBlob(hash protocol.Hash) (isRecorded bool, err error) {
	if isDamaged, err := isBlobDamaged(v.blobs, hash); !isDamaged {
		return true, err
	}
	// Compact may have deleted the blob with its references, and Append may have stored it again.
	v.writerMutex.Lock()
	defer v.writerMutex.Unlock()
	if isDamaged, err := isBlobDamaged(v.blobs, hash); !isDamaged {
		return true, err
	}
	return v.recordDamage(hash, 0)
}

// recordDamage records each write that refers to the blob with hash and has an entry link of at least firstLink. The caller holds writerMutex.
func (v *ValueStore) recordDamage(hash protocol.Hash, firstLink uint64) (isRecorded bool, err error) {
	v.damage.mutex.Lock()
	defer v.damage.mutex.Unlock()
	begin := valueKeyspace.makeHashKey(kindBlobReference, &hash)
	_, end := valueKeyspace.getKindBounds(kindBlobReference)
	err = v.database.scan(begin, end, func(key, value []byte) error {
		if !bytes.HasPrefix(key, begin) || len(key) != blobReferenceBytes || len(v.damage.values) == maxDamagedValues {
			return errStopScan
		}
		var position links
		if err := decodeStored(key, value, &position); err != nil || position.entry < firstLink {
			return err
		}
		return v.updateDamage(DamagedValue{*blobReference(key).getKeyHash(), position.entry, hash, blobReference(key).getVersion()})
	})
	isRecorded = len(v.damage.values) < maxDamagedValues
	v.damage.isComplete, v.damage.isLocallyComplete = v.damage.isComplete && isRecorded, v.damage.isLocallyComplete && isRecorded
	return isRecorded, err
}

// updateDamage records damaged, or drops it if a saved write has replaced it: no source keeps such a value. The caller holds damage.mutex.
func (v *ValueStore) updateDamage(damaged DamagedValue) error {
	return v.log.runReader(func(current *dataset) error {
		laterLink := v.damage.values[damaged]
		if leaf := current.trie.Find(&damaged.KeyHash); laterLink == 0 && leaf != nil && leaf.Version > damaged.version {
			laterLink = max(leaf.EntryLink.Get(), current.state.Load().base.Size+1)
		}
		if v.damage.values[damaged] = laterLink; laterLink > 0 && laterLink <= min(v.damage.savedSize, v.GetSyncedStatus().Size) {
			delete(v.damage.values, damaged)
		} else {
			v.damage.firstIntactSize = max(v.damage.firstIntactSize, cmp.Or(laterLink, math.MaxUint64))
		}
		return nil
	})
}

// DropReplacedDamage forgets the damaged values that a stored write below savedSize has replaced.
func (v *ValueStore) DropReplacedDamage(savedSize uint64) error {
	v.damage.mutex.Lock()
	defer v.damage.mutex.Unlock()
	v.damage.savedSize, v.damage.firstIntactSize = savedSize, 0
	for damaged := range v.damage.values {
		if err := v.updateDamage(damaged); err != nil {
			return err
		}
	}
	return nil
}

// FindDamagedValue returns a random damaged value, so that one that no source has does not block the others.
func (v *ValueStore) FindDamagedValue() (damaged DamagedValue, found bool) {
	v.damage.mutex.Lock()
	defer v.damage.mutex.Unlock()
	// The first key of a map iteration is not uniformly distributed.
	skipCount := rand.IntN(max(1, len(v.damage.values)))
	for damaged := range v.damage.values {
		if skipCount == 0 {
			return damaged, true
		}
		skipCount--
	}
	return damaged, false
}

// Repair durably stores those of values that are damaged, and returns their size.
func (v *ValueStore) Repair(values []protocol.Bytes) (byteCount int, err error) {
	byHash, repaired := map[protocol.Hash][]byte{}, map[protocol.Hash][]DamagedValue{}
	for _, value := range values {
		if len(value) > MaxInlineValueBytes {
			byHash[protocol.HashBytes(value)] = value
		}
	}
	v.writerMutex.Lock()
	defer v.writerMutex.Unlock()
	v.damage.mutex.Lock()
	for damaged := range v.damage.values {
		if byHash[damaged.ValueHash] != nil {
			repaired[damaged.ValueHash] = append(repaired[damaged.ValueHash], damaged)
		}
	}
	v.damage.mutex.Unlock()
	for hash, writes := range repaired {
		if err := v.blobs.Put(hash, byHash[hash]); err != nil {
			return 0, err
		}
		byteCount += len(byHash[hash])
		v.damage.mutex.Lock()
		for _, damaged := range writes {
			delete(v.damage.values, damaged)
		}
		v.damage.mutex.Unlock()
	}
	return byteCount, nil
}

// checkFailedRead returns cause, the result of an answer, after recording the damaged blob that may explain it.
func (v *ValueStore) checkFailedRead(cause error) error {
	if failed, isBlob := errors.AsType[blobLoadError](cause); isBlob {
		_, _ = v.verifyBlobs(context.Background(), failed.hash[:], v.verifyBlob) // The next Verify returns the same error.
	}
	return cause
}
