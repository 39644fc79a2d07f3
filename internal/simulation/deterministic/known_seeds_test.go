package deterministic

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// TestKnownFailingSeeds replays one seed of each open violation. A change of the
// workloads can hide one, so find another seed before removing its known issue.
func TestKnownFailingSeeds(t *testing.T) {
	testutil.RequireLongTests(t)
	for name, seed := range map[string]uint64{
		"status understates its lag":           9103303,
		"conviction lacks the key":             9109410,
		"honest provider's commitment missing": 9115285,
		"epoch has no verdict":                 9119489,
	} {
		t.Run(name, func(t *testing.T) {
			var err error
			if violation := runSeed(t, seed, Options{}).Violation; violation != nil {
				err = fmt.Errorf("seed %d: %w", seed, violation)
			}
			testutil.ExpectFailure(t, err)
		})
	}
}
