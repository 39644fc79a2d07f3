package aggregator

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/transport/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

// The provider or a publisher can append without bound. An aggregator keeps a reserve of its disk,
// so that it still serves what it has saved, posts reports and evidence, and answers a migration.
const (
	maxReserveBytes = 1 << 30
	// A small disk keeps 1/reserveDivisor of its size.
	reserveDivisor = 4
)

var errDiskReserve = protocol.Errorf(protocol.CodeOverloaded, "this aggregator's disk is nearly full, so it stores no further entries, values or attestations")

// checkDiskReserve sets isDiskFull.
func (a *aggregator) checkDiskReserve() error {
	usage, err := a.config.fileSystem.GetDiskUsage(a.config.DataDirectory)
	if err != nil {
		return fmt.Errorf("free space of data_directory: %w", err)
	}
	reserveBytes := min(maxReserveBytes, usage.TotalBytes/reserveDivisor)
	if isFull := usage.AvailBytes < reserveBytes; !a.log.isDiskFull.Swap(isFull) && isFull {
		a.node.Logger.Error("the disk is nearly full, so the replay and the intake pause", "free_bytes", usage.AvailBytes, "reserve_bytes", reserveBytes)
	}
	return nil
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
