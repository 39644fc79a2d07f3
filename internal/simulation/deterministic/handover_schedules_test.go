package deterministic

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const handoverPath = auditPath + "handover.go"

// handoverMutants each remove one rule of a change of aggregators.
var handoverMutants = map[string]mutant{
	"one_root_suffices":                 {Rule, []patch{{"protocol/owner_policy.go", "signedCount < p.Threshold", "signedCount == 0"}}},
	"policy_ignores_previous_roots":     {Rule, []patch{{"protocol/owner_policy.go", "previous.CheckApprovals(statement,", "next.CheckApprovals(statement,"}}},
	"online_key_retires_at_aggregators": {Rule, []patch{{auditPath + "retirement.go", "log.Cache); err != nil {\n\t\treturn protocol.Errorf(protocol.CodeForbidden", "log.Cache); err != nil && len(transaction.Approvals) == 0 {\n\t\treturn protocol.Errorf(protocol.CodeForbidden"}}},
	"start_quorum":                      {Rule, []patch{{"internal/contract/proposal.go", "< group.Quorum()", "< group.Quorum()-1"}}},
	"list_needs_no_start":               {Progress, []patch{{"internal/contract/proposal.go", "< group.Quorum()", "< 0"}}},
	"start_without_saved_log":           {Rule, []patch{{handoverPath, "hasSavedLog && hasValues &&", "(true || hasSavedLog && hasValues) &&"}}},
	"takeover_at_the_tip":               {Rule, []patch{{handoverPath, "(c.parameters, c.finalHeight)[0]", "(c.parameters, c.tipHeight-min(c.tipHeight, c.parameters.ConfirmationDepth))[0]"}}},
	"stop_is_not_stored":                {Rule, []patch{{handoverPath, "c.putValue(string(kindHandover), &c.handover)", ""}}},
	"proof_is_not_stored":               {Progress, []patch{{handoverPath, ", proof: proof", ""}}},
	"recovery_ignores_a_stop":           {Rule, []patch{{auditPath + "peers.go", "answer.activeSequence <= c.handover.sequence", "true"}}},
	"overdue_before_handover":           {NoGuess, []patch{{auditPath + "overdue.go", " || !c.mayReportOverdue()", ""}}},
}

func TestEachHandoverFault(t *testing.T) {
	testutil.RequireLongTests(t)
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
