package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/webserver"
)

func init() { registerCommand(groupDeployment, newMirrorCommand) }

const mirrorDirectoryFlagName = "mirror-directory"

func newMirrorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mirror",
		Short: "Keep the owner's own verified copy of the directory",
		Long: `Follow the directory's log, with its values, until interrupted. The copy has the state
at the last consistent verdict and every later entry, and the history of every key. It outlives the provider and the
aggregators, and shortens 'tallyrod migrate'. It needs no key, and prints one line after each verdict.`,
		Example: "  tallyrod mirror --mirror-directory /var/lib/tallyrod-mirror",
		Args:    cobra.NoArgs,
	}
	var configPath string
	addConfigFlag(command, &configPath)
	options := addMirrorFlags(command)
	monitoringAddress := command.Flags().String("monitoring-listen", freeLoopbackAddress, "loopback `host:port` of /metrics, /healthz and /readyz")
	command.RunE = func(command *cobra.Command, _ []string) error {
		server, err := webserver.Listen(webserver.Options{Address: *monitoringAddress})
		if err != nil {
			return newUsageError("--monitoring-listen: %w", err)
		}
		defer server.Close()
		err = runWithRemote(command, configPath, func(_ *client.Config, remote *mirror.Remote) error {
			return runMirror(command, remote, *options, server)
		})
		if errors.Is(err, mirror.ErrOtherLedger) {
			return markUsageError(err)
		}
		return err
	}
	return command
}

func runMirror(command *cobra.Command, remote *mirror.Remote, options mirror.Options, monitoringServer *webserver.Server) error {
	const readyEpochs = 3
	options.Monitor = new(mirror.Monitor)
	printProgress(command, "Metrics: %s/metrics", monitoringServer.GetURL())
	group, ctx := errgroup.WithContext(command.Context())
	group.Go(func() error {
		return monitoringServer.Serve(ctx, options.Monitor.NewHandler(readyEpochs*remote.Genesis.Ledger.EpochDuration()))
	})
	group.Go(func() error {
		return mirror.Run(ctx, remote, options, func(status mirror.Status) error {
			text := fmt.Sprintf("generation %d: %d keys audited at size %d; %d entries held, %d saved",
				status.Generation, status.KeyCount, status.AuditedSize, status.Size, status.SavedSize)
			if status.Convicted {
				text += "; the server is convicted"
			}
			return printResult(command, status, text)
		})
	})
	return group.Wait()
}

func addMirrorFlags(command *cobra.Command) *mirror.Options {
	options, set := new(mirror.Options), command.Flags()
	set.StringVar(&options.Path, mirrorDirectoryFlagName, "tallyrod-mirror", "`directory` of the mirror")
	set.Uint64Var(&options.RetainedEntries, "retained-entries", mirror.DefaultRetainedEntries, "audited entries to keep, with their superseded values")
	set.Int64Var(&options.MaxPendingBytes, "max-pending-bytes", mirror.DefaultMaxPendingBytes, "bound on the entries and values that no consistent verdict covers")
	set.BoolVar(&options.OmitsHistory, "without-history", false, "keep no entries for 'tallyrod history', so that the mirror does not grow with each write")
	command.PreRunE = func(_ *cobra.Command, _ []string) error {
		if options.RetainedEntries == 0 || options.MaxPendingBytes <= 0 {
			return newUsageError("--retained-entries is %d and --max-pending-bytes is %d; expected positive numbers", options.RetainedEntries, options.MaxPendingBytes)
		}
		options.Logger = slog.New(slog.NewTextHandler(node.GetLogOutput(), nil))
		return nil
	}
	return options
}

// openStoppedMirror needs no network.
func openStoppedMirror(path string) (*mirror.Mirror, error) {
	descriptor, err := mirror.ReadDescriptor(path)
	if err != nil {
		return nil, markUsageError(err)
	}
	return mirror.Open(mirror.Options{Path: path}, descriptor)
}
