package audit

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// absence tracks the blocks during which this node was down, paused, cut off, recovering or without room for attestations.
type absence struct {
	// lastHeight is the greatest tip height that this node has seen while not absent, or 0 if that is unknown. It is stored without a sync.
	lastHeight uint64
	// extendedEpoch stays the acknowledgment epoch below extendedEndHeight, unless it closes without this node.
	extendedEpoch, extendedEndHeight uint64
	// wasDiskFull says that it has lacked that room since lastHeight.
	wasDiskFull bool
	// polledHeight is the tip height at a peer's latest poll, or at the end of the recovery.
	polledHeight uint64
	// attestedHeight is the tip height at the latest attestation.
	attestedHeight uint64
}

// Code implements wire.Message.
func (a *absence) Code(c *wire.Codec) { c.Uint(&a.lastHeight) }

// recordPresence accounts for the blocks that this recovered node has missed before the tip.
func (c *Core) recordPresence() {
	lastHeight := c.absence.lastHeight
	if c.tipHeight <= lastHeight {
		return
	}
	missedBlocks := c.tipHeight - lastHeight - 1
	if lastHeight > 0 && missedBlocks > protocol.MaxForkDepth {
		c.extendWindow(lastHeight)
	}
	// Each peer polls every 2 blocks, on the port that clients and relays use too. An attestation without those polls shows that only the peers are cut off.
	if dueHeight := c.absence.polledHeight + protocol.MaxForkDepth; c.tipHeight > dueHeight && c.absence.attestedHeight <= dueHeight {
		c.extendWindow(c.absence.polledHeight)
	}
	if lastHeight > 0 && c.log.RefusesAttestations {
		c.absence.wasDiskFull = true
		return
	}
	c.absence.lastHeight = c.tipHeight
	c.effects.Writes.PutMessage(string(kindLastHeight), &c.absence)
	// The server can fill the disk, so that is no downtime.
	if lastHeight > 0 && !c.absence.wasDiskFull {
		c.deadline.addDowntime(missedBlocks)
	}
	c.absence.wasDiskFull = false
}

// extendWindow waits for the retries of the clients that attested after lastHeight, at the latest boundary.
// They attest in the first half of the window, and retry after a quarter of an epoch.
func (c *Core) extendWindow(lastHeight uint64) {
	const relayBlocks = 2
	epoch := c.parameters.EpochAt(c.tipHeight)
	if epoch > 0 && lastHeight < c.parameters.BoundaryHeight(epoch-1)+c.parameters.WindowBlocks/2+relayBlocks {
		c.absence.extendedEpoch = epoch - 1
		c.absence.extendedEndHeight = min(c.tipHeight+c.parameters.EpochBlocks/3, c.parameters.BoundaryHeight(epoch))
	}
}

// isWindowExtended reports whether this node still acknowledges in extendedEpoch. Otherwise
// a short loss of the quorum at a boundary would move its attestations a whole epoch later.
func (c *Core) isWindowExtended() bool {
	epoch := c.absence.extendedEpoch
	return c.tipHeight < c.absence.extendedEndHeight && epoch >= c.tip.OpenEpoch && c.tip.NeedsBundle(c.self, epoch)
}
