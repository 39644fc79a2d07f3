package follow

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// stopAfterSaving returns the disk of a holder that had every value of the saved log, and then ran appendUnsaved.
func (p *provider) stopAfterSaving(appendUnsaved func(*holder)) *crashdisk.Disk {
	h := p.startHolder(p.answerRequest)
	h.waitForCopy()
	p.saveLog()
	testutil.RequireNoError(p.t, h.store.SaveCompleteSize(p.store.Size()))
	appendUnsaved(h)
	h.waitForEntries()
	return h.simulatePowerLoss()
}

func TestRestartCountsForNewEntriesBeforeItHasReadTheSavedBlobs(t *testing.T) {
	p := newProvider(t)
	p.appendBatch(p.makeWrite("saved", 40_000))
	disk, savedHash := p.stopAfterSaving(func(*holder) { p.appendBatch(p.makeWrite("unsaved", 40_000)) }), p.records["saved"].Write.ValueHash
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	store, err := directory.Open(directory.Options{Path: "log", Log: p.log, MayLackValues: true, FileSystem: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, savedHash.String()) {
			<-released
		}
		return nil
	}))})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	h := &holder{provider: p}
	h.Follower = NewFollower(newNetwork(p.answerRequest), p.log, store, h)
	testutil.WaitUntil(t, testTimeout, "the claim of the unsaved entries", h.startRun().hasValues)
	if store.GetInventory().IsVerified() {
		t.Error("the store counts as verified before it has read the saved blob")
	}
	release()
	testutil.WaitUntil(t, testTimeout, "the verification", store.GetInventory().IsVerified)
}

func TestRestartFindsWhatIsMissingBesideItsCompleteSize(t *testing.T) {
	removeBlob := func(key string) func(*provider, *crashdisk.Disk) error {
		return func(p *provider, disk *crashdisk.Disk) error {
			return disk.Remove("log/blobs/" + p.records[key].Write.ValueHash.String())
		}
	}
	for name, test := range map[string]struct {
		omitsValues bool
		damage      func(*provider, *crashdisk.Disk) error
	}{
		"file of a saved blob": {false, removeBlob("saved")},
		"content of a later blob": {false, func(p *provider, disk *crashdisk.Disk) error {
			file, err := disk.Create("log/blobs/"+p.records["large"].Write.ValueHash.String(), vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			return file.Close()
		}},
		"omitted values": {true, func(p *provider, _ *crashdisk.Disk) error { p.saveLog(); return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			p := newProvider(t)
			p.appendBatch(p.makeWrite("saved", 40_000))
			disk := p.stopAfterSaving(func(h *holder) {
				h.omitsValues.Store(test.omitsValues)
				p.appendBatch(p.makeWrite("small", 100), p.makeWrite("large", 40_000))
			})
			testutil.RequireNoError(t, test.damage(p, disk))
			h := p.openHolder(disk, refuseRequest).startRun()
			testutil.WaitUntil(t, testTimeout, "the verification", func() bool {
				if h.hasValues() {
					t.Fatal("the holder claims values that the disk lacks")
				}
				return h.store.GetInventory().IsVerified()
			})
			p.openHolder(h.simulatePowerLoss(), p.answerRequest).startRun().waitForCopy()
		})
	}
}

// silentStorage has moved every blob, and answers no request until released is closed.
type silentStorage struct {
	values.BlobStore
	released chan struct{}
}

func (silentStorage) GetLocation() string                            { return "bucket" }
func (s silentStorage) GetLocal(hash protocol.Hash) ([]byte, error)  { return s.Get(hash) }
func (s silentStorage) GetStored(hash protocol.Hash) ([]byte, error) { return s.Get(hash) }

func (s silentStorage) IsShared(protocol.Hash) (bool, error) {
	<-s.released
	return false, errDown
}

func TestRestartDoesNotWaitForASilentBucket(t *testing.T) {
	p := newProvider(t)
	p.appendBatch(p.makeWrite("saved", 40_000))
	disk := p.stopAfterSaving(func(*holder) { p.appendBatch(p.makeWrite("unsaved", 40_000)) })
	testutil.RequireNoError(t, disk.RemoveAll("log/blobs"))
	released := make(chan struct{})
	defer close(released)
	store, err := directory.Open(directory.Options{Path: "log", Log: p.log, MayLackValues: true, FileSystem: disk,
		ShareBlobs: func(local values.BlobStore) values.SharedBlobStore { return silentStorage{local, released} }})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	h := &holder{provider: p}
	h.Follower = NewFollower(newNetwork(p.answerRequest), p.log, store, h)
	testutil.WaitUntil(t, testTimeout, "the claim of the unsaved entries", h.startRun().hasValues)
	if _, err := store.GetBlobs().Get(p.records["unsaved"].Write.ValueHash); err != nil {
		t.Errorf("the holder claims an unsaved value that it has not fetched again: %v", err)
	}
}
