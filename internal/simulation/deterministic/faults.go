package deterministic

import (
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/simulation/ledgerfault"
	"github.com/tallyrod/tallyrod/protocol"
)

type faultKind string

const (
	faultFork            faultKind = "fork"
	faultOutage          faultKind = "outage"
	faultPartition       faultKind = "partition"
	faultLossAndDelay    faultKind = "loss and delay"
	faultLinkCut         faultKind = "link cut"
	faultValidatorCrash  faultKind = "validator crash"
	faultValidatorDisk   faultKind = "validator disk loss"
	faultClockStep       faultKind = "validator clock step"
	faultAggregatorCrash faultKind = "aggregator crash"
	faultAggregatorDisk  faultKind = "aggregator disk loss"
	faultListing         faultKind = "aggregator listing"
	faultNoGossip        faultKind = "no gossip"
	faultWitness         faultKind = "witness down"
	faultServerCrash     faultKind = "server crash"
	faultClusterRestart  faultKind = "cluster restart"
)

var faultKinds = []faultKind{
	faultFork, faultOutage, faultPartition, faultLossAndDelay, faultLinkCut, faultValidatorCrash, faultValidatorDisk, faultClockStep,
	faultAggregatorCrash, faultAggregatorDisk, faultListing, faultNoGossip, faultWitness, faultServerCrash, faultClusterRestart,
}

func (k faultKind) isLedgerOnly() bool { return k == faultFork || k == faultOutage }

// faultState keeps the faults within the assumptions of the guarantees.
type faultState struct {
	hasEnded bool
	// endHeight is the greatest height of any block when the faults ended.
	endHeight     uint64
	isPartitioned bool
	// activeEndSlot is when every fault so far has ended. faultyHeights has the greatest height at each time before that, ascending.
	activeEndSlot uint64
	faultyHeights []uint64
	// ledgerQuietSlot is when depth mode has recovered from its last fault and may take the next.
	ledgerQuietSlot uint64
	// validatorRestartSlots has the restart slot of each validator that lost its disk. It counts as faulty until a later block is final.
	validatorRestartSlots []uint64
	// An aggregator that lost its disk counts as faulty until it has recovered and lostEpoch is decided.
	lostAggregator *aggregator
	lostEpoch      uint64
	// Backups are the disks of an earlier slot.
	validatorBackups  map[*validator]consensus.MemoryStorage
	aggregatorBackups map[*aggregator]aggregatorStorage
}

func (w *world) injectFaults() {
	if w.getSlot()%30 == 1 {
		w.takeBackups()
	}
	if w.getSlot() == w.plan.cheatSlot && w.plan.hasFault(faultNoGossip) {
		w.cutGossip()
	}
	if w.getSlot() == w.plan.cheatSlot+1 && w.plan.auditSchedule != nil {
		w.adversary.startAuditSchedule(w.plan.auditSchedule)
	}
	if w.getSlot() == epochBlocks/2 && w.plan.isolatesAggregator {
		w.recordFault(w.plan.faultSlots)
		w.cutLinks(w.aggregators[0].process, w.network.processes[len(w.validators):], w.plan.faultSlots)
	}
	w.injectHandoverFaults()
	if w.getSlot() == 2 && w.plan.hasFault(faultValidatorPause) && w.drawChance(0.7) {
		w.startLead()
	}
	if w.getSlot() == w.plan.listingSlot {
		for _, a := range w.aggregators {
			a.loadListing(w.plan.faultSlots - w.getSlot())
		}
	}
	if len(w.plan.faultKinds) == 0 || !w.drawChance(w.plan.faultRate) {
		return
	}
	kind := drawElement(w.random, w.plan.faultKinds...)
	if durationSlots := w.drawBetween(1, drawElement(w.random, 4, 16, w.plan.faultSlots*2/3)); w.injectFault(kind, durationSlots) {
		if kind != faultFork {
			w.recordFault(durationSlots)
		}
		w.countEvent("fault " + string(kind))
	}
}

// recordFault ignores a fault-free plan, whose scripted forks and cuts must fit within the deadlines.
func (w *world) recordFault(durationSlots uint64) {
	if !w.plan.isFaultFree() {
		w.faults.activeEndSlot = max(w.faults.activeEndSlot, w.getSlot()+durationSlots+1)
	}
}

func (w *world) recordFaultyHeight() {
	if f, height := &w.faults, w.observer.greatestHeight; !f.hasEnded && w.getSlot() < f.activeEndSlot && !slices.Contains(f.faultyHeights, height) {
		f.faultyHeights = append(f.faultyHeights, height)
	}
}

