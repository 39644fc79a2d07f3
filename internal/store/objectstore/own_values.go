package objectstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// An aggregator has no archives, so it deletes the values that it no longer needs. Their names
// have its key, so that no other node's objects are among them (journal/bug-buckets-keep-deleted-values.md).

const (
	// deletionLifetime is how long S3 accepts a signed request, so a deletion that got no answer may take effect until then.
	deletionLifetime = 15 * time.Minute
	// sweepPause follows a listing of all objects.
	sweepPause = 24 * time.Hour
	// maxDeletions objects are examined between two rounds of uploads. It is one page of a listing.
	maxDeletions = 1000
)

// Owner names the objects of one aggregator for one log.
type Owner struct {
	Key        protocol.PublicKey
	LedgerID   protocol.Hash
	Generation uint64
}

// ValueUser knows which values are needed.
type ValueUser interface {
	// IsBlobUnused durably decides that nothing refers to the value with hash, or is about to.
	IsBlobUnused(hash protocol.Hash) (bool, error)
	// HasCurrentLog is false while a new or restored disk catches up, which may need the objects that its predecessor has stored.
	HasCurrentLog() bool
	// NeedsEarlierLogs is false once the values of earlier generations may be deleted.
	NeedsEarlierLogs() bool
}

// OwnValues is Values for objects that only one node uses. It also reads those of earlier releases, which have the shared names and stay.
type OwnValues struct {
	*Values
	shared *Bucket
	owner  Owner

	mutex sync.Mutex
	// released has the hashes of Delete that DeleteUnused has yet to examine.
	released map[protocol.Hash]bool

	// Only DeleteUnused uses the remaining fields. The next page of the listing follows sweptName, and is due at sweepTime.
	sweptName              string
	sweepTime              time.Time
	deletedGenerationCount uint64
}

// NewOwnValues returns the values in local and in the part of the bucket that belongs to owner. Its requests end with ctx.
func (b *Bucket) NewOwnValues(ctx context.Context, local values.BlobStore, owner Owner) *OwnValues {
	own := &OwnValues{Values: b.selectOwner(owner).NewValues(ctx, local), shared: b, owner: owner, released: map[protocol.Hash]bool{}}
	own.sources = append(own.sources, b)
	return own
}

func getOwnerPrefix(logPrefix string, owner Owner) string {
	return path.Join(path.Dir(logPrefix), "aggregators", owner.Key.String(), owner.LedgerID.String(), fmt.Sprint(owner.Generation))
}

func (b *Bucket) selectOwner(owner Owner) *Bucket {
	prefix := getOwnerPrefix(b.prefix, owner)
	return &Bucket{client: b.client, name: b.name, prefix: prefix, location: path.Join(b.name, prefix), uploadedBytes: b.uploadedBytes, failures: b.failures}
}

// List returns the local values, which the store may delete.
func (v *OwnValues) List() ([]protocol.Hash, error) { return v.BlobStore.List() }

// Delete removes the local value. DeleteUnused removes its object if that is then still unused.
func (v *OwnValues) Delete(hash protocol.Hash) error {
	v.release(hash)
	v.cacheMutex.Lock()
	v.cache.Remove(hash)
	v.cacheMutex.Unlock()
	return v.BlobStore.Delete(hash)
}

func (v *OwnValues) release(hash protocol.Hash) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.released[hash] = true
}

// RunUploads uploads and deletes in turn until ctx ends, so that neither overlaps the other.
func (v *OwnValues) RunUploads(ctx context.Context, user ValueUser, logger *slog.Logger) {
	var retryTime time.Time
	for wait.Sleep(ctx, uploadInterval) == nil {
		if v.uploadAndLog(ctx, logger); time.Now().Before(retryTime) {
			continue
		}
		if err := v.DeleteUnused(ctx, user); err != nil && ctx.Err() == nil {
			retryTime = time.Now().Add(maxBackoff)
			logger.Error("unused values stay in object storage; deleting them needs s3:ListBucket and s3:DeleteObject", "error", err)
		}
	}
}

// DeleteUnused deletes up to maxDeletions objects of each kind that user does not need. It must not overlap UploadPending.
func (v *OwnValues) DeleteUnused(ctx context.Context, user ValueUser) error {
	v.deletionTimes.Range(func(hash, start any) bool {
		if time.Since(start.(time.Time)) > deletionLifetime {
			v.deletionTimes.Delete(hash)
		}
		return true
	})
	if !user.HasCurrentLog() {
		return nil
	}
	if err := errors.Join(v.deleteReleased(ctx, user), v.sweepObjects(ctx, user)); err != nil || user.NeedsEarlierLogs() {
		return err
	}
	return v.deleteEarlierValues(ctx)
}

