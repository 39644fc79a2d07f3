package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// connectNoticeDelay is how long runWithRemote waits without a progress message.
	connectNoticeDelay = 2 * time.Second
	latestStateTimeout = 30 * time.Second
)

// runWithRemote calls use once the validators of the configuration at configPath have answered,
// and its final state is as recent as that of any of them.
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
	if err == nil {
		defer remote.Close()
		err = waitForLatestState(command.Context(), remote)
	}
	if notice.Stop(); err != nil {
		return err
	}
	defer startLedgerNotices(command, genesis.Ledger, remote.Ledger.GetFinalHeader)()
	return use(config, remote)
}

// waitForLatestState is needed because the first state of remote is the one that the
// fastest validators have in common, which is that of the one that lags most.
func waitForLatestState(ctx context.Context, remote *mirror.Remote) error {
	latest, err := remote.Ledger.GetFinalHeader(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, latestStateTimeout,
		fmt.Errorf("block %d is final, but too few of the validators that answer have reached it within %s", latest.Height, latestStateTimeout))
	defer cancel()
	_, err = remote.WaitUntil(ctx, func(view *mirror.LedgerView) bool { return view.FinalHeight >= latest.Height })
	return err
}

// loadOwnerKey accepts the online key or a root key of the ledger's owner policy.
func loadOwnerKey(config *client.Config, remote *mirror.Remote) (*protocol.PrivateKey, error) {
	key, err := config.LoadKey()
	if policy := remote.GetFinalState().LatestLog().GetOwnerPolicy(); err == nil && (key == nil || !policy.HasKey(key.Public())) {
		err = fmt.Errorf("key_file %q is not the directory owner's key %s", config.KeyFile, policy.OnlineKey)
	}
	return key, markUsageError(err)
}
