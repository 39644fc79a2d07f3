# A deletion was forced over a put that had been confirmed 8 s before

**Found by** an independent, model-run test on real processes, in both SDKs.

**Symptom.** A deletion's call ended after 0.5 s. Another client's put was confirmed 3.5 s later, and the deletion's copy removed it 6 to 8 s after that.

**Cause.** Without a caller, a copy is offered only on a fresh answer. Its age counted from the end of the round, which had [waited 7 s for a silent member](bug-silent-member-prevents-forcing.md). The other members had read the key at the start. A suspension of the clock during the round went unnoticed for the same reason.

**Fix.** The round must have begun at most 3 s before the offer, and after the latest suspension. Otherwise the client asks again.

| Rejected | Reason |
| --- | --- |
| Only the shorter wait for a silent member | A slow third member can still prolong a round, now for up to 16 s |
| 2 s, as for the age of the answer | A member may take 2.75 s, and such a deletion would never be forced |
| A bound that grows with the rounds | The window for this loss would grow with it |

**Cost.** If a quorum takes over 3 s in every round, a deletion is forced only while its caller waits. No rule has both: an answer proves the key's state only at the time of its request.

## Two more causes

A second independent, model-run test of that fix found them.

**One faulty member hid the put.** It claimed the old version, an honest member lagged, and a third answered late. The client took the (f+1)th largest of three claims, but a confirmed write is only certain to be in one of them. The model had accepted that, because it judged an offer by the lowest honest claim.

Without a caller, 2f + 1 claims must now show at most the known version, or the client's own earlier write. Such a query waits 2.75 s for the fourth member, so that a faulty one cannot block it by a high claim. The model judges an offer by the key's true version, and the simulator no longer exempts runs with a faulty member.

This costs one case: with one member silent, an unconfirmed write that only one other member has stops the forcing after the call. The client cannot tell that from the hidden put.

**The lookup of the owner policies aged each query** of a Go client beyond 3 s, if three members took 2.2 s and one was silent. The first fix had only started it earlier. A deletion without a caller now skips it, because its entry names its signer's role.

**Tests.** `TestCopyIsNotOfferedOnTheAnswerOfALongRound` and `TestCopyIsNotOfferedOverAWriteThatOneClaimShows`, whose traces the TypeScript outbox replays, and `TestStoredDeletionIsForcedWithoutALookupOfTheOwnerPolicies`. `TestDeletionWithoutACallerIsForcedAtMembersThatTakeFourSeconds` is the expected failure.
