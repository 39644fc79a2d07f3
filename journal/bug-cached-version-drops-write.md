# A cached version made a write end superseded

**Found by** the project's own list of known issues, for a short `retention`, and by an independent, model-run test of the clients, for a key rotation.

**Symptom.** A client knew a key's version from the last 10 minutes, and another client had written the key twice since. After pruning or a rotation, the first client's deletion ended `superseded` and was never sent again.

**Cause.** The write was sent with a version whose entry no node had. Nothing could then prove that it had not applied.

**Fix.** The write is still signed and stored at once. If its version is 5 s old, the call reads the key before the first send, and signs again if the version is taken. Time in which the device slept counts.
A read that is not confirmed leaves the write as it is.

**Failed attempt.** The first Go version treated a taken version as a conflict, which needs a second read. In the model's seed 10,747 the call timed out there, so a write failed because of the client's own withdrawn one.

**Rejected.** A shorter lifetime of the cache would keep a client without a connection from storing writes. A retry whenever the nodes call the entry pruned would let a provider apply a write twice.

**Cost.** Such a write takes one more round trip, and the servers one more read. A write that is pending across a migration can still end `superseded`, because it may have applied.

**Still open.** The entry can be pruned after the client has chosen the version: during an outage that outlasts the retention, or within those 5 s if epochs and retention are that short. The provider then has the signature, so the rejected retry is the only remedy.
The fix added a wait of 5 s to its test, which hid this case. `TestPutWithARecentVersionAppliesAfterPruning` and `outbox-model.test.ts` keep it as an expected failure.

**Tests.** `TestPutWithACachedVersionAppliesAfterPruning`, `TestDeletionWithACachedVersionAppliesAfterAMigration`, `TestCachedVersionAgesWhileTheDeviceSleeps` and both model tests.
