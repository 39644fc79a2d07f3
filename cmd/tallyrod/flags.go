package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/webserver"
	"github.com/tallyrod/tallyrod/protocol"
)

// clientFlags holds the flags that every client command takes.
type clientFlags struct {
	configPath     string
	stateDirectory string // empty selects the default of the configuration
	confirmation   client.ConfirmationPolicy
	fallback       client.Fallback
}

// addClientFlags adds --config, --state-directory and --confirmation to command and to its
// subcommands.
func addClientFlags(command *cobra.Command) *clientFlags {
	var flags clientFlags
	addConfigFlag(command, &flags.configPath)
	command.PersistentFlags().StringVar(&flags.stateDirectory, "state-directory", "",
		"`directory` that keeps this client's state between runs (default: "+defaultStateDirectoryName+" beside the configuration file)")
	flags.addConfirmationFlag(command)
	return &flags
}

func (f *clientFlags) addConfirmationFlag(command *cobra.Command) {
	command.PersistentFlags().StringVar((*string)(&f.confirmation), "confirmation", "",
		"`policy` for the aggregators' confirmation of each response: require, wait or background (default: the configuration's, or "+string(client.DefaultConfirmation)+")")
}

func (f *clientFlags) addFallbackFlag(command *cobra.Command) {
	command.Flags().StringVar((*string)(&f.fallback), "fallback", "",
		"`source` of reads while the provider is silent, unconfirmed or convicted: aggregators or none (default: the configuration's, or none)")
}

// loadConfig reads --config and applies --confirmation and --fallback.
func (f *clientFlags) loadConfig() (*client.Config, error) {
	config, err := loadClientConfig(f.configPath)
	if err != nil {
		return nil, err
	}
	config.Confirmation, config.Fallback = cmp.Or(f.confirmation, config.Confirmation), cmp.Or(f.fallback, config.Fallback)
	return config, cmp.Or(config.Confirmation.Validate(), config.Fallback.Validate())
}

// getStateDirectory returns --state-directory, or else defaultName beside the configuration file.
func (f *clientFlags) getStateDirectory(defaultName string) string {
	return cmp.Or(f.stateDirectory, filepath.Join(filepath.Dir(f.configPath), defaultName))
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

// addListenFlags adds --listen and the TLS flags to command.
func addListenFlags(command *cobra.Command, defaultAddress string) *webserver.Options {
	options, set := new(webserver.Options), command.Flags()
	set.StringVar(&options.Address, "listen", defaultAddress, "`host:port` to serve; without TLS it must be loopback, and port 0 selects a free port")
	set.StringVar(&options.CertificateFile, "tls-certificate", "", "PEM `file` of the TLS certificate chain")
	set.StringVar(&options.KeyFile, "tls-key", "", "PEM `file` of the TLS private key")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return options
}

// loadGenesis reads genesisPath or, if that is empty, the genesis file of the client configuration at configPath.
func loadGenesis(configPath, genesisPath string) (*protocol.Genesis, error) {
	if genesisPath != "" {
		return deployment.LoadGenesis(genesisPath)
	}
	config, err := loadClientConfig(configPath)
	if err != nil {
		return nil, err
	}
	genesis, err := config.LoadGenesis()
	if err != nil {
		return nil, err
	}
	return genesis.OverrideValidators(config.EndpointOverrides), nil
}

// Values of the flags that decide on records which may be a thief's.
const (
	actionKeep   = "keep"
	actionDelete = "delete"
)

// checkKeepOrDelete also accepts the empty action of an absent flag.
func checkKeepOrDelete(flagName, action string) error {
	if action != "" && action != actionKeep && action != actionDelete {
		return newUsageError("%s is %q; expected %s or %s", flagName, action, actionKeep, actionDelete)
	}
	return nil
}
