package cheat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// forkLeadTime is about how long a fork instruction takes to apply, apart from the wait for the next slot.
const forkLeadTime = 150 * time.Millisecond

// ForkHooks are the fields of the same names in ledgerfault.ForkOptions.
type ForkHooks struct {
	OnStart    func()
	StartLead  time.Duration
	IsComplete func(pendingTransactions [][]byte) bool
}

// runDuringFork starts the trials' actions just before the first losing block
// of a fork, which is at about height or as soon as possible, and confirms that the fork orphaned them.
func (i *Injector) runDuringFork(ctx context.Context, height uint64, trials []*trial) {
	leadBlocks := 1 + uint64(forkLeadTime/i.genesis.Ledger.BlockInterval())
	_, err := i.monitor.waitUntil(ctx, func(view ledgerView) bool { return view.height+leadBlocks >= height })
	var actions sync.WaitGroup
	if err == nil {
		hooks := ForkHooks{OnStart: func() {
			for _, t := range trials {
				actions.Go(func() { t.runAction(ctx) })
			}
		}}
		for _, t := range trials {
			hooks.StartLead = max(hooks.StartLead, t.cheat.ForkDelay)
		}
		// A transaction that is due at a height would never come while the fork is held.
		if height == 0 {
			hooks.IsComplete = func(pending [][]byte) bool {
				return !slices.ContainsFunc(trials, func(t *trial) bool { return t.awaitsExposure(ctx, pending) })
			}
		}
		err = i.options.InjectFork(ctx, protocol.MaxForkDepth, hooks)
	}
	var losingBlocks map[protocol.Hash]int
	if err == nil {
		losingBlocks, err = i.fetchLosingBlocks(ctx, 0)
	}
	actions.Wait()
	for _, t := range trials {
		if t.err = errors.Join(t.err, err); t.err == nil {
			t.forkErr = t.confirmOrphaned(ctx, losingBlocks)
		}
	}
}

// awaitsExposure reports whether the trial's first exposing transaction is yet to reach a block or pendingTransactions.
func (t *trial) awaitsExposure(ctx context.Context, pendingTransactions [][]byte) bool {
	if t.hasFailed.Load() || t.isExposing == nil {
		return false
	}
	view, err := t.monitor.getView(ctx)
	return err == nil && view.findTransaction(t.isExposing) == nil && !slices.ContainsFunc(pendingTransactions, func(encoded []byte) bool {
		transaction := new(protocol.Transaction)
		return wire.Decode(encoded, transaction) == nil && t.isExposing(transaction)
	})
}

// fetchLosingBlocks returns the position from 1 in its side branch of each recent block
// that the first validator to answer, from firstValidator on, reports as orphaned.
func (i *Injector) fetchLosingBlocks(ctx context.Context, firstValidator int) (map[protocol.Hash]int, error) {
	positions := map[protocol.Hash]int{}
	err := retry(ctx, func(attemptIndex int) error {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		status, err := i.ledger.GetStatus(attemptCtx, (firstValidator+attemptIndex)%len(i.genesis.Validators), api.StatusRequest{})
		if err != nil {
			return err
		}
		if status.Recovering {
			return fmt.Errorf("validator %d is recovering", status.Validator)
		}
		for _, block := range status.Blocks {
			if !block.Canonical {
				positions[block.Hash] = positions[block.Parent] + 1
			}
		}
		return nil
	})
	return positions, err
}

// confirmOrphaned checks that the first transaction that exposes the cheat is in one of losingBlocks.
func (t *trial) confirmOrphaned(ctx context.Context, losingBlocks map[protocol.Hash]int) error {
	if t.isExposing == nil {
		return nil
	}
	// A convicted log has no overdue reports.
	isExempt := func(view ledgerView) bool {
		return t.expectedOutcome == protocol.Unverified && view.audit.ConvictionCount > 0
	}
	// The monitor may lag behind the validator that reported losingBlocks.
	view, err := t.monitor.waitUntil(ctx, func(view ledgerView) bool {
		return isExempt(view) || view.findTransaction(t.isExposing) != nil
	})
	if err == nil && isExempt(view) {
		return nil
	}
	first := view.findTransaction(t.isExposing)
	if first == nil {
		return wrapCause("no transaction exposed the cheat", err)
	}
	if t.result.LosingBlock = losingBlocks[first.blockHash]; t.result.LosingBlock == 0 {
		return fmt.Errorf("the first exposing transaction is in block %d of the winning chain", first.height)
	}
	return nil
}
