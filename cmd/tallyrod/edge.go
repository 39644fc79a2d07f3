package main

import (
	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/edge"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
)

func init() { registerCommand(groupDeployment, newEdgeCommand) }

func newEdgeCommand() *cobra.Command {
	return newNodeCommand(deployment.RoleEdge, "Run a stateless front end that holds client connections", edge.Run)
}
