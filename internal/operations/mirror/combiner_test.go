package mirror

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestListingCombinesNodesThatEachLackAValue(t *testing.T) {
	log, servers := protocoltest.NewLog(), protocoltest.NewGenesis(1).Log.Servers
	for index := range len(servers) + 2 {
		appendValues(log, fmt.Sprint("key-", index), fmt.Sprint("value-", index))
	}
	state := newLogState(log, 0)
	state.Configurations[0].Servers = servers
	remote := newRemote(state)
	remote.call = func(_ context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
		err := newSource(log, nil)(route, request, response)
		if records, isRecords := request.(*protocol.RecordsRequest); isRecords && records.WithValues {
			page, lostKey := response.(*protocol.RecordsResponse), fmt.Sprint("key-", slices.Index(servers, endpoint))
			if index := slices.IndexFunc(page.Records, func(record protocol.WriteWithValue) bool { return record.Write.Key == lostKey }); index == 0 {
				return protocol.Errorf(protocol.CodeUnavailable, "the value is lost")
			} else if index > 0 {
				page.Records = page.Records[:index]
			}
		}
		return err
	}
	m := openMirror(t, Options{Path: t.TempDir()})
	expectNoError(t, remote.LoadListing(t.Context(), state, m.Store, nil))
	if missing, err := m.NewOverlay().ListMissingValues(); err != nil || len(missing) > 0 || m.Store.GetStatus().Head != log.Checkpoint().TreeHead {
		t.Errorf("the store has size %d and lacks %d values, error %v; expected the whole state", m.Store.Size(), len(missing), err)
	}
}
