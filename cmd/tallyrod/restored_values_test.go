package main

import (
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// The backup has version 1 of a large value, which the aggregators no longer need, as they do not version 2.
func TestRestoredVotersLoadReplacedLargeValuesBesideAStoppedMember(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	makeValue := func(text string) string { return strings.Repeat(text, 50_000) }
	for index, text := range []string{"first", "second", "third"} {
		if c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte(makeValue(text))}); index == 0 {
			c.expectNoError(c.cluster.SaveDisks(t.Context(), deployment.RoleServer))
		}
	}
	c.stopNodes(c.cluster.ListNodes(deployment.RoleAggregator)[0])
	reader := c.openClient("client.yaml", client.Options{})
	for _, fault := range []devnet.Fault{{Kind: devnet.FaultRestoreOldDisk}, {Kind: devnet.FaultWipeDisk}} {
		fault.Role, fault.Count = deployment.RoleServer, 3
		injectFault(t, c.cluster, fault)
		c.expectItem(reader, "demo/key", 3, makeValue("third"))
	}
	c.waitUntilConsistent(reader, 0)
}
