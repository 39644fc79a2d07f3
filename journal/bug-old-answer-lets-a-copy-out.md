# A deletion was forced over a put that had been confirmed 8 s before

**Found by** an independent, model-run test on real processes, in both SDKs.

**Symptom.** A deletion's call ended after 0.5 s. Another client's put was confirmed 3.5 s later, and the deletion's copy removed it 6 to 8 s after that.

**Cause.** Without a caller, a copy is offered only on a fresh answer. Its age counted from the end of the round, which had [waited 7 s for a silent member](bug-silent-member-prevents-forcing.md). The other members had read the key at the start. A suspension of the clock during the round went unnoticed for the same reason.

**Fix.** The round must have begun at most 3 s before the offer, and after the latest suspension. Otherwise the client asks again. The Go client looks up its ownership during the query instead of after it.

| Rejected | Reason |
| --- | --- |
| Only the shorter wait for a silent member | A slow third member can still prolong a round, now for up to 16 s |
| 2 s, as for the age of the answer | A member may take 2.75 s, and such a deletion would never be forced |
| A bound that grows with the rounds | The window for this loss would grow with it |

**Cost.** If a quorum takes over 3 s in every round, a deletion is forced only while its caller waits. No rule has both: an answer proves the key's state only at the time of its request.

**Tests.** `TestCopyIsNotOfferedOnTheAnswerOfALongRound`, whose trace the TypeScript outbox replays. `TestDeletionWithoutACallerIsForcedAtMembersThatTakeFourSeconds` is the expected failure.
