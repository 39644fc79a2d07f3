# A write above the quota forked the log during an upgrade

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two of five voters had been upgraded from the first release, and a publisher exceeded `_max_stored_bytes`. Voters exited as diverged, or both sides signed and the provider was convicted.

**Cause.** The quota changed the result of a batch, and applied as soon as a replica had the code.

**Fix.** A replica of a cluster from an earlier release learns from its peers at which Raft index the quota starts, and stores that. Beside a peer of the first release it ignores the quota. Once every peer is upgraded,
it submits an activation, and all replicas enforce the quota from that batch on.

**Rejected.** Signing only with a majority's root would not stop two replicas of the first release from signing beside three upgraded ones, and the minority would still exit.

**Cost.** One file and one route between peers. During such an upgrade the cap refuses only values over 32 KiB, and a peer that is down delays the activation until it is removed from `peers`.
Do not run all three releases in one cluster.

**Test.** `TestQuotaAppliesOnlyAfterTheLastReplicaIsUpgraded`.
