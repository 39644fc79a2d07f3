package aggregator

import (
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestCoreReadsNoEntriesToLocateAnOldWrite(t *testing.T) {
	log := protocoltest.NewLog()
	for version := range 2000 {
		log.AppendWrite(log.NewWrite("owner", "key", []byte(strconv.Itoa(version))))
	}
	var readCount atomic.Int64
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".log") {
			readCount.Add(1)
		}
		return nil
	}))
	store, err := directory.Open(directory.Options{Path: "log", FileSystem: disk, Log: log.Log, MayLackValues: true})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	_, err = store.Replay(&protocol.EntriesResponse{Checkpoint: log.Checkpoint(), Entries: log.Entries, Proof: log.Prove(log.Size())}, directory.Commit{Sync: true})
	testutil.RequireNoError(t, err)
	a := &aggregator{ctx: t.Context(), log: &replayedLog{Store: store}, writes: newWriteIndex(store)}

	readCount.Store(0)
	if _, err := a.newCoreLog().ObserveWrite("key", 1); !errors.Is(err, audit.ErrLookupPending) || readCount.Load() > maxDirectVersions {
		t.Fatalf("the lookup read %d entries and returned %v; expected ErrLookupPending", readCount.Load(), err)
	}
	requireVersion := func(source audit.Log, version uint64) {
		t.Helper()
		observation, err := source.ObserveWrite("key", version)
		testutil.RequireNoError(t, err)
		if _, err := log.VerifyObservation(observation); err != nil || observation.Record().Version != version {
			t.Fatalf("the observation of version %d is %+v, with error %v", version, observation.Record(), err)
		}
	}
	requireVersion(a.newCoreLog(), 1999)
	testutil.RunInBackground(t.Context(), t, a.writes.runLookups)
	requireVersion(a.newUploadLog(), 2)
	requireVersion(a.newCoreLog(), 2)
	testutil.WaitUntil(t, time.Minute, "the core's lookup", func() bool { return a.writes.locations.Len() == 2 })
	requireVersion(a.newCoreLog(), 1)
}
