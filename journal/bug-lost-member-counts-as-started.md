# A list with a lost and an unstarted aggregator cannot be corrected (open)

**Found by** an independent, model-run test of the fix for [aggregators that never start](bug-configure-accepts-wrong-role.md).

**Symptom.** One member was lost, the owner replaced another, and the new node failed. No epoch closed and nothing was confirmed, also after a corrected list.

**Cause.** A member that stays counts towards the start by a report of any age.

**Still open.** No fix was tried. One needs a start report from each member for each configuration, which is new contract state. Every replacement would then [wait for finality](bug-takeover-needs-finality.md).

**Tests.** `TestListWithALostAndAnUnstartedMemberCanBeCorrected` is the expected failure.
