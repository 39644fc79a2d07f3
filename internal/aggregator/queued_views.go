package aggregator

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const queuedViewsInterval = time.Second

// pollQueuedViews adopts the views of the direct attestations that a validator has received, so that a full direct lane keeps none from the audit.
func (a *aggregator) pollQueuedViews(validator int) {
	request := api.QueuedViewsRequest{Log: a.identity.ID}
	for a.sleep(queuedViewsInterval) {
		if view := a.ledgerView.Load(); view == nil || view.final.ConvictionCount > 0 || a.log.isDiskFull.Load() {
			continue
		}
		page, err := a.ledger.GetQueuedViews(a.ctx, validator, &request)
		if err != nil {
			continue
		}
		// Only a faulty validator lists a view that the server did not sign.
		var views []protocol.Checkpoint
		err = a.log.RetryWithHashes(a.ctx, func() (err error) {
			views, err = audit.ListUnmatchedViews(a.log, a.identity, page.Views)
			return err
		})
		// A view that stays archived waits for its block, so that it delays no later one.
		if err == nil || audit.IsArchived(err) {
			if request.Cursor = page.NextCursor; len(views) > 0 {
				a.step(func(core *audit.Core) { core.ReceiveGossip(&audit.Gossip{Views: views}) })
			}
		}
	}
}
