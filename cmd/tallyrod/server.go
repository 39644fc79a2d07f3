package main

import (
	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/server"
)

func init() { registerCommand(groupDeployment, newServerCommand) }

func newServerCommand() *cobra.Command {
	return newNodeCommand(deployment.RoleServer, "Run a replica of the storage provider's server", server.Run)
}
