package deterministic

import (
	"flag"
	"os/exec"
	"regexp"
	"slices"
	"testing"
)

const (
	forcedCopyPath = outboxPath + "forced_copy.go"
	forcingPath    = outboxPath + "forcing.go"
)

var outboxMutantTests = flag.String("outbox-mutant-tests", "Cop|Delet|Forc", "tests of package outbox that must catch each of forcedCopyMutants")

// forcedCopyMutants each remove one part of rules 10 to 14 of the outbox. The model and the scenarios of that package check them.
var forcedCopyMutants = map[string][]patch{
	"10_copy_is_offered_before_its_commit":     {{forcingPath, "f.round != nil || f.commitCount > o.storedCount", "f.round != nil"}},
	"10_unlimited_copy_has_an_ordinary_form":   {{forcedCopyPath, "case own.hasUnlimitedCopy() || (own.IsForcedOnly && ", "case own.hasUnlimitedCopy() || (true && "}},
	"10_first_copy_has_no_limit":               {{forcedCopyPath, "return state.Version + 1", "return 0"}},
	"11_forcing_ends_with_its_call":            {{forcedCopyPath, "f.isRunning() || mayReplaceAfterCall(f, state, answer)", "f.isRunning()"}},
	"11_stored_deletion_is_not_forced":         {{outboxPath + "table.go", "o.trackDeletion(loaded, o.config.MinForceDelay/2)", ""}},
	"11_unconfirmed_receipt_ends_the_forcing":  {{forcingPath, "(own.State != Pending && !own.awaitsConfirmation())", "own.State != Pending"}},
	"11_copy_without_a_signature_is_kept":      {{forcedCopyPath, "next.Signature != (protocol.Signature{}) {", "true {"}},
	"11_applied_deletion_blocks_a_later_one":   {{forcingPath, " && !earlier.isCopyStale", ""}},
	"11_copy_is_stale_before_its_offer":        {{forcedCopyPath, "f.isCopyStale = o.CountChanges(), true, false, false", "f.isCopyStale = o.CountChanges(), true, false, claimedVersion > signed.MaxChainStart"}},
	"12_limit_ignores_chained_signatures":      {{forcedCopyPath, "{sent, r.ChainedVersions, r.CopyVersions}", "{sent, r.CopyVersions}"}},
	"12_limit_passes_the_ordinary_deletion":    {{forcedCopyPath, "if r.HasOperation {", "if false {"}},
	"12_successor_gets_another_version":        {{forcedCopyPath, "cmp.Or(f.getCopy().GetVersion(),", "cmp.Or(f.findCopy(state.WriteNonce).GetVersion(),"}, {forcedCopyPath, "state.Version >= previous.Version:", "false:"}},
	"12_ordinary_form_passes_its_copy":         {{outboxPath + "queue.go", "next.IsQueued && forced.Version < version", "false"}},
	"12_ended_call_replaces_any_record":        {{forcedCopyPath, "return answer.excludesUnknownWrite(knownVersion)", "return true"}},
	"12_ended_call_trusts_one_faulty_member":   {{forcedCopyPath, "return answer.excludesUnknownWrite(knownVersion)", "return state.Version <= knownVersion"}},
	"12_ended_call_offers_without_asking":      {{forcingPath, "if own.task != nil || (f.mayOffer", "if true || (f.mayOffer"}},
	"12_ended_call_trusts_a_successor":         {{forcedCopyPath, "own.Write.Binding.Nonce != state.WriteNonce {", "false {"}},
	"12_conditional_copy_skips_versions":       {{forcedCopyPath, "next.MaxChainStart = expected+1, limit", "next.MaxChainStart = expected+9, limit"}},
	"12_released_deletion_loses_its_condition": {{outboxPath + "response.go", "later.ConditionalVersion = later.Write.Version", ""}},
	"12_released_deletion_trusts_a_number":     {{forcedCopyPath, "(state.Version > own.KnownVersion && !own.expectsNextVersion()) || ", ""}},
	"13_earlier_writes_are_signed_again":       {{forcedCopyPath, "earlier.PrecedesForcedCopy = true", "earlier.PrecedesForcedCopy = false"}},
	"13_later_write_is_sent_beside_a_copy":     {{forcedCopyPath, "forced.Sequence < first.Sequence || ", ""}},
	"13_later_put_is_signed_beside_a_copy":     {{outboxPath + "call.go", "!= t || t.isBehindCopy() {", "!= t {"}},
	"13_later_copy_has_a_lower_version":        {{forcedCopyPath, "other.getCopy().GetVersion()+1)", "0*other.getCopy().GetVersion())"}},
	"14_deletion_with_a_copy_is_canceled":      {{outboxPath + "cancel.go", "case target.ForcedCopy != nil && target.State == Pending:", "case false:"}},
	"14_deletion_with_a_copy_fails":            {{outboxPath + "queue.go", "case stopped.ForcedCopy != nil:", "case false:"}},
	"13_condition_waits_for_a_void_copy":       {{forcedCopyPath, "f.getCopy().MaxChainStart > version)", "true)"}},
	"13_condition_ignores_an_unlimited_copy":   {{forcedCopyPath, "(f.write.hasUnlimitedCopy() || f.getCopy()", "(f.getCopy()"}},
	"14_abandoned_copy_fails":                  {{forcedCopyPath, "own.HasForcedCopy = true;", "own.HasForcedCopy = false;"}},
	"14_canceled_deletion_is_forced":           {{forcingPath, " && !own.IsStopped && ", " && "}, {forcingPath, "(own.State != Pending && ", "(own.State != Pending && own.State != Withdrawn && "}},
	"14_pruned_copy_blocks_its_key":            {{outboxPath + "history.go", "f.hasUnresolvedCopy() && h.isMissing(version)", "false"}},
	"14_backup_is_not_searched_for_later_copy": {{outboxPath + "table.go", "o.needsForcing(loaded) &&", "false &&"}},
}

