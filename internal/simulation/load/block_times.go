package load

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// blockClockSlots holds, for each block whose slot was ahead of the clock, the latest clock slot in which
// it can have been made. After a clock step, a header's own slot does not tell that.
type blockClockSlots map[protocol.Hash]*observedBlock

type observedBlock struct {
	parent    protocol.Hash
	clockSlot uint64
}

// addTips takes a chain's last headers, newest first, as seen in clockSlot.
func (b blockClockSlots) addTips(tips []protocol.Header, clockSlot uint64) {
	for _, header := range slices.Backward(tips) {
		if header.Slot <= clockSlot+1 || b[header.Hash()] != nil {
			continue
		}
		child := &observedBlock{header.Parent, clockSlot}
		b[header.Hash()] = child
		for parent := b[child.parent]; parent != nil && parent.clockSlot >= child.clockSlot; child, parent = parent, b[parent.parent] {
			parent.clockSlot = max(child.clockSlot, 1) - 1
		}
	}
}

func (b blockClockSlots) getClockSlot(header *protocol.Header) uint64 {
	if observed := b[header.Hash()]; observed != nil {
		return observed.clockSlot
	}
	return header.Slot
}
