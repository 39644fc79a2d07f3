package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const routeFinalState = "/v4/server/final-state"

// FindAudit implements cluster.StateMachine. The ledger and the exporter are both asked for
// the final state, which carries its own proof, so an outage of the ledger does not skip the check.
func (r *replica) FindAudit(ctx context.Context, exporter *transport.Peer) *directory.Audit {
	progress, err := r.fetchProgress(ctx, exporter)
	for deadline := time.Now().Add(recovery.GracePeriod); err != nil && r.ledger.view.Load() == nil; {
		if time.Now().After(deadline) || wait.Sleep(ctx, sequencing.TimerInterval) != nil {
			r.node.Logger.Warn("no final state of the ledger is known; verifying the snapshot from the start of the log", "error", err)
			break
		}
	}
	if view := r.ledger.view.Load(); view != nil && (view.final.Progress.Convicted || view.final.Progress.Saved.Size > progress.Saved.Size) && !progress.Convicted {
		progress = view.final.Progress
	}
	if progress.Convicted {
		return nil // The saved log may be on another branch, and the owner needs the data.
	}
	return &directory.Audit{ConsistentSize: progress.ConsistentSize, Saved: progress.Saved}
}

// fetchProgress returns the log's progress in the final state that peer knows, after verifying that.
func (r *replica) fetchProgress(ctx context.Context, peer *transport.Peer) (protocol.Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, recovery.GracePeriod)
	defer cancel()
	var final api.FinalState
	if err := transport.CallWire(ctx, peer, routeFinalState, new(wire.Empty), &final); err != nil {
		return protocol.Progress{}, err
	}
	state, err := contract.DecodeState(final.State)
	if err := errors.Join(err, final.Verify(r.node.Genesis, nil)); err != nil {
		return protocol.Progress{}, err
	}
	if log := state.FindLog(r.log.ID); log != nil {
		return log.Progress, nil
	}
	return protocol.Progress{}, fmt.Errorf("the final state at height %d lacks log %s", final.Proof.Header.Height, r.log.ID)
}

func (l *ledgerFollower) getFinalState() (*api.FinalState, error) {
	if view := l.view.Load(); view != nil && view.provenFinal != nil {
		return view.provenFinal, nil
	}
	return nil, protocol.Errorf(protocol.CodeUnavailable, "this replica knows no final block of the ledger")
}

func (l *ledgerFollower) answerFinalState(context.Context, *wire.Empty) (wire.Message, error) {
	return l.getFinalState()
}

// answerServerState answers from memory only, so a site that is restored from a backup cannot vouch for itself.
func (r *replica) answerServerState(context.Context, *wire.Empty) (*api.ServerState, error) {
	final, err := r.ledger.getFinalState()
	if err != nil {
		return nil, err
	} else if r.getCheckpointSize() == 0 {
		return nil, errNoCheckpoint
	}
	return &api.ServerState{Final: *final, Checkpoint: r.confirmer.getCheckpoint()}, nil
}
