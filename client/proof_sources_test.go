package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestReplacedAggregatorsProveAnEarlierOperation(t *testing.T) {
	expectError(t, proveAfterReplacement(t, client.NewMemoryStore()), nil)
}

func TestOperationOfAnEarlierReleaseIsNotFoundAfterItsAggregatorsAreReplaced(t *testing.T) {
	err := proveAfterReplacement(t, storeWithoutEndpoints{client.NewMemoryStore()})
	expectError(t, err, client.ErrNotFound)
}

// storeWithoutEndpoints omits the aggregators' endpoints, as earlier releases did.
type storeWithoutEndpoints struct{ client.Store }

func (s storeWithoutEndpoints) Commit(changes []client.Change) error {
	return s.Store.Commit(slices.DeleteFunc(slices.Clone(changes), func(change client.Change) bool {
		return strings.HasPrefix(change.Key, "aggregator/")
	}))
}

// proveAfterReplacement proves an operation whose acknowledging group is in neither the genesis file nor the ledger's state.
func proveAfterReplacement(t *testing.T, store client.Store) error {
	t.Helper()
	f := newFixture(t)
	options := client.Options{Store: store}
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
	return getError(openUnder(configuration).ProveOperation(f.ctx, operation))
}
