package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

func init() { registerCommand(groupAudit, newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [KEY [--version N]]",
		Short: "Show the state of the audit, or of one write",
		Long: `Without KEY, show the state of the audit, every problem of the nodes, whoever
delays the next verdict, and whether a voting server can be restarted.

With KEY, show whether the write of version N (default: the current version) is
pending, receipted, saved or dropped. Exit with code 1 if there is no such write.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addSessionFlags(command)
	version := command.Flags().Uint64("version", 0, "version `number` of the write")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		hasVersion := command.Flags().Changed("version")
		switch {
		case len(arguments) == 1:
			flags.isInspection = true // the answer matters most after a conviction
			return showWriteStatus(command, flags, arguments[0], *version, hasVersion)
		case hasVersion:
			return newUsageError("--version needs a KEY")
		}
		return showAuditStatus(command, flags)
	}
	return command
}

func showWriteStatus(command *cobra.Command, flags *sessionFlags, key string, version uint64, hasVersion bool) error {
	config, err := flags.loadConfig()
	if err != nil {
		return err
	}
	var status client.WriteStatus
	readStatus := func(ctx context.Context, c *client.Client) (err error) {
		if !hasVersion {
			item, err := c.Get(ctx, key)
			if err != nil {
				return err
			}
			version = max(item.Version, 1)
		}
		status, err = c.GetWriteStatus(ctx, key, version)
		for _, own := range listUnreceipted(c, key) {
			if own.Version == version && own.OperationID != status.OperationID {
				printProgress(command, "this state directory has another write of %s", describeWrite(own))
			}
		}
		return err
	}
	err = flags.runSession(command, func(ctx context.Context, c *client.Client) error {
		if config.Confirmation != "" || flags.continueAfterViolation || c.GetViolation() != "" {
			return readStatus(ctx, c)
		}
		// The client of an inspection has a weaker default policy, which is needed only after a violation.
		if err := readStatus(client.WithConfirmation(ctx, client.DefaultConfirmation), c); err == nil || c.GetViolation() == "" {
			return err
		}
		return readStatus(ctx, c)
	})
	if err != nil {
		return err
	} else if status.Version != version {
		return fmt.Errorf("%w: key %q has no version %d, because the forced deletion of version %d has skipped it", client.ErrNotFound, key, version, status.Version)
	}
	return printWriteStatus(command, status)
}
