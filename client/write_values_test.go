package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newValueHandler serves protocol.RouteRelayValues. A mock aggregator has the values of its whole log.
func (m *mockCluster) newValueHandler() mockHandler {
	return handleMessage(func(view *protocol.TreeHead) (wire.Message, error) {
		cosigners, members := m.findCosigners()
		confirmation := &protocol.ValueConfirmation{ConfigurationSequence: cosigners.ConfigurationSequence}
		for index, member := range members {
			if compareView(m.getLog(member), *view) == protocol.ViewMatched {
				answer := cosigners.SignValues([]protocol.TreeHead{*view}, member.key)
				confirmation.Signatures = append(confirmation.Signatures, protocol.ValueSignature{Member: uint64(index), Signature: answer.Signature})
			}
		}
		return confirmation, nil
	})
}

func (f *fixture) refuseValueQueries(nodes ...*mockNode) {
	f.intercept(onRoute(protocol.RouteRelayValues, func(context.Context, string, func() ([]byte, error)) ([]byte, error) {
		return nil, protocol.Errorf(protocol.CodeNotFound, "unknown route")
	}), nodes...)
}

func TestWriteIsNotConfirmedWithoutItsValue(t *testing.T) {
	for _, policy := range policies {
		t.Run(string(policy), func(t *testing.T) {
			f := newFixture(t)
			f.refuseValueQueries(f.nodes...)
			c := f.newClient(client.Options{Confirmation: policy})
			requireCtx := client.WithConfirmation(f.ctx, client.ConfirmationRequire)
			deletion := must(c.Delete(requireCtx, "alice/deleted"))
			expectEqual(t, "the deletion is confirmed", deletion.Confirmed, true)
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			results := make(chan client.WriteResult, 1)
			go func() { results <- c.WriteBatch(ctx, []client.Mutation{{Key: "alice/key", Value: []byte("value")}})[0] }()
			var expected error
			if policy == client.ConfirmationRequire {
				waitUntil(t, "each aggregator is asked", func() bool { return f.countCalls(protocol.RouteRelayValues, f.aggregators...) >= 4 || len(results) > 0 })
				expected = client.ErrUnknownOutcome
				cancel()
			}
			write := <-results
			expectError(t, write.Err, expected)
			expectEqual(t, "state", write.State, client.WriteReceipted)
			read := must(c.Get(requireCtx, "alice/key"))
			expectEqual(t, "the write is confirmed", write.Confirmed || c.ListWrites()[1].Confirmed, false)
			expectEqual(t, "the confirmed operation precedes the write", c.GetConfirmedOperation(), write.Operation-1)

			f.intercept(nil, f.aggregators...) // The provider still withholds its relay.
			expectEqual(t, "the write is confirmed", must(c.WaitForWrite(requireCtx, write.WriteStatus, client.WriteReceipted)).Confirmed, true)
			expectEqual(t, "the confirmed operation covers the read", c.GetConfirmedOperation() >= read.Operation, true)
		})
	}
}

func TestForgedValueConfirmationConfirmsNoWrite(t *testing.T) {
	for name, forge := range map[string]func(*protocol.ValueConfirmation){
		"two members":       func(f *protocol.ValueConfirmation) { f.Signatures = f.Signatures[:2] },
		"one member thrice": func(f *protocol.ValueConfirmation) { f.Signatures = slices.Repeat(f.Signatures[:1], 3) },
		"invalid signature": func(f *protocol.ValueConfirmation) {
			f.Signatures = f.Signatures[:3]
			f.Signatures[2].Signature[0] ^= 1
		},
		"unknown configuration": func(f *protocol.ValueConfirmation) { f.ConfigurationSequence++ },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			c := f.newClient(client.Options{})
			expectEqual(t, "the first write is confirmed", must(c.Put(client.WithConfirmation(f.ctx, client.ConfirmationRequire), "alice/key", []byte("first"))).Confirmed, true)
			f.intercept(editResponse(protocol.RouteRelayValues, forge), f.nodes...)
			expectEqual(t, "the second write is confirmed", f.put(c, "alice/key", "second").Confirmed, false)
		})
	}
}

// The nodes of earlier releases have no value route.
func TestSavedWriteNeedsNoValueConfirmation(t *testing.T) {
	f := newFixture(t)
	f.refuseValueQueries(f.nodes...)
	f.change(func() { f.commitsAtOnce = true })
	expectEqual(t, "the write is confirmed", f.put(f.newClient(client.Options{Confirmation: client.ConfirmationRequire}), "alice/key", "value").Confirmed, true)
}

func TestLateValueAnswerConfirmsItsWrite(t *testing.T) {
	f := newFixture(t)
	secondQuery := make(chan struct{})
	markSecondQuery := sync.OnceFunc(func() { close(secondQuery) })
	f.intercept(editResponse(protocol.RouteRelayValues, func(*protocol.ValueConfirmation) { <-secondQuery }), f.servers...)
	f.intercept(onRoute(protocol.RouteRelayValues, func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		f.refuseValueQueries(f.nodes...)
		markSecondQuery()
		return stallCall(ctx, route, answer)
	}), f.aggregators...)
	expectEqual(t, "the write is confirmed", f.put(f.newClient(client.Options{Confirmation: client.ConfirmationRequire}), "alice/key", "value").Confirmed, true)
}

func TestConfirmedWriteOfABatchStaysConfirmedAcrossAMigration(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{Confirmation: client.ConfirmationRequire, ManualResend: true})
	// The second write loses its version, and its retry waits for a read.
	causeConflict := sync.OnceFunc(func() {
		f.appendWrite("alice", "alice/second", "concurrent")
		f.intercept(onRoute(protocol.RouteRead, failWith(protocol.CodeUnavailable)), f.servers...)
	})
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		causeConflict()
		return answer()
	}), f.servers...)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	results := make(chan []client.WriteResult, 1)
	go func() {
		results <- c.WriteBatch(ctx, []client.Mutation{{Key: "alice/first", Value: []byte("value")}, {Key: "alice/second", Value: []byte("value")}})
	}()
	waitUntil(t, "the batch has its first response", func() bool {
		writes := c.ListWrites()
		return len(writes) == 2 && writes[0].State == client.WriteReceipted
	})
	expectError(t, getError(c.WaitForWrite(f.ctx, c.ListWrites()[0], client.WriteReceipted)), nil)
	f.refuseValueQueries(f.nodes...) // This also ends the failures of reads.
	waitUntil(t, "the second write has a receipt", func() bool { return c.ListWrites()[1].State == client.WriteReceipted })
	queryCount := f.countCalls(protocol.RouteRelayValues, f.aggregators...)
	waitUntil(t, "the batch asks for its values", func() bool {
		return f.countCalls(protocol.RouteRelayValues, f.aggregators...) > queryCount+1 || len(results) > 0
	})
	f.prepareSuccessor(f.copyState())()
	f.intercept(failWith(protocol.CodeUnavailable), f.servers...)
	f.get(c, "alice/first")
	cancel()
	writes := <-results
	expectError(t, writes[0].Err, nil)
	expectEqual(t, "the first write is confirmed", writes[0].Confirmed, true)
	expectError(t, writes[1].Err, client.ErrUnknownOutcome)
}
