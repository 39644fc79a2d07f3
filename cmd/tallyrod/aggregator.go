package main

import (
	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
)

func init() { registerCommand(groupDeployment, newAggregatorCommand) }

func newAggregatorCommand() *cobra.Command {
	return newNodeCommand(deployment.RoleAggregator, "Run an aggregator of attestations", aggregator.Run)
}
