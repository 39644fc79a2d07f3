# A list whose new aggregators lost the validators could not be corrected (partly open)

**Found by** an independent, model-run test of the fix for [a pause of finality](bug-takeover-needs-finality.md), which caused it.

**Symptom.** Four new aggregators lost their links to the validators before the takeover. Nothing was confirmed or audited, and `configure` refused the previous list.

**Cause.** A new member's summary showed its first epoch from its recovery on, so the replaced group committed to members whose tips had stopped, and which could not cosign.

**Fix.** The summary shows the first epoch only once that is open at the member's tip. This only withholds commits.

**Still open.** A member that restarts and has no ledger state shows its stored epoch, which its peers' recovery needs. No fix was tried. One needs a stored first epoch or a new field in the summary.

**Cost.** A commit waits for the tips of a quorum of each new group.

**Tests.** `TestListWhoseNewMembersLoseTheValidatorsCanBeCorrected`. `TestListWhoseNewMembersRestartWithoutValidatorsCanBeCorrected` is the expected failure.
