package deterministic

import (
	"math/rand/v2"
	"testing"
)

func TestEachProposalSchedule(t *testing.T) {
	for index, schedule := range proposalSchedules {
		t.Run(schedule.name, func(t *testing.T) {
			t.Parallel()
			var seed uint64
			for drawPlan(seed, WorkloadProposals, rand.New(rand.NewPCG(seed, 0))).auditSchedule != &proposalSchedules[index].auditSchedule {
				seed++
			}
			if result := Run(seed, Options{Workload: WorkloadProposals}); result.Violation != nil || result.EventCounts["confirmation of a proposal"] != 1 {
				t.Errorf("seed %d has the violation %v and the events %v; expected only one confirmation", seed, result.Violation, result.EventCounts)
			}
		})
	}
}

func TestRetiredLogGetsItsVerdictsWithoutItsServers(t *testing.T) {
	t.Parallel()
	var seed uint64
	for !drawPlan(seed, WorkloadProposals, rand.New(rand.NewPCG(seed, 0))).stopsRetiredServers {
		seed++
	}
	if result := Run(seed, Options{Workload: WorkloadProposals}); result.Violation != nil || result.EventCounts["stopped servers of a retired log"] != 1 {
		t.Errorf("seed %d has the violation %v and the events %v; expected only the stop", seed, result.Violation, result.EventCounts)
	}
}

func TestRegressionSeeds(t *testing.T) {
	for name, seed := range map[string]uint64{"new members get no allowance for downtime": 340, "a restarted server signs nothing unconfirmed for a retired log": 372} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if violation := Run(seed, Options{Workload: WorkloadFaults}).Violation; violation != nil {
				t.Error(violation)
			}
		})
	}
}

// A cosigner loses its disk before a peer has polled it, and the fourth member has another branch. No member then holds 2f+1 cosignatures.
func TestAuditCoversAConfirmationThatNoMemberHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(2, Options{Workload: WorkloadProposals})
	w.plan.auditSchedule = &auditSchedule{name: "disk loss before the exchange of cosignatures", run: func(*adversary) {
		w.cheater.confirmBranch(w.main, func() { w.cheater.moveToSideBranch(w.aggregators[1:3]) })
	}}
	if violation := w.run().Violation; violation != nil || len(w.confirmedOperations) != 1 {
		t.Errorf("violation %v with %d confirmed heads; expected none with 1", violation, len(w.confirmedOperations))
	}
}

// proposalMutants each remove one rule for heads without a checkpoint or a commitment.
var proposalMutants = map[string]mutant{
	"cosigns_beyond_the_window":       {Rule, []patch{{auditPath + "cosigned_heads.go", "+c.limits.CosignWindow", "+c.limits.CosignWindow+1"}}},
	"confirmed_head_is_not_due":       {Confirmation, []patch{{auditPath + "reports.go", "c.confirmations.getDueSize(epoch)", "0"}}},
	"ok_omits_a_cosigned_head":        {Confirmation, []patch{{auditPath + "reports.go", " && !c.omitsCosignedHead(epoch, held.Size)", ""}}},
	"cosigned_head_is_never_overdue":  {Timeliness, []patch{{auditPath + "overdue.go", "c.omitsCosignedHead(epoch, latest.Size)", "false"}}},
	"recovery_ignores_last_heads":     {Confirmation, []patch{{auditPath + "last_heads.go", "return c.peerHeads.hasQuorum(", "return true || c.peerHeads.hasQuorum("}}},
	"other_branch_blocks_the_verdict": {Timeliness, []patch{{auditPath + "overdue.go", "c.confirmations.isLogBehind(c.nowMillis)", "false"}}},
	"retired_log_needs_its_servers":   {NoGuess, []patch{{auditPath + "reports.go", "c.listMissingCheckpoint()...", "c.listMissingCheckpoint()[:0]..."}}},
	"invented_head_is_another_branch": {NoGuess, []patch{{auditPath + "cosigned_heads.go", "c.config.Identity.VerifyProposal(proposal) == nil", "true"}}},
	"restored_member_is_certain":      {Confirmation, []patch{{auditPath + "new_disk.go", "return !c.hasCaughtUp && ", "return false && "}}},
	"matched_view_is_not_stored": {Rule, []patch{
		{auditPath + "views.go", "c.checkLogError(c.config.Log.AddCheckpoint(view))", "return protocol.ViewMatched"},
	}},
}
