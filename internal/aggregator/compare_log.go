package aggregator

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// compareLog handles api.RouteCompareLog, with which a restarted server finds and loads the entries that it lacks.
func (a *aggregator) compareLog(ctx context.Context, request *api.CompareRequest) (wire.Message, error) {
	if request.WithPage {
		a.log.follower.FencePages(request.Size, a.isServerKey(inbound.GetRegisteredKey(ctx)))
	}
	queuedSize, audited, stored := a.log.follower.GetQueuedSize(), a.status.Load(), a.log.Store.GetStatus()
	response := &api.LogComparison{IsRecovered: audited.IsRecovered, FirstIndex: stored.FirstIndex, Size: stored.Head.Size, View: stored.Checkpoint}
	if audited.LargestView.Size > response.View.Size {
		response.View = audited.LargestView
	}
	if prefix, err := a.log.HeadAt(min(request.Size, response.Size)); err == nil && prefix.Size > 0 {
		response.Prefix = prefix
	}
	// Restored voters that served before the replay of these pages would sequence other entries at their indexes.
	if queuedSize > request.Size {
		response.Size = max(response.Size, queuedSize)
	}
	if !request.WithPage || request.Size >= stored.Head.Size {
		return response, nil
	}
	// The second page has a certificate in place of a large value that this node lacks.
	for _, entries := range []protocol.EntriesRequest{{Start: request.Size, WithValues: true}, {Start: request.Size, WithInlineValues: true}} {
		if page, err := a.log.AnswerPage(&api.PageRequest{EntriesRequest: entries, AcceptsProposal: true}, protocol.Checkpoint{}, protocol.Proposal{}); err == nil {
			response.Page = page
			break
		}
	}
	return response, nil
}
