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
)

// receiptRequests budgets uploads and remembers the views of each attestation that may have one.
type receiptRequests struct {
	views                         *lru.Cache[protocol.Hash, []protocol.Checkpoint]
	unknownBudget, conflictBudget *rate.Limiter
}

func newReceiptRequests() *receiptRequests {
	views, _ := lru.New[protocol.Hash, []protocol.Checkpoint](maxReceiptRequests) // It fails only for a size below 1.
	return &receiptRequests{views, rate.NewLimiter(uploadRate, uploadBurst), rate.NewLimiter(uploadRate, uploadBurst)}
}

// addRequest reports whether the budget allows an upload for submitted.
func (r *receiptRequests) addRequest(submitted *submission) bool {
	budget := r.unknownBudget
	if slices.Contains(submitted.statuses, protocol.ViewConflicting) {
		budget = r.conflictBudget
	}
	if !r.views.Contains(submitted.hash) && !budget.Allow() {
		return false
	}
	var views []protocol.Checkpoint
	for index, status := range submitted.statuses {
		if status != protocol.ViewConfirmed {
			views = append(views, submitted.attestation.Views[index])
		}
	}
	r.views.Add(submitted.hash, views)
	return true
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