func (v *OwnValues) deleteReleased(ctx context.Context, user ValueUser) error {
	var hashes []protocol.Hash
	v.mutex.Lock()
	for hash := range v.released {
		delete(v.released, hash)
		if hashes = append(hashes, hash); len(hashes) == maxDeletions {
			break
		}
	}
	v.mutex.Unlock()
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(maxConcurrentUploads)
	for _, hash := range hashes {
		deletions.Go(func() error {
			err := ctx.Err()
			if err == nil {
				err = v.deleteIfUnused(ctx, user, hash)
			}
			if err != nil {
				v.release(hash)
			}
			return err
		})
	}
	return deletions.Wait()
}

// deleteIfUnused marks the object first. A write that follows the check then finds the value missing, and keeps its own copy.
func (v *OwnValues) deleteIfUnused(ctx context.Context, user ValueUser, hash protocol.Hash) error {
	previous, wasMarked := v.deletionTimes.Swap(hash, time.Now())
	isUnused, err := user.IsBlobUnused(hash)
	switch {
	case isUnused && err == nil:
		return v.bucket.deleteObject(ctx, makeValueObject(hash))
	case wasMarked:
		v.deletionTimes.Store(hash, previous)
	default:
		v.deletionTimes.Delete(hash)
	}
	return err
}

// sweepObjects continues a listing that releases the unused objects, which a crash or a lost disk may have left.
func (v *OwnValues) sweepObjects(ctx context.Context, user ValueUser) error {
	if time.Now().Before(v.sweepTime) {
		return nil
	}
	hashes, err := v.bucket.listValues(ctx, v.sweptName)
	for _, hash := range hashes {
		if isUnused, err := user.IsBlobUnused(hash); err != nil {
			return err
		} else if isUnused {
			v.release(hash)
		}
		v.sweptName = hash.String()
	}
	if err == nil && len(hashes) < maxDeletions {
		v.sweptName, v.sweepTime = "", time.Now().Add(sweepPause)
	}
	return err
}

func (v *OwnValues) deleteEarlierValues(ctx context.Context) error {
	if v.deletedGenerationCount == v.owner.Generation {
		return nil
	}
	earlier := v.shared.selectOwner(Owner{v.owner.Key, v.owner.LedgerID, v.deletedGenerationCount})
	hashes, err := earlier.listValues(ctx, "")
	if err == nil && len(hashes) == 0 {
		v.deletedGenerationCount++
	}
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(maxConcurrentUploads)
	for _, hash := range hashes {
		deletions.Go(func() error { return earlier.deleteObject(ctx, makeValueObject(hash)) })
	}
	return errors.Join(err, deletions.Wait())
}

// listValues returns the hashes of the first maxDeletions values whose hexadecimal name follows after.
func (b *Bucket) listValues(ctx context.Context, after string) (hashes []protocol.Hash, err error) {
	names, err := b.listValueNames(ctx, "", after)
	for _, name := range names {
		var hash protocol.Hash
		if hash.UnmarshalText([]byte(name)) == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes, err
}

// listValueNames returns the first maxDeletions names in valueDirectory that start with namePrefix and follow after.
func (b *Bucket) listValueNames(ctx context.Context, namePrefix, after string) (names []string, err error) {
	ctx, progress := watchProgress(ctx)
	defer progress.stop()
	prefix := path.Join(b.prefix, valueDirectory) + "/"
	options := minio.ListObjectsOptions{Prefix: prefix + namePrefix, Recursive: true}
	if after != "" {
		options.StartAfter = prefix + after
	}
	for listed := range b.client.ListObjectsIter(ctx, b.name, options) {
		if minio.ToErrorResponse(listed.Err).Code == minio.NoSuchKey {
			break // No object has the prefix.
		} else if listed.Err != nil {
			return names, fmt.Errorf("list the values in %s: %w", b.location, listed.Err)
		}
		if names = append(names, strings.TrimPrefix(listed.Key, prefix)); len(names) == maxDeletions {
			break
		}
	}
	return names, ctx.Err()
}

func (b *Bucket) deleteObject(ctx context.Context, target object) error {
	ctx, progress := watchProgress(ctx)
	defer progress.stop()
	if err := b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, target.name), minio.RemoveObjectOptions{}); err != nil {
		b.failures.Inc()
		return fmt.Errorf("delete %s from %s: %w", target.name, b.location, err)
	}
	return nil
}
