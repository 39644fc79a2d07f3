// Package logconfig finds the log that a server or an aggregator is configured for.
package logconfig

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
)

// WaitForGeneration returns the latest configuration of the log of a
// generation, once the genesis file or a final block has one.
func WaitForGeneration(ctx context.Context, self *node.Node, ledger *rpc.Client, generation uint64) (found *protocol.LogConfiguration, err error) {
	if generation == self.Genesis.Log.Descriptor.Generation {
		return &self.Genesis.Log, nil
	}
	self.Logger.Info("waiting for the log's configuration in a final block", "generation", generation)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	followErr := ledger.FollowStates(ctx, func(update rpc.Update) {
		if state, decodeErr := contract.DecodeState(update.Final.State); decodeErr != nil {
			err = fmt.Errorf("contract state at height %d: %w", update.Final.Header.Height, decodeErr)
			cancel()
		} else if log := state.FindGeneration(generation); log != nil {
			found = log.LatestConfiguration()
			cancel()
		}
	})
	if found == nil {
		return nil, cmp.Or(err, followErr)
	}
	return found, nil
}
