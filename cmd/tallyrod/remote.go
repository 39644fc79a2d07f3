package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/protocol"
)

// connectNoticeDelay is how long runWithRemote waits without a progress message.
const connectNoticeDelay = 2 * time.Second

// runWithRemote calls use once the validators of the configuration at configPath have answered.
func runWithRemote(command *cobra.Command, configPath string, use func(*client.Config, *mirror.Remote) error) error {
	config, err := loadClientConfig(configPath)
	if err != nil {
		return markUsageError(err)
	}
	genesis, err := config.LoadGenesis()
	if err != nil {
		return markUsageError(err)
	}
	notice := time.AfterFunc(connectNoticeDelay, func() {
		printProgress(command, "waiting for the validators listed in %s", config.GenesisFile)
	})
	remote, err := mirror.Connect(command.Context(), genesis, config.EndpointOverrides)
	notice.Stop()
	if err != nil {
		return err
	}
	defer remote.Close()
	return use(config, remote)
}

func loadOwnerKey(config *client.Config, genesis *protocol.Genesis) (*protocol.PrivateKey, error) {
	key, err := config.LoadKey()
	if owner := genesis.Log.Descriptor.Owner; err == nil && (key == nil || key.Public() != owner) {
		err = fmt.Errorf("key_file %q is not the directory owner's key %s", config.KeyFile, owner)
	}
	return key, markUsageError(err)
}
