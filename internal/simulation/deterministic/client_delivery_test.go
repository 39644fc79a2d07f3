package deterministic

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// runDeliveryScenario runs the worlds with a distant branch, a faulty aggregator and no other fault, each changed by configure, until 3 have had eventName.
func runDeliveryScenario(t *testing.T, eventName string, configure func(*world)) {
	t.Helper()
	for seed, runCount := uint64(0), 0; runCount < 3; seed++ {
		if seed == 5000 {
			t.Fatalf("%d of %d seeds had the event %q; expected 3", runCount, seed, eventName)
		}
		w := newWorld(seed, Options{Workload: WorkloadAdversary})
		if p := &w.plan; !p.cheat.isDistant || !p.hasFaultyAggregator || !p.isFaultFree() || p.replacedCount > 0 || p.retirementSlot > 0 {
			continue
		}
		w.plan.clientRate, w.plan.clientLossRate, w.plan.writerRate, w.plan.receiptRate = 0.3, 0, 0, 1
		configure(w)
		result := w.run()
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
		runCount += min(1, result.EventCounts[eventName])
	}
}

// The provider withholds the write that its victim misses, and spends the budget for receipts throughout the victim's session.
func TestRefusedReceiptsConvictInALaterSession(t *testing.T) {
	testutil.RequireLongTests(t)
	runDeliveryScenario(t, "victim's session for refused receipts", func(w *world) {
		w.plan.tactics = []tactic{tacticRefuseProbes, tacticUnreleasedViews, tacticAttestFirst}
		w.plan.maxVictims, w.plan.losesReports, w.plan.clientsLeave = 1, true, true
		w.adversary.uploadsReceipts, w.byzantine.answers, w.byzantine.acknowledgedEpoch = true, true, 0
	})
}

// Two aggregators repeat their first epoch, the third acknowledges 3 epochs later, and the ledger's direct lane is full.
func TestRetriedAttestationIsCoveredAfterAnOutage(t *testing.T) {
	runDeliveryScenario(t, "distant outlier", func(w *world) {
		w.plan.tactics, w.plan.clientsLeave, w.byzantine.answers = []tactic{tacticDirectLane}, false, false
		w.plan.faultKinds, w.plan.faultRate = []faultKind{faultAggregatorCrash}, 0
		w.schedule(4*stepsPerSlot, func() {
			w.recordFault(3 * epochBlocks)
			w.crashProcess(w.aggregators[2].process, 3*epochBlocks)
		})
	})
}
