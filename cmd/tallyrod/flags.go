package main

import "github.com/spf13/cobra"

// clientFlags holds the flags that every client command takes.
type clientFlags struct {
	configPath     string
	stateDirectory string // empty selects the default of the configuration
}

// addClientFlags adds --config and --state-directory to command and to its
// subcommands.
func addClientFlags(command *cobra.Command) *clientFlags {
	var flags clientFlags
	command.PersistentFlags().StringVar(&flags.configPath, "config", "client.yaml", "client configuration `file`")
	command.PersistentFlags().StringVar(&flags.stateDirectory, "state-directory", "",
		"`directory` that keeps this client's state between runs (default: "+defaultStateDirectoryName+" beside the configuration file)")
	return &flags
}
