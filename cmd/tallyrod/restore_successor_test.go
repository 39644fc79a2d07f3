package main

import (
	"testing"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongRestoreAcceptsExportOfPredecessorLog(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("value")})
	c.runCommand("export backup.jsonl")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/later", Value: []byte("value")})
	c.describeSuccessor()
	c.startSuccessor("")
	c.killNodes(deployment.RoleServer)
	c.killNodes(deployment.RoleAggregator)

	genesis, command := *c.cluster.Genesis, new(cobra.Command)
	genesis.Devnet = false // A devnet is exempt, and its name has no random suffix.
	command.SetContext(t.Context())
	source, err := transfer.OpenSource(t.Context(), transfer.SourceOptions{Path: c.getPath("backup.jsonl"), AllowUnverified: true})
	c.expectNoError(err)
	defer source.Close()
	c.expectNoError(checkRestoreTarget(command, c.getPath("owner.yaml"), &genesis, source))
	c.expectNoError(checkRestoreTarget(command, c.getPath("owner.yaml"), &genesis, &transfer.Source{IsExport: true})) // of format version 1
}
