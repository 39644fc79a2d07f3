package main

import (
	"context"
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLongCorrectedListRestoresConfirmationsAndVerdicts(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("before")})
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 1, "before")
	c.saveFile("original.yaml", c.runCommand("configure"))

	// The command would refuse these nodes, so the test posts the list that it would have posted before they stopped.
	config, err := client.LoadConfig(c.getPath("owner.yaml"))
	c.expectNoError(err)
	genesis, next := c.cluster.Genesis, c.cluster.Genesis.Log
	ownerKey, err := loadOwnerKey(config, genesis)
	c.expectNoError(err)
	remote, err := mirror.Connect(t.Context(), genesis, nil)
	c.expectNoError(err)
	defer remote.Close()
	next.Sequence, next.AggregatorGroups = 1, []protocol.AggregatorGroup{nil}
	for index := range 4 {
		next.AggregatorGroups[0] = append(next.AggregatorGroups[0], c.prepareNode(fmt.Sprint("absent-", index)).endpoint)
	}
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	_, err = remote.Post(ctx, ownerKey, next.Descriptor.ComputeID(), func(state *contract.State) bool { return state.LatestLog().IsStalled() },
		func(view *mirror.LedgerView) protocol.Transaction {
			scheduled := next
			scheduled.FirstEpoch = genesis.Ledger.EpochAt(view.TipHeight+genesis.Ledger.ConfirmationDepth) + 1
			return protocol.Transaction{Configure: &scheduled}
		})
	c.expectNoError(err)

	c.killNode(c.cluster.ListNodes(deployment.RoleAggregator)[3]) // A quorum of the previous list suffices.
	c.expectContains(c.runCommand("configure original.yaml --config owner.yaml --wait handover"), "Configuration 2 is in force")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("after")})
	c.expectItem(reader, "demo/key", 2, "after")
	c.waitUntilConsistent(reader, 0)
}
