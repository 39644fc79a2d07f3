# One aggregator's forged revocation failed a publisher's reads for good

**Found by** an independent, model-run test with a faulty aggregator.

**Symptom.** The aggregator's summaries had a revocation under its own key, and a last head of size 2^47. After the others restarted, reads from the aggregators failed for that publisher, also once every node was honest again.

**Cause.** A starting member's log may be too short for a genuine deletion, so it stored an invalid one until its log reached the size that the peer claimed, and counted it as pending.

**Fix.** A peer's claim stays in memory without any effect. It is stored once it is valid in the member's own log, or if f + 1 members hold it as voided, and forgotten when the log has caught up. A member deletes what the fourth release stored in that way.

**Rejected.** Checking the signer. A starting member may not know the publisher yet, and a revoked key passes.

**Tests.** `TestClaimsOfOnePeerFailNoReadOfAStartingMember` and `TestDeletionsThatTheFourthReleaseStoredAreEnforcedUnlessForged`.
