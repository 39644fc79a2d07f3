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
		testutil.WaitUntil(t, testTimeout, "the saved value", func() bool {
			page, err := h.store.AnswerRecordsAt(&protocol.RecordsAtRequest{Size: savedSize, RecordsRequest: protocol.RecordsRequest{WithValues: true}})
			return err == nil && len(page.Records) == 1 && page.Records[0].Write == saved.Write && page.Records[0].CheckValue() == nil
		})
		peer = h
	}
}
