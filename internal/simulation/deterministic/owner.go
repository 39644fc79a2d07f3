package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

// owner proposes to replace plan.replacedCount aggregators from plan.replacementSlot on, as early as the contract allows.
// From plan.secondListSlot on it proposes a second list, which replaces the first one or follows it.
type owner struct {
	*process
	world      *world
	follower   *follower
	reconciler *poster.Reconciler
	// sender is the key of reconciler.
	sender protocol.PublicKey
}

func addOwner(w *world) {
	o := &owner{world: w}
	o.process = w.addProcess("owner", o)
	w.countEvent("aggregator replacement")
	if w.plan.retirementSlot == 0 && w.plan.replacementSlot%3 == 0 {
		addPolicyThief(w)
	}
}

func (o *owner) start() {
	o.follower, o.sender = newFollower(o.world, o.process), protocol.PublicKey{}
}

// getIntendedGroup returns the owner's current list.
func (w *world) getIntendedGroup() protocol.AggregatorGroup {
	if w.plan.secondListSlot > 0 && w.getSlot() >= w.plan.secondListSlot {
		return listEndpoints(listGroupKeys(w.plan.secondReplacedCount)...)
	}
	return listEndpoints(listGroupKeys(w.plan.replacedCount)...)
}

func (o *owner) tick() {
	w := o.world
	update, hasUpdate := o.follower.takeUpdate()
	if !hasUpdate || w.getSlot() < w.plan.replacementSlot {
		return
	}
	known, configuration := update.Tip.ListKnownConfigurations(), w.genesis.Log
	if slices.Equal(known[len(known)-1].AggregatorGroups[0], w.getIntendedGroup()) {
		return
	}
	if update.Tip.GetProposal() != nil {
		w.countEvent("replaced proposal")
	} else if len(known) > 1 {
		w.countEvent("proposal during a handover")
	}
	configuration.Sequence = update.Tip.LatestConfiguration().Sequence + 1
	configuration.FirstEpoch = update.Tip.GetEarliestFirstEpoch(w.genesis.Ledger.EpochAt(update.TipHeight + 1))
	configuration.AggregatorGroups = []protocol.AggregatorGroup{w.getIntendedGroup()}
	transaction := protocol.Transaction{Configure: &configuration}
	if key := w.approve(&transaction, update.Tip); key.Public() != o.sender {
		o.sender, o.reconciler = key.Public(), poster.NewReconciler(w.ledgerID, w.identity.ID, key)
	}
	w.submitTransactions(o.process, o.reconciler.Reconcile(update.TipHeight, update.FinalHeight, []protocol.Transaction{transaction}))
}
