package values

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// The pause after a pass over all blobs is verificationPauseFactor times as long as the pass, or minVerificationPause.
	verificationPauseFactor = 100
	minVerificationPause    = 10 * time.Second
	verificationRetryDelay  = time.Second
	// maxInitialChecks run at a time in the first pass, for which readiness waits.
	maxInitialChecks = 16
)

// runVerification reads every blob at the start, after each replacement of the store's content, and periodically.
func (r *Repairer) runVerification(ctx context.Context) error {
	inventory := r.Store.GetInventory()
	var dueTime time.Time
	var verifiedResetCount uint64
	return wait.Repeat(ctx, pollInterval, func() error {
		var resetCount uint64
		var wasVerified, isLocallyVerified bool
		inventory.runLocked(func() {
			resetCount, wasVerified, isLocallyVerified = inventory.resetCount, inventory.hasVerifiedBlobs, inventory.hasVerifiedLocalBlobs
		})
		start := time.Now()
		if resetCount == verifiedResetCount && start.Before(dueTime) {
			return nil
		}
		if !isLocallyVerified && r.GetSavedSize != nil {
			isVerified, err := r.verifyUnsavedBlobs(ctx)
			if err != nil {
				return err
			}
			inventory.runLocked(func() {
				if isVerified && inventory.resetCount == resetCount {
					inventory.hasVerifiedLocalBlobs = true
				}
			})
		}
		err := r.verifyBlobs(ctx, wasVerified)
		isVerified := wasVerified || err == nil
		if protocol.HasCode(err, protocol.CodeUnavailable) {
			r.Logger.Warn("cannot verify the values", "error", err)
			err = nil
		}
		inventory.runLocked(func() {
			if inventory.resetCount == resetCount && err == nil {
				inventory.hasVerifiedBlobs, inventory.hasVerifiedLocalBlobs = isVerified, true
			}
		})
		if verifiedResetCount, dueTime = resetCount, time.Now().Add(verificationRetryDelay); isVerified {
			dueTime = time.Now().Add(max(minVerificationPause, verificationPauseFactor*time.Since(start)))
		}
		return err
	})
}

// verifyUnsavedBlobs examines the blobs that no earlier process has verified, without a request to shared
// storage, which may be silent. isVerified is false if that would be all the work of verifyBlobs.
func (r *Repairer) verifyUnsavedBlobs(ctx context.Context) (isVerified bool, err error) {
	hashes, hasCompleteSize, err := r.Store.ListChangedBlobs()
	verify := r.verifyBlob
	_, isShared := r.Store.GetBlobs().(SharedBlobStore)
	if isShared {
		if verify = r.verifyLocalBlob; err == nil && !hasCompleteSize {
			hashes, err = r.Store.ListReferencedBlobs()
		}
	}
	if err != nil || (!isShared && !hasCompleteSize) {
		return false, err
	}
	return true, r.verifyHashes(ctx, hashes, true, verify)
}

// verifyBlobs examines each referenced blob, up to the first error.
func (r *Repairer) verifyBlobs(ctx context.Context, isSequential bool) error {
	hashes, err := r.Store.ListReferencedBlobs()
	if err != nil {
		return err
	}
	return r.verifyHashes(ctx, hashes, isSequential, r.verifyBlob)
}

func (r *Repairer) verifyHashes(ctx context.Context, hashes []protocol.Hash, isSequential bool, verify func(protocol.Hash) error) error {
	checks, failed := errgroup.WithContext(ctx)
	checks.SetLimit(1)
	if _, isShared := r.Store.GetBlobs().(SharedBlobStore); isShared && !isSequential {
		checks.SetLimit(maxInitialChecks)
	}
	for index := 0; index < len(hashes) && failed.Err() == nil; index++ {
		checks.Go(func() error { return verify(hashes[index]) })
	}
	return cmp.Or(checks.Wait(), ctx.Err())
}

func (r *Repairer) verifySuspects() error {
	for _, hash := range r.Store.GetInventory().takeSuspects() {
		if err := r.verifyBlob(hash); protocol.HasCode(err, protocol.CodeUnavailable) {
			break // The next pass examines the others.
		} else if err != nil {
			return err
		}
	}
	return nil
}

// verifyBlob returns protocol.CodeUnavailable if shared storage does not answer.
func (r *Repairer) verifyBlob(hash protocol.Hash) error {
	isDamaged, err := isBlobDamaged(r.Store.GetBlobs(), hash)
	if isDamaged {
		return r.addDamagedBlob(hash)
	} else if err == nil {
		r.Store.GetInventory().RemoveBlob(hash) // Shared storage may have got it from another node, or before its write was applied.
	}
	return err
}

// verifyLocalBlob lets a store that opens during an outage of shared storage hold new entries, as a running one does.
// A blob that is not local counts as missing if its write is not saved, so that no first claim of it is unverified.
func (r *Repairer) verifyLocalBlob(hash protocol.Hash) error {
	isDamaged, err := isLocalBlobDamaged(r.Store.GetBlobs(), hash)
	if isDamaged {
		return r.addDamagedBlob(hash)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	neededCount, err := r.addBlobWrites(hash, r.getSavedSize())
	if neededCount > 0 {
		r.Store.GetInventory().AddSuspect(hash) // Shared storage usually has it.
	}
	return err
}

// addBlobWrites adds the writes after the first size entries that need the blob with hash, and returns their number.
func (r *Repairer) addBlobWrites(hash protocol.Hash, size uint64) (neededCount int, err error) {
	writes, err := r.Store.ListBlobWrites(hash)
	if err != nil {
		return 0, err
	}
	return r.addNeeded(slices.DeleteFunc(writes, func(write Missing) bool { return write.LogSize <= size }))
}

func (r *Repairer) addDamagedBlob(hash protocol.Hash) error {
	wasKnown := r.Store.GetInventory().IsMissing(hash)
	neededCount, err := r.addBlobWrites(hash, 0)
	if neededCount > 0 && !wasKnown {
		r.Logger.Error("a stored value is missing or damaged, and will be fetched again", "hash", hash)
	}
	return err
}

// isBlobDamaged reports whether blobs lacks the value with hash. It reads a local blob, and only
// looks up one in shared storage. An error means that the result is unknown.
func isBlobDamaged(blobs BlobStore, hash protocol.Hash) (bool, error) {
	if isDamaged, err := isLocalBlobDamaged(blobs, hash); !errors.Is(err, fs.ErrNotExist) {
		return isDamaged, err
	}
	shared, hasSharedStorage := blobs.(SharedBlobStore)
	if !hasSharedStorage {
		return true, nil
	}
	if isShared, err := shared.IsShared(hash); isShared || err != nil {
		return false, err
	}
	isDamaged, err := isLocalBlobDamaged(blobs, hash) // It may have arrived during the requests.
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return isDamaged, err
}

// isLocalBlobDamaged reports whether the local file has other content than hash names. Without one, the error is fs.ErrNotExist.
func isLocalBlobDamaged(blobs BlobStore, hash protocol.Hash) (bool, error) {
	read := blobs.Get
	if shared, isShared := blobs.(SharedBlobStore); isShared {
		read = shared.GetLocal
	}
	value, err := read(hash)
	return err == nil && protocol.HashBytes(value) != hash, err
}
