# A silent member slowed the forcing, and with the provider's help prevented it

**Found by** a model-run review, and then by an independent, model-run test on real processes.

**Symptom.** With one silent member, a client forced 16 deletions a second. If the provider had first answered a few reads after 2 s, it forced none: 7 of 7 records were still confirmed after 45 s and three calls each.

**Cause.** A query waited for all members, because the first 2f + 1 claims may be low. Its timeout was 1 s and three round trips, whose estimate the provider controls. That made 7 s, which ended with the call.

**Fix.**

- The client takes the (f+1)th largest claim. Once f + 1 of a quorum have the largest claim, the other f cannot change that, so the query ends. This gives the same result as waiting.
- Otherwise the round ends 1 s after its quorum, whatever the estimate.
- The lookups before a revocation and before a signature take at most 4 s, where the provider could make it 8. A read from the members asks the fourth after at most 1 s.

**The other direction.** The same test then kept the estimate near 0 with fast answers. A quorum whose third member took 1.2 s missed every round, and the deletion was never forced. A round now has 4 s, which double up to 16 s while no quorum responds, and ignores the estimate.

**A faulty member and a slow one.** A further test let one member claim version 0 and one lag, while a third took 1.5 s. Every round ended without it, and found no record. An undecided round now lasts 2.75 s, unless it is a caller's first one and shows a record. That exception keeps a silent member from using up a short call. In this setting, a member that takes longer still counts as silent, which `TestDeletionIsForcedWithALyingALaggingAndASlowMember` has as an expected failure. With 1.5 s instead of its 3.75 s, the deletion is forced.

**Rejected.** Ending every query at its quorum: a faulty member and a lagging one would then select an old version in each round. A second estimate for the members: a faulty one could inflate that.

**Cost.** On a link with a round trip above 1 s, a fallback read goes to all four members. If the members in force are silent, the client tries a scheduled configuration after 4 s instead of about 1.

**Tests.** `TestRoundWaitsForALateMemberUnlessItIsTheFirstAndShowsARecord`, `TestQueryIsDecidedWithoutASilentMember`, `TestDeletionIsForcedWithASilentMemberAndAnInflatedRoundTrip`, `TestDeletionIsForcedWithASlowQuorumAndAShortRoundTrip` and `force-round.test.ts`.
