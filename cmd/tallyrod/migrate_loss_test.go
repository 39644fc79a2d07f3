package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/migration"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func (c *ownerCluster) listAggregatorBlobs() []string {
	paths, err := filepath.Glob(c.getPath("nodes/aggregator-*/data/generation-0/log/blobs/*"))
	c.expectNoError(err)
	return paths
}

func TestMigrationWithoutAggregators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("saved")})
	c.killNodes(deployment.RoleAggregator)
	c.describeSuccessor()
	_, message := c.runWithCode(exitFailure, "", migrateArguments)
	c.expectContains(message, "the log is unchanged: fewer than 2f+1 aggregators")
	c.startSuccessor(" --without-aggregators")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/key", 1, "saved")
}

// A key whose latest value is lost everywhere must not return to the older value that the mirror has.
func TestMigrationWithMissingValue(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	mirrorProcess := c.startProcess("mirror --json")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("compromised")},
		client.Mutation{Key: "demo/kept", Value: []byte("kept")}, client.Mutation{Key: "demo/deleted", Value: []byte("old")})
	waitForMirror(mirrorProcess, 0, 4)
	mirrorProcess.stopWith(syscall.SIGTERM)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: make([]byte, 100_000)}, client.Mutation{Key: "demo/deleted", Delete: true},
		client.Mutation{Key: "demo/later", Value: []byte("later")})
	c.killNodes(deployment.RoleServer)
	for _, path := range c.listAggregatorBlobs() {
		c.expectNoError(os.Remove(path))
	}
	c.describeSuccessor()
	_, message := c.runWithCode(exitFailure, "", migrateArguments)
	c.expectContains(message, `the log is unchanged: neither the mirror nor any node has the latest value of 1 keys, among them ["demo/key"]`)

	writes := c.startSuccessor(" --delete-missing-values")
	c.expectLaterWrite(writes, "demo/key", 2, migration.OutcomeValueMissing)
	c.expectLaterWrite(writes, "demo/deleted", 2, migration.OutcomeReplayed)
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 3, "")
	c.expectItem(reader, "demo/deleted", 2, "")
	c.expectItem(reader, "demo/kept", 1, "kept")
	c.expectItem(reader, "demo/later", 1, "later")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("replacement")})
}
