# A restored state cancels a write that is saved

**Found by** an independent, model-run test of the outcomes of calls.

**Symptom.** The state is copied during a put that is signed again and saved. The copy cancels it and gets `failed` without an error: in TypeScript always, and in Go while its resend is in flight.

**Cause.** The [search for a retry](bug-backup-during-call.md) covered only pending writes, and the other holder in a send's response failed a withdrawn write before any search.
The model tests, which now restore copies from any moment, showed two more causes: the original may have moved a queued write down, and a pruned holder hides a retry.

**Fix.** Only an inspection lets another client's holder decide such a write. It also matches withdrawn writes, and fetches the lower versions that a queued write may have got. If a possible version is pruned or unsearched, the write is `superseded`.

**Cost.** Each cancellation of a sent write ends with a confirmed read. A write from an earlier run can be `superseded` although it has failed, because a client cannot tell its store from a copy.

**Still open.** That cost also follows a plain restart, even while the entry of the write's own version is retained or the key is still below it.
The fix weakened one assertion of both models to accept this: they compare the lowest restored version with the pruned ones, and no longer the write's version. An independent, model-run review found that change unrecorded.
The SDKs were not changed again. A store and its copy have the same bytes, and the pruned entry is the only record of whether the original applied the write, so `failed` could be false and a resend could apply it twice.
The old comparison is now an expected failure, in `TestRestartSupersedesOnlyPrunedWrites` and `outbox-model.test.ts`. The TypeScript model took the lowest version from the SDK, and now computes it from the store.

**No safe fix.** A store has the pending write A with version 1, and B queued with version 2. Entry 1 is pruned, and another client holds version 2.
Either A applied and B never did, or the store is a copy whose original canceled A and applied B as version 1. The store and every retained entry look alike in both cases, so only an unknown outcome is true in both. An identity of the file would not help, because a snapshot of its disk keeps that.

| Attempt in Go | Seeds of 5,000 with such a write | Result |
| --- | --- | --- |
| None | 54 | |
| Consider only the write's own version | 0 | Reports the applied B as `failed`. The model's seeds missed that, so both SDKs now have a test of this history |
| Exclude each version whose confirmed holder this run has seen | 46 | Reverted: most cases remain, and the exclusions would have to survive a migration that reassigns versions |

**Tests.** `TestBackupFailsNoWriteThatAppliedWithAPrunedVersion`, `TestCancellationDuringTheResendOfABackupFailsNoAppliedWrite`, `call-outcomes.test.ts` and both model tests.
