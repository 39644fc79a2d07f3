package main

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

var confirmationPolicies = []string{"require", "wait", "background"}

func TestStaleValueReachesNoNewSession(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	cluster, err := deployment.Load(d.getPath(devnet.NodesDirectoryName))
	testutil.RequireNoError(t, err)
	d.runWithCode(0, "revoked", "put demo/key")
	d.runWithCode(exitUsage, "", "get demo/key --confirmation never")
	startFrozenServer(d, cluster, "frozen.yaml", "demo/key")
	d.runCommand("delete demo/key")
	for _, policy := range confirmationPolicies {
		value, message := d.runWithCode(exitFailure, "", "get demo/key --config frozen.yaml --confirmation "+policy+" --state-directory "+policy)
		if d.expectContains(message, "server violated the protocol"); value != "" {
			t.Fatalf("policy %s printed %q; expected nothing", policy, value)
		}
	}
}

func TestReadsContinueUnconfirmedWithTwoAggregatorsDown(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --signs-unconfirmed")
	d.runWithCode(0, "value", "put demo/key")
	// On a busy machine, a session may hedge a request or miss the server's confirmation.
	testutil.WaitUntil(t, commandTimeout, "a returning session is confirmed and covered on one connection", func() bool { return countSessionConnections(d) == 1 })

	signalAggregators(nodes, 2, syscall.SIGKILL)
	for _, policy := range confirmationPolicies[1:] {
		output, _ := d.runWithCode(exitNotCovered, "", "get demo/key --json --confirmation "+policy)
		d.expectContains(output, `"confirmed":false`)
	}
	_, message := d.runWithCode(exitFailure, "", "get demo/key --confirmation require")
	d.expectContains(message, "the view is not confirmed")
}

// countSessionConnections returns the number of connections to any node of a session of 10 confirmed reads, or 0 if it fails.
func countSessionConnections(d *testDirectory) int64 {
	ctx := d.Context()
	genesis, err := loadGenesis(d.getPath("client.yaml"), "")
	testutil.RequireNoError(d.T, err)
	var connectionCount atomic.Int64
	network, err := client.NewNetwork(genesis, client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		connectionCount.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	testutil.RequireNoError(d.T, err)
	defer network.Close()
	store, err := client.OpenDirectoryStore(ctx, d.getPath("reader-state"))
	testutil.RequireNoError(d.T, err)
	defer store.Close()
	c, err := network.NewClient(client.Options{Store: store, Confirmation: client.ConfirmationRequire})
	testutil.RequireNoError(d.T, err)
	for count := 0; count < 10 && err == nil; count++ {
		_, err = c.Get(ctx, "demo/key")
	}
	if c.Close(ctx) != nil || err != nil {
		return 0
	}
	return connectionCount.Load()
}
