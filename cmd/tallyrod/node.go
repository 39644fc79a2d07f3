package main

import (
	"context"
	"errors"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/hugepage"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
)

// newNodeCommand returns the command that loads a Config from --config and runs one node with it.
func newNodeCommand[Config any](role deployment.Role, summary string, run func(context.Context, Config) error) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   string(role) + " --config FILE",
		Short: summary,
		Long: summary + `.

'tallyrod init' writes the configuration. The node logs JSON lines to standard
error, serves /healthz and /readyz on its public port and /metrics on its admin
port, and stops on SIGINT or SIGTERM.`,
		Example: "  tallyrod " + string(role) + " --config " + string(role) + "-0/node.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.LoadYAML[Config](configPath)
			if err != nil {
				return markUsageError(err)
			}
			if reloadable, ok := any(&config).(interface{ WatchFile(path string) }); ok {
				reloadable.WatchFile(configPath)
			}
			if filtered, ok := any(&config).(interface {
				SetTrafficFilter(func(*node.Node) node.TrafficFilter)
			}); ok {
				filtered.SetTrafficFilter(netfault.NewFilter) // only a devnet's nodes use it
			}
			if role != deployment.RoleValidator {
				defer runtime.KeepAlive(make([]byte, minHeapGrowthBytes))
				hugepage.AdviseHeap(hugePageHeapBytes)
			}
			err = run(command.Context(), config)
			if _, isConfigError := errors.AsType[node.ConfigError](err); isConfigError || rpc.IsGenesisMismatch(err) {
				return markUsageError(err)
			}
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "node.yaml", "node configuration `file`")
	return command
}
