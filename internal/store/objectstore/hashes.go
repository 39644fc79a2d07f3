package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
)

func formatHashGroupName(group uint64) string {
	return fmt.Sprintf("hashes/%020d", group*directory.HashGroupEntries)
}

// NewHashArchive returns the reader of the log hashes that RunHashUploads has stored.
func (b *Bucket) NewHashArchive(ctx context.Context) directory.HashArchive {
	return func(group uint64, offset, byteCount int) ([]byte, error) {
		content, err := b.download(ctx, object{
			name: formatHashGroupName(group), isRange: true, offset: int64(offset), maxBytes: int64(byteCount),
			check: func([]byte) error { return nil }, // The store verifies each tile.
		})
		if err != nil {
			b.failures.Inc()
		}
		return content, err
	}
}

// RunHashUploads moves the hashes of pruned entries from store to the bucket, every interval until ctx ends.
func (b *Bucket) RunHashUploads(ctx context.Context, store *directory.Store, interval time.Duration, logger *slog.Logger) error {
	return wait.Repeat(ctx, interval, func() error {
		if err := b.archiveHashes(ctx, store, logger); err != nil && ctx.Err() == nil {
			logger.Error("cannot move old log hashes to object storage; they stay on the local disk", "error", err)
		}
		return nil
	})
}

func (b *Bucket) archiveHashes(ctx context.Context, store *directory.Store, logger *slog.Logger) error {
	for {
		groups, err := store.ListExpiredHashGroups(maxConcurrentUploads)
		if err != nil || len(groups) == 0 {
			return err
		}
		var uploads errgroup.Group
		for _, group := range groups {
			uploads.Go(func() error {
				return store.ArchiveHashGroup(group, func(content []byte) error {
					target := object{name: formatHashGroupName(group), maxBytes: int64(len(content)), check: func(stored []byte) error {
						if !bytes.Equal(stored, content) {
							return errors.New("the object differs from the log's hashes")
						}
						return nil
					}}
					return b.ensureObject(ctx, target, func() ([]byte, error) { return content, nil })
				})
			})
		}
		if err := uploads.Wait(); err != nil {
			return err
		}
		logger.Info("moved old log hashes to object storage", "first_index", groups[0]*directory.HashGroupEntries, "object_count", len(groups))
	}
}
