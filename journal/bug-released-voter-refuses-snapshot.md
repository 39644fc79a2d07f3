# A voter of an earlier release refuses a snapshot with batches

**Found by** an independent, model-run test of the snapshot checks.

**Symptom.** The only upgraded voter restarts while one `6f73e8b` voter lags and the other has an empty disk. Both log `snapshot frame has unknown type 116`, and no server serves until they are upgraded (2 of 2 runs).

**Cause.** `prepareExport` attaches unagreed batches whatever the importer's release.

**Still open.** No fix was tried, and it has no test. Without those batches the importer would accept an [unverified snapshot](bug-unverified-snapshot.md), which is worse.
