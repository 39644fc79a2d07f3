package deterministic

import (
	"fmt"
	"testing"
)

// The seeds have each schedule, and random calls of the owner and of a publisher, with and without a migration.
func TestDeletionWorkload(t *testing.T) {
	for _, seed := range []uint64{0, 1, 9, 10, 18, 19, 27, 2, 3, 4, 5} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if violation := Run(seed, Options{Workload: WorkloadDeletions}).Violation; violation != nil {
				t.Error(violation)
			}
		})
	}
}
