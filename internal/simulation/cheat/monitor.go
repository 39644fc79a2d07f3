package cheat

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// retainedBlocks is for how many heights the monitor keeps transactions.
const retainedBlocks = 1024

// monitor follows the ledger: the tip, the transactions of every branch, and the final verdicts and convictions.
type monitor struct {
	ledger *rpc.Client
	logID  protocol.Hash
	view   wait.Value[ledgerView]
}

// ledgerView is an immutable snapshot of what the monitor has seen.
type ledgerView struct {
	height uint64
	// audit is the contract's state at the tip, or nil before the first block is seen.
	audit        *contract.LogState
	transactions []seenTransaction
	verdicts     []protocol.Verdict
	convictions  []finalConviction
	// verdictTimes[epoch] is when verdicts[epoch] was seen to be final.
	verdictTimes []time.Time
}

// seenTransaction is a transaction in a block of any branch.
type seenTransaction struct {
	*protocol.Transaction
	height    uint64
	blockHash protocol.Hash
}

type finalConviction struct {
	*protocol.Conviction
	finalTime time.Time
}

// followLedger updates the view until ctx ends.
func (m *monitor) followLedger(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.ledger.Follow(ctx, m.addUpdate) })
	group.Go(func() error { return m.ledger.FollowRecords(ctx, 0, m.addRecord) })
	return group.Wait()
}

func (m *monitor) addUpdate(update rpc.Update) {
	m.view.Update(func(view *ledgerView) {
		if state, err := contract.DecodeState(update.Tip.State); err == nil {
			view.height, view.audit = update.Tip.Header.Height, state.FindLog(m.logID)
		}
		for len(view.transactions) > 0 && view.transactions[0].height+retainedBlocks < view.height {
			view.transactions = view.transactions[1:]
		}
		for _, block := range update.Blocks {
			for _, encoded := range block.Transactions {
				if transaction := new(protocol.Transaction); wire.Decode(encoded, transaction) == nil {
					view.transactions = append(view.transactions, seenTransaction{transaction, block.Header.Height, block.Header.Hash()})
				}
			}
		}
	})
}

func (m *monitor) addRecord(final api.Record) error {
	var record protocol.Record
	if err := wire.Decode(final.Data, &record); err != nil || record.Log != m.logID {
		return err
	}
	m.view.Update(func(view *ledgerView) {
		switch {
		case record.Verdict != nil:
			view.verdicts, view.verdictTimes = append(view.verdicts, *record.Verdict), append(view.verdictTimes, time.Now())
		case record.Conviction != nil:
			view.convictions = append(view.convictions, finalConviction{record.Conviction, time.Now()})
		}
	})
	return nil
}

// waitUntil returns the first view with a tip that isDone accepts. isDone is
// called after every change, may block, and holds no lock.
func (m *monitor) waitUntil(ctx context.Context, isDone func(ledgerView) bool) (ledgerView, error) {
	return m.view.Until(ctx, func(view ledgerView) bool { return view.audit != nil && isDone(view) })
}

// getView returns the current view, waiting for the first tip if necessary.
func (m *monitor) getView(ctx context.Context) (ledgerView, error) {
	return m.waitUntil(ctx, func(ledgerView) bool { return true })
}

// runAtEachHeight calls step once for each new tip height, until it returns true or ctx ends.
func (m *monitor) runAtEachHeight(ctx context.Context, step func(ledgerView) (isDone bool)) error {
	var previousHeight uint64
	_, err := m.waitUntil(ctx, func(view ledgerView) bool {
		isNew := view.height != previousHeight
		previousHeight = view.height
		return isNew && step(view)
	})
	return err
}

// findTransaction returns the first seen transaction that matches, or nil.
func (v ledgerView) findTransaction(matches func(*protocol.Transaction) bool) *seenTransaction {
	index := slices.IndexFunc(v.transactions, func(seen seenTransaction) bool { return matches(seen.Transaction) })
	if index < 0 {
		return nil
	}
	return &v.transactions[index]
}

func (v ledgerView) hasVerdict(epoch uint64) bool { return epoch < uint64(len(v.verdicts)) }

// listEvidenceCheckpoints returns the checkpoints that evidence rests on.
func listEvidenceCheckpoints(evidence *protocol.Evidence) []protocol.Checkpoint {
	switch {
	case evidence.Equivocation != nil:
		return []protocol.Checkpoint{evidence.Equivocation.Smaller, evidence.Equivocation.Larger}
	case evidence.StaleRead != nil:
		return []protocol.Checkpoint{evidence.StaleRead.Served.Checkpoint, evidence.StaleRead.Current.Checkpoint}
	case evidence.Rollback != nil:
		return []protocol.Checkpoint{evidence.Rollback.View, evidence.Rollback.Answer.Checkpoint}
	}
	return []protocol.Checkpoint{evidence.InvalidEntry.Checkpoint}
}

// listTransactionCheckpoints returns the checkpoints that transaction shows to the ledger.
func listTransactionCheckpoints(transaction *protocol.Transaction) []protocol.Checkpoint {
	switch {
	case transaction.Evidence != nil:
		return listEvidenceCheckpoints(transaction.Evidence)
	case transaction.Commitment != nil:
		return []protocol.Checkpoint{transaction.Commitment.Checkpoint}
	case transaction.DirectAttestation != nil:
		return transaction.DirectAttestation.Views
	case transaction.Bundle != nil && transaction.Bundle.Unknown != nil:
		return []protocol.Checkpoint{*transaction.Bundle.Unknown}
	}
	return nil
}
