package main

import (
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/migration"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// The servers take a write while the retirement waits for the ledger. The owner cannot get it from them,
// so it must be under the last heads, which its confirmation shows.
func TestLongRotationKeepsWritesUntilTheServersStop(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, overrides := startOwnerCluster(t, 0), map[string]string{}
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	c.readItem(writer, "demo/late")
	for _, n := range c.cluster.ListNodes(deployment.RoleServer) {
		overrides[n.Endpoint.URL] = "https://" + testutil.ReserveAddress(t)
	}
	remote, err := mirror.Connect(t.Context(), c.cluster.Genesis, overrides)
	c.expectNoError(err)
	defer remote.Close()
	c.describeSuccessor()
	description, err := node.LoadYAML[deployment.Description](c.getPath("successor.yaml"))
	c.expectNoError(err)
	successor, _, err := deployment.OpenSuccessor(c.getPath("successor"), description, remote.Genesis, remote.Genesis.Log.Descriptor)
	c.expectNoError(err)

	var writing errgroup.Group
	options := migration.Options{OwnerKey: c.cluster.OwnerKey, PrepareOnly: true, Mirror: mirror.Options{Path: c.getPath("mirror"), Logger: slog.Default()}}
	options.OnStep = func(step string) {
		if !strings.HasPrefix(step, "retiring") {
			return
		}
		c.signalRole(deployment.RoleValidator, syscall.SIGSTOP)
		writing.Go(func() error {
			defer c.signalRole(deployment.RoleValidator, syscall.SIGCONT)
			time.Sleep(time.Second) // Any request for the last heads that does not wait for the ledger is answered by now.
			_, err := writer.Put(t.Context(), "demo/late", []byte("late"))
			if err == nil {
				_, err = writer.Put(client.WithConfirmation(t.Context(), client.ConfirmationBackground), "demo/receipted", []byte("late"))
			}
			return err
		})
	}
	_, err = migration.Run(t.Context(), remote, successor, options)
	c.expectNoError(writing.Wait())
	c.expectNoError(err)
	writes, err := os.ReadFile(c.getPath("successor/" + migration.LaterWritesFileName))
	c.expectNoError(err)
	c.expectContains(string(writes), "demo/late")
	c.expectContains(string(writes), "demo/receipted")
}
