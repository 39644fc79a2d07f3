package directory

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// MaxInlineValueBytes is the size of the largest value kept in the database. Larger ones are blobs.
const MaxInlineValueBytes = 32 << 10

// uncachedBlobs is a values.SharedBlobStore whose Get is GetStored.
type uncachedBlobs struct{ values.SharedBlobStore }

func (b uncachedBlobs) Get(hash protocol.Hash) ([]byte, error) { return b.GetStored(hash) }

// BlobDirectoryName is the directory of the blobs within Options.Path.
const BlobDirectoryName = "blobs"

// DamagedBlobError says that the local file of a blob is missing or has other content.
type DamagedBlobError struct {
	Hash  protocol.Hash
	cause error
}

func (e *DamagedBlobError) Error() string { return e.cause.Error() }

func (e *DamagedBlobError) Unwrap() error { return e.cause }

// OpenBlob returns the local file of a value that LoadBlob has checked. It fails if there is none.
func (s *Store) OpenBlob(hash protocol.Hash) (vfs.File, error) { return s.files.Open(hash) }

// openBlobs sets files and blobs. A failed Put fails every later sync of the database.
func (s *Store) openBlobs() (err error) {
	s.files, err = values.OpenFiles(s.options.FileSystem, s.database.joinPath(BlobDirectoryName), func(hash protocol.Hash, err error) {
		if err != nil {
			s.database.blobFailure.CompareAndSwap(nil, new(fmt.Errorf("write blob %s: %w", hash, err)))
		} else {
			s.inventory.RemoveBlob(hash)
		}
	})
	if s.blobs = s.files; err == nil && s.options.ShareBlobs != nil {
		s.blobs = s.options.ShareBlobs(s.files)
	}
	return err
}
