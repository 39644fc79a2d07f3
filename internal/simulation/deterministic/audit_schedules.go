package deterministic

import (
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/protocol"
)

// auditSchedule is a cheat with faults in which one rule of the aggregator alone protects a guarantee. It starts in the slot after the cheat.
// The disk losses exceed assumption A4, which counts an aggregator as faulty for longer than its recovery.
type auditSchedule struct {
	name, cheatName string
	run             func(*adversary)
}

var auditSchedules = []auditSchedule{
	{"power loss after the acknowledgments", "distant", (*adversary).crashWitnesses},
	{"disk losses after the acknowledgments", "distant", (*adversary).replaceWitnessDisks},
	{"disk losses between two branches", "split aggregators", (*adversary).moveCosignersToSideBranch},
	{"conflicting view behind an overflow", "tactics only", (*adversary).overflowConflictingView},
}

// applyAuditSchedule removes every other way in which the cheat could reach the audit.
func (p *plan) applyAuditSchedule(schedule *auditSchedule, random *rand.Rand) {
	p.auditSchedule, p.cheat, p.cheatSlot, p.faultSlots = schedule, findCheat(schedule.cheatName), epochBlocks+4+random.Uint64N(4), 4*epochBlocks
	p.hasFaultyAggregator, p.isolatesVictim, p.replacedCount, p.retirementSlot = false, false, 0, 0
	p.maxVictims, p.tactics, p.faultKinds = 0, []tactic{tacticRefuseProbes}, []faultKind{faultNoGossip}
	switch {
	case p.cheat.splitsAggregators:
		p.partitionsProvider, p.withholding, p.clientRate = true, withholdFromNobody, 0.6
	case !p.cheat.forks:
		p.auditLimits.Views, p.auditLimits.OverflowBatch = 2, 2
	}
}

func (d *adversary) startAuditSchedule(schedule *auditSchedule) {
	d.world.tracef("schedule %q starts", schedule.name)
	d.world.countEvent("schedule " + schedule.name)
	d.uploadsReceipts = false
	schedule.run(d)
}

func (d *adversary) attestSideBranch() {
	d.attestToAll([]protocol.Observation{d.world.readBranch(d.world.cheater.side, decoyKey)})
}

func (d *adversary) crashWitnesses() {
	d.attestSideBranch()
	for _, a := range d.world.aggregators {
		d.world.crashProcess(a.process, 0)
	}
}

func (d *adversary) replaceWitnessDisks() {
	d.attestSideBranch()
	d.world.replaceDisksSerially(d.world.aggregators, func() {})
}

// replaceDisksSerially gives each of aggregators an empty disk once the previous one has recovered, and then calls onRecovered.
// Only the summaries for a recovery pass between the aggregators.
func (w *world) replaceDisksSerially(aggregators []*aggregator, onRecovered func()) {
	if len(aggregators) == 0 {
		onRecovered()
		return
	}
	a := aggregators[0]
	w.crashProcessFor(a.process, 1)
	a.replaceStorage(newAggregatorStorage())
	var deliverSummaries func()
	deliverSummaries = func() {
		if a.core.GetStatus().IsRecovered {
			w.replaceDisksSerially(aggregators[1:], onRecovered)
			return
		}
		for _, peer := range a.listPeers() {
			summary := copyMessage(peer.core.Summarize(true))
			a.step(func() { a.core.ReceiveSummary(aggregatorKeys[peer.index].Public(), summary) })
		}
		w.schedule(1, deliverSummaries)
	}
	w.schedule(1, deliverSummaries)
}

// moveCosignersToSideBranch lets a quorum confirm the main log. Two of its members then lose their disks and replay the shorter side branch.
func (d *adversary) moveCosignersToSideBranch() {
	w, s := d.world, d.world.cheater
	w.main.padTo(w.main.getSize() + paddingEntries)
	w.startClients(floodSize)
	w.schedule(4*stepsPerSlot, func() {
		s.isTargeted[1], s.isTargeted[2] = true, true
		w.replaceDisksSerially(w.aggregators[1:3], func() {
			w.plan.maxVictims = 1000
			w.startClients(floodSize)
		})
	})
}

func (w *world) startClients(clientCount int) {
	for range clientCount {
		w.startClient()
	}
}

// overflowConflictingView attests a conflicting view after many of the main log, all among entries that are released once the epoch has closed.
// The bundles name only the largest view, and the comparison of the others takes many rounds.
func (d *adversary) overflowConflictingView() {
	w := d.world
	receipts := d.withholdEntries()
	for len(receipts) < paddingEntries/2 {
		receipts = append(receipts, w.readBranch(w.main, decoyKey))
	}
	receipts = append(receipts, w.readBranch(w.cheater.forkLog(), decoyKey), w.readBranch(w.main, decoyKey))
	d.attestToAll(receipts)
	d.releaseStep = (2*epochBlocks + w.drawBetween(0, 4)) * stepsPerSlot
}
