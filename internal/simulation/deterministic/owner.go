package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

// owner replaces plan.replacedCount aggregators, from plan.replacementSlot on and as early as the contract allows.
// In WorkloadCorrection it also corrects each list that is aborted.
type owner struct {
	*process
	world      *world
	follower   *follower
	reconciler *poster.Reconciler
	// correctionSlot is the first in which the owner may correct the current list.
	correctionSlot uint64
}

func addOwner(w *world) {
	o := &owner{world: w}
	o.process = w.addProcess("owner", o)
	w.countEvent("aggregator replacement")
}

func (o *owner) start() {
	o.follower, o.reconciler = newFollower(o.world, o.process), poster.NewReconciler(o.world.ledgerID, o.world.identity.ID, ownerKey)
}

func (o *owner) tick() {
	w := o.world
	update, hasUpdate := o.follower.takeUpdate()
	if !hasUpdate || w.getSlot() < w.plan.replacementSlot {
		return
	}
	if !update.Final.IsCorrectable() || !update.Tip.IsCorrectable() {
		o.correctionSlot = w.getSlot() + w.plan.correctionDelaySlots + 1
	}
	latest, replacedCount, configuration := update.Tip.LatestConfiguration(), w.plan.correctedCount, w.genesis.Log
	configuration.Sequence, configuration.FirstEpoch = latest.Sequence+1, max(w.genesis.Ledger.EpochAt(update.TipHeight+1), latest.FirstEpoch)+1
	switch {
	case latest.Sequence == 0:
		replacedCount = w.plan.replacedCount
	case latest.Sequence == 1 && w.plan.schedulesSecondList:
	case w.plan.hasFault(faultStalledList) && w.getSlot() >= o.correctionSlot:
		configuration.FirstEpoch = update.Tip.NextEpoch
	default:
		return
	}
	configuration.AggregatorGroups = []protocol.AggregatorGroup{listEndpoints(listGroupKeys(replacedCount)...)}
	w.submitTransactions(o.process, o.reconciler.Reconcile(update.TipHeight, update.FinalHeight, []protocol.Transaction{{Configure: &configuration}}))
}
