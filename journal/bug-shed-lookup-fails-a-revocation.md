# Bug: the client shed the read that a revocation waited for

Found by CI's long tests, and caused by the retry times that a server without cosignatures now names.

**Symptom.** While the aggregators enforced a withheld deletion, `publisher revoke` failed before its timeout, although the revocation itself was about to end the suspension.

**Cause.** A session that gets retry times for 2 s fails new reads at once. A write learns its version and its outcome by reads, which were shed like the application's, and the write's call ended with that error.

**Fix.** In both SDKs, the reads that serve a write have their own limiter, which sheds nothing.

**Tests.** `TestLongRevocationCompletesThePublishersForcedDeletion` and `TestLongRevocationForcesThePublishersDeletionAgain` failed without it. The TypeScript change has no test of its own.
