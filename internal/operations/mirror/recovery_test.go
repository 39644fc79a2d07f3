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

func TestListingLoadsAlthoughEveryAggregatorIsOnItsOwnBranch(t *testing.T) {
	loadRecords := func(branchCount int) error {
		saved, group := protocoltest.NewLog(), protocoltest.NewGenesis(1).Log.AggregatorGroups[0]
		appendValues(saved, "key", "saved")
		state := newLogState(saved, 0)
		state.Configurations[0].Servers, state.Configurations[0].AggregatorGroups[0] = nil, group
		branches := make([]*protocoltest.Log, len(group))
		for member := range branches {
			branches[member] = saved.Fork()
			appendValues(branches[member], "key", fmt.Sprint(member%branchCount))
		}
		remote := newRemote(state)
		remote.call = func(_ context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
			if records, isAtSaved := request.(*protocol.RecordsAtRequest); isAtSaved {
				return newSource(saved, nil)(route, &records.RecordsRequest, response)
			}
			return newSource(branches[slices.Index(group, endpoint)], nil)(route, request, response)
		}
		return openMirror(t, Options{Path: t.TempDir()}).LoadRecords(t.Context(), remote, state)
	}
	expectNoError(t, loadRecords(3))
	expectNoError(t, loadRecords(4))
}
