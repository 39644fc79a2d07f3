package aggregator

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxAttestedViews = 4096
	maxUploadCalls   = 512
	// maxUploadBytes exceeds protocol.MaxUploadedReceipts of the largest observations, which have about 17 KiB.
	maxUploadBytes = 1152 << 10
)

// requestReceipts reports whether the acknowledgment of submitted asks for an upload.
func (i *intake) requestReceipts(submitted *submission) bool {
	views := audit.ListViewsNeedingReceipts(submitted.attestation.Views, submitted.statuses)
	if len(views) > 0 {
		i.attestedViews.Add(submitted.hash, views)
	}
	return len(views) > 0
}

func (i *intake) handleReceipts(_ context.Context, upload *protocol.ReceiptUpload) (wire.Message, error) {
	views, _ := i.attestedViews.Peek(upload.AttestationHash)
	return emptyMessage, i.addReceipts(&audit.Receipts{ReceiptUpload: *upload, Views: views}, (*audit.Core).AddReceipts)
}

// addReceipts verifies receipts and gives them to the core, unless that would drop or refuse them.
func (a *aggregator) addReceipts(receipts *audit.Receipts, add func(*audit.Core, *audit.Receipts) error) error {
	if err := receipts.RemoveMatched(a.log); err != nil || len(receipts.Observations) == 0 {
		return err
	}
	if err := receipts.Verify(a.identity); err != nil {
		return protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	// This also locates the old writes that the core will compare.
	convicts, err := receipts.CompareWithLog(a.newUploadLog())
	if err != nil {
		return err
	} else if !convicts && !a.status.Load().HasReceiptBudget {
		return audit.ErrReceiptBudget
	}
	a.receiptMutex.Lock()
	defer a.receiptMutex.Unlock()
	if !a.step(func(core *audit.Core) { err = add(core, receipts) }) {
		return errStopped
	}
	return err
}
