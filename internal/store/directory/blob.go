package directory

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// MaxInlineValueBytes is the size of the largest value kept in the database. Larger ones are blobs.
const MaxInlineValueBytes = 32 << 10

// uncachedBlobs is a values.SharedBlobStore whose Get is GetStored.
type uncachedBlobs struct{ values.SharedBlobStore }

func (b uncachedBlobs) Get(hash protocol.Hash) ([]byte, error) { return b.GetStored(hash) }

// openBlobStore opens the blobs of the store at storePath. share is Options.ShareBlobs. A failed Put fails every later sync of database.
func openBlobStore(database *database, fileSystem vfs.FS, storePath string, share func(values.BlobStore) values.SharedBlobStore) (values.BlobStore, error) {
	local, err := values.OpenFiles(fileSystem, fileSystem.PathJoin(storePath, "blobs"), func(err error) { database.blobFailure.CompareAndSwap(nil, &err) })
	if err != nil || share == nil {
		return local, err
	}
	return share(local), nil
}
