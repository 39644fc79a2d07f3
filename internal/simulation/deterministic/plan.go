package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// The quorum is stated here, not imported, so that the checks notice a change to the production value.
const (
	groupSize        = 4
	aggregatorQuorum = 3
	epochBlocks      = 24
)

var (
	ownerKey       = protocoltest.NewKey("owner")
	serverKey      = protocoltest.NewKey("server")
	clientKey      = protocoltest.NewKey("client")
	validatorKeys  = deriveKeys("validator", 7)
	aggregatorKeys = deriveKeys("aggregator", 2*groupSize)
)

func deriveKeys(role string, count int) (keys []*protocol.PrivateKey) {
	for index := range count {
		keys = append(keys, protocoltest.NewKey(fmt.Sprint(role, index)))
	}
	return keys
}

// plan is what a seed fixes before the run starts.
type plan struct {
	finality          protocol.FinalityMode
	confirmationDepth uint64
	retainedBlocks    uint64
	validatorCount    int
	// The validators at the lowest indexes are faulty, and so is the aggregator at index 0.
	faultyValidatorCount int
	hasFaultyAggregator  bool
	// replacedCount aggregators, those at the group's highest indexes, are replaced during the run.
	replacedCount   int
	replacementSlot uint64

	cheat     cheat
	cheatSlot uint64
	// maxVictims bounds the clients that read the side branch. With one, a single lost view hides the cheat.
	maxVictims int
	// hindersReports keeps sessions open for most of an epoch, and sends each first report to the faulty aggregator.
	hindersReports bool
	// cheatsOpenSessions makes only a client that has already operated a victim.
	cheatsOpenSessions bool
	// losesReports leaves the attestation as the only way of a view to the aggregators.
	losesReports bool
	// overloadLossRate is the share of the requests to members that an overload leaves unanswered, or 0.
	overloadLossRate float64
	// isolatesVictim lets a victim reach only the faulty aggregator and one other at first, and makes the faulty one collude.
	isolatesVictim bool
	// withholdsFromWitnesses withholds the log from exactly the two correct aggregators that a victim can reach.
	withholdsFromWitnesses bool
	// partitionsProvider makes a provider that splits the aggregators commit to neither branch, and keeps its clients from the aggregators.
	partitionsProvider bool
	// isolatesAggregator cuts one correct aggregator off from the server and its peers, while the faulty one reports overdue.
	isolatesAggregator bool
	// clientLossRate is the chance that a client cannot reach an aggregator in one attempt.
	clientLossRate float64
	// clientRate and faultRate are per slot.
	clientRate, faultRate float64
	// faultKinds is a random subset, because a run with every kind rarely gets far with any one.
	faultKinds []faultKind
	faultSlots uint64

	policies []session.Policy
	// writerRate and receiptRate are the shares of the clients that write, and that offer their receipts.
	writerRate, receiptRate float64
	withholding             withholding
	// In retirementSlot the owner retires the log, and in listingSlot every aggregator loads a listing, unless they are 0.
	retirementSlot, listingSlot uint64
	// stopsRetiredServers crashes every replica just after the owner has collected the last heads.
	stopsRetiredServers bool
	// delaysMember stops one correct aggregator for over an epoch, while the faulty one invents heads and reports overdue.
	delaysMember bool

	tactics []tactic
	// auditSchedule, if set, replaces the random faults.
	auditSchedule *auditSchedule
	// pushesNoEntries leaves the aggregators to fetch the log, as when they are far behind.
	pushesNoEntries bool
	// clientsLeave makes a client go offline once its attestation has reached a quorum, even if that refused it.
	clientsLeave bool
	// forcing is empty outside WorkloadForcing and WorkloadDeletions.
	forcing forcingMode
	deletionPlan
	bounds
	clusterPlan
	handoverPlan
	archivePlan
}

// directedSeedPeriod is the number of consecutive seeds of which four have a schedule that is aimed at one rule.
const directedSeedPeriod = 25

