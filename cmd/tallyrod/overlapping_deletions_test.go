package main

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
)

// Their forced copies apply in any order, so a later one may skip the version of an earlier one.
func TestOverlappingForcedDeletionsAllSucceed(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	writer, keys := c.openClient("client.yaml", client.Options{}), []string{"demo/a", "demo/b", "demo/c"}
	for _, key := range keys {
		_, err := writer.Put(t.Context(), key, []byte("first"))
		c.expectNoError(err)
	}
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, key := range slices.Repeat(keys, 4) {
		calls.Go(func() {
			if status, err := writer.Delete(ctx, key); err != nil {
				t.Errorf("a deletion of key %q is %s: %v", key, status.State, err)
			}
		})
	}
	time.Sleep(outbox.DefaultLimits().ForceDelay + time.Second)
	c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	calls.Wait()
}
