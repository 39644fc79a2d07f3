package aggregator

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// writebackFile fails a sync as Linux does: the unsynced bytes stay readable, and no later sync stores them unless they are written again.
type writebackFile struct {
	*os.File
	failsSync bool
	// syncedBytes is the size at the last sync, and lostOffsets are in the page cache alone.
	syncedBytes int64
	lostOffsets map[int64]bool
}

func (f *writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	for index := range data {
		delete(f.lostOffsets, offset+int64(index))
	}
	return f.File.WriteAt(data, offset)
}

func (f *writebackFile) Sync() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	for ; f.syncedBytes < info.Size(); f.syncedBytes++ {
		if f.failsSync {
			f.lostOffsets[f.syncedBytes], err = true, syscall.EIO
		}
	}
	f.failsSync = false
	return err
}

func TestAttestationsRecoveredAfterAFailedSyncAreDurable(t *testing.T) {
	// The second attestation of the failed sync is in the same epoch, or starts the next one.
	for _, lastEpoch := range []uint64{4, 5} {
		path, files := t.TempDir(), map[string]*writebackFile{}
		open := func() *archive {
			opened := &archive{path: path, openForAppend: func(name string) (_ archiveFile, err error) {
				if files[name] == nil {
					files[name] = &writebackFile{lostOffsets: map[int64]bool{}}
				}
				files[name].File, err = os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
				return files[name], err
			}}
			testutil.RequireNoError(t, opened.load())
			return opened
		}
		failed := open()
		storeAttestation(t, failed, 4, 1)
		files[failed.getFilePath(4)].failsSync = true
		for index, epoch := range []uint64{4, lastEpoch} {
			attestation := protocol.Attestation{Operations: protocol.TreeHead{Size: uint64(2 + index)}}
			_, _, err := failed.addAttestation(epoch, &submission{attestation: attestation, encoded: wire.Encode(&attestation), hash: attestation.Hash()})
			testutil.RequireNoError(t, err)
		}
		if err := errors.Join(failed.sync(), failed.close()); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the sync returned %v; expected EIO", err)
		}

		restarted := open()
		storeAttestation(t, restarted, lastEpoch, 10)
		testutil.RequireNoError(t, restarted.close())
		for name, file := range files {
			content, err := os.ReadFile(name)
			for offset := range file.lostOffsets {
				content[offset] = 0
			}
			testutil.RequireNoError(t, errors.Join(err, os.WriteFile(name, content, 0o600)))
		}
		remounted := openTestArchive(t, path)
		for _, epoch := range []uint64{4, lastEpoch} {
			if actual, expected := remounted.summarizeEpoch(epoch).Attestations, restarted.summarizeEpoch(epoch).Attestations; actual != expected {
				t.Errorf("last epoch %d: epoch %d has %d attestations; expected %d", lastEpoch, epoch, actual.Size, expected.Size)
			}
		}
	}
}
