package deterministic

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// faultHandover is in the plans that have a handoverFault, so it is not among faultKinds.
const faultHandover faultKind = "handover"

// handoverFaultSlots is the duration of a handoverFault.
const handoverFaultSlots = 3 * epochBlocks

// handoverFault is a fault that is aimed at one step of a handover.
type handoverFault struct {
	name string
	// precedesStart starts the fault before the proposal. The others start once the list is scheduled in a final block.
	precedesStart bool
	// keepsService requires confirmed reads during the fault, if there is no other.
	keepsService bool
	inject       func(*world)
}

var handoverFaults = []handoverFault{
	{"removed new members", true, true, (*world).removeNewMembers},
	{"late new members", true, false, (*world).delayNewMembers},
	{"new members without validators", true, true, func(w *world) { w.cutGroups(w.listNewMembers(), w.listValidatorProcesses(), handoverFaultSlots) }},
	{"no finality before the start", true, true, (*world).pauseFinality},
	{"no finality at the takeover", false, true, (*world).pauseFinality},
	{"one witness of the takeover", false, true, (*world).leaveOneWitness},
	{"lost disk and a stale peer", false, false, (*world).loseDiskBesideStalePeer},
	{"new members with only validators", false, false, (*world).isolateNewMembers},
}

// handoverPlan describes the faults of a replacement, and the owner's second list.
type handoverPlan struct {
	handoverFault          *handoverFault
	newMembersLoadListings bool
	// In secondListSlot, unless it is 0, the owner changes replacedCount to secondReplacedCount.
	secondListSlot      uint64
	secondReplacedCount int
}

// scheduleHandover replaces aggregators. Half of the seeds have a loaded, honest provider and one handoverFault.
// The others keep the cheat, and have forks, ledger outages, crashes and lost disks.
func (p *plan) scheduleHandover(random *rand.Rand) {
	if random.IntN(2) == 0 {
		p.loadHonestProvider()
		p.finality, p.validatorCount, p.faultyValidatorCount, p.hasFaultyAggregator, p.isolatesVictim = protocol.FinalityQuorum, 7, 0, false, false
		p.handoverFault, p.faultKinds = &handoverFaults[random.IntN(len(handoverFaults))], []faultKind{faultHandover}
		p.newMembersLoadListings, p.replicaRequestRate = random.IntN(2) == 0, drawElement(random, 0.05, 0.6)
	} else {
		p.faultKinds = append(p.faultKinds[:random.IntN(len(p.faultKinds)+1)], faultFork, faultOutage, faultAggregatorCrash, faultAggregatorDisk)
		p.cheatSlot, p.replicaRequestRate = 5+random.Uint64N(4*epochBlocks), 0.005
	}
	p.replacedCount, p.replacementSlot, p.retirementSlot, p.faultSlots = 1+random.IntN(groupSize), 2+random.Uint64N(2*epochBlocks), 0, 7*epochBlocks
	switch {
	case p.handoverFault == &handoverFaults[0]:
		p.secondListSlot = p.replacementSlot + 1 + random.Uint64N(handoverFaultSlots)
	case p.handoverFault == &handoverFaults[1]:
		p.pageEntries, p.replicaRequestRate = 4, 0.05
	case p.handoverFault == nil && random.IntN(2) == 0:
		p.secondListSlot, p.secondReplacedCount = p.replacementSlot+1+random.Uint64N(2*epochBlocks), random.IntN(p.replacedCount)
	}
}

// injectHandoverFaults runs in each slot.
func (w *world) injectHandoverFaults() {
	p, slot, record := &w.plan, w.getSlot(), &w.handover
	for _, a := range w.aggregators {
		if slot == p.replacementSlot && p.newMembersLoadListings && a.index >= groupSize && a.loadListing(handoverFaultSlots) {
			w.countEvent("handover after a listing")
		}
	}
	switch fault := p.handoverFault; {
	case fault == nil:
	case record.faultSlot == 0:
		if (fault.precedesStart && slot == p.replacementSlot) || w.isTakeoverNear() {
			record.faultSlot = slot
			w.countEvent("handover with " + fault.name)
			w.recordFault(handoverFaultSlots)
			fault.inject(w)
		}
	case !fault.keepsService || slot < record.faultSlot+handoverFaultSlots-epochBlocks:
		record.probedSize = w.main.getSize()
	case slot < record.faultSlot+handoverFaultSlots:
		w.readDuringHandover()
	case slot == record.faultSlot+handoverFaultSlots:
		for _, r := range w.cluster.replicas {
			if r.cosigning.GetStatus().ConfirmedSize <= record.probedSize {
				w.failf(Progress, "%s gets no confirmation in the last epoch of a handover with %s", r.name, fault.name)
			}
		}
		if !record.hasConfirmedRead {
			w.failf(Progress, "no client gets a confirmed read in the last epoch of a handover with %s", fault.name)
		}
	}
}

