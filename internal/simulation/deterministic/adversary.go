package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// tactic is one way in which the adversary uses up a bound or a deferral.
type tactic string

// Tactics of clients and of the faulty aggregator, which need no help from the provider.
const (
	tacticOldViews           tactic = "attest old views"
	tacticFreshViews         tactic = "attest fresh views"
	tacticDirectLane         tactic = "fill the direct lane"
	tacticReplayTransactions tactic = "replay transactions"
	tacticGossip             tactic = "flood gossip"
	tacticSlowSource         tactic = "serve entries slowly"
	tacticWriteFlood         tactic = "write faster than the replay"
	tacticRelayCommitments   tactic = "relay collected commitments"
)

// Tactics that need the provider's key.
const (
	tacticUnreleasedViews  tactic = "attest unreleased views"
	tacticDistantViews     tactic = "attest distant views"
	tacticConflictingViews tactic = "attest conflicting views"
	tacticOldCommitments   tactic = "post commitments of an old epoch"
	tacticSmallCommitments tactic = "post commitments that cover nothing"
	tacticReplayLag        tactic = "induce replay lag"
	tacticProlongLag       tactic = "prolong replay lag"
	tacticAttestFirst      tactic = "attest the victim's view first"
	tacticRefuseProbes     tactic = "refuse probes"
)

var (
	anonymousTactics = []tactic{tacticOldViews, tacticFreshViews, tacticDirectLane, tacticReplayTransactions, tacticGossip, tacticSlowSource, tacticRelayCommitments}
	providerTactics  = []tactic{
		tacticUnreleasedViews, tacticDistantViews, tacticConflictingViews, tacticOldCommitments, tacticSmallCommitments,
		tacticReplayLag, tacticProlongLag, tacticAttestFirst, tacticRefuseProbes,
	}
)

const (
	// maxFloods bounds the time that a run spends on the messages of its victims.
	maxFloods = 24
	// floodSize exceeds every shrunk bound, and the sum of two.
	floodSize = 9
)

// adversary directs the provider, the faulty aggregator and any number of anonymous clients. It reads every
// node's state, and its messages overtake those that are in flight. It goes on after the faults have ended.
type adversary struct {
	*process
	world *world
	// sequence makes each anonymous attestation distinct.
	sequence   uint64
	floodCount int
	// shortensPages makes the faulty aggregator serve one entry at a time instead of late pages.
	shortensPages bool
	// uploadsReceipts uses up the budget for receipts. Without it, the victim's are accepted and must be kept.
	uploadsReceipts bool
	// pageEnds has the end of each aggregator's latest page from the faulty one.
	pageEnds [2 * groupSize]uint64
	// commitments are the server's answers to the adversary, oldest first.
	commitments []*protocol.Commitment
	// isWriting says that a request of the flood of writes is unanswered.
	isWriting bool
	providerAttack
}

func newAdversary(w *world) *adversary {
	d := &adversary{world: w, shortensPages: w.drawChance(0.6), uploadsReceipts: w.drawChance(0.6)}
	d.process = &process{name: "adversary", isRunning: true}
	return d
}

// usesTactic reports whether the plan has the tactic and the adversary applies it now, with the given probability.
func (d *adversary) usesTactic(used tactic, probability float64) bool {
	if !d.world.plan.hasTactic(used) || !d.world.drawChance(probability) {
		return false
	}
	d.world.countEvent("tactic " + string(used))
	return true
}

func (d *adversary) tick() {
	w := d.world
	d.tickProvider()
	if w.getSlot() < 2*epochBlocks && d.usesTactic(tacticWriteFlood, 1) {
		d.floodWrites()
	}
	if w.step%stepsPerSlot == 3 && d.usesTactic(tacticRelayCommitments, 1) {
		d.relayCommitment()
	}
	if w.step%stepsPerSlot != stepsPerSlot-1 || len(w.receipts) == 0 {
		return
	}
	// Views that arrive just before a bundle is signed leave the least time to resolve them.
	rate := 0.05
	if (w.observer.greatestHeight+1)%epochBlocks <= w.genesis.Ledger.WindowBlocks {
		rate = 0.5
	}
	if w.getSlot() == w.plan.listingSlot && d.usesTactic(tacticOldViews, 1) {
		d.attestToAll(slices.CompactFunc(slices.Clone(w.receipts), func(left, right protocol.Observation) bool { return left.Checkpoint == right.Checkpoint }))
	}
	if d.usesTactic(tacticOldViews, rate) {
		d.attestToAll(d.drawReceipts(w.receipts))
	}
	if d.usesTactic(tacticFreshViews, rate) {
		d.readAndAttest()
	}
	if d.usesTactic(tacticGossip, rate) {
		d.gossip(drawElement(w.random, w.aggregators...))
	}
	if d.usesTactic(tacticReplayTransactions, 0.3) {
		d.replayTransactions()
	}
	if d.usesTactic(tacticDirectLane, rate) {
		d.fillDirectLane(d.getNextLeader())
	}
}

