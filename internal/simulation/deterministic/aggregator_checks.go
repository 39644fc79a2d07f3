package deterministic

import (
	"math"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// checkRecovery requires that a recovered aggregator still accounts for the views that it acknowledged:
// all of those on its disk, and those of a quorum unless another member has lost its disk too.
// A view that a peer has only on disk stays there, and the aggregator must then go on asking that peer.
func (a *aggregator) checkRecovery() {
	if a.isRecoveryChecked || !a.core.GetStatus().IsRecovered {
		return
	}
	a.isRecoveryChecked = true
	w, summary := a.world, a.core.Summarize(true)
	if len(summary.Evidence) > 0 || w.observer.getFinal().getLog().ConvictionCount > 0 {
		return
	}
	views := slices.Concat(summary.Views, a.listOverflowedViews())
	hasIntactPeers := !slices.ContainsFunc(w.aggregators, func(peer *aggregator) bool { return peer != a && len(peer.lostLogs) > 0 })
	for _, c := range w.attestations {
		view := c.Views[0].TreeHead
		_, isStored := a.archive[c]
		_, isAcknowledged := c.deliveredEpochs[a.index]
		isRequired := isStored || (hasIntactPeers && isAcknowledged && c.isCovered && !c.isDirect && c.coveredMillis < a.startMillis && w.plan.replacedCount == 0)
		extendsView := func(held protocol.Checkpoint) bool {
			return w.findBranch(held.TreeHead).contains(view, held.Size)
		}
		isAwaitedFrom := func(peer *aggregator) bool {
			return a.core.NeedsCompleteSummary(aggregatorKeys[peer.index].Public()) && slices.ContainsFunc(peer.listOverflowedViews(), extendsView)
		}
		if isRequired && !slices.ContainsFunc(views, extendsView) && (isStored || !slices.ContainsFunc(w.aggregators, isAwaitedFrom)) {
			w.failf(Rule, "%s has recovered without the view of %s, which it acknowledged", a.name, c.name)
		}
	}
}

// listOverflowedViews reads the views that are only on disk, of which a summary has just the largest.
func (a *aggregator) listOverflowedViews() (views []protocol.Checkpoint) {
	for _, stored := range must(a.scanStored(audit.FirstOverflowKey, "", math.MaxInt)) {
		var view protocol.Checkpoint
		must(0, wire.Decode(stored.Value, protocol.WithVersion(&view)))
		views = append(views, view)
	}
	return views
}

func (a *aggregator) checkTransactions(transactions [][]byte) {
	for _, data := range transactions {
		var transaction protocol.Transaction
		must(data, wire.Decode(data, &transaction))
		switch report := transaction.Report; {
		case transaction.Bundle != nil:
			a.unsignedEpoch = max(a.unsignedEpoch, transaction.Bundle.Epoch+1)
		case report != nil && report.ProposalStart != nil:
			a.checkStartReport()
		case report != nil && report.OK != nil:
			a.unsignedEpoch = max(a.unsignedEpoch, report.OK.Epoch+1)
			a.checkOKReport(report.OK.Epoch)
		case report != nil && report.Overdue != nil && a.lacksRequiredValue(report.Overdue.Epoch):
			a.recordCause(causeOverdue, a.world.nowMillis)
		}
	}
}

func (a *aggregator) checkOKReport(epoch uint64) {
	for _, c := range a.world.attestations {
		if acknowledged, found := a.archive[c]; found && acknowledged <= epoch && !a.log.contains(c.Views[0].TreeHead) {
			a.world.failf(Rule, "%s reports ok for epoch %d without the view of %s, which it acknowledged for epoch %d", a.name, epoch, c.name, acknowledged)
		}
	}
}

// hasHeld reports whether the aggregator has ever had head in its durable log.
func (a *aggregator) hasHeld(head protocol.TreeHead) bool {
	return a.log.contains(head) || slices.ContainsFunc(a.lostLogs, func(log logCopy) bool { return log.contains(head) })
}

// lacksRequiredValue reports whether a view of epoch on the ledger includes a write whose value the provider has discarded.
func (a *aggregator) lacksRequiredValue(epoch uint64) bool {
	discardedIndex := a.world.main.discardedIndex
	return discardedIndex > 0 && a.follower.tip.getLog().GetRequiredSize(epoch) > discardedIndex
}

// checkRefusedReceipts requires that no refused receipt misses a write that the aggregator has replayed.
// Every quorum has a correct member that has replayed a confirmed write, so its victim needs only one session.
func (a *aggregator) checkRefusedReceipts(refused []protocol.Observation) {
	for index := range refused {
		receipt := &refused[index]
		// Until its backfill ends, a log can prove only its latest state.
		if receipt.Key != recordKey || a.log.size == 0 || (a.log.firstHashSize > 0 && receipt.Index+1 < a.log.size) {
			continue
		}
		replayed := a.log.branch.records[a.log.branch.getOffset(min(receipt.Index, a.log.size-1))]
		if version := receipt.Record().GetVersion(); version < replayed.GetVersion() {
			a.world.failf(Conviction, "%s refuses a receipt of version %d at index %d, although its log has version %d there", a.name, version, receipt.Index, replayed.Version)
		}
	}
}
