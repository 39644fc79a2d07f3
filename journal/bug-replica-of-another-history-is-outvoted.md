# An intact read replica marked its disk as corrupt

**Found by** an independent, model-run test that restored all servers from backups under load.

**Symptom.** A read replica whose backup was slightly newer than the voters' exited with "differs from that of two others", and refused every later start.

**Cause.** Recovery compared only the replica's commit index with the voters' last index. Once their new history was as long, the replica started Raft and applied its own entries of the old one.
Root reports are matched by Raft index, so the voters outvoted it before the leader's first append showed the conflict. From reading, reports that a running replica had kept from before a restore could do the same to a healthy voter.

**Fix.** A recovery query carries the sender's committed position, and the answer says whether the log has another term there. A replica that the best log contradicts applies nothing, and replaces its data.
A running replica drops its stored reports with each term, and is outvoted only while it follows a leader of whose term it has applied an entry. Until then a conflict is a dispute, and nothing is signed.

| Option | Assessment |
| --- | --- |
| A diverged replica replaces its store | Hides real corruption |
| Each root report has the term of its entry | Exact. It was rejected because old and new servers could not read each other's reports. That was a wrong guess: servers are upgraded together |
| Chosen: both rules above | One window remains. A running replica would have to miss the voters' restart, and get their new reports before its election timeout has made it forget the old leader |

**Cost.** A corrupt replica exits only once the cluster has a leader.

**Tests.** `TestReplicaFindsItsHistoryAbandonedBeforeItAppliesAnEntry`, `TestReplicaIsOutvotedOnlyInTheLeadersHistory`, `TestReportsOfAnEarlierTermOutvoteNoReplica`. The original script passed 30 restores with four read replicas; it had failed at the first and the third.
