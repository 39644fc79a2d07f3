package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (f *fixture) expectSavedInNewProcess(write client.WriteStatus) {
	f.t.Helper()
	f.restartProcess()
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	saved, err := f.network.WaitUntilSaved(ctx, write)
	expectError(f.t, err, nil)
	expectEqual(f.t, "state", saved.State, client.WriteSaved)
}

func TestWaitForASuccessorsWriteOutlastsALedgerOutage(t *testing.T) {
	f, successor := newFixture(t), protocoltest.NewLog()
	f.restartWithSuccessor(successor)
	f.intercept(failWith(protocol.CodeNotFound), slices.Concat(f.servers, f.aggregators)...)
	must(f.network.GetProgress(f.ctx))
	write := f.put(f.newClient(client.Options{SigningKey: protocoltest.NewKey("owner")}), "key", "value")
	f.network.Close()
	f.change(func() { f.state.Logs[1].Progress.Saved = successor.Checkpoint().TreeHead })

	var hasOutageEnded atomic.Bool
	defer time.AfterFunc(7*time.Second, func() { hasOutageEnded.Store(true) }).Stop() // One read of the ledger times out after 5 s.
	f.intercept(func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		if !hasOutageEnded.Load() {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "injected outage")
		}
		return answer()
	}, f.validators...)
	f.expectSavedInNewProcess(write)
}

func TestReplacedAggregatorDoesNotHideThatAWriteIsSaved(t *testing.T) {
	f := newFixture(t)
	write := f.put(f.newClient(client.Options{}), "alice/key", "value")
	f.network.Close()
	configuration, _, _ := f.startReplacements()
	f.change(func() {
		f.state.Logs[0].Configurations[0], f.state.Logs[0].Progress.Saved = configuration, f.log.Checkpoint().TreeHead
	})
	f.intercept(failWith(protocol.CodeUnavailable), f.aggregators[1:]...)
	f.expectSavedInNewProcess(write)
}
