package client_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// The acknowledging group is in neither the genesis file nor the ledger's state.
func TestReplacedAggregatorsProveAnEarlierOperation(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	openUnder := func(configuration protocol.LogConfiguration) *client.Client {
		f.change(func() {
			f.state.Logs[0].Configurations = []protocol.LogConfiguration{configuration}
			f.publishProgress(func(progress *protocol.Progress) { progress.ConfigurationSequence = configuration.Sequence })
		})
		c := f.newClient(options)
		must(f.network.GetProgress(f.ctx))
		return c
	}
	configuration, _, _ := f.startReplacements()
	c := openUnder(configuration)
	operation := f.get(c, "key").Operation
	f.attest(c)
	f.change(func() { f.commit(true) })

	f.restartProcess()
	configuration.Sequence, configuration.FirstEpoch, configuration.AggregatorGroups = 2, 1, f.genesis.Log.AggregatorGroups
	expectError(t, getError(openUnder(configuration).ProveOperation(f.ctx, operation)), nil)
}
