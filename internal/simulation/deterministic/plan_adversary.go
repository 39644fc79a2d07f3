package deterministic

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/session"
)

// Workload names a family of plans.
type Workload string

// Workloads.
const (
	// WorkloadFaults has production bounds, scripted cheats and many faults.
	WorkloadFaults Workload = "faults"
	// WorkloadAdversary has shrunk bounds and the adaptive adversary.
	WorkloadAdversary Workload = "adversary"
	// WorkloadCluster has an honest provider whose replicas fail several times a second.
	WorkloadCluster Workload = "cluster"
	// WorkloadConfirmation has a provider that tries to get two branches confirmed, or one after its end.
	WorkloadConfirmation Workload = "confirmation"
	// WorkloadAudit has the schedules for the aggregator's rules of storage and recovery.
	WorkloadAudit Workload = "audit"
	// WorkloadHandover replaces aggregators during ledger outages, forks and losses of disks.
	WorkloadHandover Workload = "handover"
	// WorkloadProposals has a provider that collects cosignatures and withholds its checkpoints.
	WorkloadProposals Workload = "proposals"
	// WorkloadForcing has forced deletions, which the production cluster applies or censors.
	WorkloadForcing Workload = "forcing"
	// WorkloadDeletions has clients that put, delete and cancel while the provider refuses them, through restarts, rotations and a migration.
	WorkloadDeletions Workload = "deletions"
	// WorkloadReports cheats one client whose session stays open, and which reports to the faulty aggregator first.
	WorkloadReports Workload = "reports"
	// WorkloadSlowSource has an honest provider, and a faulty aggregator that serves its entries slowly.
	WorkloadSlowSource Workload = "slow-source"
	// WorkloadWriters has an honest provider, and only clients that write the same key.
	WorkloadWriters Workload = "writers"
	// WorkloadClocks pauses validators, also while the ledger's slots lead their clocks.
	WorkloadClocks Workload = "clocks"
	// WorkloadArchive moves audited hashes to buckets, and has a faulty aggregator that replays old messages.
	WorkloadArchive Workload = "archive"
	// WorkloadNotices has the schedules for the rules of violation notices.
	WorkloadNotices Workload = "notices"
	// WorkloadOverload has members that accept their clients' connections and serve few of them, beside the usual faults and cheats.
	WorkloadOverload Workload = "overload"
	// WorkloadRetirement has the schedules for faults around a retirement.
	WorkloadRetirement Workload = "retirement"
)

// selectWorkload gives WorkloadAudit, whose runs vary least, one seed in 11, and WorkloadHandover another.
func selectWorkload(seed uint64) Workload {
	if seed%26 == 12 {
		return WorkloadForcing
	}
	if seed%52 == 17 {
		return WorkloadReports
	}
	if seed%52 == 43 {
		return WorkloadClocks
	}
	if seed%52 == 7 {
		return WorkloadArchive
	}
	if seed%11 == 10 {
		return WorkloadAudit
	}
	if seed%11 == 4 {
		return WorkloadHandover
	}
	return []Workload{WorkloadAdversary, WorkloadCluster, WorkloadConfirmation, WorkloadFaults, WorkloadFaults}[seed%5]
}

// drawTactics shrinks the bounds and selects the adversary's tactics.
func (p *plan) drawTactics(random *rand.Rand) {
	p.bounds, p.clientsLeave, p.clientLossRate = drawShrunkBounds(random), random.IntN(3) > 0, drawElement(random, 0, 0, 0.3)
	p.cheatSlot, p.faultSlots = 5+random.Uint64N(2*epochBlocks), 4*epochBlocks
	p.replacementSlot %= p.faultSlots - epochBlocks
	p.auditLimits.CosignWindow = drawElement[uint64](random, 0, 8, 64)
	// The checks of time, of false alarms and of receipts apply only without faults.
	if random.IntN(3) > 0 {
		p.faultKinds = nil
	}
	candidates := anonymousTactics
	if p.cheat = (cheat{}); random.IntN(3) > 0 {
		candidates = slices.Concat(anonymousTactics, providerTactics)
		p.cheat = drawElement(random, findCheat("forked"), findCheat("distant"), drawElement(random, cheats...))
	}
	if p.isProviderHonest() && random.IntN(2) == 0 {
		// The run outlasts the requests for a proof below the hashes.
		p.listingSlot, p.faultSlots = drawElement[uint64](random, 0, epochBlocks), 7*epochBlocks
	}
	for _, candidate := range candidates {
		// These raise an alarm by themselves, which would hide what the other tactics achieve.
		isOvert := slices.Contains([]tactic{tacticDistantViews, tacticConflictingViews, tacticOldCommitments, tacticSmallCommitments}, candidate)
		if random.IntN(2) == 0 && (!isOvert || random.IntN(4) == 0) {
			p.tactics = append(p.tactics, candidate)
		}
	}
}

