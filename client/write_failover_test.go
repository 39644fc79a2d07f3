package client_test

import (
	"context"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestContendedPutFailsOverFromReplicasWithoutHistory(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/key", "first")
	for _, healthy := range f.servers {
		f.intercept(editResponse(protocol.RouteWrite, func(response *protocol.WriteResponse) {
			if response.Results[0].Holder.Entry.Write.ValueHash == protocol.HashBytes([]byte("other")) {
				response.Results[0] = protocol.WriteResult{Refusal: &protocol.Refusal{Error: protocol.Error{Code: protocol.CodePruned}}}
			}
		}), f.servers...)
		f.intercept(nil, healthy)
		for range 2 { // A read then cannot show who holds the version that the client tries.
			f.appendWrite("alice", "alice/key", "other")
		}
		expectEqual(t, "state", f.put(c, "alice/key", "mine").State, client.WriteReceipted)
	}
	expectEqual(t, "version", f.get(c, "alice/key").Version, 10)
}

func TestCancelWriteReportsAWriteThatWasAppliedFirst(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		_, _ = answer()
		return nil, protocol.Errorf(protocol.CodeForbidden, "false refusal")
	}), f.servers...)
	write, err := c.Put(f.ctx, "alice/key", []byte("value"))
	expectError(t, err, client.ErrUnknownOutcome)
	status, err := c.CancelWrite(f.ctx, write.OperationID)
	expectError(t, err, client.ErrConflict)
	expectEqual(t, "state", status.State, client.WriteReceipted)
}

func TestDeletionWithARotatedKeyPassesTheOldKeysPendingPut(t *testing.T) {
	f, store, nextKey := newFixture(t), client.NewMemoryStore(), protocoltest.NewKey("next")
	f.appendWrite("alice", "alice/key", "old")
	f.intercept(onRoute(protocol.RouteWrite, failWith(protocol.CodeForbidden)), f.servers...)
	expectError(t, getError(f.newClient(client.Options{Store: store, ManualResend: true}).Put(f.ctx, "alice/key", []byte("new"))), client.ErrUnknownOutcome)
	f.restartProcess()
	f.intercept(nil, f.servers...)
	must(f.newClient(client.Options{SigningKey: protocoltest.NewKey("owner")}).RotatePublisher(f.ctx, "alice", nextKey.Public()))
	c := f.newClient(client.Options{Store: store, SigningKey: nextKey, ManualResend: true})
	expectEqual(t, "version of the deletion", must(c.Delete(f.ctx, "alice/key")).Version, 2)
	expectEqual(t, "state of the put", c.ListWrites()[0].State, client.WriteFailed)
}
