package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

// owner replaces plan.replacedCount aggregators, from plan.replacementSlot on and as early as the contract allows.
type owner struct {
	*process
	world      *world
	follower   *follower
	reconciler *poster.Reconciler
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
	if !hasUpdate || w.getSlot() < w.plan.replacementSlot || update.Tip.LatestConfiguration().Sequence > 0 {
		return
	}
	configuration := w.genesis.Log
	configuration.Sequence, configuration.FirstEpoch = 1, w.genesis.Ledger.EpochAt(update.TipHeight+1)+1
	configuration.AggregatorGroups = []protocol.AggregatorGroup{listEndpoints(w.plan.listReplacementKeys()...)}
	w.submitTransactions(o.process, o.reconciler.Reconcile(update.TipHeight, update.FinalHeight, []protocol.Transaction{{Configure: &configuration}}))
}
