package deterministic

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// runRetirementSchedule returns an error if the schedule at index leaves the log unverified.
func runRetirementSchedule(t *testing.T, index uint64, eventName string) error {
	t.Helper()
	result := Run(index, Options{Workload: WorkloadRetirement})
	if result.Violation != nil || result.EventCounts[eventName] != 1 {
		t.Fatalf("seed %d has the violation %v and the events %v; expected no violation and one %q", index, result.Violation, result.EventCounts, eventName)
	}
	if count := result.EventCounts["verdict unverified"]; count > 0 {
		return fmt.Errorf("the honest provider has %d unverified epochs; expected none", count)
	}
	return nil
}

func TestUnconfirmedCheckpointIsCoveredAfterAnOutageUntilTheFreeze(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, runRetirementSchedule(t, 0, uncommittableEvent))
}

func TestUnconfirmedCheckpointIsCommittedBeforeTheFreeze(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, runRetirementSchedule(t, 1, "attested checkpoint after the last heads"))
}

func TestRestartedServersSignNothingForAFrozenLog(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, runRetirementSchedule(t, 2, "restart of a frozen log's servers"))
}

func TestFollowerWithoutTheLedgerSignsNothingForAFrozenLog(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, runRetirementSchedule(t, 4, "follower without the ledger at a retirement"))
}

func TestSplitLogIsRetiredWithoutAMemberThatCannotCatchUp(t *testing.T) {
	t.Parallel()
	const eventName = "retirement without a member that is catching up"
	if result := Run(3, Options{Workload: WorkloadRetirement}); result.Violation != nil || result.EventCounts[eventName] != 1 {
		t.Errorf("the violation is %v and the events are %v; expected no violation and one %q", result.Violation, result.EventCounts, eventName)
	}
}

// retirementMutants each let a server sign a checkpoint that no commitment can cover.
var retirementMutants = map[string]mutant{
	"retirement_is_not_announced":          {Progress, []patch{{"internal/server/cosigning/signing.go", "return e.isConfigured && e.isRetired", "return false"}}},
	"signs_unconfirmed_for_a_retired_log":  {Rule, []patch{{"internal/server/cosigning/signing.go", " && !e.isRetired", ""}}},
	"signs_unconfirmed_without_the_ledger": {Rule, []patch{{"internal/server/cosigning/signing.go", " && e.hasLedger", ""}}},
}
