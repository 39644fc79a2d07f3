# A voter of an earlier release refuses a snapshot with batches

**Found by** an independent, model-run test of the snapshot checks.

**Symptom.** The only upgraded voter restarts while one `6f73e8b` voter lags and the other has an empty disk. Both log `snapshot frame has unknown type 116`, and no server serves until they are upgraded (2 of 2 runs).

**Cause.** `prepareExport` attaches unagreed batches whatever the importer's release.

**Fix.** An importer asks for the batches by its route, `/v1/raft/snapshot-with-batches`, and uses the old one if the exporter does not know that. The old route behaves as in the earlier releases: it has no batches, and refuses a disputed store.

**Rejected.** A flag in the request would need the same fallback, on an error that a damaged request causes too.

**Cost.** One route. A snapshot to or from an earlier release is [verified only as that release does](bug-unverified-snapshot.md).

**Tests.** `TestOnlyAnImporterThatAsksGetsBatches`, `TestSnapshotOfAnEarlierReleaseIsLoaded`.
