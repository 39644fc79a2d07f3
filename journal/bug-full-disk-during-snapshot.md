# A replica with a full disk repeated its snapshot for ever

**Found by** an independent, model-run test of storage, as a lead.

**How it showed.** Only in a test. If the write of a large value failed, the replica logged a failed transfer and tried again.

**Cause.** It told a local fault from a peer's by syncing the store, and the error of a blob did not affect that sync. An idle replica also never noticed a failure of Pebble's background work.

**Fix.** A failed write of a blob fails every later sync of its store, in each role. A server checks its store each second, and exits.

**Cost.** A failed write of a value that is not ordered yet now costs a restart too.

**Tests.** `TestFullDiskDuringASnapshotStopsTheReplica`, `TestEachFailedOperationOnABlobFailsTheStore`.
