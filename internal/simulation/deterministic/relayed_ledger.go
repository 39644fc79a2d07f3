package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

// addFinalBlock is rpc.Client.AddFinalState.
func (f *follower) addFinalBlock(block *observedBlock) {
	if f.relayed == nil || block.header.Height > f.relayed.header.Height {
		f.relayed, f.hasReports = block, true
	}
}

// adoptRelayed reports whether a block from addFinalBlock has advanced the final one.
func (f *follower) adoptRelayed() bool {
	if f.relayed == nil || (f.final != nil && f.relayed.header.Height <= f.final.header.Height) {
		return false
	}
	if f.final = f.relayed; f.tip == nil || f.tip.header.Height <= f.final.header.Height {
		f.tip = f.final
	}
	return true
}

func (f *follower) listActiveConfigurations() []protocol.LogConfiguration {
	return f.final.getLog().ListActiveConfigurations(f.world.genesis.Ledger, f.final.header.Height)
}

// pollTakeover models logconfig.Takeovers.
func (f *follower) pollTakeover() {
	w := f.world
	if w.plan.replacedCount == 0 || f.final == nil || w.getSlot() < f.finalSlot+2 {
		return
	}
	active := f.listActiveConfigurations()
	if source := w.findAggregator(drawElement(w.random, drawElement(w.random, active...).AggregatorGroups[0]...).PublicKey); source != nil {
		call(w, f.owner, source.process, func() (*observedBlock, bool) {
			return source.follower.final, source.follower.final != nil && source.follower.listActiveConfigurations()[0].Sequence > active[0].Sequence
		}, func(final *observedBlock) {
			w.countEvent("relayed takeover")
			f.addFinalBlock(final)
		})
	}
}

// fetchPeerState models internal/aggregator's polls for the final state, which end with the validators' first answer.
func (a *aggregator) fetchPeerState() {
	w := a.world
	if proof := a.core.GetTakeoverProof(); proof != nil && a.follower.final != nil {
		a.follower.addFinalBlock(a.follower.findBlock(proof.Proof.Header))
	}
	if w.plan.handoverFault == nil || a.follower.hasFollowedValidators {
		return
	}
	for _, peer := range w.aggregators {
		var summary *audit.Summary
		call(w, a.process, peer.process, func() (*observedBlock, bool) {
			return peer.follower.final, peer.servePeer(a, func() { summary = copyMessage(peer.core.Summarize(true)) })
		}, func(final *observedBlock) {
			if a.step(func() { a.core.ReceiveSummary(aggregatorKeys[peer.index].Public(), summary) }) {
				a.follower.addFinalBlock(final)
			}
		})
	}
}
