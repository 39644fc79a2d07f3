package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

// byzantineAggregator is the faulty aggregator. It stores nothing.
// Each seed selects which of its lies it tells.
type byzantineAggregator struct {
	*process
	world      *world
	follower   *follower
	reconciler *poster.Reconciler
	lies
	// oldLogs are earlier states of the provider's log, in order.
	oldLogs []logCopy
}

type lies struct {
	// acknowledgedEpoch is what it tells clients and peers: 0 or a distant epoch.
	acknowledgedEpoch uint64
	answers           bool
	// viewStatus is what it says of every view.
	viewStatus protocol.ViewStatus
	// postsBundles omits every client's view. postsOK and postsHeld vouch for a log that it never read.
	postsBundles, postsOK, postsHeld bool
	// postsOverdue and forgesEvidence report the server whatever it does.
	postsOverdue, forgesEvidence bool
	// inventsHeads cosigns only heads that the server never proposed.
	inventsHeads bool
}

func newByzantineAggregator(w *world) *byzantineAggregator {
	b := &byzantineAggregator{world: w, lies: lies{
		acknowledgedEpoch: drawElement[uint64](w.random, 0, 0, 1000), answers: w.drawChance(0.9),
		postsBundles: w.drawChance(0.8), postsOK: w.drawChance(0.7), postsHeld: w.drawChance(0.5),
		postsOverdue: w.drawChance(0.5), forgesEvidence: w.drawChance(0.3),
	}}
	if w.plan.isolatesVictim {
		b.acknowledgedEpoch, b.answers, b.postsBundles, b.postsOverdue = 0, true, true, false
	}
	if w.plan.withholdsFromWitnesses {
		b.lies = lies{answers: true, postsBundles: true, postsOK: true}
	}
	if w.plan.cheat.withholdsCheckpoints {
		b.lies = lies{answers: true}
	}
	if w.plan.isolatesAggregator {
		b.lies = lies{answers: true, postsBundles: true, postsOverdue: true}
	}
	if w.plan.delaysMember {
		b.lies = lies{answers: true, postsBundles: true, postsOverdue: true, inventsHeads: true}
	}
	if b.viewStatus = protocol.ViewMatched; w.plan.isProviderHonest() {
		b.viewStatus = drawElement(w.random, protocol.ViewMatched, protocol.ViewUnknown, protocol.ViewConflicting)
	}
	w.tracef("faulty aggregator: %+v", b.lies)
	w.countEvent("faulty aggregator")
	b.process = w.addProcess("aggregator0/faulty", b)
	return b
}

func (b *byzantineAggregator) start() {
	b.follower, b.reconciler = newFollower(b.world, b.process), poster.NewReconciler(b.world.ledgerID, b.world.identity.ID, aggregatorKeys[0])
}

func (b *byzantineAggregator) tick() {
	w := b.world
	if update, hasUpdate := b.follower.takeUpdate(); hasUpdate {
		b.recordOldMessages()
		transactions := b.listReports(&update)
		if b.forgesEvidence && w.main.checkpoint.Size > 1 && w.drawChance(0.1) {
			transactions = append(transactions, b.forgeTransaction(update.Tip.OpenEpoch))
		}
		w.submitTransactions(b.process, b.reconciler.Reconcile(update.TipHeight, update.FinalHeight, transactions))
	}
}

func (b *byzantineAggregator) listReports(update *audit.LedgerUpdate) (transactions []protocol.Transaction) {
	tip, self := update.Tip, aggregatorKeys[0].Public()
	latest := tip.LatestCommitment().TreeHead
	addReport := func(report protocol.Report) {
		transactions = append(transactions, protocol.Transaction{Report: &report})
	}
	if b.postsBundles && tip.NeedsBundle(self, tip.OpenEpoch) && update.TipHeight+2 >= b.world.genesis.Ledger.WindowEndHeight(tip.OpenEpoch) {
		transactions = append(transactions, protocol.Transaction{Bundle: &protocol.Bundle{BundleSummary: protocol.BundleSummary{Epoch: tip.OpenEpoch}}})
	}
	if b.postsHeld && tip.NeedsStart(self) {
		addReport(protocol.Report{ProposalStart: new(tip.GetProposal().ComputeID())})
	}
	if b.postsHeld && tip.GetAggregator(self).Held.Size < latest.Size {
		addReport(protocol.Report{Held: &latest})
	}
	if tip.NextEpoch == tip.OpenEpoch {
		return transactions
	}
	if b.postsOK && tip.GetSlot(self, tip.NextEpoch).OK.Size < latest.Size {
		addReport(protocol.Report{OK: &protocol.OKReport{Epoch: tip.NextEpoch, Commitment: latest}})
	}
	if b.postsOverdue {
		addReport(protocol.Report{Overdue: &protocol.OverdueReport{Epoch: tip.NextEpoch, Height: update.TipHeight, Reason: protocol.ReasonLogWithheld}})
	}
	return transactions
}