// addAdversary gives half of the seeds one attack, whose conditions independent draws rarely combine.
func (p *plan) addAdversary(random *rand.Rand) {
	p.drawTactics(random)
	switch random.IntN(16) {
	case 0, 1, 2, 3:
		p.cheat, p.maxVictims, p.faultKinds, p.clientsLeave = findCheat("distant"), 1, nil, true
		p.tactics = []tactic{tacticRefuseProbes, tacticAttestFirst, tacticDirectLane, tacticProlongLag,
			drawElement(random, tacticUnreleasedViews, tacticUnreleasedViews, tacticReplayLag)}
	case 4:
		p.cheat, p.faultKinds = findCheat("tactics only"), nil
		p.tactics = []tactic{drawElement(random, tacticOldCommitments, tacticOldCommitments, tacticSmallCommitments)}
	case 5:
		p.addSlowSource()
	case 6:
		p.loadHonestProvider()
		p.auditLimits.Views = 2
		p.tactics, p.listingSlot, p.faultSlots = []tactic{tacticOldViews}, 2*epochBlocks, 6*epochBlocks
	case 7:
		p.loadHonestProvider()
		p.replicaRequestRate, p.replicaDelayMillis, p.pageEntries = 0, 1, 2
		p.tactics, p.faultSlots = []tactic{tacticWriteFlood}, 3*epochBlocks
	case 8, 9:
		if p.cheat.forks {
			p.tactics = append(p.tactics, tacticConflictingViews)
		}
	}
}

func (p *plan) addSlowSource() {
	p.loadHonestProvider()
	p.hasFaultyAggregator, p.pushesNoEntries, p.tactics, p.faultSlots = true, true, []tactic{tacticSlowSource}, 3*epochBlocks
}

// addContendingWriters makes writes lose their versions often, so that a copied store has outdated ones.
func (p *plan) addContendingWriters() {
	p.cheat, p.isolatesVictim, p.replacedCount, p.retirementSlot = cheat{}, false, 0, 0
	p.writerRate, p.clientRate, p.faultSlots = 1, 0.6, 4*epochBlocks
}

// loadHonestProvider makes an honest provider without faults sign about 20 checkpoints a second.
func (p *plan) loadHonestProvider() {
	p.cheat, p.faultKinds, p.replacedCount, p.retirementSlot, p.listingSlot = cheat{}, nil, 0, 0, 0
	p.voterCount, p.readReplicaCount, p.replicaRequestRate, p.clientRate = 3, 0, 0.6, 0.1
}

func findCheat(name string) cheat {
	return cheats[slices.IndexFunc(cheats, func(candidate cheat) bool { return candidate.name == name })]
}

func (p *plan) hasTactic(used tactic) bool { return slices.Contains(p.tactics, used) }

func (p *plan) isProviderHonest() bool { return p.cheat == cheat{} }

// selectConfirmationTactics selects the cheats and events that the rules of confirmation are for.
func (p *plan) selectConfirmationTactics(random *rand.Rand) {
	selected := findCheat(drawElement(random,
		"forked", "distant", "split aggregators", "split aggregators", "invalid state root after padding", "discarded value", "tactics only"))
	if selected.pads || random.IntN(4) == 0 {
		p.drawTactics(random)
	}
	p.cheat, p.losesReports = selected, false
	if selected.name == "tactics only" {
		p.replacedCount, p.retirementSlot = 0, epochBlocks+random.Uint64N(epochBlocks)
	} else if !selected.splitsAggregators && random.IntN(2) == 0 {
		p.cheatsOpenSessions, p.maxVictims, p.policies = true, 1, []session.Policy{drawElement(random, session.PolicyWait, session.PolicyBackground, session.PolicyBackground)}
	}
	p.cheatSlot, p.faultSlots, p.listingSlot = 5+random.Uint64N(epochBlocks), 4*epochBlocks, 0
	p.replacementSlot %= p.faultSlots - epochBlocks
	p.clientRate, p.clientLossRate, p.isolatesVictim = 0.6, 0, false
	if p.cheat.isDistant && random.IntN(2) == 0 {
		p.tactics = append(p.tactics, tacticRefuseProbes)
	}
	if random.IntN(4) > 0 {
		p.faultKinds = nil
	}
	if !p.cheat.splitsAggregators {
		return
	}
	// Aggregators that compare their logs convict at once, and then cosign nothing.
	p.maxVictims, p.faultKinds, p.partitionsProvider = 1000, append(p.faultKinds, faultNoGossip), true
	if p.retirementSlot == 0 && random.IntN(2) == 0 {
		p.replacedCount, p.replacementSlot, p.cheatSlot = drawElement(random, 2, groupSize, groupSize), 1, epochBlocks-6+random.Uint64N(22)
	}
}
