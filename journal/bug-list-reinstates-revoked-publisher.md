# A rerun of publisher add --file reinstated a revoked key

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a revocation, the same list with one more line exited 0, and the revoked key could write again.

**Cause.** The command repeated each conflict with `AddPublisher`, which writes over a tombstone.

**Fix.** For a name that was used before, the command only reads. A revoked name is an error.

**Tests.** `TestPublisherListReinstatesNoRevokedKey`.
