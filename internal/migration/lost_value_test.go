package migration

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestUnavailableValueDoesNotHideLaterValues(t *testing.T) {
	log := newSavedLog()
	base := newBase(t, log)
	records := map[string]*protocol.Write{}
	for index := range 5 {
		key := fmt.Sprint("key-", index)
		log.AppendWrite(log.NewWrite("owner", key, []byte(key)))
		records[protocol.HashKey(key).String()] = log.Records[key]
	}
	hashes, state, network := slices.Sorted(maps.Keys(records)), newReplayedState(base, log.Checkpoint().TreeHead), newNetwork(log)
	expectNoError(t, state.replaySaved(t.Context(), network))
	network.Call = func(_ context.Context, _ protocol.Endpoint, route string, request, response wire.Message) error {
		if route != protocol.RouteRecords {
			return protocol.Errorf(protocol.CodePruned, "the entry is not retained")
		}
		after := request.(*protocol.RecordsRequest).After.String()
		if index := slices.IndexFunc(hashes, func(hash string) bool { return hash > after }); index == 0 {
			return protocol.Errorf(protocol.CodeUnavailable, "the value is lost")
		} else if index > 0 {
			record := records[hashes[index]]
			response.(*protocol.RecordsResponse).Records = []protocol.WriteWithValue{{Write: *record, Value: log.Values[record.ValueHash]}}
		}
		return nil
	}
	m := &migration{Options: Options{OwnerKey: protocoltest.NewKey("owner"), DeleteMissingValues: true, WithoutAggregators: true}}
	expectNoError(t, m.completeValues(t.Context(), network, state))
	for index, hash := range hashes {
		if record, err := state.ReadRecord(records[hash].Key); err != nil || record.Tombstone != (index == 0) {
			t.Errorf("record %d has version %d, error %v; expected only record 0 to be deleted", index, record.GetVersion(), err)
		}
	}
}
