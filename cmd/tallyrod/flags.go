package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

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

// loadClientConfig reads the file that --config names. If it is absent, the error says how to get one.
func loadClientConfig(path string) (*client.Config, error) {
	config, err := client.LoadConfig(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w\nPass --config FILE; 'tallyrod devnet' writes tallyrod-devnet/client.yaml once its nodes are ready", err)
	}
	return config, err
}