// injectFault reports whether the assumptions allow the fault now.
func (w *world) injectFault(kind faultKind, durationSlots uint64) bool {
	switch kind {
	case faultFork:
		return w.injectFork() != nil
	case faultOutage:
		return w.injectOutage(durationSlots)
	case faultPartition:
		return !w.faults.isPartitioned && w.reserveLedger(&durationSlots) && w.injectPartition(durationSlots)
	case faultLossAndDelay:
		return w.reserveLedger(&durationSlots) && w.injectLossAndDelay(durationSlots)
	case faultLinkCut:
		validators, posters := w.network.processes[:len(w.validators)], w.network.processes[len(w.validators):]
		w.cutLinks(drawElement(w.random, posters...), drawElement(w.random, validators, posters, posters), durationSlots)
		return true
	case faultValidatorCrash:
		return w.reserveLedger(new(uint64(1))) && w.injectCrash(drawElement(w.random, w.validators...).process, durationSlots)
	case faultValidatorDisk:
		return w.reserveLedger(new(uint64(1))) && w.replaceValidatorDisk(durationSlots)
	case faultClockStep:
		return w.reserveLedger(&durationSlots) && w.stepValidatorClocks(durationSlots)
	case faultValidatorPause:
		return w.pauseValidator(durationSlots)
	case faultAggregatorCrash:
		return w.injectCrash(drawElement(w.random, w.aggregators...).process, durationSlots)
	case faultAggregatorDisk:
		return w.replaceAggregatorDisk(drawElement(w.random, w.aggregators...), durationSlots)
	case faultListing:
		return drawElement(w.random, w.aggregators...).loadListing(durationSlots)
	case faultServerCrash:
		return w.injectCrash(drawElement(w.random, w.endpoints...).getProcess(), durationSlots)
	case faultClusterRestart:
		return w.reserveLedger(&durationSlots) && w.restartCluster(durationSlots)
	default:
		return false // the cheat triggers the other kinds
	}
}

// cutGossip keeps the correct aggregators apart until the faults end, so that each knows only what it acknowledged itself.
func (w *world) cutGossip() {
	w.tracef("the correct aggregators are cut off from each other")
	w.countEvent("fault " + string(faultNoGossip))
	w.recordFault(w.plan.faultSlots) // A restarted aggregator cannot recover meanwhile.
	for _, a := range w.aggregators {
		for _, peer := range w.aggregators {
			w.network.cutCounts[link{a.process, peer.process}]++
		}
	}
}

// disableWitness may stop an aggregator that has just acknowledged a victim's view from posting it.
func (w *world) disableWitness(a *aggregator) {
	if w.faults.hasEnded || !w.plan.hasFault(faultWitness) || !a.isRunning || !w.drawChance(0.7) {
		return
	}
	w.countEvent("fault " + string(faultWitness))
	durationSlots := w.drawBetween(epochBlocks/2, 2*epochBlocks)
	switch w.recordFault(durationSlots); {
	case w.plan.hasFault(faultAggregatorDisk) && w.replaceAggregatorDisk(a, 0):
	case w.drawChance(0.5):
		w.cutLinks(a.process, w.network.processes[:len(w.validators)], durationSlots)
	default:
		w.crashProcess(a.process, drawElement(w.random, 0, durationSlots))
	}
}

// reserveLedger keeps forks shallower than k in depth mode: it shortens a fault
// that can fork the ledger, and refuses one while the previous may still do so.
func (w *world) reserveLedger(durationSlots *uint64) bool {
	if w.plan.finality == protocol.FinalityQuorum {
		return true
	}
	if w.getSlot() < w.faults.ledgerQuietSlot {
		return false
	}
	*durationSlots = min(*durationSlots, protocol.MaxForkDepth)
	w.faults.ledgerQuietSlot = w.getSlot() + *durationSlots + 2*uint64(w.plan.validatorCount)
	return true
}

func (w *world) injectLedgerFault(fault ledgerfault.Fault) {
	for _, v := range w.validators {
		if v.isRunning {
			v.core.InjectFault(fault)
		}
	}
}

