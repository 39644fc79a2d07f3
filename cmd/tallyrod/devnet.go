//go:build unix

package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
)

func init() { registerCommand(groupTesting, newDevnetCommand) }

const defaultDevnetDirectory = "tallyrod-devnet"

func newDevnetCommand() *cobra.Command {
	var options devnet.Options
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a local cluster until interrupted",
		Long: `Run validators, servers and aggregators as processes on loopback until interrupted.

Once every node is ready, DIRECTORY has genesis.json, client.yaml (publisher
"demo") and owner.yaml (for 'tallyrod publisher'). Node logs are in
DIRECTORY/logs. A later run on the same directory continues with its data and
its options. 'tallyrod fault' injects faults.`,
		Example: "  tallyrod devnet --block-interval 100ms\n" +
			"  echo hello | tallyrod put demo/greeting --config " + defaultDevnetDirectory + "/client.yaml",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("validators") && options.ValidatorCount == 0 {
				return newUsageError("--validators is 0; expected 4 to 100")
			}
			if err := runDevnet(command, options); command.Context().Err() == nil {
				return markOptionsError(err)
			}
			return nil
		},
	}
	set := command.Flags()
	set.SortFlags = false
	set.StringVar(&options.Directory, "directory", defaultDevnetDirectory, "`directory` for keys, data and logs")
	set.IntVar(&options.ValidatorCount, "validators", 0, "number of validators, 4 to 100 (default 7)")
	set.IntVar(&options.ServerCount, "servers", 0, "number of voting servers, 3 or 5 (default 3)")
	set.IntVar(&options.ReadReplicaCount, "read-replicas", 0, "number of read replicas")
	set.IntVar(&options.EdgeCount, "edges", 0, "number of edges")
	set.IntVar(&options.AggregatorGroupCount, "aggregator-groups", 0, "number of groups of 4 aggregators (default 1)")
	set.DurationVar(&options.Ledger.BlockInterval, "block-interval", 0, "time between blocks (default 500ms)")
	set.Uint64Var(&options.Ledger.EpochBlocks, "epoch-blocks", 0, "blocks in an epoch, at least 46 (default 60)")
	set.StringVar((*string)(&options.Ledger.Finality), "finality", "", "finality `mode`: quorum (default) or depth")
	set.BoolVar(&options.SignsUnconfirmed, "signs-unconfirmed", false, "let the servers of a new cluster sign without a quorum of aggregators")
	set.DurationVar(&options.TickInterval, "tick-interval", 0, "minimum time between two batches of the server")
	set.DurationVar(&options.Retention, "retention", 0, "how long audited entries and attestations are kept")
	set.BoolVar(&options.Plaintext, "plaintext", false, "serve the public ports without TLS")
	return command
}

// markOptionsError makes a devnet.OptionsError a usage error.
func markOptionsError(err error) error {
	if _, isOptionsError := errors.AsType[devnet.OptionsError](err); isOptionsError {
		return markUsageError(err)
	}
	return err
}

func runDevnet(command *cobra.Command, options devnet.Options) error {
	ctx, startTime := command.Context(), time.Now()
	if err := devnet.CheckDirectory(options.Directory); err != nil {
		return err
	}
	printProgress(command, "starting the nodes in %s", options.Directory)
	options.OnUnexpectedExit = func(err error) {
		printProgress(command, "%v\n'tallyrod fault restart' starts all nodes again", err)
	}
	cluster, err := devnet.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	err = cluster.ServeFaults(func(observation devnet.Observation, err error) {
		if err != nil {
			printProgress(command, "%v", err)
		} else {
			printProgress(command, "%s", describeObservation(observation))
		}
	})
	if err != nil {
		return err
	}
	if err := cluster.WriteClientFiles(ctx); err != nil {
		return err
	}
	dashboardURL, stopDashboard, err := startDashboard(command, cluster.Genesis)
	if err != nil {
		return err
	}
	defer stopDashboard()
	printProgress(command, "ready after %s; Ctrl-C stops the nodes", time.Since(startTime).Round(time.Millisecond))
	if err := printDevnet(command, cluster, options.Directory, dashboardURL); err != nil {
		return err
	}
	<-ctx.Done()
	printProgress(command, "stopping the nodes")
	return nil
}

func printDevnet(command *cobra.Command, cluster *devnet.Cluster, directory, dashboardURL string) error {
	clientPath := filepath.Join(directory, deployment.ClientFileName)
	var nodes []nodeSummary
	for _, n := range cluster.Nodes {
		summary := newNodeSummary(n)
		summary.PID = cluster.GetPID(n)
		nodes = append(nodes, summary)
	}
	result := map[string]any{
		"directory": directory, "ledger_id": cluster.Genesis.ID(), "nodes": nodes, "client_config": clientPath, "dashboard_url": dashboardURL,
		"owner_config": filepath.Join(directory, deployment.OwnerFileName), "genesis_file": filepath.Join(directory, deployment.GenesisFileName),
	}
	return printResult(command, result, fmt.Sprintf(`The devnet is ready: %d validators, %d servers and %d aggregators on %s, with an epoch every %s. Try:
  echo hello | tallyrod put demo/greeting --config %[6]s
  tallyrod get demo/greeting --config %[6]s
  tallyrod verdicts --follow --config %[6]s
  tallyrod fault fork --depth 6 --directory %[7]s
Dashboard: %[8]s`,
		len(cluster.Genesis.Validators), len(cluster.Genesis.Log.Servers), len(cluster.ListNodes(deployment.RoleAggregator)),
		cluster.Nodes[0].Host, cluster.Genesis.Ledger.EpochDuration(), quoteShellWord(clientPath), quoteShellWord(directory), dashboardURL))
}
