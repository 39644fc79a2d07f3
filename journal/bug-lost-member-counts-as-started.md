# A list with a lost and an unstarted aggregator could not be corrected

**Found by** an independent, model-run test of the fix for [aggregators that never start](bug-configure-accepts-wrong-role.md).

**Symptom.** One member was lost, the owner replaced another, and the new node failed. No epoch closed and nothing was confirmed, also after a corrected list.

**Cause.** A member that stayed counted towards the start by a report of any age.

**Fix.** Every member of a changed group reports its start for that configuration. The contract keeps these reports until the configuration has closed an epoch.

**Cost.** Each replacement needs a final start or the [commits of the replaced group](bug-takeover-needs-finality.md), also that of one member. It takes one more transaction for each member that stays.

**Tests.** `TestListWithALostAndAnUnstartedMemberCanBeCorrected`.
