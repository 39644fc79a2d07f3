package client_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The second release wrote testdata/second-release against the mock cluster. It sent both writes of alice/shared in one request.
func TestWritesOfTheSecondReleaseResume(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS("testdata/second-release")))
	genesis, overrides := must(protocol.ParseGenesis(must(os.ReadFile("testdata/second-release/genesis.json")))), map[string]string{}
	closedURL := "http://" + testutil.ReserveAddress(t)
	for _, endpoints := range [][]protocol.Endpoint{genesis.Validators, genesis.Log.Servers, genesis.Log.AggregatorGroups[0]} {
		for _, endpoint := range endpoints {
			overrides[endpoint.URL] = closedURL
		}
	}
	network := must(client.NewNetwork(genesis, client.NetworkOptions{EndpointOverrides: overrides}))
	defer network.Close()
	released := must(client.OpenDirectoryStore(f.ctx, directory))
	defer released.Close()
	describeWrites := func(c *client.Client) string {
		var writes []string
		for _, write := range c.ListWrites() {
			writes = append(writes, fmt.Sprint(strings.TrimPrefix(write.Key, "alice/"), " ", write.Version, " ", write.State))
		}
		return strings.Join(writes, ", ")
	}
	expectEqual(t, "stored writes", describeWrites(must(network.NewClient(client.Options{Store: released, ManualAttestation: true, ManualResend: true}))),
		"receipted 1 receipted, queued 1 pending, queued 2 pending, queued 3 pending, withdrawn 1 withdrawn, withdrawn 1 pending, shared 1 pending, shared 2 pending")

	// This cluster has the same directory on another ledger, so it takes only the writes.
	store := client.NewMemoryStore()
	for _, prefix := range []string{"write/", "value/"} {
		testutil.RequireNoError(t, released.Scan(prefix, func(key string, value []byte) error {
			return store.Commit([]client.Change{{Key: key, Value: bytes.Clone(value)}})
		}))
	}
	f.appendWrite("alice", "alice/shared", "of another client")
	c := f.newClient(client.Options{Store: store})
	waitUntil(t, "no write is pending", func() bool { return !strings.Contains(describeWrites(c), "pending") })
	expectEqual(t, "resumed writes", describeWrites(c),
		"receipted 1 receipted, queued 1 receipted, queued 2 receipted, queued 3 receipted, withdrawn 1 failed, withdrawn 1 receipted, shared 1 failed, shared 2 withdrawn")
}
