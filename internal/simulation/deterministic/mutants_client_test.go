package deterministic

const (
	sessionPath    = "internal/client/session/"
	outboxPath     = "internal/client/outbox/"
	suspensionPath = auditPath + "suspension.go"
)

// clientMutants each remove one rule of attestation or of the outbox.
var clientMutants = map[string]mutant{
	"posted_counts_as_covered":  {Detection, []patch{{sessionPath + "attestation.go", "|| delivery.WasCovered:", "|| delivery.WasCovered || delivery.IsPosted:"}}},
	"C5_relay_is_trusted":       {Detection, []patch{{sessionPath + "delivery.go", "&d.Attestation.Attestation, response) != nil", "&d.Attestation.Attestation, response) != nil && false"}}},
	"C5_repeated_member_counts": {Detection, []patch{{sessionPath + "delivery.go", "other.Aggregator == candidate.Aggregator", "false"}}},
	"writes_share_a_version": {Saved, []patch{
		{outboxPath + "queue.go", "max(previousVersion+1, next.KnownVersion+1,", "max(0*previousVersion, next.KnownVersion+1,"},
		{outboxPath + "history.go", "if later.Sequence <= own.Sequence {", "if true {"},
	}},
	"withdrawn_write_fails_without_proof": {Saved, []patch{{outboxPath + "queue.go", "!stopped.mayApply() && stopped.CopyVersions.isEmpty();", "stopped.CopyVersions.isEmpty();"}}},
	"write_is_retried_without_its_caller": {Saved, []patch{
		{outboxPath + "history.go", "o.stopWrite(own, newConflictError(queue.key, version))", "o.reopenWrite(own, version, o.config.Log.Binding)"},
	}},
	"chained_write_names_no_predecessor": {Saved, []patch{{outboxPath + "chain.go", "next.sentWrite.SetPredecessor(&previous.sentWrite)", ""}}},
	"chained_signature_is_forgotten":     {Saved, []patch{{outboxPath + "chain.go", "next.ChainedVersions.add(next.Write.Version)", ""}}},
}

var writerMutants = map[string]mutant{
	"copied_store_is_not_searched": {Saved, []patch{{outboxPath + "queue.go", "!stopped.mayApply() && stopped.CopyVersions.isEmpty();", "!stopped.mayApply();"}}},
}

func removeSuspension(condition string) []patch {
	return []patch{{suspensionPath, "case " + condition + ":", "case false:"}}
}

// confirmationMutants each remove one rule of confirmation or of migration.
var confirmationMutants = map[string]mutant{
	"C1_cosignature_quorum":          {Confirmation, []patch{{"protocol/confirmation.go", "members.Count() >= g.Group.Quorum()", "members.Count() >= g.Group.Quorum()-1"}}},
	"C1_cosigns_before_the_replay":   {Confirmation, []patch{{auditPath + "cosign.go", "\t\tstate.latest = new(", "head = c.log.Proposal.Head\nstate.latest = new("}}},
	"C1_no_handover":                 {Confirmation, removeSuspension("!c.cosigner.hasHandover")},
	"C1_replaced_members_go_on":      {Confirmation, []patch{{auditPath + "cosign.go", "configuration := c.getActiveConfiguration()", "configuration := &c.config.Genesis.Log"}}},
	"C2_evidence":                    {Suspension, removeSuspension("c.isConvicted() || (c.tip != nil && c.tip.ConvictionCount > 0)")},
	"C2_retirement":                  {Suspension, removeSuspension("c.suspension.isRetired")},
	"C2_missing_view":                {Suspension, removeSuspension("c.hasMissingView()")},
	"C2_overdue":                     {Suspension, removeSuspension("c.isStillOverdue()")},
	"C3_ignores_a_conviction":        {Suspension, []patch{{sessionPath + "core.go", "if log.Convicted {", "if false {"}, {sessionPath + "reporter.go", "if result.hasEvidence &&", "if false &&"}, {sessionPath + "report_relay.go", "if query.signers != 0 &&", "if false &&"}}},
	"C3_ignores_the_retirement":      {Suspension, []patch{{sessionPath + "call.go", "if c.log.Retired &&", "if false &&"}}},
	"C4_require_returns_unconfirmed": {Confirmation, []patch{{sessionPath + "call.go", "case call.policy == PolicyRequire:", "case false:"}}},
	"C4_wait_returns_at_once":        {Confirmation, []patch{{sessionPath + "call.go", "call.policy == PolicyWait && !s.lacksQuorum", "false"}}},
	"C4_first_call_does_not_wait":    {Suspension, []patch{{sessionPath + "call.go", "!s.isEstablished(call.startedAt, call.isWrite)", "false"}}},
	"superseded_log_takes_commitments": {Detection, []patch{
		{"internal/contract/commitments.go", "return l.extension.isFrozen && ", "return false && "},
	}},
	"C7_held_without_values":         {Saved, []patch{{auditPath + "reports.go", "c.findCommitmentWithin(min(c.log.Size, c.log.ValuesSize))", "c.findCommitmentWithin(c.log.Size)"}}},
	"C8_cosigns_after_the_last_head": {Confirmation, []patch{{auditPath + "retirement.go", "\tc.markRetired()\n", ""}}},
}

// reportMutants each remove one rule of reports.
var reportMutants = map[string]mutant{
	"C3_no_report":            {Timeliness, []patch{{sessionPath + "confirmation.go", "return v.step <= stepProvider ||", "return (v.step <= stepProvider && v.isAwaited) ||"}}},
	"C3_no_receipts":          {Timeliness, []patch{{sessionPath + "reporter.go", "if offered.view != view ||", "if true ||"}}},
	"C3_one_member_suffices":  {Timeliness, []patch{{sessionPath + "report.go", "r.isUnneeded() || r.cosigners.IsQuorum(r.signed) ||", "r.signed != 0 ||"}}},
	"C3_forwarder_is_trusted": {Timeliness, []patch{{sessionPath + "report.go", "&acknowledgment) != nil {", "&acknowledgment) != nil && false {"}}},
}
