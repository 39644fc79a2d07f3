package deterministic

import "testing"

func TestSessionsOutlastOverloadedMembers(t *testing.T) {
	t.Parallel()
	totals := map[string]int{}
	for seed := range getDefaultSeedCount() / 5 {
		result := Run(seed, Options{Workload: WorkloadOverload})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		for name, count := range result.EventCounts {
			totals[name] += count
		}
	}
	for _, name := range []string{"unreachable member", "dropped dial with a hint", "post postponed by an overload"} {
		if totals[name] == 0 {
			t.Errorf("no seed has the event %q", name)
		}
	}
}

// The provider holds the query for notices, the first member is silent, and the read ends just before a block.
func TestSecondReportLeavesTimeForItsEvidence(t *testing.T) {
	t.Parallel()
	if result := Run(3012117, Options{}); result.Violation != nil {
		t.Error(result.Violation)
	}
}
