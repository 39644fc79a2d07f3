package main

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The first client's call ends before it can force anything. Only the second key has been written since.
func TestStoredDeletionIsForcedUnlessItsKeyHasChanged(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	c.expectNoError(err)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	c.expectNoError(err)
	defer silent.Close()
	directory, keys := t.TempDir(), []string{"demo/unchanged", "demo/changed"}
	writer, err := client.Open(t.Context(), config, directory, client.Options{ManualResend: true})
	c.expectNoError(err)
	for _, key := range keys {
		_, err := writer.Put(t.Context(), key, []byte("first"))
		c.expectNoError(err)
		ctx, cancel := context.WithTimeout(client.WithServer(t.Context(), protocol.Endpoint{URL: "http://" + silent.Addr().String()}), 200*time.Millisecond)
		if _, err := writer.Delete(ctx, key); !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrDeletionForced) {
			t.Fatalf("the deletion of key %q returned %v", key, err)
		}
		cancel()
	}
	c.expectNoError(writer.Close(t.Context()))
	c.runWithCode(0, "second", "put demo/changed")

	stop := c.censorDeletion(keys[0])
	defer stop()
	writer, err = client.Open(t.Context(), config, directory, client.Options{})
	c.expectNoError(err)
	defer writer.Abandon()
	c.waitForWithheldKey(keys[0])
	stop()
	testutil.WaitUntil(t, commandTimeout, "the deletion", func() bool { return !c.readItem(writer, keys[0]).Found })
	c.expectItem(writer, keys[1], 2, "second")
}

// blockingStore delays each commit while its mutex is held.
type blockingStore struct {
	client.Store
	mutex sync.Mutex
}

func (s *blockingStore) Commit(changes []client.Change) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Store.Commit(changes)
}

// The call ends while its signed deletion and its copy are not stored. The copy then reaches the aggregators, the deletion applies, and a put follows it before the servers get the forced copy.
func TestLongDeletionBehindABlockedStoreAppliesOnce(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const key = "demo/key"
	c, store := startOwnerCluster(t, 0), &blockingStore{Store: client.NewMemoryStore()}
	c.restartServers(func(config *server.Config) { config.SignsUnconfirmed = true })
	deleter, writer := c.openClient("client.yaml", client.Options{Store: store}), c.openClient("client.yaml", client.Options{})
	_, err := deleter.Put(t.Context(), key, []byte("first"))
	c.expectNoError(err)
	stop := c.censorDeletion(key)
	defer stop()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	store.mutex.Lock()
	_, err = deleter.Delete(ctx, key)
	if store.mutex.Unlock(); !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrDeletionForced) {
		t.Fatalf("the deletion returned %v", err)
	}
	c.waitForWithheldKey(key)
	restartAggregators := c.stopNodes(c.cluster.ListNodes(deployment.RoleAggregator)...)
	stop()
	testutil.WaitUntil(t, commandTimeout, "a receipt for the ordinary deletion", func() bool {
		return slices.ContainsFunc(deleter.ListWrites(), func(status client.WriteStatus) bool {
			return status.Version == 2 && status.State == client.WriteReceipted
		})
	})
	put, err := writer.Put(t.Context(), key, []byte("later"))
	if put.State != client.WriteReceipted {
		t.Fatalf("the put is %q, with error %v", put.State, err)
	}
	restartAggregators()
	reader := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	c.waitUntilConsistent(reader, 0)
	c.expectItem(reader, key, put.Version, "later")
}
