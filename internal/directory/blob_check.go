package directory

import (
	"errors"
	"io/fs"

	"github.com/tallyrod/tallyrod/protocol"
)

// isBlobDamaged reports whether blobs lacks the value with hash. It reads a local blob, and only
// looks up one in shared storage. An error means that the result is unknown.
func isBlobDamaged(blobs BlobStore, hash protocol.Hash) (bool, error) {
	read := blobs.Get
	shared, hasSharedStorage := blobs.(SharedBlobStore)
	if hasSharedStorage {
		read = shared.GetLocal
	}
	switch value, err := read(hash); {
	case err == nil:
		return protocol.HashBytes(value) != hash, nil
	case !errors.Is(err, fs.ErrNotExist):
		return false, err
	case !hasSharedStorage:
		return true, nil
	}
	isShared, err := shared.IsShared(hash)
	return err == nil && !isShared, err
}
