package client_test

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestNewClientReadsInALedgerOutageAfterTwoAggregatorsWereReplaced(t *testing.T) {
	const replacedCount = 2
	f := newFixture(t)
	configuration, _, _ := f.startReplacements()
	configuration.Servers, configuration.FirstEpoch = f.genesis.Log.Servers, 2
	copy(configuration.AggregatorGroups[0][replacedCount:], f.genesis.Log.AggregatorGroups[0][replacedCount:])
	f.change(func() {
		f.relays, f.answersViews, f.state.Logs[0].Configurations = true, true, []protocol.LogConfiguration{configuration}
		for _, node := range f.nodes {
			node.epoch, node.configurationSequence = 2, 1
		}
	})
	f.intercept(failWith(protocol.CodeForbidden), f.validators...) // The client would repeat CodeUnavailable until its timeout.
	item, err := f.newClient(client.Options{}).Get(f.ctx, "key")
	if err == nil && !item.Confirmed {
		err = errors.New("the read is not confirmed")
	}
	testutil.ExpectFailure(t, err)
}
