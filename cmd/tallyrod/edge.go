package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/edge"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/hugepage"
)

// edgeHeapBytes exceeds the heap of a full edge, in which each request accesses another connection's state (journal/edge-cpu.md).
const edgeHeapBytes = 768 << 20

func init() { registerCommand(groupDeployment, newEdgeCommand) }

func newEdgeCommand() *cobra.Command {
	return newNodeCommand(deployment.RoleEdge, "Run a stateless front end that holds client connections", func(ctx context.Context, config edge.Config) error {
		hugepage.AdviseHeap(edgeHeapBytes)
		return edge.Run(ctx, config)
	})
}
