package deterministic

import "testing"

func TestEachNoticeSchedule(t *testing.T) {
	for index, schedule := range noticeSchedules {
		t.Run(schedule.name, func(t *testing.T) {
			t.Parallel()
			result := Run(uint64(index), Options{Workload: WorkloadNotices})
			if result.Violation != nil || result.EventCounts["report"] == 0 {
				t.Errorf("seed %d has the violation %v and the events %v; expected a report and no violation", index, result.Violation, result.EventCounts)
			}
		})
	}
}

const (
	noticePath      = "protocol/violation.go"
	noticeRelayPath = sessionPath + "report_relay.go"
)

// noticeMutants each remove one rule of the violation notices.
var noticeMutants = map[string]mutant{
	"one_notice_suffices": {NoFalseConviction, []patch{{noticePath, "if !g.IsQuorum(members) {", "if members == 0 {"}}},
	// The report needs a quorum of signers too, so the second patch completes it.
	"two_notices_suffice": {Timeliness, []patch{
		{noticePath, "if !g.IsQuorum(members) {", "if members.Count() < g.Group.Quorum()-1 {"},
		{noticeRelayPath, "signed: query.signers,", "signed: query.signers | 7,"},
	}},
	"notice_needs_no_evidence":       {NoFalseConviction, []patch{{auditPath + "views.go", "suspension == SuspensionEvidence && err == nil", "err == nil"}}},
	"notice_needs_no_matched_view":   {Timeliness, []patch{{auditPath + "views.go", "SuspensionEvidence && err == nil && status == protocol.ViewMatched", "SuspensionEvidence && (err == nil || status != 0)"}}},
	"notice_names_no_view":           {Timeliness, []patch{{noticePath, `getStatement("violation", &view)`, `getStatement("violation")`}, {noticePath, `"violation", &view)`, `"violation")`}}},
	"notices_close_every_report":     {Timeliness, []patch{{noticeRelayPath, "if sent.message.View == query.View {", "if true {"}}},
	"held_query_is_never_late":       {Timeliness, []patch{{sessionPath + "reporter.go", "r.attempt.isRelayed && now >= c.getLateTime()", "r.attempt.isRelayed && now < 0"}, {sessionPath + "reporter.go", "} else if r.attempt != nil && now", "} else if r.attempt != nil && !r.attempt.isRelayed && now"}}},
	"held_decoy_delays_another_view": {Timeliness, []patch{{sessionPath + "report_deadline.go", "attempt.isRelayed", "false"}}},
}
