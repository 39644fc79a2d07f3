package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// GenesisComparison is what the validators that have answered report about their genesis files.
type GenesisComparison struct {
	MatchCount int
	// Mismatches each name a validator and wrap a *protocol.GenesisMismatchError.
	Mismatches   []error
	witnessCount int
}

// Err blames the local genesis file if more than a third of the validators, and most of those that answered, have another one.
func (g GenesisComparison) Err() error {
	if len(g.Mismatches) < g.witnessCount || len(g.Mismatches) <= g.MatchCount {
		return nil
	}
	return fmt.Errorf("%d validators use another genesis file, such as %w", len(g.Mismatches), g.Mismatches[0])
}

// CompareGenesis asks every validator for its ledger ID. It returns early once a majority agrees or differs.
func (c *Client) CompareGenesis(ctx context.Context) GenesisComparison {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := queryAllValidators(ctx, c, func(ctx context.Context, validator int) (ledgerID protocol.Hash, err error) {
		err = c.callWire(ctx, validator, protocol.RouteLedgerID, new(wire.Empty), &ledgerID)
		return ledgerID, err
	})
	comparison, localID := GenesisComparison{witnessCount: c.genesis.GetValidatorWitnessCount()}, c.genesis.ID()
	for range c.validators {
		switch next := <-answers; {
		case next.err != nil:
		case next.value == localID:
			comparison.MatchCount++
		default:
			comparison.Mismatches = append(comparison.Mismatches,
				fmt.Errorf("validator %s: %w", c.genesis.Validators[next.validator].URL, protocol.CheckLedgerID(localID, next.value)))
		}
		if 2*max(comparison.MatchCount, len(comparison.Mismatches)) > len(c.validators) {
			break
		}
	}
	return comparison
}

// explainFailure replaces err by a genesis mismatch, under which every proof and transaction is invalid.
func (c *Client) explainFailure(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil || protocol.HasCode(err, protocol.CodeUnavailable) || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return cmp.Or(c.CompareGenesis(ctx).Err(), err)
}

// IsGenesisMismatch reports whether err wraps a *protocol.GenesisMismatchError.
func IsGenesisMismatch(err error) bool {
	_, isMismatch := errors.AsType[*protocol.GenesisMismatchError](err)
	return isMismatch
}