// readDuringHandover has a client read that knows the final configurations (journal/bug-handover-probe.md).
func (w *world) readDuringHandover() {
	if w.handover.hasConfirmedRead || w.getSlot()%4 != 0 {
		return
	}
	c := w.newClient()
	c.policy, c.isRunning, c.status.Configurations, c.status.IsChecked = session.PolicyRequire, true, w.observer.finalConfigurations, true
	c.core = session.New(session.Config{Ledger: &w.genesis.Ledger, Limits: &w.plan.sessionLimits, GenerateHash: w.drawHash, ManualAttestation: true}, c.status)
	c.read(c.policy, false, func(response *protocol.ReadResponse, _ *session.Call) {
		w.handover.hasConfirmedRead = w.handover.hasConfirmedRead || response != nil
	})
}

// isTakeoverNear reports whether the first list takes over within 3 blocks.
func (w *world) isTakeoverNear() bool {
	configurations := w.observer.finalConfigurations
	return len(configurations) > 1 && w.observer.getFinal().header.Height+3 >= w.getTakeoverHeight(&configurations[1])
}

func (w *world) listValidatorProcesses() []*process { return w.network.processes[:len(w.validators)] }

func (w *world) listNewMembers() (members []*process) {
	for _, a := range w.aggregators[groupSize:] {
		members = append(members, a.process)
	}
	return members
}

// listLogNodes returns the servers and aggregators other than excluded.
func (w *world) listLogNodes(excluded ...*process) (nodes []*process) {
	for _, server := range w.endpoints {
		nodes = append(nodes, server.getProcess())
	}
	for _, a := range w.aggregators {
		nodes = append(nodes, a.process)
	}
	return slices.DeleteFunc(nodes, func(node *process) bool { return slices.Contains(excluded, node) })
}

func (w *world) cutGroups(targets, others []*process, durationSlots uint64) {
	for _, target := range targets {
		w.cutLinks(target, others, durationSlots)
	}
}

func (w *world) removeNewMembers() {
	for _, member := range w.listNewMembers()[max(0, w.plan.replacedCount-2):] {
		member.isRemoved = true
		w.crashProcess(member, 0)
	}
}

// delayNewMembers lets them start with empty disks when their reports are already due.
func (w *world) delayNewMembers() {
	for _, a := range w.aggregators[groupSize:] {
		w.crashProcess(a.process, epochBlocks)
		a.replaceStorage(newAggregatorStorage())
	}
}

func (w *world) pauseFinality() {
	for _, v := range w.validators[:w.plan.getValidatorFaultLimit()+1] {
		w.crashProcess(v.process, handoverFaultSlots)
	}
}

// leaveOneWitness lets only one old member see the takeover. It restarts without the validators before it reaches another node.
// A replaced member is down, so neither set has a quorum unless the proof has outlasted that restart.
func (w *world) leaveOneWitness() {
	const isolationSlots = epochBlocks / 2
	witness := w.aggregators[0].process
	w.cutGroups(w.listLogNodes(witness), w.listValidatorProcesses(), handoverFaultSlots)
	w.cutLinks(witness, w.listLogNodes(witness), isolationSlots+1)
	w.crashProcess(w.aggregators[groupSize-1].process, handoverFaultSlots)
	w.schedule(isolationSlots*stepsPerSlot, func() {
		w.cutLinks(witness, w.listValidatorProcesses(), handoverFaultSlots-isolationSlots)
		w.crashProcess(witness, 0)
	})
}

// loseDiskBesideStalePeer gives an old member an empty disk after the takeover. Its first final block then comes from a peer that has missed the takeover.
func (w *world) loseDiskBesideStalePeer() {
	const lossSlots = epochBlocks / 2
	stale, wiped := w.aggregators[0], w.aggregators[1]
	w.cutLinks(stale.process, slices.Concat(w.listValidatorProcesses(), w.listLogNodes(stale.process, wiped.process)), epochBlocks)
	w.cutLinks(stale.process, []*process{wiped.process}, lossSlots)
	w.schedule(lossSlots*stepsPerSlot-1, func() {
		w.cutLinks(wiped.process, w.listValidatorProcesses(), lossSlots)
		w.cutLinks(wiped.process, w.listLogNodes(stale.process, wiped.process), lossSlots/2)
		w.crashProcess(wiped.process, 0)
		wiped.replaceStorage(newAggregatorStorage())
	})
	// It then stops asking its peers for their final blocks, as if lagging validators had sent the stale one.
	w.schedule((lossSlots+lossSlots/2-1)*stepsPerSlot, func() { wiped.follower.hasFollowedValidators = true })
}

func (w *world) isolateNewMembers() {
	w.cutGroups(w.listNewMembers(), w.listLogNodes(w.listNewMembers()...), handoverFaultSlots)
}
