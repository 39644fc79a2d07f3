package deterministic

import (
	"math/rand/v2"
	"testing"
)

const handoverPath = auditPath + "handover.go"

// handoverMutants each remove one rule of a change of aggregators.
var handoverMutants = map[string]mutant{
	"start_quorum":            {Rule, []patch{{"internal/contract/proposal.go", "< group.Quorum()", "< group.Quorum()-1"}}},
	"list_needs_no_start":     {Progress, []patch{{"internal/contract/proposal.go", "< group.Quorum()", "< 0"}}},
	"start_without_saved_log": {Rule, []patch{{handoverPath, "hasSavedLog && hasValues &&", "(true || hasSavedLog && hasValues) &&"}}},
	"takeover_at_the_tip":     {Rule, []patch{{handoverPath, "(c.parameters, c.finalHeight)[0]", "(c.parameters, c.tipHeight-min(c.tipHeight, c.parameters.ConfirmationDepth))[0]"}}},
	"stop_is_not_stored":      {Rule, []patch{{handoverPath, "c.putValue(string(kindHandover), &c.handover)", ""}}},
	"proof_is_not_stored":     {Progress, []patch{{handoverPath, ", proof: proof", ""}}},
	"recovery_ignores_a_stop": {Rule, []patch{{auditPath + "peers.go", "answer.activeSequence <= c.handover.sequence", "true"}}},
	"overdue_before_handover": {NoGuess, []patch{{auditPath + "overdue.go", " || !c.mayReportOverdue()", ""}}},
}

func TestEachHandoverFault(t *testing.T) {
	for index, fault := range handoverFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			var seed uint64
			for drawPlan(seed, WorkloadHandover, rand.New(rand.NewPCG(seed, 0))).handoverFault != &handoverFaults[index] {
				seed++
			}
			if result := Run(seed, Options{Workload: WorkloadHandover}); result.Violation != nil || result.EventCounts["handover with "+fault.name] != 1 {
				t.Errorf("seed %d has the violation %v and the events %v; expected only the fault", seed, result.Violation, result.EventCounts)
			}
		})
	}
}
