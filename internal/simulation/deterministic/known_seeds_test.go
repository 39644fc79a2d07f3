package deterministic

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// TestKnownFailingSeeds replays one seed of each violation that a sweep has found. All of them are fixed.
// A change of the workloads can hide one, so each also has a test of its core.
func TestKnownFailingSeeds(t *testing.T) {
	testutil.RequireLongTests(t)
	for name, seed := range map[string]uint64{
		"status understates its lag":           9103303,
		"conviction lacks the key":             9109410,
		"honest provider's commitment missing": 9115285,
		"epoch has no verdict":                 9119489,
		"successor of an empty log":            13002151,
		"full disk looks like another branch":  3001634,
		"victim leaves with refused receipts":  3005200,
		"restarts on a split log":              4019832,
		"split before the first recovery":      3005282,
		"step back hides part of a pause":      7008343,
	} {
		t.Run(name, func(t *testing.T) {
			if violation := runSeed(t, seed, Options{}).Violation; violation != nil {
				t.Errorf("seed %d: %v", seed, violation)
			}
		})
	}
}
