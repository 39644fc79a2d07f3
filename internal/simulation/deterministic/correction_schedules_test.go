package deterministic

import "testing"

// correctionMutants let a list sign although the owner can still correct it.
var correctionMutants = map[string]mutant{
	"unstarted_list_signs": {Rule, []patch{{auditPath + "start.go", "if unstarted.Sequence <= c.GetConfigurationSequence() &&", "if false &&"}}},
}

func TestCorrectionSeeds(t *testing.T) {
	t.Parallel()
	correctionCount := 0
	for seed := range uint64(12) {
		result := Run(seed, Options{Workload: WorkloadCorrection})
		if correctionCount += result.EventCounts["corrected list"]; result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	if correctionCount == 0 {
		t.Error("no seed has a final correction")
	}
}
