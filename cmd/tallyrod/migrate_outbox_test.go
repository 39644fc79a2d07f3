package main

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// loseWrites runs each command while the aggregators are down, and then migrates without the servers.
func (c *ownerCluster) loseWrites(commands ...string) {
	var restarts []func(context.Context) error
	for _, n := range c.cluster.ListNodes(deployment.RoleAggregator) {
		restart, err := c.cluster.KillNode(c.Context(), n)
		c.expectNoError(err)
		restarts = append(restarts, restart)
	}
	for index, arguments := range commands {
		c.runWithCode(exitNotCovered, fmt.Sprint("lost-", index), arguments+" --confirmation wait")
	}
	c.killNodes(deployment.RoleServer)
	var group errgroup.Group // Each aggregator waits for a quorum.
	for _, restart := range restarts {
		group.Go(func() error { return restart(c.Context()) })
	}
	c.expectNoError(group.Wait())
	c.describeSuccessor()
	c.startSuccessor("")
}

func TestLongOutboxesAfterALossyMigration(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startClusterWithSettings(t, deployment.Settings{SignsUnconfirmed: true})
	idle := c.openClient("client.yaml", client.Options{})
	kept, err := idle.Put(c.Context(), "demo/deleted", []byte("kept"))
	c.expectNoError(err)
	_, err = idle.WaitForWrite(c.Context(), kept, client.WriteSaved)
	c.expectNoError(err)
	c.runWithCode(0, "offline", "put demo/saved --state-directory offline")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/saved", Value: []byte("later")})
	c.waitUntilConsistent(idle, 0) // The idle client then follows no progress.
	c.loseWrites("put demo/deleted --state-directory first", "put demo/deleted --state-directory second",
		"put demo/rotated --state-directory second", "put demo/rotated --state-directory second")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/deleted", 1, "kept")
	ctx, cancel := context.WithTimeout(c.Context(), commandTimeout)
	defer cancel()
	_, err = idle.Delete(ctx, "demo/deleted")
	c.expectNoError(err)

	// One short run restores both versions of a key, and none over the deletion.
	reports := c.runAfterMigration("get demo/saved --state-directory second")
	c.expectItem(reader, "demo/rotated", 2, "lost-3")
	c.expectItem(reader, "demo/deleted", 2, "")
	c.expectContains(reports, "failed")

	c.runAfterMigration("get demo/saved --state-directory offline")
	if listed := c.runCommand("pending list --state-directory offline"); strings.Contains(listed, "demo/saved") {
		t.Errorf("the saved write is listed: %s", listed)
	}
}

// runAfterMigration returns the error output of a run whose attestation of the old log may not be covered.
func (c *ownerCluster) runAfterMigration(arguments string) string {
	c.Helper()
	command := c.newCommand(arguments)
	output, err := command.CombinedOutput()
	if code := getExitCode(err); code != 0 && code != exitNotCovered {
		c.Fatalf("%s: %v: %s", arguments, err, output)
	}
	return string(output)
}
