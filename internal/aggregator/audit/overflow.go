package audit

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// segment describes the views of one epoch that are only on disk, because the
// table in memory was full. It prevents ok until each of them has left the disk.
type segment struct {
	epoch   uint64
	largest protocol.Checkpoint

	// nextSize is at most the size of the smallest view.
	nextSize uint64
	// isCompared says that the view of nextSize is below the log's hashes.
	isCompared bool
	// suspensionMillis is that of its first view.
	suspensionMillis uint64
}

// Code implements wire.Message.
func (s *segment) Code(c *wire.Codec) {
	c.Uint(&s.epoch)
	s.largest.Code(c)
}

// selectSegment returns the segment for a view of epoch. At the limit that is an earlier one, which only prevents ok sooner.
func (c *Core) selectSegment(epoch uint64) *segment {
	index, found := slices.BinarySearchFunc(c.segments, epoch, func(held *segment, epoch uint64) int { return cmp.Compare(held.epoch, epoch) })
	if !found && index > 0 && len(c.segments) >= c.limits.OverflowSegments {
		return c.segments[index-1]
	}
	if !found {
		c.segments = slices.Insert(c.segments, index, &segment{epoch: epoch, suspensionMillis: c.nowMillis + suspensionDelayMillis})
	}
	return c.segments[index]
}

// overflowView stores a verified view on disk.
func (c *Core) overflowView(checkpoint protocol.Checkpoint, epoch uint64) {
	if c.compareOverflow(checkpoint, epoch) {
		return
	}
	target := c.selectSegment(epoch)
	target.nextSize = min(target.nextSize, checkpoint.Size)
	if checkpoint.Size > target.largest.Size {
		target.largest = checkpoint
		c.putValue(makeSegmentKey(target), target)
	}
	c.putValue(makeOverflowKey(target.epoch, checkpoint.Size), &checkpoint)
	c.unwrittenViews[checkpoint.Size] = view{Checkpoint: checkpoint, epoch: target.epoch}
}

// compareOverflow convicts if an overflowed view has the size of checkpoint and another root.
// It reports whether checkpoint needs no storing for epoch.
func (c *Core) compareOverflow(checkpoint protocol.Checkpoint, epoch uint64) bool {
	stored, found := c.unwrittenViews[checkpoint.Size]
	for _, held := range c.segments {
		if !found && held.nextSize <= checkpoint.Size && checkpoint.Size <= held.largest.Size {
			stored.epoch, found = held.epoch, c.getValue(makeOverflowKey(held.epoch, checkpoint.Size), &stored.Checkpoint)
		}
	}
	if found && stored.Root != checkpoint.Root {
		return c.AddEvidence(&protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: stored.Checkpoint, Larger: checkpoint}})
	}
	return found && stored.epoch <= epoch
}

// drainOverflow compares overflowed views with the log and moves them to memory, the earliest epoch first.
func (c *Core) drainOverflow() {
	if len(c.unwrittenViews) > 0 {
		return
	}
	c.segments = slices.DeleteFunc(c.segments, func(held *segment) bool {
		isEmpty := c.drainSegment(held)
		if isEmpty {
			c.effects.Writes.DeleteKey(makeSegmentKey(held))
			c.needsReconcile = true
		}
		return isEmpty
	})
}

func (c *Core) drainSegment(held *segment) (isEmpty bool) {
	if (held.nextSize > c.getCheckpointedSize() || held.isCompared) && !c.hasViewCapacity(held.nextSize) && !c.isConvicted() {
		return false
	}
	batch := c.scanStored(makeOverflowPrefix(held.epoch), makeOverflowKey(held.epoch, held.nextSize), c.limits.OverflowBatch)
	for _, stored := range batch {
		var checkpoint protocol.Checkpoint
		if !c.decodeValue(stored, &checkpoint) {
			return false
		}
		if status := c.foldView(checkpoint); status != protocol.ViewMatched {
			opened := c.reopenView(checkpoint.TreeHead, held.epoch)
			if opened == nil {
				opened = c.insertView(checkpoint, held.epoch, status)
			}
			if opened != nil {
				opened.suspensionMillis = min(opened.suspensionMillis, held.suspensionMillis)
			} else if !c.isConvicted() {
				held.nextSize, held.isCompared = checkpoint.Size, checkpoint.Size <= c.getCheckpointedSize()
				return false
			}
		}
		c.effects.Writes.DeleteKey(stored.Key)
		held.nextSize, held.isCompared = checkpoint.Size+1, false
	}
	return len(batch) < c.limits.OverflowBatch || held.nextSize > held.largest.Size
}

// findLargestUnknown returns the largest view through epoch that neither this node nor an honest peer can compare with its log, or nil.
func (c *Core) findLargestUnknown(epoch uint64) *protocol.Checkpoint {
	largest := c.includeOverflow(c.findLargestView(func(held *view) bool { return held.epoch <= epoch }), epoch)
	if largest == nil || largest.Size <= max(c.getCheckpointedSize(), c.tip.GetAvailableSize()) {
		return nil
	}
	return largest
}

// includeOverflow returns the largest of largest, which may be nil, and the overflowed views through epoch.
func (c *Core) includeOverflow(largest *protocol.Checkpoint, epoch uint64) *protocol.Checkpoint {
	for _, held := range c.segments {
		if held.epoch <= epoch && (largest == nil || held.largest.Size > largest.Size) {
			largest = new(held.largest)
		}
	}
	return largest
}
