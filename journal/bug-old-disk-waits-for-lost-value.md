# A server with an old disk waited for ever for a lost value

**Found by** an independent, model-run test of the operator's tools, by reading.

**Symptom.** After a value's object was lost, a server that returned with an older disk never served again, even though a later write had replaced the value.

**Cause.** It replays a batch with a reference by fetching the value from a peer, and retried until one sent it or had pruned it. A peer gave the same answer for a lost object as for a bucket outage.

**Fix.** A peer says that it lacks the value if the bucket answers that the object is missing or corrupt. Once every peer says so, the server goes on without it, and its periodic verification treats the value as damaged, as on the others.

**Cost.** None. The server still waits while a peer or the bucket does not answer, because either may have the value.

**Tests.** `TestOldDiskCatchesUpWithoutALostObject`. A related lead, a ready server without its `object_storage` block, was already fixed by the verification of values: `TestReplicaWithoutItsBucketIsNotReadyUntilItHasTheValues`.
