package main

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The members take 256 forced deletions in 4 s, so most calls time out if the client signs one for every key.
func TestBulkDeletionSurvivesAStallThatStartsItsEnforcement(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	var puts, deletions []client.Mutation
	for index := range 2048 {
		key := fmt.Sprint("demo/", index)
		puts, deletions = append(puts, client.Mutation{Key: key, Value: []byte("value")}), append(deletions, client.Mutation{Key: key, Delete: true})
	}
	for _, result := range writer.WriteBatch(t.Context(), puts) {
		c.expectNoError(result.Err)
	}
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	var calls sync.WaitGroup
	for batch := range slices.Chunk(deletions, protocol.MaxRequestWrites) {
		calls.Go(func() {
			for _, result := range writer.WriteBatch(t.Context(), batch) {
				if result.Err != nil {
					t.Errorf("a deletion returned %v", result.Err)
					return
				}
			}
		})
	}
	time.Sleep(4 * time.Second)
	c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	calls.Wait()
}
