package objectstore_test

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// valueUser needs only the value with usedHash.
type valueUser struct {
	usedHash         protocol.Hash
	isCatchingUp     bool
	needsEarlierLogs bool
}

func (u valueUser) IsBlobUnused(hash protocol.Hash) (bool, error) { return hash != u.usedHash, nil }
func (u valueUser) HasCurrentLog() bool                           { return !u.isCatchingUp }
func (u valueUser) NeedsEarlierLogs() bool                        { return u.needsEarlierLogs }

// openOwnValues returns the values of owner on an empty disk, after uploading contents.
func (f *fixture) openOwnValues(owner objectstore.Owner, contents ...string) *objectstore.OwnValues {
	local, err := values.OpenFiles(vfs.NewMem(), "blobs", func(protocol.Hash, error) {})
	testutil.RequireNoError(f.T, err)
	own := f.bucket.NewOwnValues(f.Context(), local, owner)
	for _, content := range contents {
		testutil.RequireNoError(f.T, own.Put(hashString(content), []byte(content)))
	}
	testutil.WaitUntil(f.T, uploadTimeout, "the values are uploaded", func() bool { return own.UploadPending(f.Context()) == nil })
	return own
}

func hashString(content string) protocol.Hash { return protocol.HashBytes([]byte(content)) }

func (f *fixture) expectObject(owner objectstore.Owner, content string, expected bool) {
	f.Helper()
	if actual, err := f.openOwnValues(owner).IsShared(hashString(content)); actual != expected || err != nil {
		f.Errorf("the bucket has value %q for %+v: %t, with error %v", content, owner, actual, err)
	}
}

func checkOnlyOwnUnusedValuesAreDeleted(f *fixture) {
	owner, earlier := objectstore.Owner{Generation: 1}, objectstore.Owner{}
	others := []objectstore.Owner{{Key: protocol.PublicKey{1}, Generation: 1}, {LedgerID: protocol.Hash{1}}, {Generation: 2}}
	for _, next := range append(others, earlier, owner) {
		f.openOwnValues(next, "used", "unused")
	}
	f.values.Writes = nil // An earlier release has the names of that release's servers.
	shared := f.writeValue("key", directory.MaxInlineValueBytes+1)
	f.uploadValues()
	own := f.openOwnValues(owner) // It has lost its disk.
	deleteUnused := func(user valueUser) {
		user.usedHash = hashString("used")
		testutil.RequireNoError(f.T, errors.Join(own.Delete(protocol.HashBytes(shared)), own.DeleteUnused(f.Context(), user), own.DeleteUnused(f.Context(), user)))
	}
	if actual, err := own.Get(protocol.HashBytes(shared)); !bytes.Equal(actual, shared) {
		f.Errorf("a value of an earlier release has %d bytes and error %v", len(actual), err)
	}
	deleteUnused(valueUser{isCatchingUp: true})
	f.expectObject(owner, "unused", true)
	deleteUnused(valueUser{needsEarlierLogs: true})
	f.expectObject(owner, "unused", false)
	f.expectObject(earlier, "used", true)
	deleteUnused(valueUser{})
	f.expectObject(earlier, "used", false)
	f.expectObject(owner, "used", true)
	f.expectObject(owner, string(shared), true)
	for _, other := range others {
		f.expectObject(other, "unused", true)
	}
}

// racingUser stands for a write that needs a value just after the store has found it unused.
type racingUser struct {
	valueUser
	afterCheck func(protocol.Hash)
}

func (u racingUser) IsBlobUnused(hash protocol.Hash) (bool, error) {
	u.afterCheck(hash)
	return true, nil
}

func checkValueThatIsNeededDuringItsDeletionStays(f *fixture) {
	own, hash := f.openOwnValues(objectstore.Owner{}, "value"), hashString("value")
	testutil.RequireNoError(f.T, errors.Join(own.Delete(hash), own.DeleteUnused(f.Context(), racingUser{afterCheck: func(hash protocol.Hash) {
		if isShared, _ := own.IsShared(hash); isShared {
			f.Error("an object that is being deleted counts as stored")
		}
	}})))
	testutil.RequireNoError(f.T, errors.Join(own.Put(hash, []byte("value")), own.UploadPending(f.Context())))
	if _, err := own.GetLocal(hash); err != nil {
		f.Errorf("the local copy is gone while a deletion may still arrive: %v", err)
	}
}
