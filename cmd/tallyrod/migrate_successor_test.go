package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// startSuccessorNodes returns when each of nodes is ready.
func (c *ownerCluster) startSuccessorNodes(nodes []*deployment.Node) {
	c.Helper()
	for _, n := range nodes {
		c.startProcess(fmt.Sprintf("%s --config %s", n.Role, n.ConfigPath()))
	}
	for _, n := range nodes {
		testutil.WaitUntil(c.T, commandTimeout, n.Name+" is ready", func() bool {
			_, err := transport.Get(c.Context(), n.Endpoint, node.ReadinessPath)
			return err == nil
		})
	}
}

// The first successor's servers never start, one of its aggregators has no initial state file, and the first mirror is lost.
func TestLongMigrationFromUnstartedSuccessor(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, largeValue := startOwnerCluster(t, 0), strings.Repeat("large", 20_000)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("small")}, client.Mutation{Key: "demo/large", Value: []byte(largeValue)})
	c.describeSuccessor()
	c.runCommand(migrateArguments + " --output-directory first --mirror-directory lost-mirror")
	c.killNodes(deployment.RoleServer)
	c.killNodes(deployment.RoleAggregator)
	first, err := deployment.Load(c.getPath("first"))
	c.expectNoError(err)
	aggregators := first.ListNodes(deployment.RoleAggregator)
	c.expectNoError(os.Remove(aggregators[0].InitialStatePath()))
	c.startSuccessorNodes(aggregators)
	c.expectContains(c.runCommand("export backup.jsonl"), "3 keys exported")

	editYAML(c, c.getPath("successor.yaml"), c.getPath("successor.yaml"), func(description *deployment.Description) {
		for index := range description.AggregatorGroups[0] {
			description.AggregatorGroups[0][index].Port += 20
		}
	})
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 1, "small")
	c.expectItem(reader, "demo/large", 1, largeValue)
}

func TestLongSuccessorRefusesOldKeyAndTakesOverOldMirror(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	const mirrorArguments = "mirror --json --mirror-directory old-mirror"
	mirrorProcess := c.startProcess(mirrorArguments)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("value")})
	waitForMirror(mirrorProcess, 0, 2)
	mirrorProcess.stopWith(syscall.SIGTERM)
	c.expectNoError(os.Remove(c.getPath("old-mirror/ledger.json"))) // The first release wrote none.
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("later")})
	c.describeSuccessor()
	c.startSuccessor("")
	c.killNodes(deployment.RoleServer)
	c.killNodes(deployment.RoleAggregator)
	t.Run("mirror", func(t *testing.T) {
		waitForMirror((&testDirectory{t, c.path}).startProcess(mirrorArguments), 1, 2)
	})
	editYAML(c, c.getPath("successor.yaml"), c.getPath("successor.yaml"), func(description *deployment.Description) {
		description.SigningKey = c.cluster.Genesis.Log.Descriptor.ServerKey
	})
	_, message := c.runWithCode(2, "", migrateArguments+" --output-directory second")
	c.expectContains(message, "is the key of generation 0")
}

func TestLongRotationWaitsForVerdictsOfReusedAggregators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.describeSuccessor()
	editYAML(c, c.getPath("successor.yaml"), c.getPath("successor.yaml"), func(description *deployment.Description) {
		description.AggregatorGroups = c.cluster.Description.AggregatorGroups
	})
	// The attestation joins an epoch whose verdict is as far away as possible.
	ledger := c.cluster.Genesis.Ledger
	epoch := ledger.OpenEpochAt(c.waitForLedgerView(func(*mirror.LedgerView) bool { return true }).TipHeight)
	c.waitForLedgerView(func(view *mirror.LedgerView) bool { return ledger.OpenEpochAt(view.TipHeight) > epoch })
	reader := c.openClient("client.yaml", client.Options{})
	c.readItem(reader, "demo/key")
	c.expectNoError(reader.Close(t.Context()))
	c.runCommand(migrateArguments + " --prepare-only")
	if log := c.waitForLedgerView(func(*mirror.LedgerView) bool { return true }).Tip.LatestLog(); log.NextEpoch <= epoch+1 {
		t.Errorf("the command returned with %d epochs decided; expected the verdict of epoch %d", log.NextEpoch, epoch+1)
	}

	// The aggregators still audit the old log.
	c.runCommand(migrateArguments)
	testutil.WaitUntil(t, commandTimeout, "status names the aggregators of the old log", func() bool {
		output, _ := c.newCommand("status").Output() // Its exit code depends on the problems.
		return strings.Contains(string(output), "on another log")
	})
}
