package main

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/diskfault"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
)

func init() { registerCommand(groupDeployment, newServerCommand) }

func newServerCommand() *cobra.Command {
	return newNodeCommand(deployment.RoleServer, "Run a replica of the storage provider's server", runServer)
}

func runServer(ctx context.Context, config server.Config) error {
	if !config.ControlKey.IsZero() { // Only a devnet's server starts with one.
		disk, signsUnconfirmed := new(diskfault.Disk), new(atomic.Bool)
		config.SetSigningOverride(signsUnconfirmed)
		config.SetFileSystem(disk.WrapFileSystem(vfs.Default))
		config.SetTrafficFilter(func(n *node.Node) node.TrafficFilter {
			disk.RegisterRoute(n)
			return netfault.NewServerFilter(n, signsUnconfirmed)
		})
	}
	return server.Run(ctx, config)
}