func (w *world) injectFork() *ledgerfault.Fork {
	var running []int
	for _, v := range w.validators[:w.plan.validatorCount] {
		if v.isRunning {
			running = append(running, v.index)
		}
	}
	if len(running) < 2 || !w.reserveLedger(new(uint64)) {
		return nil
	}
	fork := ledgerfault.PlanFork(w.genesis, running, w.validators[running[0]].core.GetSlot()+3, w.drawBetween(1, protocol.MaxForkDepth))
	fork.WinnersIncludeTransactions = w.drawChance(0.3)
	w.faults.ledgerQuietSlot = w.getSlot() + 2 + fork.EndSlot - fork.StartSlot
	w.recordFault(fork.EndSlot - fork.StartSlot)
	w.tracef("fork %+v", fork)
	w.injectLedgerFault(ledgerfault.Fault{Fork: &fork})
	return &fork
}

func (w *world) injectOutage(durationSlots uint64) bool {
	outage := ledgerfault.Outage{StartSlot: w.getSlot(), EndSlot: w.getSlot() + durationSlots, HaltBlocks: w.drawChance(0.3)}
	w.tracef("outage %+v", outage)
	w.injectLedgerFault(ledgerfault.Fault{Outage: &outage})
	return true
}

// stepValidatorClocks makes the clock of one validator, of some or of all wrong by seconds or by an hour.
func (w *world) stepValidatorClocks(durationSlots uint64) bool {
	step := ledgerfault.ClockStep{Slots: drawElement[int64](w.random, -7200, -10, -1, 1, 3, 10, 7200, 7200), EndSlot: w.getSlot() + durationSlots}
	first, rate := drawElement(w.random, w.validators...), drawElement(w.random, 0, 0.5, 1)
	for _, v := range w.validators {
		if v.isRunning && (v == first || w.drawChance(rate)) {
			w.tracef("%s has the clock step %+v", v.name, step)
			v.core.InjectFault(ledgerfault.Fault{ClockStep: &step})
		}
	}
	return true
}

// drawSide selects the side of a process that is not a validator.
func (w *world) drawSide() int {
	if !w.faults.isPartitioned {
		return everySide
	}
	return w.random.IntN(3)
}

// injectPartition splits the validators in two, with a faulty one on both sides. The other processes keep changing sides.
func (w *world) injectPartition(durationSlots uint64) bool {
	w.faults.isPartitioned, w.network.partitionsLedgerOnly = true, w.drawChance(0.5)
	maxMoveSlots := drawElement(w.random, 20, 20+durationSlots)
	firstSideCount := drawElement(w.random, 1, w.plan.validatorCount/2, w.plan.validatorCount/2)
	for position, index := range w.random.Perm(w.plan.validatorCount) {
		w.validators[index].side = 1
		if position >= firstSideCount {
			w.validators[index].side = 2
		}
	}
	for index, twin := range w.validators[w.plan.validatorCount:] {
		twin.side = 3 - w.validators[index].side
	}
	endStep := w.step + durationSlots*stepsPerSlot
	var moveProcesses func()
	moveProcesses = func() {
		if w.step >= endStep || w.faults.hasEnded {
			w.endPartition()
			return
		}
		commonSide, isTogether := w.drawSide(), w.drawChance(0.5)
		var sides []int
		for index, p := range w.network.processes {
			if index >= len(w.validators) {
				if p.side = commonSide; !isTogether {
					p.side = w.drawSide()
				}
			}
			sides = append(sides, p.side)
		}
		w.tracef("partition with sides %v, of the ledger only %t", sides, w.network.partitionsLedgerOnly)
		w.schedule(min(endStep-w.step, w.drawBetween(3, maxMoveSlots)*stepsPerSlot), moveProcesses)
	}
	moveProcesses()
	return true
}

func (w *world) endPartition() {
	w.tracef("no partition")
	w.faults.isPartitioned = false
	for _, p := range w.network.processes {
		p.side = everySide
	}
}

func (w *world) injectLossAndDelay(durationSlots uint64) bool {
	n := &w.network
	n.lossRate, n.extraDelaySteps = drawElement(w.random, 0, 0.05, 0.3), drawElement[uint64](w.random, 2, 8, 30)
	w.tracef("loss rate %v and up to %d more steps of delay for %d slots", n.lossRate, n.extraDelaySteps, durationSlots)
	w.schedule(durationSlots*stepsPerSlot, func() { n.lossRate, n.extraDelaySteps = 0, 0 })
	return true
}

