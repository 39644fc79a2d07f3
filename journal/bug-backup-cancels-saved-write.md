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

**Tests.** `TestCancellationDuringTheResendOfABackupFailsNoAppliedWrite`, `call-outcomes.test.ts` and both model tests.
