package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/ledgerfault"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupDeployment, newValidatorCommand) }

func newValidatorCommand() *cobra.Command {
	return newNodeCommand(deployment.RoleValidator, "Run a validator of the ledger", func(ctx context.Context, config ledger.Config) error {
		if config.ControlKey.IsZero() {
			return ledger.Run(ctx, config, newContract)
		}
		return ledger.RunWrapped(ctx, config, newContract, ledgerfault.WrapValidator)
	})
}

func newContract(genesis *protocol.Genesis, cache *protocol.SignatureCache) api.Application {
	return contract.New(genesis, cache)
}
