package commitlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const testFileBytes = 20_000

func openLog(disk vfs.FS, position uint64) (log *Log, bodies [][]byte, err error) {
	log, err = Open(disk, "commits", testFileBytes, position, func(body []byte, _, _ uint64) error {
		bodies = append(bodies, body)
		return nil
	})
	return log, bodies, err
}

func appendBody(log *Log, body []byte) { log.Append(append(make([]byte, HeaderBytes), body...)) }

func TestRepeatedPowerLossKeepsAPrefixWithEverySyncedFrame(t *testing.T) {
	for seed := range uint64(40) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var appended [][]byte
		syncedCount := 0
		for round := range 12 {
			syncFailure := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData && random.IntN(2) == 0 {
					return errorfs.ErrInjected
				}
				return nil
			})}
			log, recovered, err := openLog(errorfs.Wrap(disk, syncFailure), 0)
			testutil.RequireNoError(t, err)
			if len(recovered) < syncedCount || len(recovered) > len(appended) || !slices.EqualFunc(recovered, appended[:len(recovered)], bytes.Equal) {
				t.Fatalf("seed %d, round %d: recovered %d frames; expected a prefix of %d to %d", seed, round, len(recovered), syncedCount, len(appended))
			}
			appended, syncedCount = recovered, len(recovered)
			for range random.IntN(12) {
				// Equal lengths put a new frame at the position of a discarded one.
				appended = append(appended, bytes.Repeat([]byte{byte(round + 1), byte(len(appended))}, 3000))
				if appendBody(log, appended[len(appended)-1]); random.IntN(8) == 0 {
					testutil.RequireNoError(t, log.Sync())
					syncedCount = len(appended)
				}
			}
			if syncFailure.On(); log.Sync() == nil { // A failure leaves written frames that are not synced.
				syncedCount = len(appended)
			}
			if isPowerLoss := random.IntN(3) > 0; isPowerLoss {
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			}
		}
	}
}

func TestLossOfASyncedFrameIsAnError(t *testing.T) {
	for name, damage := range map[string]func(*Log) error{
		"changed byte": func(log *Log) error {
			file, err := log.fileSystem.OpenReadWrite(log.getPath(0), vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			_, err = file.WriteAt([]byte{1}, HeaderBytes)
			return errors.Join(err, file.Close())
		},
		"missing first file":  func(log *Log) error { return log.fileSystem.Remove(log.getPath(0)) },
		"missing second file": func(log *Log) error { return log.fileSystem.Remove(log.getPath(log.starts[1])) },
	} {
		log, _, err := openLog(vfs.NewMem(), 0)
		testutil.RequireNoError(t, err)
		for range 6 {
			appendBody(log, make([]byte, testFileBytes/2))
			testutil.RequireNoError(t, log.Sync())
		}
		testutil.RequireNoError(t, errors.Join(log.Close(), damage(log)))
		if _, _, err := openLog(log.fileSystem, 0); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v; expected ErrCorrupt", name, err)
		}
	}
}

func TestReadsBeyondTheOpenFileLimitAndAfterDeletion(t *testing.T) {
	const fileCount, frameBytes, deletedIndex = maxOpenReaders + 20, HeaderBytes + testFileBytes, 5
	log, _, err := openLog(vfs.NewMem(), 0)
	testutil.RequireNoError(t, err)
	for index := range fileCount {
		appendBody(log, bytes.Repeat([]byte{byte(index)}, testFileBytes))
	}
	testutil.RequireNoError(t, errors.Join(log.Sync(), log.DeleteFile(deletedIndex*frameBytes)))
	for step := range uint64(2 * fileCount) {
		index := step % fileCount
		data, err := log.ReadAt(make([]byte, 1), (index+1)*frameBytes-1)
		if isDeleted := index == deletedIndex; errors.Is(err, ErrMissing) != isDeleted || (!isDeleted && !bytes.Equal(data, []byte{byte(index)})) {
			t.Fatalf("the end of file %d is %x, with error %v", index, data, err)
		}
	}
	if len(log.readers) != maxOpenReaders {
		t.Errorf("%d files are open; expected %d", len(log.readers), maxOpenReaders)
	}
	testutil.RequireNoError(t, log.Close())
}

func TestPowerLossWhileOpenReplacesTheOnlyFile(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log, _, err := openLog(disk, 0)
	testutil.RequireNoError(t, err)
	appendBody(log, []byte("deleted"))
	testutil.RequireNoError(t, log.Close())
	position := log.GetEnd()
	log, _, err = openLog(disk, position)
	testutil.RequireNoError(t, errors.Join(err, log.DeleteFile(0), log.Close()))
	_, _, err = openLog(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		_, _, err := openLog(disk.CrashClone(vfs.CrashCloneCfg{}), position)
		return err
	})), position)
	testutil.RequireNoError(t, err)
}
