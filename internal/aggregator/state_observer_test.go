package aggregator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestStateIsObservedWhileTheLogStaysAheadOfItsCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := protocoltest.NewLog()
		store, err := directory.Open(directory.Options{Path: "log", FileSystem: vfs.NewMem(), Log: log.Log, MayLackValues: true})
		testutil.RequireNoError(t, err)
		defer func() { testutil.RequireNoError(t, store.Close()) }()
		observer := newStateObserver(store)
		var checkpoint protocol.Checkpoint
		for index, step := range []struct {
			delay     time.Duration
			isPending bool
		}{{0, true}, {0, false}, {0, false}, {observedStateLifetime, true}, {0, false}} {
			time.Sleep(step.delay)
			start := log.Size()
			next := log.AppendTick(protocol.Hash{})
			_, err := store.ReplayPage(&api.Page{
				EntriesResponse: protocol.EntriesResponse{Checkpoint: checkpoint, Entries: log.Entries[start:], Proof: log.Prove(next.Size, start)},
				Proposal:        new(log.SignProposal(next.TreeHead, protocoltest.NewKey("server"))),
			}, directory.Commit{})
			testutil.RequireNoError(t, err)
			switch observation, err := observer.observeState("key"); {
			case step.isPending != errors.Is(err, audit.ErrLookupPending):
				t.Fatalf("step %d has error %v; expected a pending lookup: %t", index, err, step.isPending)
			case !step.isPending && (err != nil || observation.Checkpoint != checkpoint || observation.Index != checkpoint.Size-1):
				t.Fatalf("step %d has observation %+v and error %v; expected the last entry of the checkpoint of size %d", index, observation, err, checkpoint.Size)
			}
			checkpoint = next
		}
	})
}
