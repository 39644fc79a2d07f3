package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestReceiptFromWriteStatusIsConfirmedOrAttested(t *testing.T) {
	f := newFixture(t)
	f.appendWrite("alice", "alice/key", "revoked")
	f.change(func() {
		f.commit(true)
		branch := f.log.Fork()
		branch.AppendWrite(branch.NewWrite("alice", "alice/key", nil))
		for _, server := range f.servers {
			server.log, f.answersViews = branch, true
		}
	})
	expectError(t, getError(f.newClient(client.Options{Confirmation: client.ConfirmationRequire}).GetWriteStatus(f.ctx, "alice/key", 2)), client.ErrUnconfirmed)

	c := f.newClient(client.Options{Confirmation: client.ConfirmationWait})
	status := must(c.GetWriteStatus(f.ctx, "alice/key", 2))
	expectEqual(t, "state", status.State, client.WriteReceipted)
	f.change(func() {
		for f.log.Size() < status.Receipt.Head.Size {
			f.log.AppendTick(protocol.Hash{})
		}
		f.commit(true)
	})
	expectError(t, getError(f.network.WaitUntilSaved(f.ctx, status)), client.ErrDropped)
	f.attest(c)
	isReceipt := func(view protocol.Checkpoint) bool { return view.TreeHead == status.Receipt.Head }
	expectEqual(t, "the receipt's checkpoint is attested", slices.ContainsFunc(f.listAttestations(f.aggregators...)[0].Views, isReceipt), true)
	expectError(t, c.CheckViolation(), client.ErrViolation)
}

// See journal/bug-distant-write-status-times-out.md.
func TestStatusOfAReplacedWriteAllowsForTheRoundTrip(t *testing.T) {
	const roundTrip = 1300 * time.Millisecond
	f := newFixture(t)
	f.appendWrite("alice", "alice/key", "replaced")
	f.appendWrite("alice", "alice/key", "current")
	f.change(func() { f.commit(true) })
	f.intercept(func(_ context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		if route == protocol.RouteHolder || route == protocol.RouteProof {
			time.Sleep(roundTrip)
		}
		return answer()
	}, slices.Concat(f.aggregators, f.servers)...)
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: roundTrip}))
	t.Cleanup(f.network.Close)
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	status, err := f.newClient(client.Options{}).GetWriteStatus(ctx, "alice/key", 1)
	expectError(t, err, nil)
	expectEqual(t, "state", status.State, client.WriteSaved)
}