func TestForcedCopyMutantsAreCaught(t *testing.T) {
	failurePattern := regexp.MustCompile(`--- FAIL: (\w+)`)
	for name, patches := range forcedCopyMutants {
		t.Run(name, func(t *testing.T) {
			overlay := writeOverlay(t, patches)
			if !*testsMutants {
				return // The patch applies.
			}
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-failfast", "-overlay", overlay, "-run", *outboxMutantTests, "../../client/outbox").CombinedOutput()
			match := failurePattern.FindSubmatch(output) // A build error does not count as caught.
			if match == nil {
				t.Fatalf("no test fails:\n%s", output)
			}
			t.Logf("%s: %s", name, match[1])
		})
	}
}

// deletionMutants are those that WorkloadDeletions must catch, with the real members and servers.
var deletionMutants = map[string]mutant{
	"10_copy_is_offered_before_its_commit":     {Saved, forcedCopyMutants["10_copy_is_offered_before_its_commit"]},
	"10_unlimited_copy_has_an_ordinary_form":   {Saved, forcedCopyMutants["10_unlimited_copy_has_an_ordinary_form"]},
	"11_forcing_ends_with_its_call":            {Progress, forcedCopyMutants["11_forcing_ends_with_its_call"]},
	"11_stored_deletion_is_not_forced":         {Progress, forcedCopyMutants["11_stored_deletion_is_not_forced"]},
	"11_publisher_has_no_copy":                 {Progress, []patch{{forcedCopyPath, "next.RegistrationVersion == 0 && !o.config.IsOwner,", "!o.config.IsOwner,"}}},
	"12_ended_call_replaces_any_record":        {Saved, forcedCopyMutants["12_ended_call_replaces_any_record"]},
	"12_successor_gets_another_version":        {Saved, forcedCopyMutants["12_successor_gets_another_version"]},
	"12_conditional_copy_skips_versions":       {Saved, forcedCopyMutants["12_conditional_copy_skips_versions"]},
	"12_released_deletion_loses_its_condition": {Saved, forcedCopyMutants["12_released_deletion_loses_its_condition"]},
	"13_later_put_is_sent_beside_a_copy":       {Saved, slices.Concat(forcedCopyMutants["13_later_write_is_sent_beside_a_copy"], forcedCopyMutants["13_later_put_is_signed_beside_a_copy"])},
	"14_deletion_with_a_copy_is_canceled":      {Saved, slices.Concat(forcedCopyMutants["14_deletion_with_a_copy_is_canceled"], forcedCopyMutants["14_deletion_with_a_copy_fails"])},
	"14_pruned_copy_blocks_its_key":            {Progress, forcedCopyMutants["14_pruned_copy_blocks_its_key"]},
}
