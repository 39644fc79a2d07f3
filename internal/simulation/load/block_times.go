package load

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// blockClockSlots holds, for each block, the clock slot from which its descendants took at least one slot each.
// That is the header's own slot unless a clock has stepped. Later headers are then ahead of the clock, and the step
// itself starts a slot early, so the blocks before it can reach the confirmation depth one slot sooner.
type blockClockSlots map[protocol.Hash]*observedBlock

type observedBlock struct {
	parent    protocol.Hash
	clockSlot uint64
}

// addTips takes a chain's last headers, newest first, as seen in clockSlot. A header moves at most confirmationDepth ancestors.
func (b blockClockSlots) addTips(tips []protocol.Header, clockSlot, confirmationDepth uint64) {
	for _, header := range slices.Backward(tips) {
		if b[header.Hash()] != nil {
			continue
		}
		child := &observedBlock{header.Parent, clockSlot}
		if header.Slot <= clockSlot+1 {
			child.clockSlot = header.Slot
		}
		b[header.Hash()] = child
		for range confirmationDepth {
			parent := b[child.parent]
			if parent == nil || parent.clockSlot < child.clockSlot {
				break
			}
			parent.clockSlot = max(child.clockSlot, 1) - 1
			child = parent
		}
	}
}

func (b blockClockSlots) getClockSlot(header *protocol.Header) uint64 {
	if observed := b[header.Hash()]; observed != nil {
		return observed.clockSlot
	}
	return header.Slot
}
