package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupDeployment, newValidatorCommand) }

func newValidatorCommand() *cobra.Command {
	return newNodeCommand(deployment.RoleValidator, "Run a validator of the ledger", func(ctx context.Context, config ledger.Config) error {
		return ledger.Run(ctx, config, func(genesis *protocol.Genesis, cache *protocol.SignatureCache) api.Application {
			return contract.New(genesis, cache)
		})
	})
}
