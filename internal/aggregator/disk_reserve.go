package aggregator

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The provider or a publisher can append without bound. An aggregator keeps a reserve of its disk,
// so that it still serves what it has saved, posts reports and evidence, and answers a migration.
const (
	maxReserveBytes = 1 << 30
	// A small disk keeps 1/reserveDivisor of its size.
	reserveDivisor = 4
)

var errDiskReserve = protocol.Errorf(protocol.CodeOverloaded, "this aggregator's disk is nearly full, so it stores no further entries, values or attestations")

// checkDiskReserve sets isDiskLow, isDiskFull and isReserveSpent.
func (a *aggregator) checkDiskReserve() error {
	usage, err := a.config.fileSystem.GetDiskUsage(a.config.DataDirectory)
	if err != nil {
		return fmt.Errorf("free space of data_directory: %w", err)
	}
	reserveBytes := min(maxReserveBytes, usage.TotalBytes/reserveDivisor)
	a.log.isReserveSpent.Store(usage.AvailBytes < reserveBytes/4)
	if isLow := usage.AvailBytes < reserveBytes*3/2; !a.log.isDiskLow.Swap(isLow) && isLow {
		a.node.Logger.Warn("the disk is nearly full, so the servers are asked to refuse puts", "free_bytes", usage.AvailBytes, "reserve_bytes", reserveBytes)
	}
	if isFull := usage.AvailBytes < reserveBytes; !a.log.isDiskFull.Swap(isFull) && isFull {
		a.node.Logger.Error("the disk is nearly full, so the replay and the intake pause", "free_bytes", usage.AvailBytes, "reserve_bytes", reserveBytes)
	}
	return nil
}

func (a *aggregator) handleDiskLow(call *inbound.Call) {
	call.Respond(wire.Encode(codeFlag(new(a.log.isDiskLow.Load()))))
}

// canFetchLog reports whether the disk has room for entries and values. A successor's saved
// state may use most of the reserve, because only that lets freeFullDisk delete the earlier logs.
func (a *aggregator) canFetchLog() bool {
	view := a.ledgerView.Load()
	return !a.log.isDiskFull.Load() ||
		(a.config.Generation > 0 && !a.log.isReserveSpent.Load() && view != nil && view.final.Progress.ConsistentSize == 0 && a.findMissingData(view) != "")
}

// refuseWithoutDiskSpace guards a route that stores what its callers send.
func (a *aggregator) refuseWithoutDiskSpace(handle inbound.Handler) inbound.Handler {
	return func(call *inbound.Call) {
		if a.log.isDiskFull.Load() {
			call.Fail(errDiskReserve)
		} else {
			handle(call)
		}
	}
}
