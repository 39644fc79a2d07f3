# A cancellation reported the opposite of what happened

**Found by** independent, model-run tests of both SDKs.

**Symptom.** Go reported "applied first" for a write that had lost its version, and TypeScript reported success for one that had applied. A second `pending cancel` failed.

**Cause.** Both read only the key's current record, and called every older version `superseded`. The command also canceled the first run's replacement write.

**Fix.** The client asks `/v1/holder` for the version, and verifies the entry under a confirmed head. A pruned entry gives an unknown outcome. A replacement is marked, and the command skips it.

**Tests.** `TestCancelWriteAsksForTheHolderOfAnOlderVersion`.
