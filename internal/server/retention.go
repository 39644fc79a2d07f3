package server

import (
	"context"
	"sort"
	"time"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/server/queue"
)

// enforceRetention deletes the entries and superseded values that are older
// than Config.Retention and that a final consistent verdict covers.
func (r *replica) enforceRetention(ctx context.Context) error {
	return queue.Repeat(ctx, min(r.config.Retention/4, 10*time.Minute), func() error {
		if view := r.ledger.view.Load(); view != nil {
			if err := pruneEntries(r.store, view.final.Progress.ConsistentSize, time.Now().Add(-r.config.Retention)); err != nil {
				r.node.Logger.Error("cannot delete expired entries", "error", err)
			}
		}
		return nil
	})
}

// pruneEntries deletes the entries below auditedSize whose timestamp is not after cutoff.
func pruneEntries(store *directory.Store, auditedSize uint64, cutoff time.Time) error {
	status := store.GetStatus()
	end := max(status.FirstIndex, min(auditedSize, status.Head.Size))
	// Leaders' clocks may differ, which moves the result by no more than their difference.
	expiredCount := sort.Search(int(end-status.FirstIndex), func(offset int) bool {
		entry, err := store.ReadEntry(status.FirstIndex + uint64(offset))
		return err != nil || int64(entry.TimestampMillis) > cutoff.UnixMilli()
	})
	if expiredCount == 0 {
		return nil
	}
	return store.Prune(status.FirstIndex + uint64(expiredCount))
}