// forgeEvidence returns evidence from the server's real signatures on its main log. None is valid against an honest server.
func (b *byzantineAggregator) forgeEvidence() *protocol.Evidence {
	w, log := b.world, b.world.main.getCopy()
	earlier := logCopy{branch: log.branch, size: 2, checkpoint: w.identity.SignCheckpoint(log.branch.heads[1], serverKey)}
	altered := earlier.checkpoint
	altered.Root[0]++
	proof, current := log.branch.prove(log.size, earlier.size), must(log.ObserveState(recordKey))
	return drawElement(w.random,
		&protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: earlier.checkpoint, Larger: log.checkpoint, Proof: proof}},
		&protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: altered, Larger: log.checkpoint, Proof: proof}},
		&protocol.Evidence{StaleRead: &protocol.StaleRead{Served: *must(earlier.ObserveState(recordKey)), Current: *current}},
		&protocol.Evidence{Rollback: &protocol.Rollback{View: log.checkpoint, Answer: *current}},
		log.buildEntryEvidence(log.size-1))
}

// forgeView returns a checkpoint that the server did not sign.
func (b *byzantineAggregator) forgeView() protocol.Checkpoint {
	view := b.world.main.checkpoint
	view.Root[0]++
	return view
}

func (b *byzantineAggregator) forgeTransaction(epoch uint64) protocol.Transaction {
	b.world.countEvent("forged transaction")
	if b.world.drawChance(0.2) {
		return protocol.Transaction{Bundle: &protocol.Bundle{BundleSummary: protocol.BundleSummary{Epoch: epoch}, Unknown: new(b.forgeView())}}
	}
	return protocol.Transaction{Evidence: b.forgeEvidence()}
}

func (b *byzantineAggregator) summarize() (*audit.Summary, bool) {
	summary := &audit.Summary{AcknowledgmentEpoch: b.acknowledgedEpoch, ActiveSequence: b.acknowledgedEpoch, IsComplete: true, Deletions: b.world.inventDeletions()}
	if b.forgesEvidence && b.world.main.checkpoint.Size > 1 && b.world.drawChance(0.05) {
		summary.Views, summary.Evidence = []protocol.Checkpoint{b.forgeView()}, []audit.ViewEvidence{{Evidence: *b.forgeEvidence()}}
	}
	b.addOldMessages(summary)
	if d := b.world.adversary; d.usesTactic(tacticGossip, 0.3) {
		for _, receipt := range d.listRecentReceipts() {
			summary.Views = append(summary.Views, receipt.Checkpoint)
		}
	}
	if w := b.world; w.plan.cheat.withholdsCheckpoints {
		summary.Cosignature = &b.cosign(protocol.NewCosigners(w.ledgerID, w.identity, &w.genesis.Log), w.main.checkpoint.TreeHead)[0]
	}
	if w := b.world; b.inventsHeads {
		head := protocol.TreeHead{Size: w.main.getSize(), Root: w.drawHash()}
		summary.Cosignature, summary.Proposal.Head = &b.cosign(protocol.NewCosigners(w.ledgerID, w.identity, &w.genesis.Log), head)[0], head
	}
	return summary, b.answers
}

// acknowledge implements member.
func (b *byzantineAggregator) acknowledge(sent *attestation) (protocol.Acknowledgment, bool) {
	return protocol.Acknowledgment{Epoch: b.acknowledgedEpoch, Statuses: slices.Repeat([]protocol.ViewStatus{b.viewStatus}, len(sent.Views))}, b.answers
}

// takeReceipts implements member.
func (*byzantineAggregator) takeReceipts(*audit.Receipts) bool { return true }

// cosign returns the faulty aggregator's cosignature on any head, if it is one of cosigners.
func (*byzantineAggregator) cosign(cosigners *protocol.Cosigners, head protocol.TreeHead) []protocol.Cosignature {
	if cosigners.Group[0].PublicKey != aggregatorKeys[0].Public() {
		return nil
	}
	return []protocol.Cosignature{cosigners.Cosign(head, 0, aggregatorKeys[0])}
}

// answerPush implements member. The cosignature is on a head that is not the server's if the aggregator forges.
func (b *byzantineAggregator) answerPush(source logCopy, _ uint64, respond func(*api.CosignResponse)) {
	w, head := b.world, source.checkpoint.TreeHead
	if b.forgesEvidence || b.inventsHeads {
		head.Root[0]++
	}
	if b.answers {
		cosignature := b.cosign(protocol.NewCosigners(w.ledgerID, w.identity, &w.genesis.Log), head)[0]
		respond(&api.CosignResponse{ReplayedSize: source.size, Cosignature: &cosignature, Deletions: w.inventDeletions()})
	}
}

// answerBoundary implements member.
func (b *byzantineAggregator) answerBoundary() (protocol.EpochResponse, bool) {
	return protocol.EpochResponse{Epoch: b.acknowledgedEpoch, ConfigurationSequence: b.acknowledgedEpoch}, b.answers
}

// retire implements member.
func (b *byzantineAggregator) retire([]byte) (*protocol.RetireResponse, bool) {
	return new(protocol.RetireResponse), b.answers
}

// getSource implements logSource. The faulty aggregator passes on what the provider serves to anybody, but only in order to delay it.
func (b *byzantineAggregator) getSource(aggregatorIndex int) (source logCopy, isServed bool) {
	if old, isFound := b.drawOldLog(); isFound {
		return old, true
	}
	source, isServed = b.world.endpoints[0].getSource(aggregatorIndex)
	return source, isServed && b.world.plan.hasTactic(tacticSlowSource)
}
