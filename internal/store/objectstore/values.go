package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	uploadInterval       = time.Second
	maxConcurrentUploads = 8
	// maxPendingReads bounds the callers that an unresponsive bucket can block.
	maxPendingReads = 512
	maxCacheBytes   = 128 << 20
	valueDirectory  = "values"
)

// ErrLostValue says that the bucket has answered, and that a value's object is missing or corrupt.
var ErrLostValue = errors.New("the value is lost")

var errWrongValue = errors.New("wrong content")

func isLost(err error) bool { return errors.Is(err, errMissing) || errors.Is(err, errWrongValue) }

// Values is a values.SharedBlobStore. It writes to the local disk only, so
// the bucket never delays a batch; UploadPending moves the values to the bucket.
type Values struct {
	// BlobStore is the local disk, which holds the values that are not uploaded yet.
	values.BlobStore
	// RunIfMovable calls action unless the value with hash must stay on the local disk. By default none must. Set it before the first upload.
	RunIfMovable func(hash protocol.Hash, action func() error) error
	// Writes gives each write an object of its own. Without it, objects are named by their content alone. Set it before the first use.
	Writes WriteIndex

	// bucket takes the uploads, and is the first of sources.
	bucket       *Bucket
	sources      []*Bucket
	ctx          context.Context
	pendingReads *semaphore.Weighted
	downloads    singleflight.Group
	// corruptHashes has the objects whose last download had the wrong content.
	corruptHashes sync.Map
	// deletionTimes has the start of each deletion that may still take effect. Its object counts as absent, and is not uploaded again.
	deletionTimes sync.Map

	cacheMutex sync.Mutex
	cache      *simplelru.LRU[protocol.Hash, []byte]
	cacheBytes int
}

// NewValues returns the values in local and in the bucket. Its requests end with ctx.
func (b *Bucket) NewValues(ctx context.Context, local values.BlobStore) *Values {
	v := &Values{BlobStore: local, bucket: b, sources: []*Bucket{b}, ctx: ctx, pendingReads: semaphore.NewWeighted(maxPendingReads)}
	v.RunIfMovable = func(_ protocol.Hash, action func() error) error { return action() }
	v.cache, _ = simplelru.NewLRU(math.MaxInt, func(_ protocol.Hash, value []byte) { v.cacheBytes -= cap(value) }) // It fails only for a size below 1.
	return v
}

func makeValueObject(hash protocol.Hash) object {
	return object{name: path.Join(valueDirectory, hash.String()), maxBytes: protocol.MaxValueBytes, check: func(content []byte) error {
		if actual := protocol.HashBytes(content); actual != hash {
			return fmt.Errorf("%w: it has SHA-256 %s", errWrongValue, actual)
		}
		return nil
	}}
}

// GetLocation implements values.SharedBlobStore.
func (v *Values) GetLocation() string { return v.bucket.location }

// GetLocal implements values.SharedBlobStore.
func (v *Values) GetLocal(hash protocol.Hash) ([]byte, error) { return v.BlobStore.Get(hash) }

// IsShared implements values.SharedBlobStore. If a current write lacks its own object, it writes any other copy to the local disk, from which that is uploaded.
func (v *Values) IsShared(hash protocol.Hash) (bool, error) {
	if _, isDeleted := v.deletionTimes.Load(hash); isDeleted {
		return false, nil
	}
	var needsUpload bool
	if _, wasCorrupt := v.corruptHashes.Load(hash); !wasCorrupt {
		exists, hasCurrentWrite, err := v.probeWrites(hash)
		for index := 0; index < len(v.sources) && !exists && err == nil; index++ {
			exists, err = v.sources[index].probeObject(v.ctx, makeValueObject(hash))
		}
		if needsUpload = hasCurrentWrite; exists || err != nil {
			return exists, err
		}
	}
	value, err := v.downloadToCache(hash)
	if errors.Is(err, ErrLostValue) {
		return false, nil
	} else if err == nil && needsUpload {
		err = v.Put(hash, value)
	}
	return err == nil, err
}

// probeObject sends a HEAD request. Its 404 has no error document, so it may be a proxy's and proves no absence.
func (b *Bucket) probeObject(ctx context.Context, target object) (exists bool, err error) {
	ctx, progress := watchProgress(ctx)
	defer progress.stop()
	_, err = b.client.StatObject(ctx, b.name, path.Join(b.prefix, target.name), minio.StatObjectOptions{})
	if err != nil && minio.ToErrorResponse(err).Code != minio.NoSuchKey {
		return false, b.reportReadFailure(protocol.CodeUnavailable, target, err)
	}
	return err == nil, nil
}

// List returns nothing, so the store deletes no local value: archived entries refer to the superseded ones.
func (v *Values) List() ([]protocol.Hash, error) { return nil, nil }

// NeedsBucket reports whether Get would wait for the bucket.
func (v *Values) NeedsBucket(hash protocol.Hash) bool {
	_, err := v.getCachedOrLocal(hash)
	return errors.Is(err, fs.ErrNotExist)
}

func (v *Values) getCachedOrLocal(hash protocol.Hash) ([]byte, error) {
	v.cacheMutex.Lock()
	value, isCached := v.cache.Get(hash)
	v.cacheMutex.Unlock()
	if isCached {
		return value, nil
	}
	return v.GetLocal(hash)
}

