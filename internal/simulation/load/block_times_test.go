package load

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestBlockTimesAllowForASlotThatAClockStepShortens(t *testing.T) {
	const stepSlots = 18000
	for _, test := range []struct {
		name                                   string
		headerSlots, clockSlots, expectedSlots []uint64
	}{
		{"no step, late observation", []uint64{7, 9, 10, 11}, []uint64{12, 12, 12, 12}, []uint64{7, 9, 10, 11}},
		{"one block per clock slot", []uint64{7, 9, 10, 11 + stepSlots}, []uint64{7, 9, 10, 11}, []uint64{7, 9, 10, 11}},
		{"two blocks in one clock slot", []uint64{7, 9, 10, 10 + stepSlots}, []uint64{7, 9, 10, 10}, []uint64{7, 8, 9, 10}},
		{"a block beyond the confirmation depth", []uint64{8, 9, 10, 10 + stepSlots}, []uint64{8, 9, 10, 10}, []uint64{8, 8, 9, 10}},
	} {
		t.Run(test.name, func(t *testing.T) {
			blocks := blockClockSlots{}
			var tips []protocol.Header
			var parent protocol.Hash
			for index, slot := range test.headerSlots {
				header := protocol.Header{Height: uint64(index + 1), Slot: slot, Parent: parent}
				tips, parent = slices.Insert(tips, 0, header), header.Hash()
				blocks.addTips(tips, test.clockSlots[index], 2)
			}
			var slots []uint64
			for _, header := range slices.Backward(tips) {
				slots = append(slots, blocks.getClockSlot(&header))
			}
			if !slices.Equal(slots, test.expectedSlots) {
				t.Fatalf("the blocks have clock slots %v; expected %v", slots, test.expectedSlots)
			}
		})
	}
}
