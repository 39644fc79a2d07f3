package directory

import (
	"errors"
	"io/fs"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// isBlobDamaged reports whether blobs lacks the value with hash. It reads a local blob, and only
// looks up one in shared storage. An error means that the result is unknown.
func isBlobDamaged(blobs values.BlobStore, hash protocol.Hash) (bool, error) {
	read := blobs.Get
	shared, hasSharedStorage := blobs.(values.SharedBlobStore)
	if hasSharedStorage {
		read = shared.GetLocal
	}
	switch isDamaged, err := isLocalBlobDamaged(read, hash); {
	case !errors.Is(err, fs.ErrNotExist):
		return isDamaged, err
	case !hasSharedStorage:
		return true, nil
	}
	isShared, err := shared.IsShared(hash)
	return err == nil && !isShared, err
}

// isLocalBlobDamaged reports whether read returns other content than hash names. The error is that of read.
func isLocalBlobDamaged(read func(protocol.Hash) ([]byte, error), hash protocol.Hash) (bool, error) {
	value, err := read(hash)
	return err == nil && protocol.HashBytes(value) != hash, err
}
