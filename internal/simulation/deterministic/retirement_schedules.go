package deterministic

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

const uncommittableEvent = "unconfirmed checkpoint beyond a frozen log"

// retirementSchedules retire a log. Without a cheat, its provider has signs_unconfirmed.
var retirementSchedules = []auditSchedule{
	{name: "outage from an unconfirmed checkpoint until the freeze", run: (*adversary).stopServersUntilFreeze},
	{name: "unconfirmed checkpoint without an outage", run: func(d *adversary) { d.attestUnconfirmedCheckpoint(func() {}) }},
	{name: "restart without the ledger after the freeze", run: (*adversary).restartServersAfterFreeze},
	{"empty disk and restarts after a split", "split aggregators", (*adversary).replaceDiskAfterSplit},
	{name: "follower without the ledger until after the freeze", run: (*adversary).cutFollowerFromLedger},
}

func (p *plan) applyRetirementSchedule(seed uint64, random *rand.Rand) {
	schedule := &retirementSchedules[seed%uint64(len(retirementSchedules))]
	if schedule.cheatName != "" {
		p.applyAuditSchedule(schedule, random)
		p.partitionsProvider, p.retirementSlot, p.faultKinds, p.faultRate = false, 3*epochBlocks, []faultKind{faultAggregatorCrash}, 0
		return
	}
	p.loadHonestProvider()
	p.auditSchedule, p.cheatSlot = schedule, epochBlocks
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

// cutFollowerFromLedger attests the latest checkpoint of any replica once the log is frozen.
func (d *adversary) cutFollowerFromLedger() {
	const cutSlots = 4 * epochBlocks
	w := d.world
	index := slices.IndexFunc(w.cluster.replicas, func(r *serverReplica) bool { return r.replication.GetStatus().Leader != r.key })
	w.countEvent("follower without the ledger at a retirement")
	w.cutLinks(w.cluster.replicas[index].process, w.network.processes[:len(w.validators)], cutSlots)
	w.runWhen(func() bool { return isFrozen(w.observer.getFinal().getLog()) }, func() {
		d.attestToAll([]protocol.Observation{{Checkpoint: w.main.checkpoint}})
	})
}

// replaceDiskAfterSplit keeps one member on the side branch with an empty disk, and restarts the others, so that each lacks a peer's head.
func (d *adversary) replaceDiskAfterSplit() {
	w, s := d.world, d.world.cheater
	w.runWhen(func() bool { return w.observer.getFinal().getLog().ConvictionCount > 0 }, func() {
		w.recordFault(epochBlocks)
		for _, a := range w.aggregators {
			w.crashProcessFor(a.process, 1)
		}
		w.aggregators[groupSize-1].replaceStorage(newAggregatorStorage())
		w.scheduleMillis(2, s.pushLog)
	})
}

// isFrozen reports whether log has a successor and takes no larger commitment.
func isFrozen(log *contract.LogState) bool {
	larger := protocol.Commitment{Epoch: math.MaxUint64}
	larger.Checkpoint.Size = log.LatestCommitment().Size + 1
	return !log.NeedsCommitment(&larger)
}

// isLastCheckpointUncommittable reports whether the ledger has an unconfirmed view beyond a frozen log, whose provider had no leader that saw the
// retirement before the freeze. The ledger cannot tell that checkpoint from one after the successor (journal/bug-unconfirmed-checkpoint-of-a-frozen-log.md).
func (w *world) isLastCheckpointUncommittable() bool {
	final := w.observer.getFinal().getLog()
	return w.plan.signsUnconfirmed && isFrozen(final) && !w.retirement.couldCommit && slices.ContainsFunc(final.Views, func(view contract.View) bool {
		return view.Checkpoint.Size > final.LatestCommitment().Size && !w.cluster.isCosigned(view.Checkpoint.Size)
	})
}

// hasExpectedOutcome reports whether verdict is right for an honest provider once the faults have ended.
func (w *world) hasExpectedOutcome(verdict *protocol.Verdict) bool {
	if verdict.Outcome == protocol.Unverified && w.isLastCheckpointUncommittable() {
		w.result.EventCounts[uncommittableEvent] = 1
		return true
	}
	return verdict.Outcome == protocol.Consistent
}
