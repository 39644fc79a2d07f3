package aggregator

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxReceiptRequests = 4096
	maxUploadBytes     = 1 << 20
	// Uploads per second and per burst. Conflicts have their own budget, so
	// that a stalled replay, which makes every view unknown, cannot use it up.
	uploadRate, uploadBurst = 50, 512
	// While the replay lags, only the first attestation of each view gets a request. A victim's view is on
	// no other client, whereas thousands share each honest one. The rate exceeds that of the default tick.
	firstViewUploadRate, firstViewUploadBurst = 200, 2048
	maxSeenViews                              = 1 << 15
)

// receiptRequests budgets uploads and remembers the views of each attestation that may have one.
type receiptRequests struct {
	views                                          *lru.Cache[protocol.Hash, []protocol.Checkpoint]
	seenViews                                      *lru.Cache[protocol.TreeHead, struct{}]
	unknownBudget, conflictBudget, firstViewBudget *rate.Limiter
}

func newReceiptRequests() *receiptRequests {
	views, _ := lru.New[protocol.Hash, []protocol.Checkpoint](maxReceiptRequests) // It fails only for a size below 1.
	seenViews, _ := lru.New[protocol.TreeHead, struct{}](maxSeenViews)
	return &receiptRequests{
		views: views, seenViews: seenViews, firstViewBudget: rate.NewLimiter(firstViewUploadRate, firstViewUploadBurst),
		unknownBudget: rate.NewLimiter(uploadRate, uploadBurst), conflictBudget: rate.NewLimiter(uploadRate, uploadBurst),
	}
}

// addRequest reports whether the budget allows an upload for submitted. isLagging is that of the replay.
func (r *receiptRequests) addRequest(submitted *submission, isLagging bool) bool {
	var views []protocol.Checkpoint
	hasNewView := false
	for index, status := range submitted.statuses {
		if view := submitted.attestation.Views[index]; status != protocol.ViewMatched {
			wasSeen, _ := r.seenViews.ContainsOrAdd(view.TreeHead, struct{}{})
			views, hasNewView = append(views, view), hasNewView || !wasSeen
		}
	}
	var isAllowed bool
	switch {
	case r.views.Contains(submitted.hash):
		isAllowed = true
	case slices.Contains(submitted.statuses, protocol.ViewConflicting):
		isAllowed = r.conflictBudget.Allow()
	case isLagging:
		isAllowed = hasNewView && r.firstViewBudget.Allow()
	default:
		isAllowed = r.unknownBudget.Allow()
	}
	if isAllowed {
		r.views.Add(submitted.hash, views)
	}
	return isAllowed
}

func (i *intake) handleReceipts(_ context.Context, upload *protocol.ReceiptUpload) (wire.Message, error) {
	views, _ := i.receiptRequests.views.Peek(upload.AttestationHash)
	if !i.receiptRequests.views.Remove(upload.AttestationHash) {
		return nil, protocol.Errorf(protocol.CodeNotFound, "no upload is requested for attestation %s", upload.AttestationHash)
	}
	receipts := &audit.Receipts{ReceiptUpload: *upload, Views: views}
	if err := receipts.Verify(i.identity); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	if !i.step(func(core *audit.Core) { core.AddReceipts(receipts) }) {
		return nil, errStopped
	}
	return emptyMessage, nil
}
