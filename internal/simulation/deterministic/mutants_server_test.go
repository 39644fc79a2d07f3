package deterministic

const (
	recoveryPath   = "internal/server/replication/recovery.go"
	raftPath       = "internal/server/replication/raft.go"
	signingPath    = "internal/server/sequencing/signing.go"
	continuityPath = "internal/server/recovery/core.go"
	loadPath       = "internal/server/recovery/load.go"
)

// rootQuorumOfTwo is the rule of earlier releases. The schedules with five voters need it, because the majority rule hides their mutants.
var rootQuorumOfTwo = patch{signingPath, "max(2, len(c.cluster.Membership.Voters)/2+1)", "2"}

// serverMutants each remove one rule of recovery or of signing.
var serverMutants = map[string]mutant{
	"expired_certificate_applies":     {Rule, []patch{{"internal/store/valueref/valueref.go", "entryIndex >= r.ExpirySize", "false"}}},
	"recovery_from_a_minority":        {NoFalseConviction, []patch{{recoveryPath, "recoveredCount > len(newest.Voters)/2", "recoveredCount >= len(newest.Voters)/2"}}},
	"recovery_without_the_leader":     {NoFalseConviction, []patch{{recoveryPath, "leaderTerm == outcome.term && leaderTerm > 0", "true"}, rootQuorumOfTwo}},
	"cold_start_without_one_voter":    {NoFalseConviction, []patch{{recoveryPath, "answerCount < len(newest.Voters)", "answerCount < len(newest.Voters)-1"}, {raftPath, " || c.recovery.awaitsFirstVoters", ""}}},
	"cold_start_in_one_round":         {NoFalseConviction, []patch{{recoveryPath, "!outcome.hasLeader && !r.isRepetition, isColdStart && !r.isColdStart", "false"}}},
	"recovery_ignores_terms":          {NoFalseConviction, []patch{{recoveryPath, "max(c.recovery.outcome.term, bootstrapPosition.Term)", "max(c.state.Term, bootstrapPosition.Term)"}}},
	"incarnation_follows_the_clock":   {NoFalseConviction, []patch{{recoveryPath, "known > r.incarnation", "false"}, rootQuorumOfTwo}},
	"ballot_counts_a_restarted_voter": {NoFalseConviction, []patch{{raftPath, "c.ballot.admit(message, c.incarnations)", "true"}, rootQuorumOfTwo}},
	"bootstrap_with_other_voters": {NoFalseConviction, []patch{
		{recoveryPath, "Membership{Voters: newest.Voters}", "Membership{Voters: c.configured.Voters}"},
		{recoveryPath, "slices.Contains(newest.Voters, c.config.Key)", "slices.Contains(c.configured.Voters, c.config.Key) || slices.Contains(newest.Voters, c.config.Key)"},
	}},
	"recovery_from_the_last_disk": {NoFalseConviction, []patch{{recoveryPath, "return RefusalLostMajority", `return ""`}}},
	"running_voter_ignores_a_cold_start": {NoFalseConviction, []patch{
		{recoveryPath, "if request.IsColdStart {", "if false {"}, {continuityPath, "c.requireSize(head.Size)", "_ = head"},
	}},
	"bootstrap_of_a_known_log":   {Progress, []patch{{recoveryPath, "return RefusalNoBootstrap", `return ""`}}},
	"vote_in_the_recovered_term": {Rule, []patch{{recoveryPath, "Vote: &c.id, ", ""}}},
	"vote_below_the_floor":       {NoFalseConviction, []patch{{raftPath, "!candidate.IsBefore(c.recovery.outcome.floor)", "!candidate.IsBefore(Position{})"}}},
	"recovered_below_the_floor":  {NoFalseConviction, []patch{{raftPath, "c.state.Last.IsBefore(c.recovery.outcome.floor)", "false"}}},
	"campaign_during_recovery": {NoFalseConviction, []patch{
		{"internal/server/replication/election.go", "if c.state.IsRecovering {", "if false {"},
		{raftPath, "isAccepted = !c.state.IsRecovering\n", "\n"},
	}},
	"heartbeat_commits_old_entries": {Progress, []patch{
		{raftPath, "message.Commit = new(uint64(0))", ""},
		{raftPath, "min(message.GetCommit(), c.acknowledged.Index)", "min(message.GetCommit(), c.state.Last.Index)"},
	}},
	"leaving_voter_commits_its_demotion": {Progress, []patch{{"internal/server/replication/demotion.go", "return c.applied.Index < d.index &&", "return false &&"}}},
	"leader_keeps_a_lost_match_index":    {Progress, []patch{{raftPath, "message.GetReject() && c.hasLostEntries(message)", "false"}}},

	"signature_on_a_disputed_root":     {NoFalseConviction, []patch{{signingPath, "return report.head == own.head", "return true"}}},
	"read_replica_counts_its_root":     {NoFalseConviction, []patch{{signingPath, "return !slices.Contains(c.cluster.Membership.Voters, report.peer)", "return false"}}},
	"signature_without_a_prefix_proof": {NoFalseConviction, []patch{{signingPath, "if c.isPrefix(tick.head, last.head) {", "if true {"}}},
	// A recovering replica applies only committed entries, so no guarantee depends on this rule alone.
	"signature_during_recovery": {Rule, []patch{
		{signingPath, "c.cluster.IsRecovering || ", ""}, {continuityPath, "case c.cluster.IsRecovering:", "case c.cluster.IsRecovering && size == 0:"},
	}},
	"export_of_a_disputed_store": {NoFalseConviction, []patch{{signingPath, "return true, ErrDisputed", "return true, nil"}, rootQuorumOfTwo}},
	"one_signature_check":        {NoFalseConviction, []patch{{"internal/server/sequencing/submission.go", "if !hasWrites(pending.encoded) {", "if true {"}}},
	"signature_before_the_continuity_check": {NoFalseConviction, []patch{
		{continuityPath, "return c.status.Refusal", `return ""`}, {"internal/server/sequencing/round.go", "if !c.Recovery.GetStatus().IsCurrent {", "if false {"},
	}},
	"signature_behind_a_known_checkpoint": {NoFalseConviction, []patch{
		{continuityPath, "c.catchUp(size)\n", "true\n"}, {continuityPath, "max(c.status.RequiredSize, size)", "min(0, size)"},
	}},

	"restore_loads_nothing":             {Progress, []patch{{loadPath, "c.effects.Proposal = wire.Encode(&load)", ""}}},
	"restore_without_values":            {Rule, []patch{{loadPath, "record.CheckValue() == nil", "true"}}},
	"cold_start_repeats_a_term":         {Rule, []patch{{recoveryPath, "\t\tif isColdStart {", "\t\tif false {"}}},
	"restore_of_the_longest_log":        {Progress, []patch{{loadPath, "return slices.Contains(holders, node) || slices.Contains(shorter, node)", "return true"}}},
	"obsolete_store_stays":              {Progress, []patch{{continuityPath, "(c.servedHead.Size > 0 || (c.cluster.IsSuperseded && c.tip != nil))", "false"}}},
	"snapshot_must_have_the_saved_head": {Progress, []patch{{continuityPath, "!s.IsCurrent && size < savedSize", "false"}}},
	"member_keeps_an_abandoned_branch":  {Progress, []patch{{"internal/store/follow/abandoned.go", "!isSaved && checkpointSize < size", "false"}}},
}