// frontRunVictim runs just before a receives views, or their receipts, from a client.
func (d *adversary) frontRunVictim(a *aggregator, views []protocol.Checkpoint) {
	if d.floodCount == maxFloods || len(d.world.plan.tactics) == 0 || !d.world.isCheated(views) {
		return
	}
	d.floodCount++
	d.prepareAggregator(a, views)
	if d.usesTactic(tacticOldViews, 1) {
		d.attest(a, d.drawReceipts(d.world.receipts))
	}
	if d.usesTactic(tacticGossip, 1) {
		d.gossip(a)
	}
}

func (d *adversary) drawReceipts(receipts []protocol.Observation) (drawn []protocol.Observation) {
	for range floodSize {
		drawn = append(drawn, drawElement(d.world.random, receipts...))
	}
	return drawn
}

// newAttestation leaves the attestation unsigned, because only the contract's check of that signature is simulated.
func (d *adversary) newAttestation(receipt protocol.Observation) *protocol.Attestation {
	d.sequence++
	return &protocol.Attestation{Log: d.world.identity.ID, Client: clientKey.Public(), RejectedCount: d.sequence, Views: []protocol.Checkpoint{receipt.Checkpoint}}
}

// attest delivers one attestation for each receipt at once, and uploads the receipt if a asks for it.
func (d *adversary) attest(a *aggregator, receipts []protocol.Observation) {
	d.attestTo([]*aggregator{a}, receipts)
}

func (d *adversary) attestToAll(receipts []protocol.Observation) {
	d.attestTo(d.world.aggregators, receipts)
}

func (d *adversary) attestTo(aggregators []*aggregator, receipts []protocol.Observation) {
	for index, receipt := range receipts {
		sent := d.world.addAttestation(anonymousName, d.newAttestation(receipt))
		for _, a := range aggregators {
			if acknowledgment, isAcknowledged := a.acknowledge(sent); isAcknowledged && d.uploadsReceipts && acknowledgment.Statuses[0] != protocol.ViewMatched {
				a.addReceipts(d.world.newUpload(sent.hash, sent.Views, receipts[index:index+1]))
			}
		}
	}
}

// readAndAttest attests views that no aggregator can have replayed yet.
func (d *adversary) readAndAttest() {
	w := d.world
	for range floodSize {
		request := w.newRead(decoyKey)
		w.sendRead(d.process, request, func(response *protocol.ReadResponse) {
			d.attestToAll([]protocol.Observation{response.Observe(request, 0)})
		})
	}
}

// listRecentReceipts returns the receipts that an aggregator is least likely to have matched with its log.
func (d *adversary) listRecentReceipts() []protocol.Observation {
	return d.world.receipts[max(0, len(d.world.receipts)-2*floodSize):]
}

// gossip sends a the faulty aggregator's gossip.
func (d *adversary) gossip(a *aggregator) {
	w := d.world
	if w.byzantine == nil || !a.isRunning {
		return
	}
	var gossip audit.Gossip
	for _, receipt := range d.drawReceipts(d.listRecentReceipts()) {
		gossip.Views = append(gossip.Views, receipt.Checkpoint)
		gossip.Receipts = append(gossip.Receipts, *w.newUpload(w.drawHash(), []protocol.Checkpoint{receipt.Checkpoint}, []protocol.Observation{receipt}))
	}
	a.step(func() { a.core.ReceiveGossip(&gossip) })
}

// servePage answers a's request to source for the entries from start on. The faulty aggregator answers a first request
// at once, so that it is chosen. Its pages then have one entry, or each that continues an earlier one is late.
func (d *adversary) servePage(source logSource, a *aggregator, start uint64, respond func(logCopy)) {
	served, isServed := source.getSource(a.index)
	switch faulty, isFaulty := source.(*byzantineAggregator); {
	case !isServed:
		respond(logCopy{})
	case runsNode[*cheater](source.getProcess()) && a.log.isLagging && d.floodCount > 0 && !d.world.faults.hasEnded && d.usesTactic(tacticProlongLag, 1):
		d.world.scheduleMillis(1500, func() { respond(served) })
	case !isFaulty || !d.usesTactic(tacticSlowSource, 1):
		respond(served)
	case d.shortensPages:
		served.size = min(served.size, start+1)
		respond(served)
	default:
		delayMillis := uint64(1)
		if d.pageEnds[a.index] == start {
			delayMillis = d.world.drawBetween(400, 1900)
		}
		d.pageEnds[a.index] = start + d.world.plan.pageEntries
		d.world.scheduleOn(faulty.process, delayMillis, func() { respond(served) })
	}
}

// floodWrites is a publisher that sends up to 200 writes a second, and waits for each response.
func (d *adversary) floodWrites() {
	leader := d.world.cluster.findLeader()
	if leader == nil || d.isWriting {
		return
	}
	request := &serverRequest{write: new(protocol.WriteRequest), respond: func(wire.Message, error) { d.isWriting = false }}
	for offset := range uint64(10) {
		request.write.Writes = append(request.write.Writes, d.world.newWrite(leader.store.getRecord().GetVersion()+1+offset)...)
	}
	d.isWriting = true
	leader.serve(request)
}
