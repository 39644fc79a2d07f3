package client_test

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// No message revokes a signature, so this holds only after CancelWrite or a later write of the key.
func TestWithdrawnWriteNeverApplies(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.intercept(onRoute(protocol.RouteWrite, failWith(protocol.CodeTooLarge)), f.servers...)
	status, putErr := c.Put(f.ctx, "alice/key", []byte("value"))
	expectError(t, putErr, client.ErrWithdrawn)
	f.change(func() { // Signatures are deterministic, so this is the write that the server received.
		kept := f.log.NewWrite("alice", "alice/key", []byte("value"))
		kept.OperationID, kept.Version = status.OperationID, status.Version
		f.log.SignWrite(kept, protocoltest.NewKey("alice"))
		applyWrites(f.log, &protocol.WriteRequest{Writes: []protocol.WriteWithValue{{Write: *kept, Value: []byte("value")}}})
	})
	var err error
	if f.get(c, "alice/key").Found {
		err = errors.New("the server has applied the withdrawn write")
	}
	testutil.ExpectFailure(t, err)
}

func TestPutWithACachedVersionAppliesAfterPruning(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/key", "first")
	f.appendWrite("alice", "alice/key", "second")
	f.appendWrite("alice", "alice/key", "third")
	f.pruneHistory()
	testutil.ExpectFailure(t, getError(c.Put(f.ctx, "alice/key", []byte("fourth"))))
}
