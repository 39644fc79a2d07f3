package client_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestStaleReadIsNotConfirmedAfterARestart(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore(), Confirmation: client.ConfirmationBackground}
	c := f.newClient(options)
	confirmed := f.get(c, "key").Operation
	must(c.Get(client.WithServer(f.ctx, f.startStaleServer()), "alice/key"))
	expectError(t, c.Close(f.ctx), nil)
	f.restartProcess()
	expectEqual(t, "confirmed operation", f.newClient(options).GetConfirmedOperation(), confirmed)

	f.restartWithSuccessor(protocoltest.NewLog())
	f.runSession(options)
	c = f.newClient(options)
	f.get(c, "key")
	expectEqual(t, "confirmed operation on the successor", c.GetConfirmedOperation(), confirmed)
}

func TestConfirmedOperationAdvancesAcrossAMigration(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	f.runSession(options)
	f.restartWithSuccessor(protocoltest.NewLog())
	f.intercept(failWith(protocol.CodeNotFound), f.servers...)
	c := f.newClient(options)
	operation := f.get(c, "key").Operation
	expectEqual(t, "confirmed operation", c.GetConfirmedOperation(), operation)
}

func TestStatusOfTheLogSurvivesARestart(t *testing.T) {
	t.Parallel()
	for expected, change := range map[error]func(*fixture){
		client.ErrRetired:    func(f *fixture) { f.state.Logs[0].Retired = true },
		client.ErrUnverified: func(f *fixture) { f.commit(true); f.isUnverified = true },
	} {
		t.Run(expected.Error(), func(t *testing.T) {
			f := newFixture(t)
			f.change(func() { change(f); f.withholdsConfirmations, f.answersViews = true, true })
			f.intercept(failWith(protocol.CodeForbidden), f.aggregators[:2]...)
			options := client.Options{Store: client.NewMemoryStore(), Confirmation: client.ConfirmationWait}
			for range 2 {
				expectError(t, getError(f.newClient(options).Get(f.ctx, "key")), expected)
				f.restartProcess()
				f.intercept(failWith(protocol.CodeForbidden), f.validators...)
			}
		})
	}
}
