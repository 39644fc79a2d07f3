package api

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestChooseHeader(t *testing.T) {
	base, left, right := protocol.Header{Height: 5, Slot: 5}, protocol.Header{Height: 6, Slot: 6}, protocol.Header{Height: 6, Slot: 7}
	forged := protocol.Header{Height: 900, Slot: 900}
	for name, test := range map[string]struct {
		vouched   [][]protocol.Header
		expected  protocol.Header
		witnesses []int
	}{
		"minority":           {[][]protocol.Header{{forged}, {forged}, {base}, {base}, {base}}, base, []int{2, 3, 4}},
		"repetition":         {[][]protocol.Header{{forged, forged, forged}, {base}, {base}, {base}}, base, []int{1, 2, 3}},
		"common ancestor":    {[][]protocol.Header{{left, base}, {right, base}, {right, base}}, base, []int{0, 1, 2}},
		"earlier slot wins":  {[][]protocol.Header{{right}, {right}, {right}, {left}, {left}, {left}}, left, []int{3, 4, 5}},
		"too few validators": {[][]protocol.Header{{base}, {base}, nil}, protocol.Header{}, nil},
	} {
		if actual, witnesses := ChooseHeader(test.vouched, 3); actual != test.expected || !slices.Equal(witnesses, test.witnesses) {
			t.Errorf("%s: chose %+v with witnesses %v", name, actual, witnesses)
		}
	}
}
