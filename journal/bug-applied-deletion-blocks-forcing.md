# A deletion that had applied kept the next one from being forced

**Found by** an independent, model-run test that checked a random history of real processes.

**Symptom.** The provider applied a deletion and withheld the response. The key was put again, and the provider held the same client's second deletion. That ended `unavailable` after 30 s, unforced, with the record still confirmed: 12 of 12 cases in Go and TypeScript, with healthy aggregators. It broke G1 for as long as the first call waited.

**Cause.** A deletion gets no copy while an earlier one of its key is forced and has a caller, because the earlier copy removes the record. But a copy's limit never passes the version that its own deletion holds, so this one was void. The client offered it again in every round, and never counted it as idle.

**Fix.** A copy is *stale* once the answer to its offer shows a version above its limit, and does not let the limit rise. A deletion with a stale copy holds up no later one. No rule about limits has changed: the second copy is signed as it is after the first call has ended, and its commit fixes the first one's limit. The record of the test now goes in 3.1 to 3.2 s, 4 of 4.

| Rejected | Reason |
| --- | --- |
| No wait at all | Each of several overlapping deletions would get a copy, and only the last would succeed |
| Counting the first deletion as idle | A member also says that the deletion may hold a version whose record it has not signed yet. A failed call would then give up before its limit rises |
| Ending the wait when the members refuse the copy | They acknowledge a void copy until a confirmed head drops it, which the provider can delay |

**With an expected version.** A directed test showed that such a second deletion stayed blocked, even after the first call had ended: it waited for a confirmed read that ends each earlier copy, which the provider can refuse. It now waits only for a copy whose limit is absent or above the expected version. Its own tombstone makes any other void, because a tombstone ends a chain. `TestConditionalDeletionDoesNotWaitForAnAppliedOne` fails without that change.

**Cost.** If the limit could have risen in a later round, the second deletion removes the record, and the first can end `failed` or `superseded`.

**Tests.** `TestLaterDeletionDoesNotWaitForAnAppliedOne` and its twin in `forced.test.ts` fail without the fix. `TestLaterDeletionWaitsWhileAnEarlierOneRaisesItsLimit` keeps the wait where it is useful. Each Go test has a mutant, and the TypeScript outbox replays their traces.
