package aggregator

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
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
		if views, err := audit.ListUnmatchedViews(a.log, a.identity, page.Views); err == nil {
			if request.Cursor = page.NextCursor; len(views) > 0 {
				a.step(func(core *audit.Core) { core.ReceiveGossip(&audit.Gossip{Views: views}) })
			}
		}
	}
}
