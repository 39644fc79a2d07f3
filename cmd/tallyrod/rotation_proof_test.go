package main

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongReadHasAProofAfterRotation(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.describeSuccessor()
	editYAML(c, c.getPath("successor.yaml"), c.getPath("successor.yaml"), func(description *deployment.Description) {
		for index, n := range c.cluster.ListNodes(deployment.RoleAggregator) {
			description.AggregatorGroups[0][index] = deployment.Member{Host: n.Host, Port: n.Port}
		}
	})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("value")})
	c.runCommand("get demo/key")
	c.runCommand(migrateArguments + " --prepare-only")
	c.killNodes(deployment.RoleServer)
	c.killNodes(deployment.RoleAggregator)
	c.startSuccessor("")
	c.expectItem(c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire}), "demo/key", 1, "value")
	output, err := c.newCommand("attestation prove demo/key --timeout 5s --output proof.json").CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	testutil.ExpectFailure(t, err)
}
