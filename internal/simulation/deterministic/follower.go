package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// follower is a poster's view of the ledger. It has the logic of rpc.Client.Follow
// around the production api.ChooseHeader, and polls each validator once per slot.
type follower struct {
	world *world
	owner *process
	// pollStep is the step within a slot at which the polls start.
	pollStep uint64

	tips, finals [][]protocol.Header
	sequences    []uint64
	isPolling    []bool
	hasReports   bool
	seen         map[protocol.Header]bool
	transactions [][]byte
	tip, final   *observedBlock
	// relayed is the highest final block from another node than a validator, and finalSlot the slot in which final last advanced.
	relayed               *observedBlock
	finalSlot             uint64
	hasFollowedValidators bool
}

func newFollower(w *world, owner *process) *follower {
	count := w.plan.validatorCount
	return &follower{
		world: w, owner: owner, pollStep: w.drawBetween(2, 5), seen: map[protocol.Header]bool{},
		tips: make([][]protocol.Header, count), finals: make([][]protocol.Header, count), sequences: make([]uint64, count), isPolling: make([]bool, count),
	}
}

// takeUpdate runs the follower's timers, and returns an update if the ledger has changed.
func (f *follower) takeUpdate() (audit.LedgerUpdate, bool) {
	if f.world.step%stepsPerSlot == f.pollStep {
		f.pollValidators()
		f.pollTakeover()
	}
	if !f.hasReports {
		return audit.LedgerUpdate{}, false
	}
	f.hasReports = false
	hasNewFinal, hasNewTip := f.refreshFinal(), f.refreshTip()
	f.hasFollowedValidators = f.hasFollowedValidators || hasNewFinal || hasNewTip
	if hasNewFinal = f.adoptRelayed() || hasNewFinal; hasNewFinal {
		f.finalSlot = f.world.getSlot()
	}
	if f.tip == nil || f.final == nil || (!hasNewFinal && !hasNewTip && len(f.transactions) == 0) {
		return audit.LedgerUpdate{}, false
	}
	update := audit.LedgerUpdate{
		TipHeight: f.tip.header.Height, FinalHeight: f.final.header.Height, Tip: f.tip.getLog(), Final: f.final.getLog(), Transactions: f.transactions,
		FinalProof: &api.FinalState{Proof: protocol.FinalityProof{Header: f.final.header, Descendants: []protocol.Header{f.tip.header}}},
	}
	f.transactions = nil
	return update, true
}

func (f *follower) pollValidators() {
	w := f.world
	for index := range w.plan.validatorCount {
		if f.isPolling[index] {
			f.tips[index], f.finals[index], f.hasReports = nil, nil, true
		}
		f.isPolling[index] = true
		v, sequence := w.validators[index], f.sequences[index]
		if v.isFaulty && !w.network.isConnected(f.owner, v.process) {
			v = w.validators[w.plan.validatorCount+index]
		}
		call(w, f.owner, v.process, func() (*api.Heads, bool) { return v.getHeads(sequence) }, func(heads *api.Heads) {
			// The production follower has one poll per validator in flight, so it never sees them reordered.
			if sequence == f.sequences[index] {
				f.addReport(index, heads)
			}
		})
	}
}

func (f *follower) addReport(index int, heads *api.Heads) {
	f.tips[index], f.finals[index], f.sequences[index], f.isPolling[index], f.hasReports = heads.Tips, heads.Finals, heads.Sequence, false, true
	for _, block := range heads.Blocks {
		if !f.seen[block.Header] {
			f.seen[block.Header] = true
			f.transactions = append(f.transactions, block.Transactions...)
		}
	}
}

func (f *follower) refreshFinal() bool {
	header, witnesses := api.ChooseHeader(f.finals, f.world.genesis.GetValidatorWitnessCount())
	if witnesses == nil || (f.final != nil && header.Height <= f.final.header.Height) {
		return false
	}
	f.final = f.findBlock(header)
	if !f.world.observer.isFinal(f.final) {
		// The production follower would ask for a finality proof. checkFinalBlock verifies those.
		f.world.failf(Finality, "%s takes the block of slot %d as final, which no correct validator does", f.owner.name, header.Slot)
	}
	if f.tip != nil && f.tip.header.Height <= header.Height {
		f.tip = f.final
	}
	return true
}

func (f *follower) refreshTip() bool {
	header, witnesses := api.ChooseHeader(f.tips, f.world.genesis.GetValidatorWitnessCount())
	if witnesses == nil || (f.tip != nil && header == f.tip.header) || (f.final != nil && header.Height < f.final.header.Height) {
		return false
	}
	if !slices.ContainsFunc(witnesses, func(index int) bool { return !f.world.validators[index].isFaulty }) {
		f.world.failf(Rule, "%s follows a tip at height %d that only faulty validators vouch for", f.owner.name, header.Height)
	}
	if f.tip != nil && header.Height < f.tip.header.Height {
		f.world.countEvent("poster's tip height decreased")
	}
	f.tip = f.findBlock(header)
	return true
}

// findBlock stands for fetching the state from a witness. A forged header commits to the genesis state.
func (f *follower) findBlock(header protocol.Header) *observedBlock {
	if block := f.world.observer.blocks[header.Hash()]; block != nil {
		return block
	}
	return &observedBlock{header: header, state: f.world.observer.finalChain[0].state}
}
