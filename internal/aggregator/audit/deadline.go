package audit

import (
	"maps"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxGraceBlocks is how long an omission may last before the first overdue report.
const maxGraceBlocks = 4

// GetGraceBlocks returns how long an omission may last before the first overdue report. That is
// at most half of the blocks that an epoch has beyond the window, the deadline, finality and a fork.
// It also makes up for a deadline below protocol.MinDeadlineBlocks, which earlier releases accepted.
func GetGraceBlocks(p protocol.LedgerParameters) uint64 {
	spareBlocks := p.EpochBlocks - p.WindowBlocks - p.DeadlineBlocks - p.ConfirmationDepth - protocol.MaxForkDepth
	return max(min(maxGraceBlocks, spareBlocks/2), protocol.MinDeadlineBlocks-min(protocol.MinDeadlineBlocks, p.DeadlineBlocks))
}

// ledgerTime is a tip as this node saw it.
type ledgerTime struct {
	height uint64
	// writeBlockCount counts the tips since the start that had new writes of this log. It stands still during an outage of the ledger.
	writeBlockCount uint64
}

// deadline decides when an omission is reported overdue (journal/fixed-deadline.md).
type deadline struct {
	parameters protocol.LedgerParameters
	now        ledgerTime
	// closeTimes has the tip at which this node first saw each undecided epoch closed. A fork does not change it.
	closeTimes map[uint64]ledgerTime
	// catchUpHeight is the tip height until which this node may lack entries because of its own downtime, or 0.
	catchUpHeight uint64
	// idleBlockBudget is the number of further blocks without a backlog that end the catch-up before catchUpHeight.
	idleBlockBudget uint64

	// startHeight is the tip height of the first omission for epoch, the first undecided one, or 0.
	// After this node's ok, each new omission has its own grace period.
	epoch, startHeight uint64
	// reportCount bounds the reports for epoch that the ledger has counted or can still count.
	reportCount uint64
	// reports has that of epoch first.
	reports []protocol.OverdueReport
	// laterView has been missing since laterTime. It is kept until it is provided.
	laterView protocol.Checkpoint
	laterTime ledgerTime
}

// setTip takes each update of the ledger. hasNewWrites compares tip with the previous one, and hasBacklog is that of LogStatus.
func (d *deadline) setTip(tip *contract.LogState, height uint64, hasNewWrites, hasBacklog bool) {
	if height > d.now.height && !hasBacklog && d.idleBlockBudget > 0 {
		if d.idleBlockBudget--; d.idleBlockBudget == 0 {
			d.endCatchUp()
		}
	}
	if d.now.height = height; hasNewWrites {
		d.now.writeBlockCount++
	}
	maps.DeleteFunc(d.closeTimes, func(epoch uint64, _ ledgerTime) bool { return epoch+contract.MaxPendingEpochs < tip.NextEpoch })
	for epoch := tip.NextEpoch; epoch < tip.OpenEpoch; epoch++ {
		if _, found := d.closeTimes[epoch]; !found {
			d.closeTimes[epoch] = d.now
		}
	}
}

// addDowntime takes the number of blocks before the tip in which this node was absent, and gives it as many to catch up.
// At most an epoch of those may pass without a backlog, which allows for the start of the transfer and for pauses in it.
func (d *deadline) addDowntime(blockCount uint64) {
	if blockCount > 0 {
		d.catchUpHeight = max(d.catchUpHeight+blockCount, d.now.height) + blockCount
		d.idleBlockBudget = min(d.idleBlockBudget+blockCount, d.parameters.EpochBlocks)
	}
}

func (d *deadline) endCatchUp() { d.catchUpHeight, d.idleBlockBudget = 0, 0 }

func (d *deadline) isCatchingUp() bool { return d.now.height < d.catchUpHeight }

func (d *deadline) hasGraceEnded(startHeight uint64) bool {
	return d.now.height >= startHeight+GetGraceBlocks(d.parameters)
}

// mayAwaitLedger reports whether the ledger, not the server, may still delay a proof that was available at start.
// Reports sent at the end of each outage would otherwise add up to the contract's deadline.
func (d *deadline) mayAwaitLedger(start ledgerTime) bool {
	return d.now.writeBlockCount < start.writeBlockCount+d.parameters.DeadlineBlocks && d.now.height < start.height+maxWaitEpochs*d.parameters.EpochBlocks
}

// trackLaterView takes the largest view of any epoch beyond providedSize, or zero. It returns the one that has been missing, and since when.
func (d *deadline) trackLaterView(largest protocol.Checkpoint, providedSize uint64) (protocol.Checkpoint, ledgerTime) {
	// A larger view does not restart the grace period, or the server could do so without end.
	if d.laterView.Size <= providedSize || largest.Size < d.laterView.Size {
		d.laterView, d.laterTime = largest, d.now
	}
	return d.laterView, d.laterTime
}

// listReports returns the reports of omitted, which may be none, for epoch through lastEpoch. slot is this node's, and honestCount an honest member's, for epoch.
// An adopted omission never takes this node's count beyond honestCount. So members cannot sustain each other's reports after the omission has ended.
func (d *deadline) listReports(omitted omission, epoch, lastEpoch uint64, slot contract.Slot, honestCount uint64) []protocol.OverdueReport {
	previous := d.reports
	if d.epoch != epoch {
		d.reportCount = 0
	}
	d.reportCount = min(max(d.reportCount, slot.OverdueCount), slot.OverdueCount+contract.OverdueHeightTolerance)
	if d.reports = nil; d.epoch != epoch || (omitted.reason == 0 && slot.OK.Size > 0) {
		d.epoch, d.startHeight = epoch, 0
	}
	if omitted.reason != 0 && d.startHeight == 0 {
		d.startHeight = d.now.height
	}
	switch {
	case omitted.reason == 0 || !d.hasGraceEnded(d.startHeight):
	case len(previous) > 0 && previous[0].Epoch == epoch && previous[0].Height == d.now.height:
		d.reports = previous
	case omitted.isAdopted && d.reportCount >= honestCount:
	default:
		d.reportCount++
		for reported := epoch; reported <= lastEpoch; reported++ {
			d.reports = append(d.reports, protocol.OverdueReport{Epoch: reported, Height: d.now.height, Reason: omitted.reason, Unaccounted: omitted.unaccounted})
		}
	}
	return d.reports
}
