package audit

import (
	"maps"

	"github.com/tallyrod/tallyrod/protocol"
)

// cosignedHeads has the last head that this node cosigned in each acknowledgment epoch. The provider may hold
// a confirmation of it that no member can assemble, so no ok report may omit it (journal/withheld-checkpoints.md).
type cosignedHeads map[uint64]protocol.TreeHead

// findLatest returns the last head through epoch, or zero.
func (h cosignedHeads) findLatest(epoch uint64) (latest protocol.TreeHead) {
	var latestEpoch uint64
	for cosignedEpoch, head := range h {
		if cosignedEpoch >= latestEpoch && cosignedEpoch <= epoch {
			latestEpoch, latest = cosignedEpoch, head
		}
	}
	return latest
}

// mergeDecided moves the head of the decided epochs to nextEpoch, the first that is not final.
func (h cosignedHeads) mergeDecided(nextEpoch uint64) {
	h[nextEpoch] = h.findLatest(nextEpoch)
	maps.DeleteFunc(h, func(epoch uint64, _ protocol.TreeHead) bool { return epoch < nextEpoch })
}

// getCosignableHead returns the log's head, or the prefix that ends one window beyond its checkpoint, or zero.
func (c *Core) getCosignableHead() protocol.TreeHead {
	size := min(c.log.Size, c.log.Checkpoint.Size+c.limits.CosignWindow)
	if latest := c.cosigner.latest; latest != nil && latest.Head.Size == size {
		return latest.Head
	}
	if size > 0 {
		if head, err := c.config.Log.HeadAt(size); c.checkLogError(err) {
			return head
		}
	}
	return protocol.TreeHead{}
}

// omitsCosignedHead reports whether a commitment of size omits a head that this node may have helped to confirm through epoch.
// A head that the log has abandoned conflicts with a confirmed one. After a retirement the members stop at different
// heads, which an honest provider may not sign, and the migration keeps whatever is confirmed.
func (c *Core) omitsCosignedHead(epoch, size uint64) bool {
	head := c.cosignedHeads.findLatest(epoch)
	group, _, _ := c.tip.ConfigurationAt(epoch).FindAggregator(c.self)
	return size < head.Size && group == 0 && !c.suspension.isRetired && c.containsHead(head)
}
