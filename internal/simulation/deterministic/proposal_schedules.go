package deterministic

import (
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/protocol"
)

// proposalSchedule is an auditSchedule of a provider that shows the aggregators only proposals, and renews its last commitment.
type proposalSchedule struct {
	auditSchedule
	hasFaultyAggregator bool
}

const restoreScheduleName = "old disks on a side branch before a retirement"

var proposalSchedules = []proposalSchedule{
	{auditSchedule{"confirmed write without a checkpoint", "old commitment", (*adversary).confirmWrite}, false},
	{auditSchedule{"proposal beyond the window", "old commitment", (*adversary).proposePaddedLog}, false},
	{auditSchedule{"power loss after a view above the checkpoint", "old commitment", (*adversary).crashAfterMatchedView}, false},
	{auditSchedule{"disk losses between two proposed branches", "split aggregators", (*adversary).proposeForkToEmptyDisks}, false},
	{auditSchedule{"confirmation beside another proposed branch", "split aggregators", (*adversary).confirmWrite}, true},
	{auditSchedule{restoreScheduleName, "split aggregators", (*adversary).restoreCosignersOnSideBranch}, false},
}

// drawProposalSchedule selects one of proposalSchedules, or an honest provider that leaves a confirmed head uncommitted or gets no quorum for a while.
func (p *plan) drawProposalSchedule(random *rand.Rand) {
	// The last schedule and the two honest plans share one of the first draws.
	index := random.IntN(len(proposalSchedules))
	if index == len(proposalSchedules)-1 {
		index += random.IntN(3)
	}
	if index < len(proposalSchedules) {
		p.applyProposalSchedule(&proposalSchedules[index], random)
		return
	}
	p.loadHonestProvider()
	if p.isolatesVictim, p.replicaRequestRate, p.faultSlots = false, 0.2, 6*epochBlocks; index == len(proposalSchedules) {
		p.stopsRetiredServers, p.retirementSlot = true, epochBlocks+random.Uint64N(epochBlocks)
	} else {
		p.delaysMember, p.hasFaultyAggregator, p.signsUnconfirmed, p.clientRate, p.writerRate = true, true, false, 0, 0
	}
}

// applyProposalSchedule starts no client, because its attestation would bring the aggregators a checkpoint.
func (p *plan) applyProposalSchedule(schedule *proposalSchedule, random *rand.Rand) {
	p.applyAuditSchedule(&schedule.auditSchedule, random)
	p.cheat.withholdsCheckpoints, p.cheat.commitsOld = true, true
	p.auditLimits.CosignWindow = paddingEntries / 2
	p.hasFaultyAggregator, p.faultKinds, p.clientRate = schedule.hasFaultyAggregator, nil, 0
	if schedule.name == restoreScheduleName {
		p.retirementSlot = p.cheatSlot + 10
	}
}

// serveBranch returns what an aggregator may read of b.
func (s *cheater) serveBranch(b *branch) logCopy {
	source := b.getCopy()
	if s.cheat.withholdsCheckpoints {
		source.checkpoint, source.proposal = s.oldCheckpoint, s.world.identity.SignProposal(b.checkpoint.TreeHead, serverKey)
	}
	return source
}

// confirmBranch proposes b, and checks its head as a confirmed operation if a quorum has cosigned it in time. It then calls onFinished.
func (s *cheater) confirmBranch(b *branch, onFinished func()) {
	w, confirmed := s.world, &operation{view: b.checkpoint, startMillis: s.world.nowMillis}
	s.pushLog()
	w.schedule(2, func() {
		if len(s.collectCosignatures(b, confirmed.view.TreeHead, &w.genesis.Log)) >= aggregatorQuorum {
			w.countEvent("confirmation of a proposal")
			w.checkConfirmedOperation(&client{process: s.process}, confirmed)
		}
		onFinished()
	})
}

// confirmWrite gets a write confirmed at any time in the next half epoch.
func (d *adversary) confirmWrite() {
	w := d.world
	w.schedule(w.drawBetween(1, epochBlocks/2*stepsPerSlot), func() {
		w.signRequest(w.main, &serverRequest{write: &protocol.WriteRequest{Writes: w.newWrite(w.main.getRecord().Version + 1)}})
		w.cheater.confirmBranch(w.main, func() {})
	})
}

