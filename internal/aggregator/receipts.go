package aggregator

import (
	"context"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxAttestedViews = 4096
	maxUploadCalls   = 512
	// maxUploadsPerStep bounds the time for which receipts keep cosigning from the core.
	maxUploadsPerStep = 64
	// Beyond maxWaitingUploads for the core, receipts that contradict nothing are not kept. So they cannot fill the slots of uploads, or delay one that convicts.
	maxWaitingUploads = 4 * maxUploadsPerStep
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
	if err := a.checkReceipts(receipts); err != nil || len(receipts.Observations) == 0 {
		return err
	}
	return a.receiptQueue.runInSharedStep(a, func(core *audit.Core) error { return add(core, receipts) })
}

// checkReceipts verifies the receipts that the log does not contain, and compares them with it. It needs no step of the core.
func (a *aggregator) checkReceipts(receipts *audit.Receipts) error {
	if err := receipts.RemoveMatched(a.log); err != nil || len(receipts.Observations) == 0 {
		return err
	}
	if err := receipts.Verify(a.identity); err != nil {
		return protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	// This also locates the old writes that the core will compare.
	convicts, err := receipts.CompareWithLog(a.newUploadLog())
	if err == nil && !convicts && (!a.status.Load().HasReceiptBudget || a.receiptQueue.countWaiting() >= maxWaitingUploads) {
		return audit.ErrReceiptBudget
	}
	return err
}

// receiptQueue gives the core the uploads that have arrived during the previous step, in one step.
// A step for each would pass the core's lock through every waiting goroutine, behind all other runnable ones.
type receiptQueue struct {
	mutex     sync.Mutex
	waiting   []*queuedUpload
	isRunning bool
}

type queuedUpload struct {
	add  func(*audit.Core) error
	err  error
	done chan struct{}
}

func (q *receiptQueue) runInSharedStep(a *aggregator, add func(*audit.Core) error) error {
	upload := &queuedUpload{add: add, done: make(chan struct{})}
	q.mutex.Lock()
	if q.waiting = append(q.waiting, upload); !q.isRunning {
		q.isRunning = true
		go q.runSteps(a)
	}
	q.mutex.Unlock()
	<-upload.done
	return upload.err
}

func (q *receiptQueue) countWaiting() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiting)
}

func (q *receiptQueue) runSteps(a *aggregator) {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		isDurable := a.step(func(core *audit.Core) {
			for _, upload := range batch {
				upload.err = upload.add(core)
			}
		})
		for _, upload := range batch {
			if !isDurable {
				upload.err = errStopped
			}
			close(upload.done)
		}
	}
}

func (q *receiptQueue) takeBatch() (batch []*queuedUpload) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.waiting), maxUploadsPerStep)
	batch, q.waiting, q.isRunning = q.waiting[:count], slices.Clone(q.waiting[count:]), count > 0
	return batch
}
