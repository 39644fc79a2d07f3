package deterministic

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// A change of the schedules can also make these seeds pass. See journal/bug-two-recovering-voters.md.
func TestLaggingVoterRecoversBesideAnEmptyOne(t *testing.T) {
	for _, seed := range []uint64{7008501, 7015256} {
		var err error
		if violation := Run(seed, Options{}).Violation; violation != nil {
			if err = fmt.Errorf("seed %d: %s", seed, fmt.Sprint(violation)); violation.Property != "progress" {
				t.Error(err)
			}
		}
		testutil.ExpectFailure(t, err)
	}
}
