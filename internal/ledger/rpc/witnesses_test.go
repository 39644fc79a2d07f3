package rpc

import (
	"context"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// startFinalValidators starts a validator without records at each of heights. The remaining ones are unavailable.
func startFinalValidators(t *testing.T, heights ...uint64) *Client {
	genesis := protocoltest.NewGenesis(1)
	for index := range genesis.Validators {
		page, failure := new(api.RecordPage), protocol.Errorf(protocol.CodeUnavailable, "recovering")
		if index < len(heights) {
			page.Finality, failure = protocoltest.ProveFinality(genesis, protocol.Header{Height: heights[index], Slot: heights[index]}), nil
		}
		server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
		testutil.RequireNoError(t, err)
		server.Handle(api.RouteRecords, 256, inbound.BlockingWire(func(context.Context, *protocol.RecordRequest) (*api.RecordPage, error) { return page, failure }))
		testutil.RunInBackground(t.Context(), t, server.Serve)
		genesis.Validators[index].URL = server.Endpoint().URL
	}
	client, err := NewClient(genesis, Options{})
	testutil.RequireNoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestOneValidatorDoesNotDecideTheEndOfTheLedger(t *testing.T) {
	visit := func(api.Record) error { return nil }
	client := startFinalValidators(t, 5)
	_, headerErr := client.GetFinalHeader(t.Context())
	for _, err := range []error{headerErr, client.VisitRecords(t.Context(), 0, visit)} {
		if err == nil || protocol.HasCode(err, protocol.CodeNotFound) || !strings.Contains(err.Error(), "1 of 4 validators answered") {
			t.Errorf("with one validator, the error is %v; expected one that counts the answers", err)
		}
	}
	client = startFinalValidators(t, 5, 90)
	testutil.RequireNoError(t, client.VisitRecords(t.Context(), 0, visit))
	for range 20 {
		if header, err := client.GetFinalHeader(t.Context()); err != nil || header.Height != 90 {
			t.Fatalf("the final height is %d, error %v; expected 90", header.Height, err)
		}
	}
}
