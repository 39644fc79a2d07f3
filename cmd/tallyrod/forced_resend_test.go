package main

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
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
