package main

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/gateway"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/webserver"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupClient, newGatewayCommand) }

const (
	// gatewayStateDirectoryName differs from the other commands' default, because a gateway never releases its lock.
	gatewayStateDirectoryName = "gateway-state"
	// gatewayLockTimeout lets a gateway that is stopping attest and release the state directory.
	gatewayLockTimeout = 5 * time.Second
	// A gateway that is stopping finishes its reads within gatewayReadDrainTimeout, releases the state
	// directory, and continues its downloads until gatewayDrainTimeout, which is below Kubernetes' 30 s.
	gatewayReadDrainTimeout = 2 * time.Second
	gatewayDrainTimeout     = 25 * time.Second
)

type gatewayFlags struct {
	clientFlags
	listenOptions     *webserver.Options
	monitoringAddress string
	keyPrefix         string
}

func newGatewayCommand() *cobra.Command {
	var flags gatewayFlags
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve GET /KEY to unmodified HTTP clients, verifying and attesting for them",
		Long: `Answer GET and HEAD /KEY with one verified read each, and attest once an epoch.

Status 404 is a proven absence. Status 502 means that the server's response failed
verification or that the server is convicted, and 503 that there is no answer.
The HTTP clients trust the gateway, so the directory owner runs it, not the provider.`,
		Example: "  tallyrod gateway --listen 127.0.0.1:8080\n  curl http://127.0.0.1:8080/demo/greeting",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runGateway(command, &flags) },
	}
	addConfigFlag(command, &flags.configPath)
	flags.addConfirmationFlag(command)
	flags.addFallbackFlag(command)
	flags.listenOptions = addListenFlags(command, "127.0.0.1:8080")
	set := command.Flags()
	set.StringVar(&flags.stateDirectory, "state-directory", "",
		"`directory` that keeps this gateway's views between runs (default: "+gatewayStateDirectoryName+" beside the configuration file)")
	set.StringVar(&flags.monitoringAddress, "monitoring-listen", freeLoopbackAddress, "`host:port` of /metrics, /healthz and /readyz, with the same TLS settings as --listen")
	set.StringVar(&flags.keyPrefix, "prefix", "", "`text` before every key, such as a publisher's NAME/")
	return command
}

// openClient opens a reader: a publisher's key in the configuration is not loaded.
func (f *gatewayFlags) openClient(ctx context.Context, monitor *gateway.Monitor) (*client.Client, error) {
	config, err := f.loadConfig()
	if err != nil {
		return nil, err
	}
	config.KeyFile, config.Publisher = "", ""
	ctx, cancel := context.WithTimeout(ctx, gatewayLockTimeout)
	defer cancel()
	return client.Open(ctx, config, f.getStateDirectory(gatewayStateDirectoryName), client.Options{OnAttestation: monitor.RecordAttestation})
}

func runGateway(command *cobra.Command, flags *gatewayFlags) error {
	if err := protocol.ValidateKey(flags.keyPrefix); err != nil && flags.keyPrefix != "" {
		return newUsageError("--prefix: %w", err)
	} else if err := transfer.CheckPrefix(flags.keyPrefix); err != nil {
		return markUsageError(err)
	}
	monitoringOptions := *flags.listenOptions
	monitoringOptions.Address, flags.listenOptions.DrainTimeout = flags.monitoringAddress, gatewayDrainTimeout
	server, err := webserver.Listen(*flags.listenOptions)
	if err != nil {
		return newUsageError("--listen: %w", err)
	}
	defer server.Close()
	monitoringServer, err := webserver.Listen(monitoringOptions)
	if err != nil {
		return newUsageError("--monitoring-listen: %w", err)
	}
	defer monitoringServer.Close()

	ctx, logger := command.Context(), slog.New(slog.NewJSONHandler(node.GetLogOutput(), nil)).With("role", "gateway")
	monitor := gateway.NewMonitor(logger)
	monitor.WatchCertificates(server.Certificates)
	c, err := flags.openClient(ctx, monitor)
	if err != nil {
		return markUsageError(err)
	}
	closeClient := sync.OnceFunc(func() {
		if err := c.Close(context.WithoutCancel(ctx)); err != nil {
			logger.Warn("the last attestation failed; the next run with this state directory sends it", "error", err)
		}
	})
	defer closeClient()
	if err := monitor.CheckAudit(ctx, c); err != nil {
		return err
	}
	verifierKey := c.Network().GetVerifierKey()
	result := map[string]string{"url": server.GetURL(), "monitoring_url": monitoringServer.GetURL(), "verifier_key": verifierKey}
	if err := printResult(command, result, fmt.Sprintf("Gateway: %s/KEY\nMetrics: %s/metrics\nC2SP verifier key: %s", server.GetURL(), monitoringServer.GetURL(), verifierKey)); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	handler := monitor.Instrument(gateway.NewHandler(monitor.ObserveReads(c), c.Network().Genesis().ID(), flags.keyPrefix, logger))
	group.Go(func() error { return server.Serve(groupContext, handler) })
	group.Go(func() error { return monitoringServer.Serve(groupContext, monitor.NewHandler(c)) })
	group.Go(func() error { return monitor.FollowAudit(groupContext, c) })
	group.Go(func() error { return monitor.ProbeReads(groupContext, c) })
	context.AfterFunc(groupContext, func() { time.AfterFunc(gatewayReadDrainTimeout, closeClient) })
	return group.Wait()
}
