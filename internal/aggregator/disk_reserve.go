package aggregator

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/diskspace"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The provider or a publisher can append without bound. An aggregator keeps a reserve of its disk,
// so that it still serves what it has saved, posts reports and evidence, and answers a migration.

var errDiskReserve = protocol.Errorf(protocol.CodeOverloaded, "this aggregator's disk is nearly full, so it stores no further entries or values")

// checkDiskReserve sets isDiskLow, isDiskFull, isReserveSpent and attestationShareBytes.
func (a *aggregator) checkDiskReserve() error {
	attestationBytes := a.archive.byteCount.Load()
	usage, err := diskspace.Measure(a.config.fileSystem, a.config.DataDirectory)
	if err != nil {
		return fmt.Errorf("free space of data_directory: %w", err)
	}
	a.attestationShareBytes.Store(getAttestationShare(usage, attestationBytes))
	a.log.isReserveSpent.Store(usage.IsSpent())
	if isLow := usage.IsLow(); !a.log.isDiskLow.Swap(isLow) && isLow {
		a.node.Logger.Warn("the disk is nearly full, so the servers are asked to refuse puts", "free_bytes", usage.FreeBytes, "reserve_bytes", usage.ReserveBytes)
	}
	if isFull := usage.IsFull(); !a.log.isDiskFull.Swap(isFull) && isFull {
		a.node.Logger.Error("the disk is nearly full, so the replay pauses", "free_bytes", usage.FreeBytes, "reserve_bytes", usage.ReserveBytes)
	}
	return nil
}

func (a *aggregator) updateBallast() error {
	return diskspace.UpdateBallast(vfs.Default, a.config.DataDirectory)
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

// refuseWithoutDiskSpace guards a route for attestations. They may use the reserve, because a refusal would delay their epoch's verdict.
func (a *aggregator) refuseWithoutDiskSpace(handle inbound.Handler) inbound.Handler {
	return func(call *inbound.Call) {
		if a.log.isReserveSpent.Load() {
			call.Fail(errDiskReserve)
		} else {
			handle(call)
		}
	}
}