// cutLinks cuts target off from others, in one direction or both.
func (w *world) cutLinks(target *process, others []*process, durationSlots uint64) {
	isOneWay := w.drawChance(0.3)
	w.tracef("%s is cut off from %s to %s for %d slots, one way %t", target.name, others[0].name, others[len(others)-1].name, durationSlots, isOneWay)
	addCuts := func(count int) {
		for _, other := range others {
			if w.network.cutCounts[link{target, other}] += count; !isOneWay {
				w.network.cutCounts[link{other, target}] += count
			}
		}
	}
	addCuts(1)
	w.schedule(durationSlots*stepsPerSlot, func() {
		if !w.faults.hasEnded {
			addCuts(-1)
		}
	})
}

// injectCrash crashes p now or during its next sync.
func (w *world) injectCrash(p *process, downtimeSlots uint64) bool {
	if !p.isRunning {
		return false
	}
	if _, isCheater := p.node.(*cheater); !isCheater && w.drawChance(0.5) {
		p.crashDowntimeSlots = downtimeSlots
	} else {
		w.crashProcess(p, downtimeSlots)
	}
	return true
}

func (w *world) restartCluster(durationSlots uint64) bool {
	for _, p := range w.network.processes {
		if p.isRunning {
			w.crashProcess(p, w.drawBetween(0, min(durationSlots, 8)))
		}
	}
	return true
}

func (w *world) takeBackups() {
	f := &w.faults
	if f.validatorBackups == nil {
		f.validatorBackups, f.aggregatorBackups = map[*validator]consensus.MemoryStorage{}, map[*aggregator]aggregatorStorage{}
	}
	for _, v := range w.validators {
		if f.validatorBackups[v] == nil || w.drawChance(0.7) {
			f.validatorBackups[v] = maps.Clone(v.disk.durable)
		}
	}
	for _, a := range w.aggregators {
		if _, found := f.aggregatorBackups[a]; !found || w.drawChance(0.7) {
			f.aggregatorBackups[a] = a.clone()
		}
	}
}

func (w *world) replaceValidatorDisk(downtimeSlots uint64) bool {
	f, v := &w.faults, drawElement(w.random, w.validators[w.plan.faultyValidatorCount:w.plan.validatorCount]...)
	f.validatorRestartSlots = slices.DeleteFunc(f.validatorRestartSlots, func(slot uint64) bool { return slot < w.observer.getFinal().sentSlot })
	if !v.isRunning || len(f.validatorRestartSlots)+w.plan.faultyValidatorCount >= w.plan.getValidatorFaultLimit() {
		return false
	}
	f.validatorRestartSlots = append(f.validatorRestartSlots, w.getSlot()+downtimeSlots+1)
	w.crashProcess(v.process, downtimeSlots)
	v.disk = newDisk(maps.Clone(drawElement(w.random, f.validatorBackups[v], consensus.MemoryStorage{})))
	// Without its disk, only the clock tells the validator which slots it may have voted for.
	v.lastVoteSlot = min(v.lastVoteSlot, w.getSlot())
	w.tracef("%s gets an old disk with %d keys", v.name, len(v.disk.durable))
	return true
}

func (w *world) replaceAggregatorDisk(a *aggregator, downtimeSlots uint64) bool {
	f := &w.faults
	if lost := f.lostAggregator; lost != nil && lost != a &&
		(!lost.isRunning || !lost.core.GetStatus().IsRecovered || w.observer.getFinal().getLog().NextEpoch <= f.lostEpoch) {
		return false
	}
	if !a.isRunning || w.byzantine != nil {
		return false
	}
	f.lostAggregator, f.lostEpoch = a, max(f.lostEpoch, a.core.GetStatus().AcknowledgmentEpoch)
	w.crashProcess(a.process, downtimeSlots)
	backup := f.aggregatorBackups[a]
	a.replaceStorage(drawElement(w.random, backup.clone(), newAggregatorStorage()))
	w.tracef("%s gets an old disk with a log of size %d", a.name, a.log.size)
	return true
}

// endFaults repairs the network and starts every process. Faulty validators, the faulty aggregator and a cheating server stay as they are.
func (w *world) endFaults() {
	w.tracef("faults end")
	w.faults.hasEnded, w.faults.endHeight = true, w.observer.greatestHeight
	w.endPartition()
	if w.cluster != nil {
		w.cluster.endFaults()
	}
	clear(w.network.cutCounts)
	w.network.lossRate, w.network.extraDelaySteps = 0, 0
	w.injectLedgerFault(ledgerfault.Fault{Outage: &ledgerfault.Outage{}, ClockStep: &ledgerfault.ClockStep{}})
	for _, p := range w.network.processes {
		w.startProcess(p)
	}
}
