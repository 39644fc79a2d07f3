package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
)

func formatHashGroupName(group uint64) string {
	return fmt.Sprintf("hashes/%020d", group*directory.HashGroupEntries)
}

// NewHashArchive returns the reader of the log hashes that RunHashUploads has stored.
func (b *Bucket) NewHashArchive(ctx context.Context) directory.HashArchive {
	return func(group uint64, offset, byteCount int, verify func([]byte) error) ([]byte, error) {
		content, err := b.download(ctx, object{
			name: formatHashGroupName(group), isRange: true, offset: int64(offset), maxBytes: int64(byteCount),
			check: func(content []byte) error {
				if err := verify(content); err != nil {
					return fmt.Errorf("%w: %w", errWrongValue, err)
				}
				return nil
			},
		})
		if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			err = fmt.Errorf("%w: the object ends before offset %d", errWrongValue, offset)
		}
		if err != nil {
			b.failures.Inc()
		}
		return content, err
	}
}

// NewRepairingHashArchive is NewHashArchive with a second source. It uploads a missing or corrupt group again from the verified result of fetchGroup.
func (b *Bucket) NewRepairingHashArchive(ctx context.Context, fetchGroup func(group uint64) ([]byte, error)) directory.HashArchive {
	readArchive := b.NewHashArchive(ctx)
	var repairs singleflight.Group
	return func(group uint64, offset, byteCount int, verify func([]byte) error) ([]byte, error) {
		stored, readErr := readArchive(group, offset, byteCount, verify)
		if !isLost(readErr) {
			return stored, readErr
		}
		content, err, _ := repairs.Do(formatHashGroupName(group), func() (any, error) {
			content, err := fetchGroup(group)
			if err == nil {
				_ = b.storeHashGroup(ctx, group, content) // The bucket counts a failure, and the next read repeats the repair.
			}
			return content, err
		})
		if err != nil {
			return nil, fmt.Errorf("%w, and %w", readErr, err)
		}
		return content.([]byte)[offset:][:byteCount], nil
	}
}

func (b *Bucket) storeHashGroup(ctx context.Context, group uint64, content []byte) error {
	target := object{name: formatHashGroupName(group), maxBytes: int64(len(content)), check: func(stored []byte) error {
		if !bytes.Equal(stored, content) {
			return errors.New("the object differs from the log's hashes")
		}
		return nil
	}}
	return b.ensureObject(ctx, target, func() ([]byte, error) { return content, nil })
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
				return store.ArchiveHashGroup(group, func(content []byte) error { return b.storeHashGroup(ctx, group, content) })
			})
		}
		if err := uploads.Wait(); err != nil {
			return err
		}
		logger.Info("moved old log hashes to object storage", "first_index", groups[0]*directory.HashGroupEntries, "object_count", len(groups))
	}
}
