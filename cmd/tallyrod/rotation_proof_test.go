package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// The aggregators keep their addresses, keys and data directories, as in docs/migration.md.
func TestLongReadHasAProofAfterRotation(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.describeSuccessor()
	reused := c.cluster.ListNodes(deployment.RoleAggregator)
	editYAML(c, c.getPath("successor.yaml"), c.getPath("successor.yaml"), func(description *deployment.Description) {
		for index, n := range reused {
			description.AggregatorGroups[0][index] = deployment.Member{Host: n.Host, Port: n.Port, PublicKey: n.PublicKey}
		}
	})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("value")})
	c.runCommand("get demo/key")
	c.runCommand(migrateArguments + " --prepare-only")
	c.killNodes(deployment.RoleServer)
	c.killNodes(deployment.RoleAggregator)
	successor, err := deployment.Load(c.getPath("tallyrod-successor"))
	c.expectNoError(err)
	aggregators := successor.ListNodes(deployment.RoleAggregator)
	for index, n := range aggregators {
		c.expectNoError(os.Rename(reused[index].DataDirectory(), n.DataDirectory()))
		c.expectNoError(os.Link(filepath.Join(reused[index].Directory, "node.key"), filepath.Join(n.Directory, "node.key")))
	}
	c.startSuccessor("")
	for _, n := range aggregators {
		testutil.WaitUntil(t, 2*commandTimeout, n.Name+" has deleted the old log's values", func() bool {
			_, err := os.Stat(filepath.Join(n.DataDirectory(), "generation-0", "log", "blobs"))
			return os.IsNotExist(err)
		})
	}
	c.expectItem(c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire}), "demo/key", 1, "value")
	c.runCommand("attestation prove demo/key --timeout 5s --output proof.json")
	c.expectContains(c.runCommand("verify proof.json --genesis "+c.getPath(deployment.GenesisFileName)), "the verdict covers the operation")
}
