package deterministic

import (
	"fmt"
	"testing"
)

// handoverMutants restore the defects that only a change of aggregators shows.
var handoverMutants = map[string]mutant{
	"every_summary_counts_for_closed_epochs": {NoGuess, []patch{{auditPath + "peers.go", " || c.isRepeatedAnswer(peer, answer)", ""}}},
}

func TestHandoverSeeds(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if violation := Run(seed, Options{Workload: WorkloadHandover}).Violation; violation != nil {
				t.Error(violation)
			}
		})
	}
}
