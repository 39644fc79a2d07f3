package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

var errCallHangs = errors.New("the call has not returned after its deadline")

// freezingStore blocks each commit while isFrozen is set, until the test ends.
type freezingStore struct {
	client.Store
	isFrozen atomic.Bool
	testEnd  <-chan struct{}
}

func (s *freezingStore) Commit(changes []client.Change) error {
	if s.isFrozen.Load() {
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
	c, ctx := f.newFrozenClient(), f.withTimeout()
	testutil.ExpectFailure(t, runWithWatchdog(5*time.Second, func() error {
		_, _ = c.Put(ctx, "alice/key", nil)
		return nil
	}))
}
