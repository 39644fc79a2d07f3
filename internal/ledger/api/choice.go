package api

import (
	"bytes"
	"cmp"

	"github.com/tallyrod/tallyrod/protocol"
)

// CompareTips orders two chains by their tips. It is positive if the first is
// better: longer, then ending in an earlier slot, then with the smaller hash.
func CompareTips(first, second *protocol.Header) int {
	if order := cmp.Or(cmp.Compare(first.Height, second.Height), cmp.Compare(second.Slot, first.Slot)); order != 0 || *first == *second {
		return order
	}
	firstHash, secondHash := first.Hash(), second.Hash()
	return bytes.Compare(secondHash[:], firstHash[:])
}

// ChooseHeader returns the best header that at least witnessCount validators
// vouch for, and their indexes. vouched holds each validator's Heads.Tips, or
// each one's Heads.Finals. The indexes are nil if no header qualifies.
func ChooseHeader(vouched [][]protocol.Header, witnessCount int) (best protocol.Header, witnesses []int) {
	for _, headers := range vouched {
		for index := range headers {
			candidate := &headers[index]
			if witnesses != nil && CompareTips(candidate, &best) <= 0 {
				continue
			}
			if found := findWitnesses(vouched, candidate); len(found) >= witnessCount {
				best, witnesses = *candidate, found
			}
		}
	}
	return best, witnesses
}

func findWitnesses(vouched [][]protocol.Header, candidate *protocol.Header) (witnesses []int) {
	for validator, headers := range vouched {
		for index := range headers {
			if headers[index].Slot == candidate.Slot && headers[index] == *candidate {
				witnesses = append(witnesses, validator)
				break
			}
		}
	}
	return witnesses
}
