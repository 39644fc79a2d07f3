# A failed sync of the manifest hung a replica

**Found by** an independent, model-run test of storage.

**Symptom.** The replica stayed up, applied nothing and ignored SIGTERM.

**Cause.** The store turned Pebble's fatal error into a panic and recovered from it. An ingestion then never published its sequence number, and a concurrent commit waited for that with the store's locks held.

**Fix.** A fatal error of Pebble ends the process with exit code 1, through the logger that `kvstore` already had.

**Cost.** The process exits without closing its other files, which is a crash that it tolerates.

**Tests.** `TestFailedManifestSyncOfAnIngestionEndsTheProcess`.
