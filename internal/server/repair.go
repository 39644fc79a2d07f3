package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// The pause after a pass over all large values is verificationPauseFactor times as long as the pass, or minVerificationPause.
	verificationPauseFactor = 100
	minVerificationPause    = 10 * time.Second
	repairInterval          = time.Second
	importPollInterval      = 50 * time.Millisecond
	// maxInitialBucketLookups run at a time in the pass for which readiness waits.
	maxInitialBucketLookups = 16

	reasonVerifyingValues = "serving, but still verifying the large values on its disk and in any bucket; keep the other replicas and their disks"
	reasonDamagedValues   = "serving, but large values are missing or damaged and no peer has provided them yet; keep the other replicas and their disks"
)

// valueDamage is the state of the large values' files.
type valueDamage struct {
	isVerified atomic.Bool
	// verifiedImportCount is Store.GetImportCount at the start of the last complete pass.
	verifiedImportCount atomic.Uint64
	mutex               sync.Mutex
	// pending await a repair.
	pending map[protocol.Hash]bool
	// abandoned are missing on every peer too, and are superseded or belong in the bucket. They do not affect readiness.
	abandoned map[protocol.Hash]bool
	// lost are the abandoned values that were current when they were last examined.
	lost map[protocol.Hash]bool
}

func (d *valueDamage) update(change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
}

func (d *valueDamage) add(hash protocol.Hash) { d.update(func() { d.pending[hash] = true }) }

func (d *valueDamage) countLost() (count int) {
	d.update(func() { count = len(d.lost) })
	return count
}

// hasVerifiedValues reports whether a whole pass has run since the start and since the last snapshot import.
func (r *replica) hasVerifiedValues() bool {
	return r.damage.isVerified.Load() && r.damage.verifiedImportCount.Load() == r.store.GetImportCount()
}

// findValueProblem returns why the replica is not known to hold its large values, or "".
func (r *replica) findValueProblem() (reason string) {
	d := &r.damage
	if !r.hasVerifiedValues() {
		return reasonVerifyingValues
	} else if r.isFetchingValue.Load() {
		return reasonFetchingValue
	}
	d.update(func() {
		for hash := range d.pending {
			if !d.abandoned[hash] {
				reason = reasonDamagedValues
				break
			}
		}
	})
	return reason
}

// ReportReadError implements cluster.StateMachine. It starts the repair of a damaged value, and stops the replica after any other corruption.
func (r *replica) ReportReadError(err error) {
	if damaged, isDamaged := errors.AsType[*directory.DamagedBlobError](err); isDamaged {
		if use, _ := r.store.FindBlobDamage(damaged.Hash); use != directory.BlobUnused { // verifyValues gets any error too.
			r.damage.add(damaged.Hash)
		}
	} else if errors.Is(err, directory.ErrCorrupt) {
		r.stop(err)
	}
}

// verifyValues reads every large value at the start, after each snapshot import, and periodically.
func (r *replica) verifyValues(ctx context.Context) error {
	var nextTime time.Time
	var importCount uint64
	isPassDue := func() (bool, error) {
		return time.Now().After(nextTime) || importCount != r.store.GetImportCount(), nil
	}
	for wait.Until(ctx, importPollInterval, isPassDue) == nil {
		start := time.Now()
		importCount = r.store.GetImportCount()
		r.damage.update(func() { maps.Copy(r.damage.pending, r.damage.lost) }) // A write may have restored or replaced them.
		hashes, err := r.store.ListReferencedBlobs()
		if err == nil {
			err = r.findDamagedValues(ctx, hashes)
		}
		if ctx.Err() != nil {
			break
		}
		if err == nil {
			r.damage.verifiedImportCount.Store(importCount)
			r.damage.isVerified.Store(true)
		} else if !protocol.HasCode(err, protocol.CodeUnavailable) {
			return err
		}
		pause := repairInterval
		if r.hasVerifiedValues() {
			pause = max(minVerificationPause, verificationPauseFactor*time.Since(start))
		}
		nextTime = time.Now().Add(pause)
	}
	return nil
}

// findDamagedValues queues the repairs that hashes need. It ends at the first value whose state is unknown.
func (r *replica) findDamagedValues(ctx context.Context, hashes []protocol.Hash) error {
	checks, ctx := errgroup.WithContext(ctx)
	if checks.SetLimit(1); r.values != nil && !r.hasVerifiedValues() {
		checks.SetLimit(maxInitialBucketLookups)
	}
	for _, hash := range hashes {
		if ctx.Err() != nil {
			break
		}
		checks.Go(func() error {
			use, err := r.store.FindBlobDamage(hash)
			if use != directory.BlobUnused {
				r.damage.add(hash)
			}
			return err
		})
	}
	return checks.Wait()
}

// repairValues fetches the damaged values from the peers.
func (r *replica) repairValues(ctx context.Context) error {
	return wait.Repeat(ctx, repairInterval, func() error {
		var hashes []protocol.Hash
		r.damage.update(func() { hashes = slices.Collect(maps.Keys(r.damage.pending)) })
		for _, hash := range hashes {
			if err := r.repairValue(hash); ctx.Err() != nil || protocol.HasCode(err, protocol.CodeUnavailable) {
				break
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

// repairValue leaves hash pending unless the value is repaired or abandoned.
func (r *replica) repairValue(hash protocol.Hash) error {
	use, err := r.store.FindBlobDamage(hash)
	if err != nil {
		return err
	}
	isLost := false
	if use != directory.BlobUnused {
		value, errs := r.requestValue(&protocol.Write{Key: hash.String(), Version: 1, ValueHash: hash}) // A peer looks only the hash up.
		switch {
		case value != nil:
			if err := r.store.RepairBlob(value); err != nil {
				return err
			}
			r.damage.update(func() { delete(r.damage.abandoned, hash) })
			r.node.Logger.Warn("replaced a missing or damaged value with a peer's copy", "hash", hash)
		case (r.values != nil || use == directory.BlobSuperseded) &&
			!slices.ContainsFunc(errs, func(err error) bool { return !protocol.HasCode(err, protocol.CodeNotFound) }):
			r.damage.update(func() { r.damage.abandoned[hash] = true })
			isLost = use == directory.BlobCurrent
		default:
			return nil
		}
	}
	r.damage.update(func() {
		delete(r.damage.pending, hash)
		if delete(r.damage.lost, hash); isLost {
			r.damage.lost[hash] = true
		}
	})
	return nil
}
