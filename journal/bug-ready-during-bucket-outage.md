# With an unreachable bucket, a server was ready without a large value

**Found by** an independent, model-run test of the fixes to the servers.

**How it showed.** The bucket refused connections, so a value stayed on the local disks. Each voter lost its file and was ready before the next one did, until none had it.

**Cause.** With a bucket, readiness did not wait for the verification of the values. A repair also gave up when a peer merely did not answer.

**Fix.** Readiness waits for one complete pass, and a repair ends only when every peer answers that it lacks the value.

**Rejected.** Fetching each value of unknown state from a peer would copy the whole bucket to a replica whose own link to it is broken.

**Cost.** After a start, readiness waits for one HEAD request per value in the bucket, 16 at a time, and so for the end of an outage. The replica serves meanwhile.

**Test.** `TestReplicaIsNotReadyWhileOnlyAnUnreachableBucketMayHaveAValue`.
