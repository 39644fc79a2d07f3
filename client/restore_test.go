package client_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The first release wrote testdata/released: a saved put, then a put and a deletion that both timed out.
func TestStateOfTheFirstReleaseOpens(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS("testdata/released")))
	genesis := must(protocol.ParseGenesis(must(os.ReadFile("testdata/released/genesis.json"))))
	overrides, closedURL := map[string]string{}, "https://"+testutil.ReserveAddress(t)
	for _, endpoint := range slices.Concat(genesis.Validators, genesis.Log.Servers, genesis.Log.AggregatorGroups[0]) {
		overrides[endpoint.URL] = closedURL
	}
	network := must(client.NewNetwork(genesis, client.NetworkOptions{EndpointOverrides: overrides}))
	defer network.Close()
	store := must(client.OpenDirectoryStore(t.Context(), directory))
	defer store.Close()
	c := must(network.NewClient(client.Options{Store: store, ManualAttestation: true}))

	var writes []string
	for _, write := range c.ListWrites() {
		writes = append(writes, fmt.Sprint(write.Key, " ", write.Version, " ", write.State, " ", write.ValueHash))
	}
	expected := []string{"demo/key 2 pending " + protocol.HashBytes([]byte("second\n")).String(), "demo/key 2 pending " + protocol.Hash{}.String()}
	expectEqual(t, "latest writes", fmt.Sprint(writes[len(writes)-2:]), fmt.Sprint(expected))
	expectEqual(t, "value hash of the first operation", must(c.ListOperations())[0].ValueHash, protocol.HashBytes([]byte("first\n")))
	expectError(t, protocol.NewLog(genesis.Log.Descriptor, nil).VerifyCheckpoint(c.GetViews()[0]), nil)
	expectErrorText(t, getError(c.ProveOperation(t.Context(), 1)), "without the server's receipt")
}
