package server

import (
	"context"
	"errors"
	"sort"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// enforceRetention deletes the entries and superseded values that are older
// than Config.Retention and that a final consistent verdict covers.
func (r *replica) enforceRetention(ctx context.Context) error {
	interval := r.getRetentionInterval()
	if r.isDiskFull {
		interval = min(interval, fullDiskPruneInterval)
	}
	return wait.Repeat(ctx, interval, func() error {
		if view := r.ledger.view.Load(); view != nil {
			// The last audited entry stays, because it links a snapshot to the verdict.
			end := findExpiredEnd(r.store, max(view.final.Progress.ConsistentSize, 1)-1, time.Now().Add(-r.config.Retention))
			if err := r.pruneEntries(ctx, end); err != nil && ctx.Err() == nil {
				r.node.Logger.Error("cannot delete expired entries", "error", err)
			}
		}
		return nil
	})
}

func (r *replica) getRetentionInterval() time.Duration {
	return min(r.config.Retention/4, 10*time.Minute)
}

// appendIdleTicks keeps an idle log growing. Every node keeps the last tile of entries with their values, and prunes only as the log advances.
func (r *replica) appendIdleTicks(ctx context.Context) error {
	var previousSize uint64
	return wait.Repeat(ctx, r.config.idleTickInterval, func() error {
		size := r.store.Size()
		if size == previousSize && r.cluster.GetStatus().Leader == r.key && r.sequencer.checkServing() == nil && r.ledger.checkRetirement(false) == nil {
			tree := protocol.NewBatchTree([]protocol.Hash{{}})
			r.submit(requestGroup{readsTree: tree}, &sequencing.Submission{ReadsRoot: tree.Root()})
			r.node.FlushPeers()
			size++
		}
		previousSize = size
		return nil
	})
}

// pruneEntries deletes the entries below end or, with a bucket, those of them that it has archived.
func (r *replica) pruneEntries(ctx context.Context, end uint64) (err error) {
	if r.bucket != nil {
		end, err = r.bucket.ArchiveEntries(ctx, r.store, end)
	}
	if end <= r.store.GetStatus().FirstIndex {
		return err
	}
	return errors.Join(err, r.store.Prune(end))
}

// runIfValueIsSaved keeps a value on the local disk until it is saved, so that the aggregators never need the bucket to continue the audit.
func (r *replica) runIfValueIsSaved(hash protocol.Hash, action func() error) error {
	if view := r.ledger.view.Load(); view != nil {
		return r.store.RunIfBlobIsSaved(hash, view.final.Progress.Saved.Size, action)
	}
	return nil
}

// uploadValues moves large values to the bucket, if there is one.
func (r *replica) uploadValues(ctx context.Context) error {
	if r.values != nil {
		r.values.RunUploads(ctx, r.node.Logger)
	}
	return nil
}

// archiveValues moves the replaced values of pruned entries to the archives in the bucket, if there is one.
func (r *replica) archiveValues(ctx context.Context) error {
	if r.values == nil {
		return nil
	}
	return wait.Repeat(ctx, r.getRetentionInterval(), func() error {
		if r.store.GetStatus().FirstIndex == 0 {
			return nil
		}
		if err := r.values.ArchiveReleasedValues(ctx, r.getSavedSize()); err != nil && ctx.Err() == nil {
			r.node.Logger.Error("replaced values stay under values/ in object storage; moving them needs s3:ListBucket and s3:DeleteObject", "error", err)
		}
		return nil
	})
}

// findExpiredEnd returns the index after the entries below auditedSize whose timestamp is not after cutoff.
func findExpiredEnd(store *directory.Store, auditedSize uint64, cutoff time.Time) uint64 {
	status := store.GetStatus()
	end := max(status.FirstIndex, min(auditedSize, status.Head.Size))
	// Leaders' clocks may differ, which moves the result by no more than their difference.
	expiredCount := sort.Search(int(end-status.FirstIndex), func(offset int) bool {
		entry, err := store.ReadEntry(status.FirstIndex + uint64(offset))
		return err != nil || int64(entry.TimestampMillis) > cutoff.UnixMilli()
	})
	return status.FirstIndex + uint64(expiredCount)
}