// Get reads the cache, the local disk or the bucket. The caller must not modify the result.
func (v *Values) Get(hash protocol.Hash) ([]byte, error) {
	if value, err := v.getCachedOrLocal(hash); !errors.Is(err, fs.ErrNotExist) {
		return value, err
	}
	return v.joinDownload(hash)
}

// GetStored implements values.SharedBlobStore. It writes a cached value whose object is lost to the local disk, from which it is uploaded again.
func (v *Values) GetStored(hash protocol.Hash) ([]byte, error) {
	if value, err := v.GetLocal(hash); !errors.Is(err, fs.ErrNotExist) {
		return value, err
	}
	value, err := v.joinDownload(hash)
	if errors.Is(err, ErrLostValue) {
		if cached, cacheErr := v.getCachedOrLocal(hash); cacheErr == nil {
			return cached, v.Put(hash, cached)
		}
	}
	return value, err
}

func (v *Values) joinDownload(hash protocol.Hash) ([]byte, error) {
	if !v.pendingReads.TryAcquire(1) {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "%d reads are waiting for object storage", maxPendingReads)
	}
	defer v.pendingReads.Release(1)
	result, err, _ := v.downloads.Do(string(hash[:]), func() (any, error) { return v.downloadToCache(hash) })
	return result.([]byte), err
}

// downloadAnyCopy tries the archived object last, because a value is copied there before its write's object is deleted.
func (v *Values) downloadAnyCopy(hash protocol.Hash) (value []byte, err error) {
	writes, err := v.listWrites(hash)
	if err != nil {
		return nil, err
	}
	err = errMissing
	tryObject := func(source *Bucket, target object) {
		if previous := err; isLost(previous) {
			if value, err = source.download(v.ctx, target); errors.Is(err, errMissing) {
				err = previous
			}
		}
	}
	if len(writes) > 0 {
		tryObject(v.bucket, makeWriteObject(writes[0]))
	}
	for _, source := range v.sources {
		tryObject(source, makeValueObject(hash))
	}
	if v.Writes == nil || !isLost(err) {
		return value, err
	}
	stored, listErr := v.bucket.listWriteObjects(v.ctx, hash)
	if listErr != nil {
		return nil, listErr
	}
	for _, write := range stored {
		tryObject(v.bucket, makeWriteObject(write))
	}
	tryObject(v.bucket, makeArchivedValueObject(hash))
	return value, err
}

func (v *Values) downloadToCache(hash protocol.Hash) ([]byte, error) {
	target := makeValueObject(hash)
	value, err := v.downloadAnyCopy(hash)
	if errors.Is(err, errWrongValue) {
		v.corruptHashes.Store(hash, true)
	} else if err == nil {
		v.corruptHashes.Delete(hash)
	}
	if isLost(err) {
		return nil, fmt.Errorf("%w: %w", ErrLostValue, v.bucket.reportReadFailure(protocol.CodeUnavailable, target, err))
	} else if err != nil {
		return nil, v.bucket.reportReadFailure(protocol.CodeUnavailable, target, err)
	}
	v.cacheMutex.Lock()
	defer v.cacheMutex.Unlock()
	v.cache.Remove(hash)
	v.cache.Add(hash, value)
	for v.cacheBytes += cap(value); v.cacheBytes > maxCacheBytes; {
		v.cache.RemoveOldest()
	}
	return value, nil
}

// RunUploads calls UploadPending until ctx ends.
func (v *Values) RunUploads(ctx context.Context, logger *slog.Logger) {
	for wait.Sleep(ctx, uploadInterval) == nil {
		v.uploadAndLog(ctx, logger)
	}
}

func (v *Values) uploadAndLog(ctx context.Context, logger *slog.Logger) {
	if err := v.UploadPending(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, errBackingOff) {
		logger.Error("values stay on the local disk", "error", err)
	}
}

// UploadPending moves the local values to the bucket, as RunIfMovable allows. It ends at the first failure, after which the others stay on the local disk.
func (v *Values) UploadPending(ctx context.Context) error {
	hashes, err := v.BlobStore.List()
	if err != nil {
		return err
	}
	// One value that always fails must not block the others.
	rand.Shuffle(len(hashes), func(i, j int) { hashes[i], hashes[j] = hashes[j], hashes[i] })
	uploads, failed := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentUploads)
	for _, hash := range hashes {
		if failed.Err() != nil {
			break
		}
		uploads.Go(func() error { return v.moveValue(ctx, hash) })
	}
	return errors.Join(uploads.Wait(), ctx.Err())
}

func (v *Values) moveValue(ctx context.Context, hash protocol.Hash) error {
	if _, isDeleted := v.deletionTimes.Load(hash); isDeleted {
		return nil
	}
	isMovable := false
	if err := v.RunIfMovable(hash, func() error { isMovable = true; return nil }); !isMovable {
		return err
	}
	writes, err := v.listWrites(hash)
	if v.Writes == nil {
		err = v.bucket.ensureObject(ctx, makeValueObject(hash), func() ([]byte, error) { return v.GetLocal(hash) })
	} else if err == nil {
		err = v.uploadForWrites(ctx, hash, writes)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The store has deleted it.
	} else if err != nil {
		return err
	}
	// The same value may have been written again meanwhile.
	return v.RunIfMovable(hash, func() error {
		latest, err := v.listWrites(hash)
		if err != nil || !slices.EqualFunc(latest, writes, func(left, right values.Missing) bool {
			return left.KeyHash == right.KeyHash && left.Version == right.Version
		}) {
			return err
		}
		return v.Delete(hash)
	})
}
