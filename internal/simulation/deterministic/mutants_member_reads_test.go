package deterministic

const (
	memberReadCorePath     = "internal/aggregator/audit/member_read.go"
	memberReadProtocolPath = "protocol/member_read.go"
)

var memberReadMutants = map[string]mutant{
	"member read needs f+1 answers": {Confirmation, []patch{
		{memberReadProtocolPath, "len(agreeing) >= g.Group.Quorum()", "len(agreeing) >= 2"}, {memberReadProtocolPath, "memberCount >= g.Group.Quorum()", "memberCount >= 2"},
	}},
	"member read ignores the record": {Confirmation, []patch{{memberReadProtocolPath, " && left.RecordHash == right.RecordHash", ""}}},
	"member read with 2f peer heads": {Confirmation, []patch{{memberReadCorePath, "!c.containsEveryPeerHead(membership.Group)", "!c.hasRecoveredHeads()"}}},
}

var memberReadCheatMutants = map[string]mutant{
	"member read after the retirement": {Rule, []patch{{memberReadCorePath, "case c.suspension.isRetired:", "case false:"}}},
	"member read before the handover":  {Confirmation, []patch{{memberReadCorePath, "case !c.hasTakenOver(membership):", "case false:"}, {memberReadCorePath, "!c.cosigner.hasCaughtUp &&", "false &&"}}},
	"member read ignores the branch":   {Confirmation, []patch{{memberReadProtocolPath, "isQuorum = g.hasCommonAnchor(agreeing, index)", "_ = index"}}},
}

var memberReadForcingMutants = map[string]mutant{
	"member read of a deleted key": {Confirmation, []patch{{memberReadCorePath, "c.hasUnappliedDeletion(key) || ", ""}}},
}
