package main

import (
	"context"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/operations/dashboard"
	"github.com/tallyrod/tallyrod/internal/platform/webserver"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupAudit, newDashboardCommand) }

const freeLoopbackAddress = "127.0.0.1:0"

func newDashboardCommand() *cobra.Command {
	var configPath, genesisPath string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a live web page of verdicts, forks and load",
		Long: `Serve a read-only web page with the epochs and their verdicts, the ledger's
blocks and forks, the load, whoever delays the next verdict, and each conviction
with its evidence. It needs no key and keeps no state. Its metrics are the
problems that 'tallyrod status' names, for the alerts.`,
		Example: "  tallyrod dashboard --config client.yaml --listen 127.0.0.1:8081",
		Args:    cobra.NoArgs,
	}
	addConfigFlag(command, &configPath)
	command.Flags().StringVar(&genesisPath, "genesis", "", "genesis `file` to use instead of --config")
	listenOptions := addListenFlags(command, freeLoopbackAddress)
	monitoringAddress := command.Flags().String("monitoring-listen", freeLoopbackAddress, "`host:port` of /metrics, with the same TLS settings as --listen")
	command.RunE = func(command *cobra.Command, _ []string) error {
		genesis, err := loadGenesis(configPath, genesisPath)
		if err != nil {
			return markUsageError(err)
		}
		server, err := webserver.Listen(*listenOptions)
		if err != nil {
			return markUsageError(err)
		}
		defer server.Close()
		options, monitoringOptions := dashboard.Options{Genesis: genesis}, *listenOptions
		monitoringOptions.Address = *monitoringAddress
		if options.MonitoringServer, err = webserver.Listen(monitoringOptions); err != nil {
			return markUsageError(err)
		}
		defer options.MonitoringServer.Close()
		if genesisPath == "" {
			config, err := loadClientConfig(configPath)
			if err != nil {
				return markUsageError(err)
			}
			options.EndpointOverrides = config.EndpointOverrides
		}
		urls := map[string]string{"url": server.GetURL(), "monitoring_url": options.MonitoringServer.GetURL()}
		if err := printResult(command, urls, fmt.Sprintf("Dashboard: %s\nMetrics: %s/metrics", urls["url"], urls["monitoring_url"])); err != nil {
			return err
		}
		return dashboard.Serve(command.Context(), server, options)
	}
	return command
}

// startDashboard serves the dashboard of a local cluster on a free loopback port until stop is called.
func startDashboard(command *cobra.Command, genesis *protocol.Genesis) (url string, stop func(), err error) {
	server, err := webserver.Listen(webserver.Options{Address: freeLoopbackAddress})
	if err != nil {
		return "", nil, err
	}
	ctx, cancel := context.WithCancel(command.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		defer server.Close()
		if err := dashboard.Serve(ctx, server, dashboard.Options{Genesis: genesis}); err != nil {
			printProgress(command, "the dashboard has stopped: %v", err)
		}
	})
	return server.GetURL(), func() { cancel(); serving.Wait() }, nil
}
