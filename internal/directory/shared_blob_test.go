package directory

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// emptySharedStorage is a SharedBlobStore whose uploads have all failed.
type emptySharedStorage struct{ BlobStore }

func (emptySharedStorage) GetLocation() string                           { return "bucket" }
func (emptySharedStorage) IsShared(protocol.Hash) (bool, error)          { return false, nil }
func (s emptySharedStorage) GetLocal(hash protocol.Hash) ([]byte, error) { return s.Get(hash) }

func TestSnapshotDoesNotTakeALostLocalBlobAsUploaded(t *testing.T) {
	options := makeOptions()
	options.ShareBlobs = func(local BlobStore) SharedBlobStore { return emptySharedStorage{local} }
	_, location, _ := openStore(t, options).loadUnsharedBlob(protocol.Hash{1})
	var err error
	if location != "" {
		err = fmt.Errorf("a snapshot would refer to %q, which lacks the blob", location)
	}
	testutil.ExpectFailure(t, err)
}
