package deterministic

import (
	"github.com/tallyrod/tallyrod/protocol"
)

// providerAttack is the state of the tactics that need the provider's key.
type providerAttack struct {
	// unreleased, distant and conflicting are receipts of decoyKey, which contradict no other receipt.
	unreleased, distant, conflicting []protocol.Observation
	fillsCommitmentSlots             bool
	releaseStep                      uint64
}

func (d *adversary) tickProvider() {
	w, s := d.world, d.world.cheater
	if s == nil {
		return
	}
	if s.released != nil && w.step >= d.releaseStep {
		w.tracef("server releases its entries up to size %d", w.main.getSize())
		s.released = nil
	}
	if w.getSlot() < w.plan.cheatSlot {
		return
	}
	if w.step%stepsPerSlot == 3 {
		if d.usesTactic(tacticOldCommitments, 1) {
			d.fillCommitmentSlots(0)
		} else if d.usesTactic(tacticSmallCommitments, 1) {
			d.fillCommitmentSlots(w.genesis.Ledger.EpochAt(w.observer.greatestHeight))
		}
		if s.released == nil && !w.faults.hasEnded && d.usesTactic(tacticUnreleasedViews, 0.03) {
			d.attestToAll(d.withholdEntries())
		}
	}
}

// prepareAggregator fills the collections in which a would keep a victim's views and receipts.
func (d *adversary) prepareAggregator(a *aggregator, views []protocol.Checkpoint) {
	w, s := d.world, d.world.cheater
	if s != nil && !a.log.isLagging && s.released == nil && d.usesTactic(tacticReplayLag, 1) {
		w.main.padTo(a.log.size + 20*w.plan.pageEntries)
		w.readBranch(w.main, decoyKey)
		if source, isServed := s.getSource(a.index); isServed {
			a.replayPage(source, min(source.size, a.log.size+w.plan.pageEntries))
			a.log.isLagging = true
		}
	}
	if d.usesTactic(tacticUnreleasedViews, 1) {
		d.attest(a, d.withholdEntries())
		d.releaseStep = max(d.releaseStep, w.step+epochBlocks*stepsPerSlot) // The victim has left by then.
	}
	if d.usesTactic(tacticDistantViews, 1) {
		d.attest(a, d.getDistantReceipts())
	}
	if d.usesTactic(tacticConflictingViews, 1) {
		d.attest(a, d.getConflictingReceipts())
	}
	if d.usesTactic(tacticAttestFirst, 1) {
		for _, view := range views {
			log := logCopy{branch: w.findBranch(view.TreeHead), size: view.Size, checkpoint: view}
			d.attest(a, d.drawReceipts([]protocol.Observation{*must(log.ObserveState(decoyKey))}))
		}
	}
}

func (d *adversary) readPaddingKeys(b *branch) (receipts []protocol.Observation) {
	for range floodSize {
		receipts = append(receipts, d.world.readBranch(b, decoyKey))
	}
	return receipts
}

// withholdEntries keeps the main log's new entries from the aggregators for some slots, and returns receipts among them.
func (d *adversary) withholdEntries() []protocol.Observation {
	if w, s := d.world, d.world.cheater; s.released == nil {
		w.tracef("server holds back its entries from size %d", w.main.getSize())
		s.released, d.releaseStep = new(w.main.getCopy()), w.step+w.drawBetween(4, drawElement[uint64](w.random, 6, epochBlocks))*stepsPerSlot
		d.unreleased = d.readPaddingKeys(w.main)
	}
	return d.unreleased
}

// getDistantReceipts returns receipts that no replay reaches, at sizes below and above that of a distant victim.
func (d *adversary) getDistantReceipts() []protocol.Observation {
	if d.distant == nil {
		decoy := d.world.addBranch(d.world.main)
		decoy.skipTo(drawElement[uint64](d.world.random, distantSize/2, 2*distantSize))
		d.distant = d.readPaddingKeys(decoy)
	}
	return d.distant
}

// getConflictingReceipts returns receipts that convict without naming recordKey.
func (d *adversary) getConflictingReceipts() []protocol.Observation {
	if d.conflicting == nil {
		d.conflicting = d.readPaddingKeys(d.world.addBranch(newBranch(d.world)))
	}
	return d.conflicting
}

// fillCommitmentSlots gives the next leader a block's worth of commitments of epoch, each one entry larger than the last, before any relay can.
func (d *adversary) fillCommitmentSlots(epoch uint64) {
	w, leader := d.world, d.getNextLeader()
	_, state := leader.core.GetTip()
	latestSize, slotCount := getLogState(state).LatestCommitment().Size, uint64(w.plan.contractLimits.CommitmentsPerBlock)
	// The commitments stay below the views that the aggregators bundle.
	if minimumSize := latestSize + 8*slotCount; w.main.getSize() < minimumSize {
		w.main.padTo(minimumSize)
		w.readBranch(w.main, decoyKey)
	}
	d.fillsCommitmentSlots = true
	for size := latestSize + 1; size <= latestSize+slotCount; size++ {
		commitment := w.identity.SignCommitment(w.ledgerID, epoch, w.identity.SignCheckpoint(w.main.getHead(size), serverKey), serverKey)
		proven := &protocol.ProvenCommitment{Commitment: commitment, Proof: w.main.prove(size, size-1)}
		for _, v := range w.validators {
			if v.index == leader.index {
				d.submit(v, protocol.Transaction{Commitment: proven}, serverKey)
			}
		}
	}
}
