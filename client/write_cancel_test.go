package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestCancelWriteEndsItsRunningRequest(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/key", "first")
	started, batchDone := make(chan struct{}, 64), make(chan struct{})
	f.intercept(onRoute(protocol.RouteWrite, func(ctx context.Context, _ string, _ func() ([]byte, error)) ([]byte, error) {
		started <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	}), f.servers...)
	ctx, cancel := context.WithTimeout(f.ctx, time.Hour)
	defer cancel()
	go func() {
		defer close(batchDone)
		_ = c.WriteBatch(ctx, []client.Mutation{{Key: "alice/key", Value: []byte("canceled")}, {Key: "alice/other", Value: []byte("other")}})
	}()
	for range f.servers { // Each server holds one copy of the request without an answer.
		<-started
	}
	f.intercept(nil, f.servers...)
	for _, write := range c.ListWrites() {
		if write.Key == "alice/key" && write.Version == 2 {
			cancelCtx, stop := context.WithTimeout(f.ctx, client.DefaultTimeout)
			status, err := c.CancelWrite(cancelCtx, write.OperationID)
			if stop(); err != nil || status.State != client.WriteFailed {
				t.Fatalf("CancelWrite returned state %s and error %v; expected failed", status.State, err)
			}
		}
	}
	<-batchDone
	expectEqual(t, "value of the canceled key", string(f.get(c, "alice/key").Value), "first")
	expectEqual(t, "value of the request's other key", string(f.get(c, "alice/other").Value), "other")
}

func TestCancelWriteCopiesOnlyAConfirmedValue(t *testing.T) {
	t.Parallel()
	for _, policy := range []client.ConfirmationPolicy{client.ConfirmationWait, client.ConfirmationBackground} {
		for _, isForked := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,isForked=%t", policy, isForked), func(t *testing.T) {
				f := newFixture(t)
				f.appendWrite("alice", "alice/key", "first")
				served := f.log
				f.change(func() {
					if isForked {
						served = f.log.Fork()
						f.log.AppendWrite(f.log.NewWrite("alice", "alice/key", []byte("winner")))
						f.log.AppendTick(protocol.Hash{})
					}
					served.AppendWrite(served.NewWrite("alice", "alice/key", []byte("served")))
					for _, server := range f.servers {
						server.log = served
					}
				})
				c := f.newClient(client.Options{Confirmation: policy, ManualResend: true})
				ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
				defer cancel()
				pending, err := c.Put(ctx, "alice/key", []byte(valueWithoutSpace))
				expectError(t, err, client.ErrUnknownOutcome)

				_, err = c.CancelWrite(ctx, pending.OperationID)
				var version uint64
				f.change(func() { version = served.Records["alice/key"].Version })
				if isForked { // A signed version 3 would replace the winner in the audited log.
					expectEqual(t, "version on the fork", version, 2)
					expectError(t, err, client.ErrUnknownOutcome)
				} else {
					expectEqual(t, "version", version, 3)
					expectError(t, err, nil)
				}
			})
		}
	}
}
