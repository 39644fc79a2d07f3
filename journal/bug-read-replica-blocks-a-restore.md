# A read replica blocked the restore from backups of replaced voters

**Found by** an independent, model-run test of the runbook on real processes.

**Symptom.** A's backup had the voters A, B and C, M and N were empty, and a read replica had kept its disk. No voter served, and no message named the replica.

**Cause.** Recovery takes the latest membership among all answers. The replica's was A, M and N, so the round sufficed and [no new cluster started](bug-backups-of-replaced-voters.md). A's Raft still had B and C, and no voter had the entries that replace them.

**Fix.** Recovery never needs a read replica's answer, so a round may always continue as if the replica were down.

- A round discards that answer if every configured voter has answered, most of their stored voters are absent, and its membership is beyond all their logs. It keeps one that may be of a running cluster: with a later version than the configuration, or with an absent majority.
- An empty voter takes the cluster ID of a configured voter, even if a replica of another cluster has answered first.
- A replica that has kept running sends no query, and ignored every message of the new cluster. The first rerun showed that: the voters served, and the replica stayed behind. A configured voter's heartbeat with another cluster ID and a later term now marks its history abandoned. It deletes its store only once a voter serves.

Ignoring replicas in every round was rejected by reading: their membership is the only sign that a voter's log has unapplied changes, or that its configuration is outdated.

**Tests.** `TestReadReplicaDoesNotBlockARestoreFromReplacedVoters` and `TestRunningReadReplicaDetectsALaterCluster`.
