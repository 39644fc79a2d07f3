package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

// acknowledge implements member. A duplicate keeps its first epoch.
func (a *aggregator) acknowledge(sent *attestation) (acknowledgment protocol.Acknowledgment, isAcknowledged bool) {
	w := a.world
	if sent.name != anonymousName {
		w.adversary.frontRunVictim(a, sent.Views)
	}
	var clientErr, viewErr error
	unsignedEpoch := a.unsignedEpoch
	isDurable := a.step(func() {
		if acknowledgment.Epoch, clientErr = a.core.CheckClient(sent.Client); clientErr == nil {
			acknowledgment.ConfigurationSequence = a.core.GetConfigurationSequence()
			acknowledgment.Statuses, viewErr = a.core.AcceptViews(sent.Views)
		}
	})
	if !isDurable || clientErr != nil {
		return acknowledgment, false
	}
	if w.recordDelivery(sent, a.index, acknowledgment.Epoch); viewErr != nil {
		return acknowledgment, false
	}
	if acknowledgment.Epoch < unsignedEpoch {
		w.failf(Rule, "%s acknowledges for epoch %d after it signed for epoch %d", a.name, acknowledgment.Epoch, unsignedEpoch-1)
	}
	if _, isDuplicate := a.archive[sent]; !isDuplicate {
		a.archive[sent] = acknowledgment.Epoch
	}
	a.recordAdoption(sent.Views)
	acknowledgment.Epoch = a.archive[sent]
	return acknowledgment, true
}

// takeReceipts implements member.
func (a *aggregator) takeReceipts(receipts *audit.Receipts) bool {
	w := a.world
	w.adversary.frontRunVictim(a, receipts.Views)
	return a.addReceipts(receipts)
}

func (a *aggregator) addReceipts(receipts *audit.Receipts) bool {
	var err error
	return a.step(func() {
		if err = a.core.AddReceipts(receipts); err != nil {
			a.checkRefusedReceipts(receipts.Observations)
		}
	}) && err == nil
}

// newUpload returns verified receipts.
func (w *world) newUpload(attestationHash protocol.Hash, views []protocol.Checkpoint, observations []protocol.Observation) *audit.Receipts {
	receipts := &audit.Receipts{ReceiptUpload: protocol.ReceiptUpload{AttestationHash: attestationHash, Observations: slices.Clone(observations)}, Views: views}
	return must(receipts, receipts.Verify(w.identity))
}

// answerBoundary implements member.
func (a *aggregator) answerBoundary() (protocol.EpochResponse, bool) {
	ledger, tip, final := &a.world.genesis.Ledger, a.follower.tip, a.follower.final
	if tip == nil || final == nil {
		return protocol.EpochResponse{}, false
	}
	epoch := ledger.EpochAt(tip.header.Height)
	return protocol.EpochResponse{
		Epoch:                 final.getLog().GetBoundaryEpoch(*ledger, tip.header.Height, final.header.Height),
		MillisToBoundary:      (ledger.BoundaryHeight(epoch) - tip.header.Height - 1) * ledger.BlockIntervalMillis,
		ConfigurationSequence: final.getLog().LatestConfiguration().Sequence,
	}, true
}
