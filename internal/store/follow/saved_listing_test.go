package follow

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// savedAuditor also reports the saved head.
type savedAuditor struct{ *holder }

func (a savedAuditor) GetProgress() Progress {
	progress := a.holder.GetProgress()
	progress.Saved = a.provider.saved.Load()
	return progress
}

func TestRebuiltHolderGetsTheSavedStateOfALogThatIsNeverSavedAgain(t *testing.T) {
	p := newProvider(t)
	p.appendBatch(p.makeWrite("key", 100))
	saved := p.records["key"]
	p.appendTicks(1000)
	peer := p.startHolder(p.answerRequest)
	peer.waitForCopy()
	p.saveLog()
	savedSize := p.store.Size()
	testutil.RequireNoError(t, peer.store.Prune(savedSize-1))
	p.appendBatch(p.makeWrite("key", 200))
	peer.waitForCopy()

	for range 2 { // The second holder's only source is the first.
		h := p.openHolder(crashdisk.New(), refuseRequest, peer.answerRequest)
		h.auditor = savedAuditor{h}
		h.startRun().waitForCopy()
		h.waitForRecordAt(savedSize, saved)
		peer = h
	}
}

func TestHolderWithoutValuesFetchesOneThatAnUnsavedWriteHasReplaced(t *testing.T) {
	p := newProvider(t)
	p.appendBatch(p.makeWrite("key", 100))
	saved := p.records["key"]
	p.appendTicks(1000)
	peer := p.startHolder(p.answerRequest)
	h := p.openHolder(crashdisk.New(), refuseRequest, peer.answerRequest)
	h.omitsValues.Store(true)
	peer.waitForCopy()
	h.startRun().waitForEntries()
	p.saveLog()
	savedSize := p.store.Size()
	testutil.RequireNoError(t, peer.store.Prune(savedSize-1))
	p.appendBatch(p.makeWrite("key", 200))
	h.waitForEntries()
	h.omitsValues.Store(false)
	h.waitForRecordAt(savedSize, saved)
}

// waitForRecordAt returns once expected, with its value, is the only record at log size size.
func (h *holder) waitForRecordAt(size uint64, expected protocol.WriteWithValue) {
	testutil.WaitUntil(h.provider.t, testTimeout, "the saved value", func() bool {
		page, err := h.store.AnswerRecordsAt(&protocol.RecordsAtRequest{Size: size, RecordsRequest: protocol.RecordsRequest{WithValues: true}})
		return err == nil && len(page.Records) == 1 && page.Records[0].Write == expected.Write && page.Records[0].CheckValue() == nil
	})
}
