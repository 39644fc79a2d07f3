package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The provider's relay answers each poll with the next record of a history that outlasts the wait.
func TestRelayWithOldRecordsDoesNotHoldASavedWrite(t *testing.T) {
	const recordCount, pollDuration = 400, 50 * time.Millisecond
	f := newFixture(t)
	var history []*protocol.RecordProof
	f.change(func() {
		f.genesis.Ledger.BlockIntervalMillis = 50
		firstIndex := len(f.records)
		for range recordCount {
			f.commit(true)
		}
		history = protocoltest.ProveRecords(f.genesis, f.records...)[firstIndex:]
	})
	f.restartProcess()
	var pollCount atomic.Int64
	f.intercept(onRoute(protocol.RouteProgress, func(context.Context, string, func() ([]byte, error)) ([]byte, error) {
		time.Sleep(pollDuration)
		return wire.Encode(&protocol.ProgressResponse{Record: *history[min(pollCount.Add(1), recordCount)-1]}), nil
	}), f.servers...)
	c := f.newClient(client.Options{})
	write := f.put(c, "alice/key", "value")
	f.change(func() { f.commit(true) })
	expectError(t, getError(c.WaitForWrite(f.ctx, write, client.WriteSaved)), nil)
	if count := pollCount.Load(); count >= recordCount {
		t.Errorf("the client polled the relay %d times; expected fewer than its %d old records", count, recordCount)
	}
}
