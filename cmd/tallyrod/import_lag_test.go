package main

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongImportWaitsForConfirmationOfWrites(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, values := startOwnerCluster(t, 0), map[string]string{}
	for index := range 5000 {
		values[fmt.Sprint("keys/", index)] = "value"
	}
	c.writeLines("keys.jsonl", values)
	source, err := transfer.OpenSource(t.Context(), transfer.SourceOptions{Path: c.getPath("keys.jsonl")})
	c.expectNoError(err)
	defer source.Close()
	signalTwoAggregators := func(signal syscall.Signal) {
		for _, n := range c.cluster.ListNodes(deployment.RoleAggregator)[:2] {
			if err := syscall.Kill(c.cluster.GetPID(n), signal); err != nil {
				t.Error(err)
			}
		}
	}
	pauseOnce := sync.OnceFunc(func() { // When the first batch ends, the writes of the others are in flight.
		signalTwoAggregators(syscall.SIGSTOP)
		time.Sleep(15 * time.Second) // longer than the timeout of a write
		signalTwoAggregators(syscall.SIGCONT)
	})
	result, err := transfer.Import(t.Context(), c.openClient("owner.yaml", client.Options{}).Network(), source, transfer.ImportOptions{
		Client: client.Options{SigningKey: c.cluster.OwnerKey}, SavedTimeout: commandTimeout,
		StoreAttestations: func(*client.Client) error { return nil }, OnProgress: func(transfer.Stage, int64) { pauseOnce() },
	})
	if err != nil || result.WrittenCount != int64(len(values)) {
		t.Errorf("the result is %+v, error %v; expected %d written keys", result, err, len(values))
	}
}