func drawPlan(seed uint64, workload Workload, random *rand.Rand) plan {
	p := plan{
		finality:          drawElement(random, protocol.FinalityQuorum, protocol.FinalityQuorum, protocol.FinalityDepth),
		confirmationDepth: drawElement[uint64](random, 7, 8, 9),
		retainedBlocks:    drawElement[uint64](random, 8, 40, 512),
		validatorCount:    drawElement(random, 4, 4, 4, 4, 5, 7),
		clientRate:        drawElement(random, 0.1, 0.3, 0.6),
		faultRate:         drawElement(random, 0.04, 0.1, 0.25),
		maxVictims:        drawElement(random, 1, 1, 1000),
		clientLossRate:    drawElement(random, 0, 0.3, 0.6),
		faultSlots:        4 * epochBlocks,
		receiptRate:       0.6,
		bounds:            getProductionBounds(),
	}
	p.faultyValidatorCount = random.IntN(p.getValidatorFaultLimit() + 1)
	p.hasFaultyAggregator = random.IntN(2) == 0
	if random.IntN(20) == 0 {
		p.faultSlots = 14 * epochBlocks // more epochs than the contract keeps pending
	}
	if random.IntN(3) > 0 {
		p.cheat = drawElement(random, cheats...)
	}
	p.cheatSlot = 5 + random.Uint64N(p.faultSlots-20)
	if random.IntN(5) == 0 {
		p.replacedCount, p.replacementSlot = drawElement(random, 1, 2, groupSize), random.Uint64N(p.faultSlots-epochBlocks)
	}
	p.drawFaultKinds(random)
	if random.IntN(6) == 0 {
		p.hideOneVictim(random)
	}
	p.clusterPlan = drawClusterPlan(random)
	p.policies, p.writerRate = []session.Policy{session.PolicyRequire, session.PolicyWait, session.PolicyBackground}, drawElement(random, 0, 0.1, 0.4)
	p.withholding = drawElement(random, withholdFromNobody, drawElement(random, withholdings...))
	if p.replacedCount == 0 && random.IntN(8) == 0 {
		p.retirementSlot = epochBlocks + random.Uint64N(epochBlocks)
	}
	switch workload {
	case WorkloadCluster:
		p.addClusterFaults(random)
	case WorkloadArchive:
		p.addArchives(random)
	case WorkloadForcing:
		p.drawForcingPlan(seed, random)
	case WorkloadDeletions:
		p.drawDeletionPlan(seed, random)
	case WorkloadReports:
		p.drawReportPlan(random)
	case WorkloadOverload:
		p.addOverload(random)
	case WorkloadSlowSource:
		p.drawTactics(random)
		p.addSlowSource()
	case WorkloadWriters:
		p.addContendingWriters()
	case WorkloadClocks:
		p.addValidatorPauses(random)
	case WorkloadHandover:
		p.scheduleHandover(random)
	case WorkloadAudit:
		p.applyAuditSchedule(&auditSchedules[random.IntN(len(auditSchedules))], random)
	case WorkloadProposals:
		p.drawProposalSchedule(random)
	case WorkloadNotices:
		p.applyNoticeSchedule(seed, random)
	case WorkloadRetirement:
		p.applyRetirementSchedule(seed, random)
	case WorkloadConfirmation:
		p.selectConfirmationTactics(random)
	case WorkloadAdversary:
		p.addAdversary(random)
	default:
		p.applyDirectedSeed(seed, random)
	}
	return p
}

func (p *plan) drawFaultKinds(random *rand.Rand) {
	isLedgerOnly := random.IntN(6) == 0
	for _, kind := range faultKinds {
		if random.IntN(2) == 0 && (!isLedgerOnly || kind.isLedgerOnly()) {
			p.faultKinds = append(p.faultKinds, kind)
		}
	}
	if p.replacedCount > 0 && random.IntN(2) == 0 {
		// A replacement is at risk in a long partition, which other faults cut short.
		p.finality, p.faultKinds, p.faultRate = protocol.FinalityQuorum, []faultKind{faultPartition}, 0.25
	}
}

