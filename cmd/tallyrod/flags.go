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
	addConfigFlag(command, &flags.configPath)
	command.PersistentFlags().StringVar(&flags.stateDirectory, "state-directory", "",
		"`directory` that keeps this client's state between runs (default: "+defaultStateDirectoryName+" beside the configuration file)")
	return &flags
}

func addConfigFlag(command *cobra.Command, path *string) {
	command.PersistentFlags().StringVar(path, "config", "client.yaml", "client configuration `file`")
}
