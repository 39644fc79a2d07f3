package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// copyState returns a log with the present records, as the initial state of a successor.
func (f *fixture) copyState() *protocoltest.Log {
	successor := protocoltest.NewLog()
	f.change(func() { successor.Records, successor.Values = maps.Clone(f.log.Records), f.log.Values })
	return successor
}

// prepareSuccessor returns the function that registers successor. Unlike restartWithSuccessor, it leaves the clients running.
func (f *fixture) prepareSuccessor(successor *protocoltest.Log) (register func()) {
	configuration, servers, aggregators := f.startReplacements()
	configuration.Descriptor.Generation, configuration.Descriptor.WriteNonce = 1, 1
	successor.Log = protocol.NewLog(configuration.Descriptor, nil)
	return func() {
		f.change(func() {
			f.state.Logs = append(f.state.Logs, contract.LogState{ID: successor.ID, Configurations: []protocol.LogConfiguration{configuration}})
			for _, node := range append(servers, aggregators...) {
				node.log = successor
			}
		})
	}
}

func TestLostWriteDoesNotUndoTheDeletionOfAnIdleClient(t *testing.T) {
	t.Parallel()
	for cachedVersion := 1; cachedVersion <= 3; cachedVersion++ {
		t.Run(fmt.Sprint("cachedVersion=", cachedVersion), func(t *testing.T) {
			f, options := newFixture(t), client.Options{Store: client.NewMemoryStore(), ManualResend: true}
			f.appendWrite("alice", "alice/key", "kept")
			successor, idle := f.copyState(), f.newClient(client.Options{})
			f.put(idle, "alice/other", "value") // Only a client that has written caches versions.
			var lost client.WriteStatus
			// A background resend could restore version 2 before the deletion, which would then rightly have version 3.
			firstWriter := f.newClient(client.Options{ManualResend: true})
			for index, writer := range []*client.Client{idle, firstWriter, f.newClient(options)} {
				if index > 0 {
					lost = f.put(writer, "alice/key", "lost")
				}
				if index < cachedVersion {
					f.get(idle, "alice/key")
				}
			}
			f.prepareSuccessor(successor)()
			f.intercept(failWith(protocol.CodeUnavailable), f.servers...)
			deletion, err := idle.Delete(f.ctx, "alice/key")
			expectError(t, err, nil)
			expectEqual(t, "version of the deletion", deletion.Version, 2)
			f.get(firstWriter, "key")
			firstWriter.ResendWrites()
			expectError(t, getError(firstWriter.WaitForWrite(f.ctx, firstWriter.ListWrites()[0], client.WriteReceipted)), client.ErrConflict)

			f.restartProcess()
			returned := f.newClient(options)
			f.get(returned, "key")
			returned.ResendWrites()
			expectError(t, getError(returned.WaitForWrite(f.ctx, lost, client.WriteReceipted)), client.ErrConflict)
			expectEqual(t, "found", f.get(returned, "alice/key").Found, false)
		})
	}
}

func TestWriteThatWasSavedOfflineIsSavedAfterAMigration(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isConfirmed, isSaved, hasProof bool
		expected                       client.WriteState
	}{
		{true, true, false, client.WriteSaved}, {false, true, true, client.WriteSaved},
		{false, true, false, client.WriteSuperseded}, {true, false, true, client.WriteSuperseded},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f, options := newFixture(t), client.Options{Store: client.NewMemoryStore(), ManualResend: true}
			f.change(func() { f.withholdsConfirmations = !test.isConfirmed })
			write := f.put(f.newClient(options), "alice/key", "first")
			expectEqual(t, "confirmed", write.Confirmed, test.isConfirmed)
			f.restartProcess()
			f.appendWrite("alice", "alice/key", "later")
			f.change(func() {
				if f.withholdsConfirmations = false; test.isSaved {
					f.commit(false)
				}
			})
			f.prepareSuccessor(f.copyState())()
			f.intercept(failWith(protocol.CodeUnavailable), f.servers...)
			f.intercept(func(_ context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
				if route == protocol.RouteLogProof && test.hasProof {
					return answer()
				}
				return nil, protocol.Errorf(protocol.CodeNotFound, "the node audits another log")
			}, f.aggregators...)
			c := f.newClient(options)
			f.get(c, "key")
			c.ResendWrites()
			status, _ := c.WaitForWrite(f.ctx, write, client.WriteSaved)
			expectEqual(t, "state", status.State, test.expected)
		})
	}
}

func TestStatusOfAWriteThatWasSavedOfflineNeedsNoResend(t *testing.T) {
	f, options := newFixture(t), client.Options{Store: client.NewMemoryStore(), ManualResend: true}
	f.put(f.newClient(options), "alice/key", "first")
	f.restartProcess()
	f.appendWrite("alice", "alice/key", "later")
	f.change(func() { f.commit(false) })
	f.prepareSuccessor(f.copyState())()
	must(f.network.GetAuditStatus(f.ctx))
	c := f.newClient(options)
	expectEqual(t, "state", f.getWriteState(c, "alice/key", 1), client.WriteSaved)
	expectEqual(t, "listed writes", len(c.ListWrites()), 0)
}

func TestPutThatAwaitsItsConfirmationOutlastsAMigration(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Confirmation: client.ConfirmationRequire, ManualResend: true})
	f.put(c, "alice/key", "first")
	register := f.prepareSuccessor(f.copyState())
	f.change(func() { f.withholdsConfirmations = true })
	results := make(chan client.WriteResult, 1)
	go func() {
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		results <- c.WriteBatch(ctx, []client.Mutation{{Key: "alice/key", Value: []byte("second")}})[0]
	}()
	waitUntil(t, "the put has its receipt", func() bool {
		writes := c.ListWrites()
		return len(writes) == 2 && writes[1].State == client.WriteReceipted
	})
	f.change(func() { f.state.Logs[0].Retired = true })
	waitUntil(t, "the client knows the retirement", func() bool {
		_, _ = f.network.GetAuditStatus(f.ctx)
		return errors.Is(getError(c.Get(f.withTimeout(), "key")), client.ErrRetired)
	})
	f.change(func() { f.withholdsConfirmations = false })
	register()
	result := <-results
	expectError(t, result.Err, nil)
	expectEqual(t, "version and confirmation", fmt.Sprint(result.Version, " ", result.Confirmed), "2 true")
}
