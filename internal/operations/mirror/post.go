package mirror

import (
	"context"
	"log/slog"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

const submitTimeout = 2 * time.Second

// Post submits the owner's transaction to log at every tip that lacks it, and
// returns the first final state that isApplied accepts. It outlasts forks and outages.
func (r *Remote) Post(ctx context.Context, ownerKey *protocol.PrivateKey, log protocol.Hash, isApplied func(*contract.State) bool,
	build func(*LedgerView) protocol.Transaction,
) (*contract.State, error) {
	reconciler := poster.NewReconciler(r.Genesis.ID(), log, ownerKey)
	view, err := r.WaitUntil(ctx, func(view *LedgerView) bool {
		var missing []protocol.Transaction
		if !isApplied(view.Tip) {
			missing = append(missing, build(view))
		}
		for _, transaction := range reconciler.Reconcile(view.TipHeight, view.FinalHeight, missing) {
			submitCtx, cancel := context.WithTimeout(ctx, submitTimeout)
			if err := r.Ledger.Submit(submitCtx, transaction); err != nil {
				slog.Warn("the ledger did not accept the transaction; retrying", "error", err)
			}
			cancel()
		}
		return isApplied(view.Final)
	})
	if err != nil {
		return nil, err
	}
	return view.Final, nil
}
