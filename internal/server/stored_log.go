package server

import (
	"context"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// A replica that cannot serve clients may hold the only copy of the directory. It signs nothing, but gives its data to a migration
// or an export under the checkpoints on the ledger, against which the caller verifies it (journal/bug-restarted-servers-keep-their-data.md).

// storedLog is what the replica's log has of the heads on the ledger.
type storedLog struct {
	// committed is the largest checkpoint of a commitment at the tip, or zero.
	committed protocol.Checkpoint
	// savedSize is that of the latest final saved head. The store keeps the state at that size.
	savedSize uint64
}

// updateStoredLog takes each update of the ledger.
func (r *replica) updateStoredLog(view *ledgerView) {
	next := storedLog{savedSize: r.storedLog.Load().savedSize}
	if saved := view.final.Progress.Saved; r.checkHead(saved) == nil {
		next.savedSize = saved.Size
	}
	for _, commitment := range slices.Backward(view.tip.Commitments) {
		if r.checkHead(commitment.TreeHead) == nil {
			next.committed = commitment.Checkpoint
			break
		}
	}
	r.storedLog.Store(next)
}

func (r *replica) getSavedSize() uint64 { return r.storedLog.Load().savedSize }

// getProvingCheckpoint returns the checkpoint under which the replica answers for its log, or zero.
func (r *replica) getProvingCheckpoint() protocol.Checkpoint {
	if checkpoint := r.confirmer.getCheckpoint(); checkpoint.Size > 0 {
		return checkpoint
	}
	return r.storedLog.Load().committed
}

func (r *replica) getProvingSize() uint64 { return r.getProvingCheckpoint().Size }

// answerRecordsAt refuses a size below the saved one, whose records would cost a search through the history of each key.
func (r *replica) answerRecordsAt(ctx context.Context, request *protocol.RecordsAtRequest) (*protocol.RecordsResponse, error) {
	if savedSize := r.getSavedSize(); request.Size < savedSize || request.Size > r.getProvingSize() {
		return nil, protocol.Errorf(protocol.CodeNotFound, "size is %d; this replica lists the records from the saved size %d to size %d", request.Size, savedSize, r.getProvingSize())
	}
	return readPage(ctx, r, true, func() (*protocol.RecordsResponse, error) { return r.store.AnswerRecordsAt(request) })
}
