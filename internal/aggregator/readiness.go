package aggregator

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/store/values"
)

const (
	reasonRecovering = "recovering: waiting for the ledger and for a quorum of aggregators"
	reasonHandover   = "waiting for the last heads of a quorum of the replaced aggregators"
)

// updateReadiness makes /readyz describe what the disk holds now, so that an operator
// who replaces one disk after another keeps enough copies of the log, its hashes and its values.
func (a *aggregator) updateReadiness() {
	if reason := a.findNotReadyReason(); reason == "" {
		a.node.SetReady()
	} else {
		a.node.SetNotReady(reason)
	}
}

func (a *aggregator) findNotReadyReason() string {
	view := a.ledgerView.Load()
	if a.isLogUnlisted.Load() {
		return fmt.Sprintf("the ledger does not list the log of generation %d", a.config.Generation)
	} else if view == nil || !a.status.Load().IsRecovered {
		return reasonRecovering
	}
	if a.log.isDiskFull.Load() {
		return errDiskReserve.Error()
	}
	state := a.cosigning.Load()
	switch reason := a.findMissingData(view); {
	case reason != "":
		return reason
	case !a.status.Load().HasPeerHeads:
		return "replaying the log up to the last heads of a quorum of aggregators"
	case state.suspension == audit.SuspensionHandover && state.membership.ConfigurationSequence <= view.activeSequence:
		return reasonHandover
	}
	return ""
}

// findMissingData describes what the disk lacks of the saved log, or returns "".
func (a *aggregator) findMissingData(view *ledgerView) string {
	saved := view.final.Progress.Saved
	if head, err := a.log.HeadAt(saved.Size); (saved.Size > 0 && (err != nil || head != saved)) || a.log.Store.GetStatus().FirstHashIndex > 0 || a.log.NeedsInitialState() {
		return "replaying the saved log"
	}
	inventory := a.log.GetInventory()
	isVerified := inventory.IsVerified() // The verification adds its items before it ends, so this precedes the counts.
	switch missingCount := inventory.CountItems(func(item *values.Item) bool { return !item.IsArriving() || item.LogSize <= saved.Size }); {
	case !view.needsValues(a.log.self):
	case inventory.CountItems(func(item *values.Item) bool { return item.IsAbsent }) > 0:
		return "fetching the saved values"
	case missingCount > 0:
		return fmt.Sprintf("fetching %d values that are missing or damaged on this disk", missingCount)
	case !isVerified:
		return "verifying the stored values"
	}
	return ""
}
