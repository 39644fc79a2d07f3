package check

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// The verdict of an honest read is final 73 s after it.
func TestLateVerdictWithoutAViolation(t *testing.T) {
	delayVerdict := func(edit func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.readAttestation.Epoch = 1
			edit(f)
		}
	}
	loseSlots := func(f *fixture) {
		later := &history.Commitment{LogSize: 11, FinalRecord: newFinalRecord(0, 24*second)}
		later.Height -= 30
		f.add(later)
	}
	runCheckCases(t, []checkCase{
		{"no fault", "G2", "after an operation", delayVerdict(func(*fixture) {})},
		{"short loss of the quorum", "G2", "after an operation", delayVerdict(func(f *fixture) {
			f.addFault(scenario.FaultKill, scenario.RoleAggregator, 2, 28*second, 39*second)
		})},
		{"long loss of the quorum", "", "", delayVerdict(func(f *fixture) {
			f.addFault(scenario.FaultKill, scenario.RoleAggregator, 2, 28*second, 42*second)
		})},
		{"lost slots", "", "", delayVerdict(loseSlots)},
		{"slots lost in a fork", "G2", "after an operation", delayVerdict(func(f *fixture) {
			loseSlots(f)
			f.addFault(scenario.FaultFork, "", 0, 5*second, 20*second)
		})},
		{"delivered by the next session", "", "", delayVerdict(func(f *fixture) { f.readAttestation.IsRestored = true })},
	})
}
