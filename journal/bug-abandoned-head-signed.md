# A replica signed a head that a restore had abandoned

**Found by** an independent, model-run test.

**How it shows.** A replica holds an agreed, unconfirmed head and is cut off. The voters are restored, continue on another branch and compact their Raft logs.
The replica returns, loads a snapshot, and signs its old head. It serves that checkpoint on its public routes, and it is evidence against an honest provider.

**Cause.** The cosigning core checked that the log contains the quorum's head, and assumed that it contains its own. Only a conflicting append restarts a replica. A snapshot replaces the log under the running core.

**Fix.** The one function that signs checks that the log contains the head. A shorter head also replaces an abandoned one, which would otherwise stay the replica's proposal.

**Tests.** `TestReplicaDoesNotSignAnAbandonedHeadAfterASnapshot` failed in 3 of 3 runs without the fix. `TestReplicaSignsOnlyTheLogThatReplacedItsBranch` covers the core.
