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

// The validators that are not silent lack the route, like those of an earlier release.
func TestSilentValidatorsDoNotDelayEachRecordTime(t *testing.T) {
	for name, test := range map[string]struct {
		silentCount int
		maxDuration time.Duration
	}{
		"too few can report": {1, callTimeout},
		"enough may report":  {3, 3 * callTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := protocoltest.NewGenesis(1)
			for index := range genesis.Validators {
				server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
				testutil.RequireNoError(t, err)
				if index < test.silentCount {
					server.Handle(api.RouteRecordTimes, 256, inbound.BlockingWire(func(context.Context, *protocol.RecordRequest) (*api.RecordTimes, error) {
						<-t.Context().Done()
						return nil, t.Context().Err()
					}))
				}
				testutil.RunInBackground(t.Context(), t, server.Serve)
				genesis.Validators[index].URL = server.Endpoint().URL
			}
			client, err := NewClient(genesis, Options{})
			testutil.RequireNoError(t, err)
			defer client.Close()
			startTime := time.Now()
			for index := range uint64(4) {
				record := &api.Record{Index: index}
				if actual, expected := client.GetRecordTime(t.Context(), record), genesis.GetSlotStart(record.Block.Slot); !actual.Equal(expected) {
					t.Errorf("record %d has time %s; expected %s", index, actual, expected)
				}
			}
			if duration := time.Since(startTime); duration >= test.maxDuration {
				t.Errorf("4 record times took %s; expected less than %s", duration, test.maxDuration)
			}
		})
	}
}
