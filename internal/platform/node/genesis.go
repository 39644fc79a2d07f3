package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	minGenesisCheckDelay = 100 * time.Millisecond
	maxGenesisCheckDelay = 5 * time.Second
)

var errGenesisUnchecked = errors.New("starting: comparing the genesis file with the validators'")

func (n *Node) registerLedgerIDRoute() {
	ledgerID := n.Genesis.ID()
	n.PublicServer.Handle(protocol.RouteLedgerID, 1, func(call *inbound.Call) { call.Respond(ledgerID[:]) })
}

// checkGenesis compares the genesis file with the validators' until a majority has the same one. The node
// is not ready before the first comparison has ended, but unreachable validators do not keep it from serving.
func (n *Node) checkGenesis(ctx context.Context) error {
	ledger, err := rpc.NewClient(n.Genesis, rpc.Options{Dial: n.Dial})
	if err != nil {
		return err
	}
	for delay := minGenesisCheckDelay; ; delay = min(2*delay, maxGenesisCheckDelay) {
		comparison := ledger.CompareGenesis(ctx)
		if err := comparison.Err(); err != nil {
			return ConfigError{fmt.Errorf("genesis_file %s: %w. With the corrected file, move data_directory %s away: it belongs to the other ledger",
				n.Config.GenesisFile, err, n.Config.DataDirectory)}
		}
		n.isGenesisChecked.Store(true)
		for _, mismatch := range comparison.Mismatches {
			n.Logger.Error("a validator uses another genesis file", "error", mismatch)
		}
		if 2*comparison.MatchCount > len(n.Genesis.Validators) || wait.Sleep(ctx, delay) != nil {
			return nil
		}
	}
}
