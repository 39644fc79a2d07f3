package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The record was made in clockSlot, while the slots led the clocks. Only validator 0 has stored that.
func TestRecordHasItsSlotTimeIfOnlyOneValidatorKnowsAnother(t *testing.T) {
	const clockSlot, blockSlot = 100, 7300
	genesis := protocoltest.NewGenesis(1)
	genesis.StartTime = time.Now().Add(-24 * time.Hour).Truncate(time.Millisecond)
	for index := range genesis.Validators {
		server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
		testutil.RequireNoError(t, err)
		report := &api.RecordTimes{RecordCount: 1}
		if index == 0 {
			report.Times = []api.RecordTime{{ClockSlot: clockSlot}}
		}
		server.Handle(api.RouteRecordTimes, 256, inbound.BlockingWire(func(context.Context, *protocol.RecordRequest) (*api.RecordTimes, error) { return report, nil }))
		testutil.RunInBackground(t.Context(), t, server.Serve)
		genesis.Validators[index].URL = server.Endpoint().URL
	}
	client, err := NewClient(genesis, Options{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	if actual, expected := client.GetRecordTime(t.Context(), &api.Record{Block: protocol.Header{Slot: blockSlot}}), genesis.GetSlotStart(blockSlot); !actual.Equal(expected) {
		t.Fatalf("the record has time %s; expected %s", actual, expected)
	}
}
