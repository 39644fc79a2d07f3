package replication

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestColdStartsFromOneDiskGetDifferentTerms(t *testing.T) {
	const startMicros = 1_800_000_000_000_000
	voters := []protocol.PublicKey{{1}, {2}}
	findTerm := func(knownTerm, lastStartMicros uint64) uint64 {
		return findUnusedTerm(knownTerm, voters, incarnations{deriveID(voters[0]): 1, deriveID(voters[1]): lastStartMicros})
	}
	for name, knownTerm := range map[string]uint64{"disk of an earlier release": 7, "earlier start": startMicros - 5, "clock was set back": 2 * startMicros} {
		first, second := findTerm(knownTerm, startMicros), findTerm(knownTerm, startMicros+5_000_000)
		if min(first, second) < knownTerm || max(first, second)-min(first, second) < 1000 {
			t.Errorf("%s: the terms are %d and %d; expected two distant ones from %d on", name, first, second, knownTerm)
		}
		if adopted := findTerm(first, startMicros); adopted != first {
			t.Errorf("%s: a later voter takes term %d; expected %d", name, adopted, first)
		}
	}
}