func (d *adversary) proposePaddedLog() {
	w := d.world
	w.cheater.confirmBranch(w.main, func() {
		w.main.padTo(w.main.getSize() + paddingEntries)
		w.readBranch(w.main, decoyKey)
	})
}

func (d *adversary) crashAfterMatchedView() {
	w := d.world
	w.cheater.confirmBranch(w.main, func() {
		d.attestToAll([]protocol.Observation{*must(new(w.main.getCopy()).ObserveState(decoyKey))})
		for _, a := range w.aggregators {
			w.crashProcess(a.process, 0)
		}
	})
}

// proposeForkToEmptyDisks starts before or after the members have exchanged their cosignatures.
func (d *adversary) proposeForkToEmptyDisks() {
	w := d.world
	w.cheater.confirmBranch(w.main, func() {
		w.schedule(drawElement[uint64](w.random, 1, 3*stepsPerSlot), func() { w.cheater.moveToSideBranch(w.aggregators[1:3]) })
	})
}

// moveToSideBranch gives each of aggregators an empty disk and the side branch, once the previous one cosigns again.
func (s *cheater) moveToSideBranch(aggregators []*aggregator) {
	w := s.world
	if len(aggregators) == 0 {
		s.confirmBranch(s.side, func() {})
		return
	}
	a := aggregators[0]
	s.isTargeted[a.index] = true
	w.crashProcessFor(a.process, 1)
	a.replaceStorage(newAggregatorStorage())
	w.scheduleMillis(2, s.pushLog)
	var waitForCosignature func()
	waitForCosignature = func() {
		if a.suspension == "" && a.cosignature != nil {
			s.moveToSideBranch(aggregators[1:])
		} else {
			w.schedule(1, waitForCosignature)
		}
	}
	w.schedule(1, waitForCosignature)
}

// restoreCosignersOnSideBranch convicts the provider of a split. Two cosigners of the confirmed head then replay the side branch
// from old disks, and the third is down when the owner first asks for the last heads.
func (d *adversary) restoreCosignersOnSideBranch() {
	w, s := d.world, d.world.cheater
	w.signRequest(w.main, &serverRequest{write: &protocol.WriteRequest{Writes: w.newWrite(w.main.getRecord().Version + 1)}})
	s.confirmBranch(w.main, func() {
		s.cheat.withholdsCheckpoints, w.plan.cheat.withholdsCheckpoints = false, false
		s.pushLog()
		w.schedule(4*stepsPerSlot, func() {
			for _, a := range w.aggregators[1:3] {
				backup := a.clone()
				backup.log, s.isTargeted[a.index] = logCopy{branch: w.main, size: s.oldCheckpoint.Size, checkpoint: s.oldCheckpoint}, true
				w.crashProcessFor(a.process, 1)
				a.replaceStorage(backup)
			}
			w.scheduleMillis(2, s.pushLog)
		})
	})
	w.schedule((w.plan.retirementSlot-w.getSlot()-1)*stepsPerSlot, func() { w.crashProcess(w.aggregators[0].process, 3) })
}

// delayMember leaves the heads of two correct aggregators unconfirmed until an epoch's deadline has passed.
func (w *world) delayMember() {
	w.countEvent("delayed member beside invented heads")
	w.crashProcess(drawElement(w.random, w.aggregators[:groupSize-1]...).process, 2*epochBlocks)
}

// checkWindow bounds the entries that a provider can get confirmed while it withholds their checkpoint.
func (a *aggregator) checkWindow(cosignature *protocol.Cosignature) {
	if window := a.world.plan.auditLimits.WithDefaults().CosignWindow; cosignature != nil && cosignature.Head.Size > a.log.checkpoint.Size+window {
		a.world.failf(Rule, "%s cosigns size %d, over %d entries beyond its checkpoint of size %d", a.name, cosignature.Head.Size, window, a.log.checkpoint.Size)
	}
}
