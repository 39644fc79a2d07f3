package deterministic

import (
	"math"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

// successor runs the honest servers and the aggregators of the log that follows a retired one. They form a second
// world, which shares the validators of the first, and whose observer has each block with only that log.
type successor struct {
	*world
	parent *world
	// blocks maps each block of the parent's observer to that of this one.
	blocks map[*observedBlock]*observedBlock
	// registeredState stands for the blocks without the log, which a node ignores.
	registeredState *contract.State
}

// startSuccessor follows the finality of the registration.
func startSuccessor(parent *world) *successor {
	index := slices.IndexFunc(parent.observer.finalChain, func(block *observedBlock) bool { return selectSuccessorState(block) != nil })
	state := selectSuccessorState(parent.observer.finalChain[index])
	w := &world{
		options: parent.options, random: parent.random, result: Result{EventCounts: map[string]int{}}, genesis: parent.genesis, ledgerID: parent.ledgerID,
		identity: protocol.NewLog(state.LatestLog().Descriptor(), signatureCache), step: parent.step, nowMillis: parent.nowMillis,
		queue: map[uint64][]event{}, validators: parent.validators, plan: parent.plan.planSuccessor(),
	}
	if w.faults.hasEnded = true; parent.plan.forcing == forcingWriters {
		w.plan.forcing, w.plan.policies, w.plan.keySetup = forcingWriters, parent.plan.policies, parent.retirement.getSuccessorSetup()
		w.plan.replicaRequestRate = parent.plan.replicaRequestRate
	}
	w.observer = &observer{world: w, blocks: map[protocol.Hash]*observedBlock{}, finalConfigurations: state.LatestLog().Configurations}
	s := &successor{world: w, parent: parent, blocks: map[*observedBlock]*observedBlock{}, registeredState: state}
	s.copyLedger()
	w.addLogNodes()
	for _, p := range w.network.processes {
		p.name = "successor/" + p.name
		w.startProcess(p)
	}
	if w.plan.forcing == forcingWriters {
		s.adoptWriters()
	}
	parent.schedule(1, s.tick)
	return s
}

// planSuccessor keeps the ledger and the bounds of p. The faults of p reach the successor only through the ledger and as crashes.
func (p *plan) planSuccessor() plan {
	return plan{
		confirmationDepth: p.confirmationDepth, validatorCount: p.validatorCount, faultKinds: p.faultKinds, faultSlots: math.MaxUint64, bounds: getProductionBounds(),
		clusterPlan: clusterPlan{voterCount: 3, retainedRaftEntries: p.retainedRaftEntries, replicaDelayMillis: p.replicaDelayMillis, replicaRequestRate: 0.03},
	}
}

// selectSuccessorState returns the state of block without the first log, or nil if it has no other.
func selectSuccessorState(block *observedBlock) *contract.State {
	if logs := block.state.(*contract.State).Logs; len(logs) > 1 {
		return &contract.State{Logs: logs[1:]}
	}
	return nil
}

func (s *successor) copyBlock(block *observedBlock) *observedBlock {
	if copied, found := s.blocks[block]; found || block == nil {
		return copied
	}
	copied := *block
	copied.parent, copied.state = s.copyBlock(block.parent), s.registeredState
	if state := selectSuccessorState(block); state != nil {
		copied.state = state
	}
	copied.transactions = slices.DeleteFunc(slices.Clone(block.transactions), func(transaction *protocol.Transaction) bool { return transaction.Log != s.identity.ID })
	s.blocks[block] = &copied
	return &copied
}

// copyLedger brings the observer up to date, and checks the log's new final records.
func (s *successor) copyLedger() {
	source, o := s.parent.observer, s.observer
	if len(o.blocks) < len(source.blocks) {
		for hash, block := range source.blocks {
			o.blocks[hash] = s.copyBlock(block)
		}
	}
	for _, block := range source.finalChain[len(o.finalChain):] {
		o.finalChain = append(o.finalChain, s.copyBlock(block))
		o.getFinal().finalSlot = block.finalSlot
		for _, data := range block.records {
			record := decodeRecord(data)
			if o.checkRecord(o.getFinal(), record); record.Log == s.identity.ID && record.Verdict != nil {
				o.finalVerdicts = append(o.finalVerdicts, record.Verdict)
				s.parent.countEvent("successor's verdict " + record.Verdict.Outcome.String())
			}
		}
	}
}

// tick runs one step, and passes a violation on to the parent.
func (s *successor) tick() {
	s.parent.schedule(1, s.tick)
	s.copyLedger()
	if !s.parent.faults.hasEnded && !s.plan.isServerAccountable() && s.drawChance(s.parent.plan.faultRate/stepsPerSlot) {
		s.crashProcess(drawElement(s.random, s.network.processes...), s.drawBetween(0, epochBlocks/2))
	}
	if s.runStep(); s.result.Violation != nil {
		s.parent.failf(s.result.Violation.Property, "in the successor log, %s", s.result.Violation.Message)
	}
}

// findMissingVerdict describes what the successor has not yet done after the faults have ended, or returns "".
func (s *successor) findMissingVerdict() string {
	if s == nil {
		return "the successor is not registered"
	}
	if verdicts := s.observer.finalVerdicts; len(verdicts) == 0 || verdicts[len(verdicts)-1].Outcome != protocol.Consistent {
		return "the successor is not consistent"
	}
	if slices.ContainsFunc(s.clients, func(c *client) bool { return !c.isOffline }) {
		return "a client of the successor has an attestation without a covering epoch, or a pending write"
	}
	return ""
}
