package deterministic

import (
	"math"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

const uncommittableEvent = "unconfirmed checkpoint beyond a frozen log"

// retirementSchedules retire the log of an honest provider with signs_unconfirmed.
var retirementSchedules = []auditSchedule{
	{name: "outage from an unconfirmed checkpoint until the freeze", run: (*adversary).stopServersUntilFreeze},
	{name: "unconfirmed checkpoint without an outage", run: func(d *adversary) { d.attestUnconfirmedCheckpoint(func() {}) }},
	{name: "restart without the ledger after the freeze", run: (*adversary).restartServersAfterFreeze},
}

func (p *plan) applyRetirementSchedule(seed uint64) {
	p.loadHonestProvider()
	p.auditSchedule, p.cheatSlot = &retirementSchedules[seed%uint64(len(retirementSchedules))], epochBlocks
	p.signsUnconfirmed, p.retirementSlot, p.faultSlots, p.replicaRequestRate = true, epochBlocks+2, 6*epochBlocks, 0.2
	p.isolatesVictim, p.losesReports, p.faultKinds, p.faultRate = false, false, []faultKind{faultServerCrash}, 0
}

// runWhen calls run in the first millisecond in which isDue returns true.
func (w *world) runWhen(isDue func() bool, run func()) {
	w.scheduleMillis(1, func() {
		if isDue() {
			run()
		} else {
			w.runWhen(isDue, run)
		}
	})
}

// attestUnconfirmedCheckpoint attests the first checkpoint after the last heads, before any commitment can cover it. It then calls onAttested.
func (d *adversary) attestUnconfirmedCheckpoint(onAttested func()) {
	w := d.world
	w.runWhen(func() bool { return w.retirement.lastHeads != nil }, func() {
		size := w.main.getSize()
		w.retirement.postingSlot = w.getSlot() + 4
		w.runWhen(func() bool { return w.main.checkpoint.Size > size }, func() {
			w.countEvent("attested checkpoint after the last heads")
			d.attestToAll([]protocol.Observation{{Checkpoint: w.main.checkpoint}})
			onAttested()
		})
	})
}

func (d *adversary) stopServersUntilFreeze() {
	const downtimeSlots = 3 * epochBlocks
	d.attestUnconfirmedCheckpoint(func() {
		d.world.recordFault(downtimeSlots)
		for _, r := range d.world.cluster.replicas {
			d.world.crashProcess(r.process, downtimeSlots)
		}
	})
}

// restartServersAfterFreeze lets the servers take requests before they can learn of the retirement.
func (d *adversary) restartServersAfterFreeze() {
	w := d.world
	w.runWhen(func() bool { return isFrozen(w.observer.getFinal().getLog()) }, func() {
		w.countEvent("restart of a frozen log's servers")
		w.recordFault(epochBlocks)
		for _, r := range w.cluster.replicas {
			w.cutLinks(r.process, w.network.processes[:len(w.validators)], epochBlocks)
			w.crashProcess(r.process, 1)
		}
	})
}

// isFrozen reports whether log has a successor and takes no larger commitment.
func isFrozen(log *contract.LogState) bool {
	larger := protocol.Commitment{Epoch: math.MaxUint64}
	larger.Checkpoint.Size = log.LatestCommitment().Size + 1
	return !log.NeedsCommitment(&larger)
}

// isLastCheckpointUncommittable reports whether an honest provider has signed an unconfirmed checkpoint, and had no leader that saw the
// retirement before the freeze. The ledger cannot tell that checkpoint from one after the successor (journal/bug-unconfirmed-checkpoint-of-a-frozen-log.md).
func (w *world) isLastCheckpointUncommittable() bool {
	final := w.observer.getFinal().getLog()
	committedSize := final.LatestCommitment().Size
	if !w.plan.signsUnconfirmed || !isFrozen(final) || w.retirement.couldCommit || w.main.checkpoint.Size <= committedSize {
		return false
	}
	for _, confirmed := range w.confirmedOperations {
		if confirmed.view.Size > committedSize {
			return false
		}
	}
	return true
}

// hasExpectedOutcome reports whether verdict is right for an honest provider once the faults have ended.
func (w *world) hasExpectedOutcome(verdict *protocol.Verdict) bool {
	if verdict.Outcome == protocol.Unverified && w.isLastCheckpointUncommittable() {
		w.result.EventCounts[uncommittableEvent] = 1
		return true
	}
	return verdict.Outcome == protocol.Consistent
}
