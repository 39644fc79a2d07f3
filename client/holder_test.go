package client_test

import (
	"slices"
	"testing"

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
