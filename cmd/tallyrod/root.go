package main

import (
	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/platform/node"
)

// Sections of the root command's help.
const (
	groupClient     = "client"
	groupAudit      = "audit"
	groupDeployment = "deployment"
	groupTesting    = "testing"
)

type commandRegistration struct {
	group      string
	newCommand func() *cobra.Command
}

var commandRegistrations []commandRegistration

// registerCommand adds a top-level command to a section of the help. The
// command must use RunE, and must leave PersistentPreRunE to the root.
func registerCommand(group string, newCommand func() *cobra.Command) {
	commandRegistrations = append(commandRegistrations, commandRegistration{group, newCommand})
}

// newRootCommand builds the command tree. It calls onStart once the arguments
// and flags have been accepted, so that any earlier error is a usage error.
func newRootCommand(onStart func()) *cobra.Command {
	root := &cobra.Command{
		Use:   "tallyrod",
		Short: "Audit untrusted storage on a shared ledger",
		Long: `Tallyrod audits an untrusted storage provider on a shared ledger, so that no
client has to stay online. Start with 'tallyrod demo'.

Results go to standard output, progress and logs to standard error.
Exit codes: 0 success, 1 failure, 2 usage or configuration error.`,
		Version:       node.GetBuildVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := command.ValidateRequiredFlags(); err != nil {
				return err
			}
			if err := command.ValidateFlagGroups(); err != nil {
				return err
			}
			onStart()
			return nil
		},
	}
	root.PersistentFlags().Bool(jsonFlagName, false, "print results as JSON, one object per line")
	root.AddGroup(
		&cobra.Group{ID: groupClient, Title: "Read and write:"},
		&cobra.Group{ID: groupAudit, Title: "Audit:"},
		&cobra.Group{ID: groupDeployment, Title: "Deploy:"},
		&cobra.Group{ID: groupTesting, Title: "Try and test:"},
	)
	for _, registration := range commandRegistrations {
		command := registration.newCommand()
		command.GroupID = registration.group
		root.AddCommand(command)
	}
	return root
}

// newParentCommand returns a command that only holds subcommands. A missing or
// unknown subcommand is a usage error.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return newUsageError("a subcommand is required\n\n%s", command.UsageString())
		},
	}
	command.AddCommand(subcommands...)
	return command
}
