# A cancellation reported the opposite of what happened

**Found by** independent, model-run tests of both SDKs.

**Symptom.** Go reported "applied first" for a write that had lost its version, and TypeScript reported success for one that had applied. A second `pending cancel` failed.

**Cause.** Both read only the key's current record, and called every older version `superseded`. The command also canceled the first run's replacement write.

**Fix.** The client asks `/v1/holder` for the version, and verifies the entry under a confirmed head. A pruned entry gives an unknown outcome. A replacement is marked, and the command skips it.

**Tests.** `TestCancelWriteAsksForTheHolderOfAnOlderVersion`.

## The fix was incomplete

**Found by** an independent, model-run test of the SDKs' fixes.

**Symptoms.** A repeated `pending cancel KEY --version 2` also canceled the deletion behind that write. On a store from a backup, a cancellation called a saved write `failed`.

**Causes.** The first run had renumbered the deletion to version 2. Both SDKs believed that a queued write was never sent, although the original store had sent it after the backup.

**Fix.** The command refuses a version that may have passed to another write, and `--operation ID` selects one.
A queued write that the client found in its store is `withdrawn` until a confirmed read shows whether it applied.

**Failed attempts.** Preferring the withdrawn write of a version was rejected: after a refusal as too large, the user may mean the pending write with that version.
At first any other client's holder failed the restored write. Seed 948 of the TypeScript model showed that the original store can have sent it with a later version, so the search moves on.
Seed 90 showed the same for a sent write that lost to an earlier one of the client. A method that the model's provider lacked had hidden it, by ending each such cancellation with an error.
A sent write that lost to another client still fails, which is wrong if the backup was made while its call was waiting.

**Cost.** Without a confirmed read, canceling an earlier run's queued write has an unknown outcome. No client can know what the original store sends later.

**Tests.** `checkRepeatedCancellation`, `TestCancellationOnABackupFailsNoAppliedWrite`, "a cancellation on a backup fails only a write that has not applied", and both models' `checkCancellationsOnBackup`.
