package aggregator

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// The core makes these reads under the aggregator's mutex, so each one that waits for
// a sync delays all other steps (journal/bug-short-blocks-starve-two-verdict-tests.md).
func TestReadsOfTheCoreDoNotWaitForASyncOfTheReplay(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*replayedLog) error{
		"GetActiveLog": func(log *replayedLog) error { _, err := log.GetActiveLog(); return err },
		"ObserveState": func(log *replayedLog) error { _, err := log.ObserveState("key"); return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const timeout = 500 * time.Millisecond
			log, releaseSync := openLogWithBlockedSync(t)
			result := make(chan error, 1)
			go func() { result <- read(log) }()
			var readErr, timeoutErr error
			select {
			case readErr = <-result:
			case <-time.After(timeout):
				timeoutErr = fmt.Errorf("%s did not return within %s while a sync was blocked", name, timeout)
				releaseSync()
				readErr = <-result
			}
			testutil.RequireNoError(t, readErr)
			testutil.ExpectFailure(t, timeoutErr)
		})
	}
}

// openLogWithBlockedSync returns a log of one tick. The replay of its second tick is in a sync until releaseSync or the end of the test.
func openLogWithBlockedSync(t *testing.T) (_ *replayedLog, releaseSync func()) {
	t.Helper()
	var blocksNextSync atomic.Bool
	blocked, released, replayed := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "commits") && blocksNextSync.CompareAndSwap(true, false) {
			close(blocked)
			<-released
		}
		return nil
	}))
	source := protocoltest.NewLog()
	store, err := directory.Open(directory.Options{Path: "log", FileSystem: fileSystem, Log: source.Log, MayLackValues: true})
	testutil.RequireNoError(t, err)
	replayTick := func() error {
		start := source.Size()
		checkpoint := source.AppendTick(protocol.Hash{})
		entries := protocol.EntriesResponse{Checkpoint: checkpoint, Entries: source.Entries[start:], Proof: source.Prove(checkpoint.Size, start)}
		_, err := store.ReplayPage(&api.Page{EntriesResponse: entries}, directory.Commit{Sync: true}) // as the follower does
		return err
	}
	testutil.RequireNoError(t, replayTick())
	blocksNextSync.Store(true)
	go func() { replayed <- replayTick() }()
	select {
	case <-blocked:
	case err := <-replayed:
		t.Fatalf("the replay ended with error %v; expected a sync of the commit log", err)
	}
	releaseSync = sync.OnceFunc(func() { close(released) })
	t.Cleanup(func() {
		releaseSync()
		testutil.RequireNoError(t, errors.Join(<-replayed, store.Close()))
	})
	return &replayedLog{Store: store, states: newStateObserver(store)}, releaseSync
}
