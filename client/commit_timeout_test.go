package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
)

var errCallHangs = errors.New("the call has not returned after its deadline")

// freezingStore blocks each commit while isFrozen is set, until the test ends.
type freezingStore struct {
	client.Store
	isFrozen atomic.Bool
	testEnd  <-chan struct{}
	// onBlocked, if set, limits the blocking to the commit of a new write.
	onBlocked func()
}

func (s *freezingStore) Commit(changes []client.Change) error {
	if s.isFrozen.Load() {
		if s.onBlocked != nil {
			if !slices.ContainsFunc(changes, func(change client.Change) bool { return strings.HasPrefix(change.Key, "value/") }) {
				return s.Store.Commit(changes)
			}
			s.onBlocked()
		}
		<-s.testEnd
	}
	return s.Store.Commit(changes)
}

// newFrozenClient returns a client whose store has blocked after one read.
func (f *fixture) newFrozenClient() *client.Client {
	store := &freezingStore{Store: client.NewMemoryStore(), testEnd: f.ctx.Done()}
	c := f.newClient(client.Options{Store: store})
	f.get(c, "key")
	store.isFrozen.Store(true)
	return c
}

func runWithWatchdog(timeout time.Duration, call func() error) error {
	results := make(chan error, 1)
	go func() { results <- call() }()
	select {
	case err := <-results:
		return err
	case <-time.After(timeout):
		return errCallHangs
	}
}

func TestReadAndCloseEndWhileTheStoreBlocks(t *testing.T) {
	f := newFixture(t)
	c := f.newFrozenClient()
	expectError(t, runWithWatchdog(time.Minute, func() error { return getError(c.Get(f.withTimeout(), "key")) }), client.ErrUnavailable)
	expectError(t, runWithWatchdog(time.Minute, func() error { return c.Close(f.withTimeout()) }), client.ErrUnavailable)
}

func TestWriteEndsWhileTheStoreBlocks(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	frozenCtx, unfreeze := context.WithCancel(f.ctx)
	defer unfreeze()
	store := &freezingStore{Store: client.NewMemoryStore(), testEnd: frozenCtx.Done(), onBlocked: cancel}
	c := f.newClient(client.Options{Store: store})
	f.put(c, "alice/key", "first")
	store.isFrozen.Store(true)
	var write client.WriteStatus
	expectError(t, runWithWatchdog(5*time.Second, func() (err error) {
		write, err = c.Put(ctx, "alice/key", []byte("second"))
		return err
	}), client.ErrUnknownOutcome)
	expectEqual(t, "state of the unstored write", write.State, "")
	unfreeze()
	waitUntil(t, "the write applies", func() bool { return string(f.get(c, "alice/key").Value) == "second" })
}
