# Restored voters loaded nothing after two aggregators were rebuilt

**Found by** an independent, model-run test of restores.

**Symptom.** Two aggregators had started from listings since the voters' backup. The other two retained every entry, but the voters reported for good that they were catching up.

**Cause.** An entry was loaded only if the logs of 2f + 1 members had it or ended before it. A member whose log starts later counted for neither.

**Fix.** That quorum chooses between proposals, of which a restore may have abandoned some. An entry under a checkpoint needs no choice, because the server may continue no log without it. It is now taken from any one member.
The voters still serve only once their log contains those of 2f + 1 members.

**Rejected.** Counting a member whose head provably contains the entry. It needs a further proof from a holder for each such member, and gains only the unsigned entries below a listing.

**Tests.** `TestSignedEntriesAreLoadedFromAnyMember`, and `rebuild_1_aggregators` to `rebuild_4_aggregators` in `TestRestoreAfterProcedure`. After four, no node has the entries, and `status` names a migration.
