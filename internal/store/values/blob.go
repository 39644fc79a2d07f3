// Package values keeps the values of a log available, for servers, aggregators and mirrors.
//
// A value of up to 32 KiB is stored with its entry. A larger one is a blob in a [BlobStore].
package values

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
)

// BlobStore holds large values under their SHA-256. It belongs to one store,
// which checks the hash of what it reads. Calls may be concurrent.
type BlobStore interface {
	// Put is durable when it returns. It replaces any blob with this hash atomically.
	Put(hash protocol.Hash, value []byte) error
	Get(hash protocol.Hash) ([]byte, error)
	// Delete succeeds if the blob is absent.
	Delete(hash protocol.Hash) error
	List() ([]protocol.Hash, error)
}

// SharedBlobStore moves blobs from the local disk to storage that all replicas share. A snapshot omits those.
type SharedBlobStore interface {
	BlobStore
	// GetLocation identifies the shared storage.
	GetLocation() string
	// GetLocal is Get, but returns fs.ErrNotExist for a blob that has been moved.
	GetLocal(hash protocol.Hash) ([]byte, error)
	// GetStored is Get without a cache. If it succeeds, the local disk or the shared storage has the blob.
	GetStored(hash protocol.Hash) ([]byte, error)
	// IsShared reports whether the shared storage has the blob. It returns protocol.CodeUnavailable if that does not answer.
	IsShared(hash protocol.Hash) (bool, error)
}

const (
	temporarySuffix = ".tmp"
	// blobSyncBytes are synced at a time, because a sync of the log waits for all data that the disk is writing.
	blobSyncBytes = 256 << 10
)

// Files is a BlobStore with one file per blob in one directory.
type Files struct {
	fileSystem vfs.FS
	path       string
	onPut      func(protocol.Hash, error)
}

// OpenFiles opens or creates the directory at path. onPut receives the result of each Put.
func OpenFiles(fileSystem vfs.FS, path string, onPut func(protocol.Hash, error)) (*Files, error) {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(path)
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(path, name)))
		}
	}
	return &Files{fileSystem, path, onPut}, errors.Join(err, durable.SyncDirectory(fileSystem.OpenDir, fileSystem.PathDir(path)))
}

func (b *Files) getPath(hash protocol.Hash) string {
	return b.fileSystem.PathJoin(b.path, hash.String())
}

// Put implements BlobStore.
func (b *Files) Put(hash protocol.Hash, value []byte) (err error) {
	defer func() { b.onPut(hash, err) }()
	temporaryPath := fmt.Sprintf("%s.%x%s", b.getPath(hash), rand.Uint64(), temporarySuffix)
	file, err := b.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var buffer []byte
	for chunk := range slices.Chunk(value, blobSyncBytes) {
		buffer = append(buffer[:0], chunk...) // A vfs.File may modify the slice that it writes.
		_, err = file.Write(buffer)
		if err = errors.Join(err, file.SyncData()); err != nil {
			break
		}
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, b.fileSystem.Remove(temporaryPath))
	}
	if err := b.fileSystem.Rename(temporaryPath, b.getPath(hash)); err != nil {
		return err
	}
	return durable.SyncDirectory(b.fileSystem.OpenDir, b.path)
}

// Get implements BlobStore.
func (b *Files) Get(hash protocol.Hash) (value []byte, err error) {
	file, err := b.fileSystem.Open(b.getPath(hash))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	value = make([]byte, min(info.Size(), protocol.MaxValueBytes))
	_, err = io.ReadFull(file, value)
	return value, err
}

// Open returns the file of a blob. It keeps its content if the blob is replaced or deleted.
func (b *Files) Open(hash protocol.Hash) (vfs.File, error) { return b.fileSystem.Open(b.getPath(hash)) }

// Delete implements BlobStore.
func (b *Files) Delete(hash protocol.Hash) error {
	if err := b.fileSystem.Remove(b.getPath(hash)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// List implements BlobStore.
func (b *Files) List() ([]protocol.Hash, error) {
	names, err := b.fileSystem.List(b.path)
	hashes := make([]protocol.Hash, 0, len(names))
	for _, name := range names {
		var hash protocol.Hash
		if hash.UnmarshalText([]byte(name)) == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes, err
}

// Contains reports whether the blob with hash has a file.
func (b *Files) Contains(hash protocol.Hash) bool {
	_, err := b.fileSystem.Stat(b.getPath(hash))
	return err == nil
}

// LinkFrom durably adds the blobs in the directory at path, which keeps them.
func (b *Files) LinkFrom(path string) error {
	source := &Files{fileSystem: b.fileSystem, path: path}
	hashes, err := source.List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, hash := range hashes {
		// An earlier call may have left part of a copy.
		if err := errors.Join(b.Delete(hash), vfs.LinkOrCopy(b.fileSystem, source.getPath(hash), b.getPath(hash))); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(b.fileSystem.OpenDir, b.path)
}
