# A restored store reported an applied write as failed

Found by an independent, model-run test, which ran the outbox's model beyond its default of 500 seeds. Seed 7756 failed.

**Cause.** A pending write had moved down to the version of a withdrawn one, which then got an unconfirmed receipt. Only a confirmed log moves the pending write up again, and the store was copied before that.
The copy allowed one higher version for each stopped write, but a write with a receipt is not stopped. So a cancellation on the copy did not search the version with which the original had applied the write, and succeeded.

**Fix.** The searched versions also grow by the receipted ones above the write's known version.

**Other seeds.** In 6785, 13138 and 13847, the response to another call's request retried a write whose own call was still running. That is correct, so the model now lets a running call replace each holder in any response.
In seed 39991, an inspection that outlasted an epoch showed a forgotten write of the client, which discarded the key's cached version, and an equally old read restored a lower one.
A write that took its version from there, and whose process then crashed, ended `failed` although no other client caused it. The cache now keeps such a version as a lower bound (`TestOldReadRestoresNoLowerVersion`).

**Test.** `TestBackupFailsNoWriteThatMovedUpBehindAReceipt`. TypeScript replays its trace.
