package main

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// The saved entries are pruned, and the servers' logs end in a write that no checkpoint covers.
func TestLongRestartedServersGiveTheirDataWithoutAggregators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, time.Second)
	writer, largeValue := c.openClient("client.yaml", client.Options{}), strings.Repeat("v", directory.MaxInlineValueBytes+1)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("saved")}, client.Mutation{Key: "demo/large", Value: []byte(largeValue)})
	c.waitUntilConsistent(writer, 0)
	c.waitUntilWritePruned(deployment.RoleServer, "demo/key", 1)
	c.killNodes(deployment.RoleAggregator)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := writer.Put(ctx, "demo/key", []byte("unconfirmed")); err == nil {
		t.Fatal("a put got a receipt without aggregators")
	}
	_ = writer.Close(ctx) // The put is still pending.
	servers := c.cluster.ListNodes(deployment.RoleServer)
	for _, n := range servers {
		_, err := c.cluster.KillNode(t.Context(), n)
		c.expectNoError(err)
	}
	for _, n := range servers {
		c.startProcess("server --config " + n.ConfigPath())
	}
	for _, n := range servers {
		source := c.newSource(n)
		testutil.WaitUntil(t, commandTimeout, n.Name+" has a checkpoint", func() bool {
			return source(protocol.RouteProof, new(protocol.ProofRequest), new(protocol.ProofResponse)) == nil
		})
	}

	c.runCommand("export backup")
	for key, expected := range map[string]string{"demo/key": "saved", "demo/large": largeValue} {
		if content, err := os.ReadFile(c.getPath("backup/" + key)); string(content) != expected {
			t.Errorf("the export has value %.20q for key %q, and error %v; expected the saved one", content, key, err)
		}
	}
	c.describeSuccessor()
	c.startSuccessor(" --without-aggregators")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 1, "saved")
	c.expectItem(reader, "demo/large", 1, largeValue)
}