func (p *plan) applyDirectedSeed(seed uint64, random *rand.Rand) {
	switch seed % directedSeedPeriod {
	case directedSeedPeriod - 3, directedSeedPeriod - 4:
		p.signsUnconfirmed = true
	case directedSeedPeriod - 1: // Only the quorum of ok reports keeps the victim's epoch from being consistent.
		p.cheat = cheats[slices.IndexFunc(cheats, func(c cheat) bool { return c.releasesLog })]
		p.hideOneVictim(random)
		p.withholdsFromWitnesses, p.isolatesVictim, p.replacedCount, p.clientRate = true, false, 0, 0.6
		p.faultKinds = []faultKind{faultNoGossip, faultFork}
	case directedSeedPeriod - 2: // Only the quorum of overdue reports keeps an honest server from being unverified.
		p.cheat, p.hasFaultyAggregator, p.isolatesAggregator, p.isolatesVictim, p.replacedCount = cheat{}, true, true, false, 0
		p.faultKinds, p.faultSlots = []faultKind{faultFork, faultOutage}, 14*epochBlocks
	case directedSeedPeriod - 7: // A validator loses its disk while its vote still lacks a quorum.
		p.finality, p.validatorCount, p.faultyValidatorCount = protocol.FinalityQuorum, 4, 0
		p.faultKinds, p.faultRate = []faultKind{faultValidatorDisk, faultValidatorCrash, faultLossAndDelay, faultLossAndDelay}, 0.25
	case directedSeedPeriod - 6: // No log stands for the acknowledged views, so only syncing and recovery keep them.
		p.cheat, p.cheatSlot, p.hasFaultyAggregator, p.isolatesVictim, p.replacedCount = findCheat("distant"), 5, false, false, 0
		p.maxVictims, p.tactics, p.receiptRate = 1000, []tactic{tacticRefuseProbes}, 0
		p.faultKinds, p.faultRate = []faultKind{faultAggregatorDisk, faultClusterRestart}, 0.05
	}
}

// hideOneVictim combines the conditions under which only the quorums protect a victim. Independent draws rarely do.
func (p *plan) hideOneVictim(random *rand.Rand) {
	for !p.cheat.forks || p.cheat.splitsAggregators || p.cheat.commitsOnLosingBranch {
		p.cheat = drawElement(random, cheats...)
	}
	p.hasFaultyAggregator, p.maxVictims, p.isolatesVictim, p.cheatSlot = true, 1, true, 5+random.Uint64N(2*epochBlocks)
	p.losesReports = true
	p.faultKinds = []faultKind{faultNoGossip, faultWitness, drawElement(random, faultKinds...)}
}

func (p *plan) hasFault(kind faultKind) bool { return slices.Contains(p.faultKinds, kind) }

// isFaultFree reports whether no node or link fails, apart from what the adversary controls.
func (p *plan) isFaultFree() bool { return len(p.faultKinds) == 0 }

func (p *plan) getValidatorFaultLimit() int { return (p.validatorCount - 1) / 3 }

// isServerAccountable reports whether the server is honest and no fault keeps it from the ledger or from more than one aggregator.
func (p *plan) isServerAccountable() bool {
	return p.isProviderHonest() && !p.forcing.isCensoring() && !p.hasClusterFaults() && !slices.ContainsFunc(p.faultKinds, func(kind faultKind) bool { return !kind.isLedgerOnly() && kind != faultHandover })
}

// listGroupKeys returns the first group with its last replacedCount members replaced.
func listGroupKeys(replacedCount int) []*protocol.PrivateKey {
	return slices.Concat(aggregatorKeys[:groupSize-replacedCount], aggregatorKeys[groupSize:groupSize+replacedCount])
}

func listEndpoints(keys ...*protocol.PrivateKey) (endpoints []protocol.Endpoint) {
	for _, key := range keys {
		endpoints = append(endpoints, protocol.Endpoint{URL: "https://node.invalid", PublicKey: key.Public()})
	}
	return endpoints
}

// findAggregatorIndex returns the index of key in aggregatorKeys, or -1.
func findAggregatorIndex(key protocol.PublicKey) int {
	return slices.IndexFunc(aggregatorKeys, func(candidate *protocol.PrivateKey) bool { return candidate.Public() == key })
}

func (p *plan) newGenesis() *protocol.Genesis {
	parameters := protocol.DefaultLedgerParameters()
	parameters.Finality, parameters.ConfirmationDepth = p.finality, p.confirmationDepth
	parameters.EpochBlocks, parameters.WindowBlocks, parameters.DeadlineBlocks = epochBlocks, 2, 4
	genesis := &protocol.Genesis{
		FormatVersion: protocol.FormatVersion, Devnet: true, StartTime: time.UnixMilli(1), Ledger: parameters,
		Validators: listEndpoints(validatorKeys[:p.validatorCount]...),
		Log: protocol.LogConfiguration{
			Descriptor:       protocol.LogDescriptor{Directory: "simulated", Owner: ownerKey.Public(), ServerKey: serverKey.Public()},
			Servers:          listEndpoints(serverKey),
			AggregatorGroups: []protocol.AggregatorGroup{listEndpoints(aggregatorKeys[:groupSize]...)},
		},
	}
	if p.forcing != "" {
		genesis.Log.Descriptor.WriteNonce = 1<<52 + 1
	}
	return must(genesis, genesis.Validate())
}
